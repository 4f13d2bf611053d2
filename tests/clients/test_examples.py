"""The programs in examples/ do what their usage texts say."""

import shutil
import time

import pytest

from clients.interpreters import NODE_MODULES_DIRECTORY, find_interpreter
from harness import REPOSITORY_ROOT, run_program


@pytest.fixture(params=["py", "mjs"])
def run_example(request, cluster, tmp_path):
    directory = shutil.copytree(REPOSITORY_ROOT / "examples", tmp_path / "examples")
    (tmp_path / "node_modules").symlink_to(NODE_MODULES_DIRECTORY)

    def run_named_example(name, *arguments):
        program = directory / f"{name}.{request.param}"
        address = cluster.get_seed().address.split(":")
        return run_program(find_interpreter(program), program, *address, *arguments).stdout

    return run_named_example


def test_checkout_is_idempotent_and_sells_all_seats_or_none(cluster, run_example):
    for _ in range(2):
        assert run_example("checkout", "tour", "first", "A1", "A2") == "sold\n"
        assert run_example("checkout", "tour", "second", "A3", "A2") == "unavailable\n"

    keys = ["sold-count:{tour}", "sold:{tour}:A1", "sold:{tour}:A2", "sold:{tour}:A3"]
    assert cluster.execute("MGET", *keys) == ["2", "first", "first", None]


def test_sweep_deletes_exactly_the_stale_carts(cluster, run_example):
    carts = [f"cart:{index}" for index in range(40)]
    for index, cart in enumerate(carts):
        cluster.execute("HSET", cart, "updated_at", int(time.time()) - index % 2 * 7200)

    assert run_example("sweep_carts", 3600) == "deleted 20 carts\n"

    assert [cluster.execute("EXISTS", cart) for cart in carts] == [1, 0] * 20

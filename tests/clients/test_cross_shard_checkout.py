"""examples/cross_shard_checkout.py sells all seats of an order or none, and only once."""

import runpy
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, run_program

EXAMPLE_PATH = REPOSITORY_ROOT / "examples/cross_shard_checkout.py"
EXAMPLE = runpy.run_path(str(EXAMPLE_PATH))
EVENT = "final"


@pytest.fixture
def proxy(cluster, start_proxy):
    proxy = start_proxy(cluster)
    yield proxy
    assert proxy.get_info("proxy")["proxy_cross_shard_requests"] > 0


@pytest.fixture
def client(proxy):
    with redis.Redis("127.0.0.1", proxy.port, decode_responses=True) as client:
        yield client


def test_program_sells_all_seats_or_none(proxy, client):
    def run_example(buyer, *seats):
        arguments = ["127.0.0.1", proxy.port, buyer, EVENT, *seats]
        return run_program(find_interpreter(EXAMPLE_PATH), EXAMPLE_PATH, *arguments).stdout

    assert run_example("alice", "A1", "A2") == "sold\n"
    assert run_example("rival", "A3", "A2") == "unavailable\n"
    assert client.mget(f"sold:{EVENT}:A3", "sold-count") == [None, "2"]
    assert client.exists(f"cart:alice:{EVENT}", f"cart:rival:{EVENT}") == 1
    assert run_example("rival", "A3") == "sold\n"


def test_concurrent_repetitions_all_report_one_sale(client):
    for index in range(20):
        arguments = (client, "alice", EVENT, [f"A{index}", f"B{index}"])
        EXAMPLE["hold_seats"](*arguments)
        with ThreadPoolExecutor(4) as pool:
            futures = [pool.submit(EXAMPLE["check_out"], *arguments) for _ in range(4)]

        assert [future.result() for future in futures] == ["sold"] * 4
        assert client.get("sold-count") == str(2 * index + 2)


def test_lost_hold_sells_nothing(client):
    arguments = (client, "alice", EVENT, ["A1", "A2"])
    EXAMPLE["hold_seats"](*arguments)
    client.delete(f"hold:{EVENT}:A2")

    assert EXAMPLE["check_out"](*arguments) == "unavailable"
    assert sorted(client.keys("*")) == [f"cart:alice:{EVENT}", f"hold:{EVENT}:A1"]

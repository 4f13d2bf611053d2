"""A source does not log every effect of an expired hash field. An import never guesses one."""

import re
import time

import pytest

from harness.datasets import read_cluster_contents, read_contents
from harness.imports import run_import

# The field f of the hash @ has expired, and g has no deadline. # is another key of its slot.
AMBIGUOUS_SCRIPTS = [
    "COPY @ #; HSETNX # f 2",
    "HEXPIRE @ 9999 FIELDS 2 f g",
    "HDEL @ f g; HSET @ f 2",
    "HGETDEL @ FIELDS 2 f g; HSET @ f 2",
    "HDEL @ g; HSETEX @ FNX FIELDS 1 f 2",
    "HDEL @ g; HSETEX @ KEEPTTL FIELDS 2 f 2 h 2",
    "RENAME @ #; HDEL # f g; HSET # f 2",
]
# Unlike HSET, hset cannot be the log record of an HINCRBYFLOAT.
EXACT_SCRIPTS = [
    "COPY @ #; HSET # h 2",
    "COPY @ #; HGET # f; HDEL # g; COPY @ #",
    "HEXPIRE @ 9999 FIELDS 2 f g; hset @ f 2",
    "HDEL @ f; HDEL @ g; hset @ f 2",
    "PERSIST @; HDEL @ f g; hset @ f 2",
]
SCRIPTS = AMBIGUOUS_SCRIPTS + EXACT_SCRIPTS


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


@pytest.fixture(params=["redis", "valkey"])
def source(request, start_reference):
    server = start_reference(request.param, "--appendonly", "yes", "--appendfsync", "no")
    server.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    return server


def run_scripts(source, scripts):
    for index, script in enumerate(scripts):
        source.execute_script(script.replace("@", f"{{{index}}}a").replace("#", f"{{{index}}}b"))


def create_hashes(source):
    creation = "HSET @ f 1 g 1; EXPIRE @ 9999; HPEXPIRE @ 50 FIELDS 1 f"
    run_scripts(source, [creation] * len(SCRIPTS))
    time.sleep(0.06)


@pytest.mark.parametrize("is_in_snapshot", [True, False], ids=["snapshot", "stream"])
def test_followed_hashes_arrive_as_on_the_source(
    cluster, source, start_following, cutover_path, is_in_snapshot
):
    if is_in_snapshot:
        create_hashes(source)
    run = start_following(cluster, source)
    if not is_in_snapshot:
        create_hashes(source)
    run_scripts(source, SCRIPTS)

    cutover_path.touch()
    run.wait_for_exit()

    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("source", ["valkey"], indirect=True)
def test_renamed_hash_with_only_expired_fields_is_fetched(
    cluster, source, start_following, cutover_path
):
    run = start_following(cluster, source)
    create_hashes(source)
    run_scripts(source, ["HDEL @ f g; RENAME @ #; HSET # h 2"])

    cutover_path.touch()
    run.wait_for_exit()

    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.sanitize
def test_logged_hashes_arrive_as_on_the_source_or_are_unsupported(cluster, source):
    create_hashes(source)
    run_scripts(source, SCRIPTS)

    output = run_import(cluster, source.directory, "--skip-unsupported").stdout

    skipped_keys = re.findall(r"Skipped: key '(.*?)' .* which of its fields had expired", output)
    assert all(int(key[1:-2]) < len(AMBIGUOUS_SCRIPTS) for key in skipped_keys)
    assert read_cluster_contents(cluster) == {
        key: value for key, value in read_contents(source).items() if key not in skipped_keys
    }

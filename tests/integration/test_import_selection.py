"""An import copies only the selected database and keys, from every kind of source."""

import pytest

from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import
from harness.programs import run_program

SELECTION_FLAGS = ["--database", 5, "--match", "*cart:*", "--match", "seat"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def read_values(cluster):
    return {key: value for key, (_, value, _) in read_cluster_contents(cluster).items()}


@pytest.mark.parametrize("kind", ["psync", "scan", "snapshot", "append_only"])
def test_only_the_selected_keys_arrive(cluster, start_reference, kind):
    source = start_reference("valkey", "--appendonly", "yes", "--appendfsync", "always")
    source.execute_script(
        """SET cart:0 other; SET seat other; SELECT 4; SET cart:1 a; SWAPDB 4 5; SELECT 5;
        SET draft b; RENAME draft cart:2; SET seat c; SET cart:3 d; MOVE cart:3 6; SET session e"""
    )
    arguments = {
        "psync": [source.address],
        "scan": [source.address, "--scan"],
        "snapshot": [source.save_snapshot()],
        "append_only": [source.directory / "appendonlydir"],
    }[kind]

    result = run_import(cluster, *arguments, *SELECTION_FLAGS)

    assert read_values(cluster) == {"cart:1": "a", "cart:2": "b", "seat": "c"}
    assert "keys that are not selected" in result.stdout


def test_url_selects_a_database(cluster, start_reference):
    source = start_reference("valkey")
    source.execute_script("SELECT 5; SET cart A12")
    assert "--database selects one" in run_failing_import(cluster, source.url)
    assert "cannot select database 99" in run_failing_import(cluster, f"{source.url}/99")
    assert "but --database is 4" in run_failing_import(cluster, f"{source.url}/5", "--database", 4)

    run_import(cluster, f"{source.url}/5")

    assert read_values(cluster) == {"cart": "A12"}


def test_followed_commands_cross_the_selection(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey")
    source.execute_script(
        "SELECT 5; SET {a}in 1; SET {a}cart:out 2; SET cart:moved 3; RPUSH {a}list x y"
    )
    run = start_following(cluster, source, *SELECTION_FLAGS)
    source.execute_script(
        """SET cart:arrived 4; MOVE cart:arrived 5; SET cart:0 5; COPY cart:0 cart:copy DB 5;
        SET seat other; FLUSHDB; SWAPDB 0 1; SELECT 5; RENAME {a}in {a}cart:in; INCR {a}cart:in;
        RENAME {a}cart:out {a}out; MOVE cart:moved 0; LMOVE {a}list {a}cart:list LEFT LEFT;
        MSET seat 6 session 7; SET cart:deleted 8; DEL session cart:deleted"""
    )

    cutover_path.touch()

    assert "keys that are not selected. --no-fence" in run.wait_for_exit()
    assert read_values(cluster) == {
        "cart:arrived": "4",
        "cart:copy": "5",
        "{a}cart:in": "2",
        "{a}cart:list": ["x"],
        "seat": "6",
    }
    assert "Unfenced" in run_program("slotkv", "unfence", "--from", source.address).stdout


@pytest.mark.parametrize("command", ["FLUSHDB", "SWAPDB 1 5"])
def test_replacing_the_selected_database_stops_the_import(
    cluster, start_reference, start_following, command
):
    source = start_reference("valkey")
    source.execute_script("SELECT 5; SET seat 1")
    run = start_following(cluster, source, *SELECTION_FLAGS)

    source.execute_script(f"SELECT 5; {command}")

    assert f"the source ran {command.split()[0]}" in run.wait_for_exit(1)
    assert read_values(cluster) == {}


def test_pattern_in_brackets_is_not_parsed_as_a_list(cluster, start_reference):
    source = start_reference("valkey")
    source.execute_script("MSET hold:1 a cart:2 b x c seat d user:3 e")

    run_import(cluster, source.url, "--match", "[hc]*:[0-9]", "[xy]", "--match", "seat")

    assert read_values(cluster) == {"hold:1": "a", "cart:2": "b", "x": "c", "seat": "d"}

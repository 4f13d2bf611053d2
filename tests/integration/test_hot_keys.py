"""HOTKEYS, and the costs in CLUSTER SLOT-STATS and `slotkv top`."""

import json

import pytest

from harness import Client, Cluster, ReplyError, convert_to_dict, make_key, run_program, wait_until

pytestmark = pytest.mark.sanitize

SLOW_SCRIPT = "local sum = 0 for index = 1, 200000 do sum = sum + index end return 1"
LARGE_KEY = make_key(1, "map\x1b[2J")
SLOW_KEY = make_key(2, "script")
VALUE_BYTES = 50_000  # Such a reply shares the stored value.


def read_session(client: Client) -> dict:
    [fields] = client.execute("HOTKEYS", "GET")
    return convert_to_dict(fields)


def find_first_slot(client: Client, metric: str) -> int:
    [(slot, _)] = client.execute("CLUSTER", "SLOT-STATS", "ORDERBY", metric, "LIMIT", 1)
    return int(slot)


def test_session_ranks_keys_by_cpu_time_and_bytes(cluster: Cluster) -> None:
    with cluster.shards[0].wait_for_primary().connect() as client:
        assert client.execute("HOTKEYS", "GET") is None
        client.execute("SET", LARGE_KEY, "v" * VALUE_BYTES)
        client.execute("HOTKEYS", "START", "METRICS", 2, "CPU", "NET", "COUNT", 2)
        client.execute_pipeline([["GET", LARGE_KEY]] * 100)
        client.execute_transaction(["SET", make_key(3), "v" * 1000])

        def is_script_first() -> bool:
            client.execute("EVAL", SLOW_SCRIPT, 1, SLOW_KEY)
            first_key = read_session(client)["by-cpu-time-us"][0]
            return (first_key, find_first_slot(client, "cpu-usec")) == (SLOW_KEY, 2)

        wait_until(is_script_first, "the script has used the most CPU time")
        for command in (["START", "METRICS", 1, "CPU"], ["RESET"]):
            with pytest.raises(ReplyError, match="session is in progress"):
                client.execute("HOTKEYS", *command)
        assert client.execute("HOTKEYS", "STOP") == "OK"
        session = read_session(client)
        client.execute("GET", LARGE_KEY)
        assert read_session(client) == session
        assert session["tracking-active"] == 0
        assert len(session["by-net-bytes"]) == 4
        assert session["by-net-bytes"][0] == LARGE_KEY
        assert session["by-net-bytes"][1] == pytest.approx(100 * VALUE_BYTES, rel=0.01)

        assert find_first_slot(client, "network-bytes-out") == 1
        [(_, metrics)] = client.execute("CLUSTER", "SLOT-STATS", "SLOTSRANGE", 3, 3)
        assert convert_to_dict(metrics)["network-bytes-in"] > 1000

        assert client.execute("HOTKEYS", "RESET") == "OK"
        assert client.execute("HOTKEYS", "GET") is None


def test_invalid_session_options_name_their_cause(cluster: Cluster) -> None:
    with cluster.shards[0].wait_for_primary().connect() as client:
        for options, expected_text in [
            ("COUNT 1 CPU", "needs METRICS"),
            ("METRICS 3 CPU NET", "METRICS count must be an integer from 1 to 2"),
            ("METRICS 2 CPU CPU", "followed by 2 of CPU and NET"),
            ("METRICS 1 NET COUNT 65", "COUNT must be an integer from 1 to 64"),
            ("METRICS 1 NET DURATION 0", "DURATION must be"),
            ("METRICS 1 NET SLOTS 2 5", "followed by 2 slots"),
            ("METRICS 1 NET SAMPLE", "syntax error"),
        ]:
            with pytest.raises(ReplyError, match=expected_text):
                client.execute("HOTKEYS", "START", *options.split())
        assert client.execute("HOTKEYS", "GET") is None


def test_top_names_hot_keys_without_a_session(cluster: Cluster) -> None:
    arguments = ["top", f"--seed={cluster.get_seed().address}", "--interval=0.1"]
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("SET", LARGE_KEY, "v" * VALUE_BYTES)

        def run_top(*flags: str) -> str:
            client.execute_pipeline([["GET", LARGE_KEY]] * 50)
            client.execute("EVAL", SLOW_SCRIPT, 1, SLOW_KEY)
            return str(run_program("slotkv", *arguments, *flags).stdout)

        def has_both_keys() -> bool:
            keys = {key["key"]: key for key in json.loads(run_top("--json"))["hot_keys"]}
            return (
                keys.keys() == {LARGE_KEY, SLOW_KEY}
                and keys[LARGE_KEY]["byte_rate"] > keys[SLOW_KEY]["byte_rate"]
                and keys[LARGE_KEY]["cpu_share"] < keys[SLOW_KEY]["cpu_share"]
            )

        wait_until(has_both_keys, "top ranks both keys")
        wait_until(lambda: "map?[2J" in run_top(), "top prints the key without its escape")

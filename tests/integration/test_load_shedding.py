"""OVERLOADED on a node and through a proxy: who gets it, and that it means "not applied"."""

import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.resp import ReplyError
from harness import OVERLOADED_MESSAGE, wait_until

pytestmark = pytest.mark.sanitize

CLIENT_COUNT = 4
GROUP_COUNT = 4000  # Several times what a proxy forwards before the first reply.
BITMAP_BYTES = 64 * 1024
OVERLOADED = ReplyError(OVERLOADED_MESSAGE)


def run_pipeline(server, accepts_shedding: bool) -> Counter[str]:
    """Checks a pipeline of slow reads, writes and transactions. Counts the shed commands."""
    plain_key, transaction_key, watched_key = (f"{{a}}{uuid.uuid4().hex}" for _ in range(3))
    group = [["BITCOUNT", "{a}bitmap"], ["INCR", plain_key]]
    group += [["MULTI"], ["INCR", transaction_key], ["GET", plain_key], ["EXEC"]]
    shed_counts: Counter[str] = Counter()
    with server.connect(timeout=120) as client:
        client.execute("SET", plain_key, 0)
        if accepts_shedding:
            client.execute("CLIENT", "CAPA", "redirect", "OVERLOAD")
        watch_commands = [["WATCH", watched_key], ["GET", watched_key], ["UNWATCH"]]
        client.send_commands(group * GROUP_COUNT + watch_commands)
        for index in range(GROUP_COUNT):
            bit_count, value, *transaction_replies = (client.read_reply() for _ in group)
            shed_counts["read"] += bit_count == OVERLOADED
            shed_counts["write"] += value == OVERLOADED
            expected_value = index + 1 - shed_counts["write"]
            assert bit_count in (BITMAP_BYTES, OVERLOADED)
            assert value in (expected_value, OVERLOADED)
            results = [index + 1, str(expected_value)]
            assert transaction_replies == ["OK", "QUEUED", "QUEUED", results]
        assert [client.read_reply() for _ in watch_commands] == ["OK", None, "OK"]
    return shed_counts


def overload_until_shed(server, consents: list[bool]) -> list[Counter[str]]:
    """Repeats concurrent pipelines until a write is shed. Returns each client's totals."""
    with server.connect() as client:
        client.execute("SET", "{a}bitmap", "\x01" * BITMAP_BYTES)
    totals: list[Counter[str]] = [Counter() for _ in consents]

    def run_round() -> bool:
        with ThreadPoolExecutor(len(consents)) as threads:
            results = threads.map(lambda consent: run_pipeline(server, consent), consents)
            for total, shed_counts in zip(totals, results, strict=True):
                total.update(shed_counts)
        return any(total["read"] > 0 and total["write"] > 0 for total in totals)

    wait_until(run_round, "a read and a write are shed", timeout=300)
    assert server.get_info("stats")["shed_requests"] == sum(total.total() for total in totals)
    return totals


def test_only_plain_commands_of_consenting_clients_are_shed(node_or_proxy):
    totals = overload_until_shed(node_or_proxy, [False] + [True] * CLIENT_COUNT)
    assert totals[0].total() == 0


def test_the_operator_can_shed_all_clients(start_cluster, start_proxy):
    cluster = start_cluster(1, {"shed-all-clients": "yes", "shed-delay-ms": 1})
    primary = cluster.shards[0].wait_for_primary()
    overload_until_shed(start_proxy(cluster, "--shed-all-clients", "yes"), [False] * CLIENT_COUNT)
    assert primary.get_info("stats")["shed_requests"] == 0
    overload_until_shed(primary, [False] * CLIENT_COUNT)


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_the_opening_minute_keeps_its_invariants(
    start_cluster, start_proxy, start_onsale, uses_proxy
):
    cluster = start_cluster(2, {"shed-delay-ms": 1})
    flags = ["--proxy", start_proxy(cluster, "--shed-delay-ms", 1).address] if uses_proxy else []
    flags += ["--opening-minute", "--rate", 2000, "--overload-factor", 10, "--seats", 100]
    flags += ["--keys", 1000, "--overload-start", 1, "--overload-duration", 1, "--duration", 3]
    totals = start_onsale(cluster, *flags).wait_for_report()["totals"]
    assert totals["holds_denied"] > 0
    assert totals["orders_confirmed"] > 0

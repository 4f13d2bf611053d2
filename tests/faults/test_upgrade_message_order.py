"""The order of one connection's messages beside a proxy of release 0.4.0."""

import pytest

from harness import make_key
from harness.imports import KnownIssueError, mark_known_issue
from harness.subscribers import read_payloads
from harness.upgrades import find_previous_release

MESSAGE_COUNT = 20


@pytest.mark.parametrize(
    "is_proxy_old",
    [False, pytest.param(True, marks=mark_known_issue("see README.md#known-issues", strict=False))],
    ids=["new_proxy", "old_proxy"],
)
def test_messages_of_one_connection_keep_their_order(start_cluster, start_proxy, is_proxy_old):
    cluster = start_cluster(2)
    publisher_proxy = (
        start_proxy(cluster, program=find_previous_release(4) / "slotkv-proxy")
        if is_proxy_old
        else start_proxy(cluster)
    )
    subscriber_proxy = start_proxy(cluster)
    channels = [make_key(0, "seats"), make_key(16383, "seats")]
    expected_payloads = [str(index) for index in range(MESSAGE_COUNT)]
    with publisher_proxy.connect() as publisher, subscriber_proxy.connect() as subscriber:
        for channel in channels:
            subscriber.execute("SSUBSCRIBE", channel)
        subscriber_proxy.pause()
        for index, payload in enumerate(expected_payloads):
            publisher.execute("SPUBLISH", channels[index % 2], payload)
        subscriber_proxy.resume()
        payloads = read_payloads(subscriber, MESSAGE_COUNT)
    assert sorted(payloads) == sorted(expected_payloads)
    if payloads != expected_payloads:
        raise KnownIssueError(f"payloads={payloads}")

"""A library change whose client has left undoes no later one, also beside release 0.4.0."""

import socket
import time

import pytest

from harness import encode_command, get_program
from harness.imports import KnownIssueError, mark_known_issue
from harness.upgrades import find_previous_release

ROUND_COUNT = 60


def make_load(version: int) -> tuple[str, ...]:
    source = (
        "#!lua name=seats\nredis.register_function{function_name='get', flags={'no-writes'}, "
        f"callback=function() return {version} end}}"
    )
    return "FUNCTION", "LOAD", "REPLACE", source


def count_undone_changes(cluster, first_proxy, later_proxy) -> int:
    """In each round, a client gives up on its change beside a paused primary, and sends another."""
    undone_count = acknowledged_count = 0
    for round_index in range(ROUND_COUNT):
        later_version = 2 * round_index + 1
        paused_node = cluster.shards[round_index % 3].wait_for_primary()
        paused_node.pause()
        with socket.create_connection(("127.0.0.1", first_proxy.port)) as connection:
            connection.sendall(encode_command(make_load(later_version - 1)))
            time.sleep(0.07)
        with socket.create_connection(("127.0.0.1", later_proxy.port), timeout=30) as connection:
            connection.sendall(encode_command(make_load(later_version)))
            time.sleep(0.01)
            paused_node.resume()
            is_acknowledged = connection.recv(1) == b"$"
        acknowledged_count += is_acknowledged
        time.sleep(0.3)
        with later_proxy.connect() as client:
            if is_acknowledged and client.execute("FCALL", "get", 0) == later_version - 1:
                undone_count += 1
    assert acknowledged_count > 0, "no later change was acknowledged, so none could be undone"
    return undone_count


@pytest.mark.parametrize("is_proxy_old", [True, False], ids=["old_proxy", "old_nodes"])
def test_change_of_a_closed_connection_does_not_undo_a_later_one(
    start_cluster, start_proxy, is_proxy_old
):
    old_directory = find_previous_release(4)
    new_directory = get_program("slotkv-proxy").parent
    node_directory = new_directory if is_proxy_old else old_directory
    proxy_directory = old_directory if is_proxy_old else new_directory
    cluster = start_cluster(3, program_directory=node_directory, host_count=0)
    proxy = start_proxy(cluster, program=proxy_directory / "slotkv-proxy")
    assert count_undone_changes(cluster, proxy, proxy) == 0


@mark_known_issue("see README.md#known-issues", strict=False)
def test_change_on_an_old_node_does_not_undo_one_through_another_proxy(start_cluster, start_proxy):
    cluster = start_cluster(3, program_directory=find_previous_release(4), host_count=0)
    if undone_count := count_undone_changes(cluster, start_proxy(cluster), start_proxy(cluster)):
        raise KnownIssueError(f"undone_count={undone_count}")


@pytest.mark.parametrize("is_unix_socket", [False, True], ids=["tcp", "unix"])
@pytest.mark.parametrize(("client_timeout", "resume_delay"), [(0, 0), (0, 0.1), (0.1, 0.1)])
def test_change_that_waits_in_the_backlog_of_a_paused_proxy_does_not_undo_a_later_one(
    start_cluster, start_proxy, tmp_path, is_unix_socket, client_timeout, resume_delay
):
    cluster = start_cluster(2)
    socket_path = str(tmp_path / "socket")
    paused_proxy = start_proxy(cluster, "--unix-socket", socket_path)
    with (
        start_proxy(cluster).connect() as client,
        socket.socket(socket.AF_UNIX if is_unix_socket else socket.AF_INET) as connection,
    ):
        client.execute(*make_load(0))
        paused_proxy.pause()
        connection.settimeout(30)
        connection.connect(socket_path if is_unix_socket else ("127.0.0.1", paused_proxy.port))
        connection.sendall(encode_command(make_load(1)))
        time.sleep(client_timeout)
        connection.shutdown(socket.SHUT_WR)
        client.execute(*make_load(2))
        time.sleep(resume_delay)
        paused_proxy.resume()
        is_refused = connection.recv(1) == b"-"
        version = client.execute("FCALL", "get", 0)
        assert is_refused
        assert version == 2


@pytest.mark.parametrize("is_unix_socket", [False, True], ids=["tcp", "unix"])
def test_change_of_a_half_closed_connection_replaces_one_that_was_just_acknowledged(
    start_cluster, start_proxy, tmp_path, is_unix_socket
):
    cluster = start_cluster(2)
    socket_path = str(tmp_path / "socket")
    proxy = start_proxy(cluster, "--unix-socket", socket_path)
    replies = []
    with cluster.shards[0].wait_for_primary().connect() as client:
        for version in range(0, 20, 2):
            with socket.socket(socket.AF_UNIX if is_unix_socket else socket.AF_INET) as connection:
                connection.settimeout(30)
                client.execute(*make_load(version))
                connection.connect(socket_path if is_unix_socket else ("127.0.0.1", proxy.port))
                connection.sendall(encode_command(make_load(version + 1)))
                connection.shutdown(socket.SHUT_WR)
                replies.append(connection.recv(1))
    # A Unix socket has no connect time, so a proxy that was not scheduled must refuse the change.
    assert b"$" in replies if is_unix_socket else set(replies) == {b"$"}

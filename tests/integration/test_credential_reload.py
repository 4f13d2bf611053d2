"""Replaces passwords, users and the cluster secret of running nodes."""

import signal

import pytest

from harness import Client, ReplyError, get_error_code, wait_until


def reload_credentials(processes):
    for process in processes:
        count = process.read_log().count("reloaded the credentials")
        process.send_signal(signal.SIGHUP)
        wait_until(
            lambda process=process, count=count: (
                process.read_log().count("reloaded the credentials") > count
            ),
            f"{process} has reloaded",
        )


def authenticate(node, *arguments):
    with Client(node.address) as client:
        return client.try_execute("AUTH", *arguments)


def test_reload_changes_users_and_closes_the_connections_of_revoked_ones(
    start_cluster, tmp_path, cleanup
):
    users_path = tmp_path / "users"
    users_path.write_text("kept = application a\nremoved = application b\ndemoted = admin c\n")
    cluster = start_cluster(1, {"users-file": users_path}, password="first")
    node = cluster.nodes[0]
    admin = cleanup.enter_context(node.connect())
    clients = {}
    for user, password in (("kept", "a"), ("removed", "b"), ("demoted", "c")):
        clients[user] = cleanup.enter_context(Client(node.address))
        clients[user].execute("AUTH", user, password)

    cluster.password_path.write_text("second")
    users_path.write_text("kept = owner a\n")
    with pytest.raises(ReplyError, match="users:1: the role"):
        admin.execute("ACL", "LOAD")
    assert authenticate(node, "first") == "OK"

    users_path.write_text("kept = application d\ndemoted = read-only c\nadded = monitor e\n")
    node.agent.send_signal(signal.SIGHUP)
    wait_until(lambda: authenticate(node, "second") == "OK", "the new password is accepted")
    assert authenticate(node, "added", "e") == "OK"
    for arguments in (["first"], ["kept", "a"], ["removed", "b"]):
        assert get_error_code(authenticate(node, *arguments)) == "WRONGPASS"
    assert clients["kept"].execute("PING") == admin.execute("PING") == "PONG"
    for user in ("removed", "demoted"):
        with pytest.raises(ConnectionError):
            clients[user].execute("PING")


def test_a_node_can_restart_at_every_step_of_a_secret_rotation(start_cluster):
    cluster = start_cluster(1, password="password", host_count=0)
    secret_path = cluster.password_path.with_name("cluster-secret")
    accepted_path = secret_path.with_suffix(".accepted")
    old_secret = secret_path.read_text()
    *reloaded_nodes, restarted_node = cluster.nodes
    for secret, accepted_secret in ((old_secret, "new"), ("new", old_secret), ("new", None)):
        secret_path.write_text(secret)
        if accepted_secret:
            accepted_path.write_text(accepted_secret)
        else:
            accepted_path.unlink()
        restarted_node.restart()  # It is one step ahead of the others.
        cluster.wait_until_replicated()
        reload_credentials(reloaded_nodes)
    assert not any("different cluster secret" in node.read_log() for node in cluster.nodes)

    def has_logged(text):
        return any(text in node.read_log() for node in reloaded_nodes)

    cluster.wait_until_replicated()
    assert not has_logged("its cluster secret was withdrawn")
    secret_path.write_text(old_secret)
    restarted_node.restart()
    wait_until(lambda: has_logged("different cluster secret"), "the old secret is refused")


def test_links_of_a_node_without_the_new_secret_are_closed(start_cluster):
    cluster = start_cluster(1, password="password", host_count=0)
    cluster.password_path.with_name("cluster-secret").write_text("new")
    primary = cluster.shards[0].wait_for_primary()
    reload_credentials([primary])
    wait_until(
        lambda: "its cluster secret was withdrawn" in primary.read_log(), "an old link is closed"
    )

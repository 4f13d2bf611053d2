"""Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix."""

import socket
from contextlib import suppress

import pytest

from harness import wait_until
from harness.certificates import create_certificate
from harness.imports import KnownIssueError, mark_known_issue, run_import
from harness.ports import HOST


@mark_known_issue("a restart without data leaves no trace of the promoted replica in INFO")
def test_cutover_refuses_a_former_primary_that_restarted_empty(start_cluster, start_reference):
    cluster = start_cluster(1)
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    primary.execute("SET", "seat", "free")
    wait_until(lambda: replica.execute("GET", "seat") == "free", "the replica has the key")
    replica.execute("REPLICAOF", "NO", "ONE")
    replica.execute("SET", "seat", "sold")
    primary.restart()
    primary.execute("SET", "seat", "free")

    result = run_import(cluster, primary.url, "--follow", "--allow-volatile-fence", check=False)

    if result.returncode == 0 and cluster.execute("GET", "seat") == "free":
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr


@mark_known_issue("INFO does not report the keys that the server has loaded")
@pytest.mark.parametrize(("name", "has_aof"), [("redis6", "no"), ("valkey", "yes")])
def test_cutover_refuses_a_former_primary_without_an_aof_that_has_restarted_with_data(
    start_cluster, start_reference, name, has_aof
):
    cluster = start_cluster(1)
    primary = start_reference(name, "--appendonly", has_aof, "--appendfsync", "always")
    replica = start_reference(name)
    replica.replicate_from(primary)
    replica.execute_script("REPLICAOF NO ONE; SET seat sold")
    primary.execute("SET", "seat", "free")
    wait_until(primary.save_snapshot, "the primary saves")
    primary.restart()
    primary.execute_script("CONFIG SET appendonly no; SET visits 1; SAVE")

    result = run_import(cluster, primary.url, "--follow", "--allow-volatile-fence", check=False)

    if result.returncode == 0 and cluster.execute("GET", "seat") == "free":
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr


@mark_known_issue("a restarted server can have any earlier state, and no offset shows which")
def test_mirror_keeps_the_writes_after_a_manually_lifted_fence_and_a_restart(
    start_cluster, start_reference, start_mirror, tmp_path
):
    config_path = tmp_path / "valkey.conf"
    config_path.write_text("appendonly yes\nappendfsync always\n")
    server = start_reference("valkey", config_path)
    mirror = start_mirror(start_cluster(1), server)
    mirror.wait_until_current()
    mirror.terminate()
    server.execute_script("CONFIG SET min-replicas-to-write 0; SET order 1")
    server.restart()  # The configuration file still has the fence.
    assert server.execute("GET", "order") == "1"

    mirror.start()

    wait_until(
        lambda: mirror.process.poll() or not server.execute("GET", "order"),
        "the mirror exits or deletes the key",
    )
    if not server.execute("GET", "order"):
        raise KnownIssueError(mirror.read_output())


@mark_known_issue("a restart resets the primary's count of synchronizations")
def test_promotion_detects_a_server_that_was_promoted_before_a_restart(
    start_cluster, start_reference, start_mirror, tmp_path
):
    config_path = tmp_path / "valkey.conf"
    config_path.touch()
    primary, replica = start_reference("valkey", config_path), start_reference("valkey")
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()
    mirror.terminate()
    replica.replicate_from(primary)
    replica.execute("REPLICAOF", "NO", "ONE")
    primary.restart()
    mirror.start()
    mirror.wait_until_current()

    result = mirror.run_promote(check=False)

    if result.returncode == 0:
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr


@mark_known_issue("a failed TLS handshake takes a client ID, like a loaded append-only file")
def test_cutover_accepts_a_server_that_has_never_restarted(
    start_cluster, start_reference, reserve_ports, tmp_path
):
    files = create_certificate(tmp_path, "source")
    flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    [tls_port] = reserve_ports(1)
    source = start_reference("valkey", "--appendonly", "yes", "--tls-port", tls_port, *flags)
    source.execute("SET", "seat", "free")
    with socket.create_connection((HOST, tls_port)) as connection, suppress(ConnectionError):
        connection.sendall(b"PING\r\n")
        connection.recv(100)

    result = run_import(start_cluster(1), source.url, "--follow", "--dry-run", check=False)

    if "--confirm-primary" in result.stderr:
        raise KnownIssueError(result.stderr)
    assert result.returncode == 0

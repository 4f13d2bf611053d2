"""An import finds every node of its source, and does not disturb their failover or shutdown."""

import signal
import time

import pytest

from harness import get_error_code, has_reply, wait_until
from harness.certificates import create_certificate
from harness.command_relay import run_relay
from harness.imports import run_failing_import, run_import, unfence_source
from harness.ports import HOST, reserve_port_range
from harness.programs import run_program
from harness.reference_servers import form_reference_cluster

CLUSTER_FLAGS = ["--cluster-enabled", "yes"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


@pytest.fixture
def monitored_source(start_reference, tmp_path):
    """A primary, its replica and their Sentinel, which starts no failover by itself."""
    primary, replica = (start_reference("valkey") for _ in range(2))
    replica.replicate_from(primary)
    primary.execute("SET", "seat", "free")
    config_path = tmp_path / "sentinel.conf"
    config_path.write_text(f"sentinel monitor shop {HOST} {primary.port} 2\n")
    sentinel = start_reference("valkey", config_path, "--sentinel")
    wait_until(
        lambda: (
            "'master-link-status', 'ok'" in str(sentinel.execute("SENTINEL", "REPLICAS", "shop"))
        ),
        "Sentinel knows the replica",
    )
    return primary, replica, sentinel


def try_write(server):
    with server.connect() as client:
        return client.try_execute("SET", "seat", "sold")


def test_fence_and_unfence_hold_across_a_sentinel_failover(cluster, monitored_source):
    primary, replica, sentinel = monitored_source
    run_import(cluster, primary.url, "--follow")

    wait_until(lambda: sentinel.execute("SENTINEL", "FAILOVER", "shop"), "the failover starts")
    wait_until(lambda: "role:master" in replica.execute("INFO"), "the replica is promoted")

    assert get_error_code(try_write(replica)) == "NOREPLICAS"
    unfence_source(primary)
    assert try_write(replica) == "OK"
    assert primary.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"


def depose_primary(primary, replica, sentinel):
    # Sentinel would make it a replica after some seconds.
    primary.execute("ACL", "SETUSER", "default", "-slaveof", "-replicaof")
    wait_until(lambda: sentinel.execute("SENTINEL", "FAILOVER", "shop"), "the failover starts")
    wait_until(
        lambda: (
            sentinel.execute("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "shop")[1] == str(replica.port)
        ),
        "Sentinel names the new primary",
    )
    replica.execute("SET", "seat", "sold")


def count_sentinels(server):
    return server.execute("PUBSUB", "NUMSUB", "__sentinel__:hello")[1]


def test_primary_that_sentinel_has_deposed_is_refused_without_follow(cluster, monitored_source):
    primary, replica, sentinel = monitored_source
    run_import(cluster, replica.url, "--dry-run")
    depose_primary(primary, replica, sentinel)

    assert f"names the primary {replica.address}" in run_failing_import(cluster, primary.url)

    run_import(cluster, replica.url)
    assert cluster.execute("GET", "seat") == "sold"


@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["snapshot", "follow"])
def test_deposed_primary_that_restarts_empty_is_refused(cluster, monitored_source, flags):
    primary, replica, sentinel = monitored_source
    depose_primary(primary, replica, sentinel)
    sentinel.send_signal(signal.SIGSTOP)
    primary.restart()
    primary.execute_script("SET seat free; ACL SETUSER default -slaveof -replicaof")

    def reconnect_sentinel():
        sentinel.send_signal(signal.SIGCONT)
        wait_until(lambda: count_sentinels(primary), "Sentinel has subscribed")

    with run_relay(primary.port, "SERVER", reconnect_sentinel) as url:
        assert replica.address in run_failing_import(cluster, url, *flags)

    assert cluster.execute("GET", "seat") is None


@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["snapshot", "follow"])
def test_import_outlasts_the_reconnection_of_a_sentinel(cluster, start_reference, flags):
    start_time = time.monotonic()

    run_import(cluster, start_reference("valkey").url, *flags)

    assert time.monotonic() - start_time >= 3


@pytest.mark.parametrize(
    "cause", ["unreachable_successor", "forbidden_subscription", "disconnected_sentinel"]
)
def test_source_that_sentinel_may_have_deposed_needs_a_confirmation(
    cluster, monitored_source, cause
):
    primary, replica, sentinel = monitored_source
    depose_primary(primary, replica, sentinel)
    primary.execute("ACL", "SETUSER", "importer", "on", ">secret", "~*", "&*", "+@all")
    if cause == "unreachable_successor":
        replica.kill()
    elif cause == "disconnected_sentinel":
        wait_until(lambda: "cmdstat_publish" in primary.execute("INFO", "ALL"), "it has announced")
        sentinel.kill()
    else:
        primary.execute("ACL", "SETUSER", "importer", "-subscribe")
    url = f"redis://importer:secret@{primary.address}"

    assert "--confirm-primary" in run_failing_import(cluster, url)

    assert cluster.execute("GET", "seat") is None
    assert "cannot verify" in run_import(cluster, url, "--confirm-primary").stderr


@pytest.mark.parametrize("has_replica", [False, True])
def test_application_with_subscribers_is_no_disconnected_sentinel(
    cluster, start_reference, has_replica
):
    source = start_reference("valkey")
    source.execute_script("CLIENT SETNAME shop; PING; PUBLISH news 1; SUBSCRIBE news")
    if has_replica:
        start_reference("valkey").replicate_from(source)
    run_import(cluster, source.url, "--dry-run")

    assert not run_import(cluster, source.url).stderr


@pytest.mark.parametrize("source_index", [0, 1], ids=["primary", "replica"])
def test_sentinel_confirms_a_source_without_a_connection_to_its_primary(
    cluster, monitored_source, source_index
):
    source = monitored_source[source_index]
    source.execute("ACL", "SETUSER", "importer", "on", ">secret", "~*", "&*", "+@all")
    wait_until(lambda: count_sentinels(source), "Sentinel has subscribed")

    # The primary does not know the replica's user.
    assert not run_import(cluster, f"redis://importer:secret@{source.address}").stderr


def test_demotion_during_the_sentinel_check_fails_the_import(cluster, monitored_source):
    primary, replica, _ = monitored_source

    def demote_primary():
        replica.execute("REPLICAOF", "NO", "ONE")
        replica.execute("SET", "seat", "sold")
        primary.execute("REPLICAOF", HOST, replica.port)
        primary.execute("CLIENT", "KILL", "TYPE", "normal")

    with run_relay(primary.port, "SUBSCRIBE", demote_primary) as url:
        assert "has failed over" in run_failing_import(cluster, url)


def test_link_of_an_import_is_no_replica_of_a_sentinel(
    cluster, monitored_source, start_following, cutover_path
):
    primary, replica, sentinel = monitored_source
    run = start_following(cluster, primary)
    sentinel.execute("SENTINEL", "RESET", "shop")  # It reads the primary's replicas again at once.
    wait_until(lambda: len(sentinel.execute("SENTINEL", "REPLICAS", "shop")) > 1, "it has the link")
    cutover_path.touch()

    assert replica.address in run.wait_for_exit()


def test_replica_that_only_sentinel_knows_is_verified(cluster, monitored_source):
    primary, replica, sentinel = monitored_source
    # Sentinel would make the promoted replica replicate the primary again.
    replica.execute("ACL", "SETUSER", "default", "-slaveof")
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the replica has left")
    assert "the source has failed over" in run_failing_import(cluster, primary.url, "--follow")

    replica.kill()
    error = run_failing_import(cluster, primary.url, "--follow")
    assert replica.address in error and "--confirm-primary" in error

    sentinel.execute("ACL", "SETUSER", "default", ">secret")
    assert "cannot ask the source's Sentinel" in run_failing_import(
        cluster, primary.url, "--follow"
    )
    run_import(cluster, primary.url, "--follow", "--confirm-primary")


def test_promoted_replica_is_paused_without_a_fence(cluster, start_reference):
    primary, replica = (start_reference("valkey") for _ in range(2))
    replica.replicate_from(primary)
    run_import(cluster, primary.url, "--follow", "--no-fence")

    replica.execute("REPLICAOF", "NO", "ONE")

    with replica.connect() as client:
        client.send_commands([["SET", "seat", "sold"]])
        assert not has_reply(client, timeout=1)


@pytest.mark.parametrize("seed_index", [0, 1, 2])
def test_unfence_reaches_every_node_from_any(cluster, start_reference, seed_index):
    servers = [start_reference("valkey") for _ in range(3)]
    servers[1].replicate_from(servers[0])
    servers[2].replicate_from(servers[1])
    run_import(cluster, servers[0].url, "--follow")

    unfence_source(servers[seed_index])

    for server in servers:
        assert server.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"


def test_stale_entry_without_an_address_is_ignored(cluster, start_reference):
    source = start_reference("valkey", *CLUSTER_FLAGS)
    form_reference_cluster([source])
    source_id = source.execute("CLUSTER", "MYID")
    source.execute("CLUSTER", "SAVECONFIG")
    source.kill()
    with (source.directory / "nodes.conf").open("a") as file:
        file.write(f"{'a' * 40} :0@0 slave,noaddr {source_id} 0 0 0 disconnected\n")
        file.write(f"{'b' * 40} :0@0 master,fail,noaddr - 0 0 0 disconnected\n")
    source.restart()
    wait_until(lambda: source.execute("SET", "seat", "free"), "the source serves")
    assert source.execute("CLUSTER", "NODES").count("noaddr") == 2

    run_import(cluster, source.url, "--dry-run")
    run_import(cluster, source.url, "--follow")
    unfence_source(source)

    assert cluster.execute("GET", "seat") == "free"


@pytest.mark.parametrize("announces_name", [True, False])
def test_certificate_without_an_ip_address_is_verified_by_name(
    cluster, start_reference, cleanup, tmp_path, announces_name
):
    files = create_certificate(tmp_path, "source", subject_name="DNS:localhost")
    flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    flags += [*CLUSTER_FLAGS, "--tls-cluster", "yes", "--tls-auth-clients", "no"]
    flags += ["--cluster-announce-hostname", "localhost"] if announces_name else []
    tls_ports = cleanup.enter_context(reserve_port_range(2))
    servers = [start_reference("valkey", *flags, "--tls-port", port) for port in tls_ports]
    servers[0].execute("CLUSTER", "ADDSLOTSRANGE", 0, 8191)
    servers[1].execute("CLUSTER", "ADDSLOTSRANGE", 8192, 16383)
    servers[0].execute("CLUSTER", "MEET", HOST, tls_ports[1])
    wait_until(lambda: servers[0].execute("SET", "b", 1), "the first node serves")
    wait_until(lambda: servers[1].execute("SET", "a", 2), "the second node serves")
    flags = ["--follow", "--from-tls-ca-cert-file", files["tls-ca-cert-file"]]
    error = run_failing_import(cluster, f"rediss://{HOST}:{tls_ports[0]}", *flags)
    assert "certificate verification failed" in error

    output = run_import(cluster, f"rediss://localhost:{tls_ports[0]}", *flags).stdout

    assert f"slotkv unfence --from rediss://localhost:{tls_ports[0]}\n" in output
    assert [cluster.execute("GET", key) for key in "ab"] == ["2", "1"]


def test_replica_is_reached_only_by_its_announced_name(cluster, start_reference, cleanup, tmp_path):
    files = create_certificate(tmp_path, "source", subject_name="DNS:localhost")
    flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    flags += [*CLUSTER_FLAGS, "--tls-cluster", "yes", "--tls-replication", "yes"]
    flags += ["--tls-auth-clients", "no", "--cluster-announce-hostname", "localhost"]
    tls_ports = cleanup.enter_context(reserve_port_range(2))
    primary, replica = (start_reference("valkey", *flags, "--tls-port", port) for port in tls_ports)
    form_reference_cluster([primary])
    replica.execute("CLUSTER", "MEET", HOST, tls_ports[0])
    primary_id = primary.execute("CLUSTER", "MYID")
    wait_until(lambda: replica.execute("CLUSTER", "REPLICATE", primary_id), "the nodes meet")
    wait_until(lambda: "state=online" in primary.execute("INFO"), "the replica is connected")
    wait_until(lambda: primary.execute("CLUSTER", "NODES").count("localhost") == 2, "it is listed")
    flags = ["--follow", "--from-tls-ca-cert-file", files["tls-ca-cert-file"]]

    output = run_import(cluster, f"rediss://localhost:{tls_ports[0]}", *flags).stdout

    assert f"Fenced nodes: localhost:{tls_ports[0]}, localhost:{tls_ports[1]}." in output


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_followed_source_shuts_down_without_its_timeout(
    cluster, start_reference, start_following, name
):
    source = start_reference(name, "--shutdown-timeout", 3600)
    run = start_following(cluster, source)
    source.execute("SET", "seat", "sold")

    with source.connect() as client:
        client.send_commands([["SHUTDOWN"]])

        assert "the source is shutting down" in run.wait_for_exit(1)
        assert has_reply(client, timeout=60), "the source has not closed the connection"


def test_import_does_not_replace_a_required_replica(cluster, start_reference, start_following):
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    primary.execute("CONFIG", "SET", "min-replicas-to-write", 1)
    run = start_following(cluster, primary)

    replica.kill()

    assert "counts this import as a replica" in run.wait_for_exit(1)
    wait_until(lambda: get_error_code(try_write(primary)) == "NOREPLICAS", "writes are refused")


def test_sentinel_is_not_ignored_if_pubsub_is_refused(cluster, monitored_source):
    primary, replica, _ = monitored_source
    replica.execute("ACL", "SETUSER", "default", "-slaveof")
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the replica has left")
    primary.execute("ACL", "SETUSER", "default", "-pubsub")

    error = run_failing_import(cluster, primary.url, "--follow")

    assert "the source refused PUBSUB" in error and "--confirm-primary" in error


def test_source_without_subscribers_need_not_allow_pubsub(cluster, start_reference):
    source = start_reference("valkey")
    source.execute_script("SET seat sold; ACL SETUSER default -@pubsub")

    run_import(cluster, source.url, "--follow")

    assert cluster.execute("GET", "seat") == "sold"


def test_address_of_a_sentinel_is_refused(cluster, monitored_source):
    *_, sentinel = monitored_source

    result = run_program("slotkv", "unfence", "--from", sentinel.url, check=False)

    assert result.returncode == 1 and "the server is a Sentinel" in result.stderr
    assert "the server is a Sentinel" in run_failing_import(cluster, sentinel.url)


def test_sentinel_that_is_reconnecting_is_asked(cluster, monitored_source):
    primary, replica, _ = monitored_source
    replica.execute("ACL", "SETUSER", "default", "-slaveof")
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the replica has left")
    # Sentinel reconnects at most once a second, so the second disconnection lasts that long.
    for _ in range(2):
        wait_until(lambda: primary.execute("CLIENT", "KILL", "TYPE", "pubsub"), "it subscribes")

    assert "the source has failed over" in run_failing_import(cluster, primary.url, "--follow")

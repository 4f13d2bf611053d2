"""TLS between clients, tools and nodes."""

import socket
import ssl

import pytest
import redis

from harness import run_program, wait_until
from harness.certificates import create_certificate


def format_flags(settings):
    return [f"--{name}={value}" for name, value in settings.items()]


@pytest.fixture
def tls_settings(tmp_path):
    return create_certificate(tmp_path, "node")


@pytest.mark.sanitize
def test_cluster_client_round_trips_large_values_through_replicas(start_cluster, tls_settings):
    cluster = start_cluster(1, tls_settings, password="secret")
    client = redis.RedisCluster(
        host="127.0.0.1",
        port=cluster.nodes[0].port,
        password="secret",
        ssl=True,
        ssl_ca_certs=tls_settings["tls-ca-cert-file"],
    )
    value = "0123456789" * 2_000_000
    assert client.set("key", value)
    assert client.get("key") == value.encode()
    cluster.wait_until_replicated()
    assert all(node.execute("GET", "key") == value for node in cluster.nodes)


def test_onsale_passes_through_a_failover(start_cluster, start_onsale, tls_settings):
    cluster = start_cluster(2, tls_settings)
    load_flags = ["--keys=20000", "--rate=2000", "--threads=1", "--duration=4"]
    run = start_onsale(cluster, *format_flags(tls_settings), *load_flags)
    run.wait_until_started()
    cluster.shards[0].wait_for_primary().restart()
    assert run.wait_for_report()["passed"]
    cluster.wait_until_replicated()


def test_neither_port_answers_in_plain_text(start_cluster, tls_settings):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    alert_record_type = b"\x15"
    for port in (node.port, node.peer_port):
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            connection.sendall(b"PING\r\n")
            assert connection.recv(1) in (b"", alert_record_type)
    assert node.execute("PING") == "PONG"


def test_each_iteration_advances_only_one_handshake(start_cluster, tls_settings, cleanup):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    output = ssl.MemoryBIO()
    session = node.tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1")
    with pytest.raises(ssl.SSLWantReadError):
        session.do_handshake()
    client_hello = output.read()
    address = ("127.0.0.1", node.port)
    connections = [cleanup.enter_context(socket.create_connection(address, 30)) for _ in range(200)]
    start_count = node.get_info()["eventloop_cycles"]

    node.pause()
    for connection in connections:
        connection.sendall(client_hello)
    node.resume()
    assert all(connection.recv(1) for connection in connections)
    assert node.get_info()["eventloop_cycles"] - start_count >= len(connections)


def test_client_certificate_is_required_on_request(start_cluster, tls_settings):
    cluster = start_cluster(1, {**tls_settings, "tls-auth-clients": "yes"})
    command = ["slotkv", "cluster", "status", "--seed", cluster.nodes[0].address]
    run_program(*command, *format_flags(tls_settings))

    context = ssl.create_default_context(cafile=tls_settings["tls-ca-cert-file"])
    with context.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as connection:
        connection.connect(("127.0.0.1", cluster.nodes[0].port))
        with pytest.raises(ssl.SSLError, match="certificate required"):
            connection.recv(1)


def test_tool_verifies_authority_and_host(start_cluster, tls_settings):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    command = ["slotkv", "cluster", "status", "--seed"]
    result = run_program(*command, node.address, "--tls", check=False)
    assert "verification failed: self-signed certificate" in result.stderr
    flags = format_flags(tls_settings)
    # This names the same address without a resolver, and the certificate does not list it.
    result = run_program(*command, f"127.1:{node.port}", *flags, check=False)
    assert "verification failed: hostname mismatch" in result.stderr


def test_node_verifies_the_certificates_of_its_peers(start_cluster, tls_settings, tmp_path):
    replica = start_cluster(1, tls_settings).shards[0].get_replicas()[0]
    other_authority = create_certificate(tmp_path, "other")["tls-ca-cert-file"]
    replica.update_config({"tls-ca-cert-file": other_authority})
    replica.restart()
    wait_until(lambda: "verification failed" in replica.read_log(), "the failure is logged")


def test_key_of_another_certificate_is_named(tls_settings, tmp_path, reserve_ports):
    other_key = create_certificate(tmp_path, "other")["tls-key-file"]
    settings = {"port": reserve_ports(1)[0], "data-dir": tmp_path, "tls-key-file": other_key}
    result = run_program("slotkv-server", *format_flags(tls_settings | settings), check=False)
    assert result.returncode == 1
    assert f"{other_key}: key values mismatch" in result.stderr

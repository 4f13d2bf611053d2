"""TLS between clients, tools and nodes."""

import re
import shutil
import signal
import socket
import ssl
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import pytest
import redis

from harness import run_program, wait_until
from harness.certificates import create_certificate


def format_flags(settings):
    return [f"--{name}={value}" for name, value in settings.items()]


def connect_with_tls(node, context, session=None):
    connection = socket.create_connection(("127.0.0.1", node.port), timeout=30)
    return context.wrap_socket(connection, server_hostname="127.0.0.1", session=session)


def read_thread_cpu_times(node):
    threads = Path(f"/proc/{node.get_info()['process_id']}/task").iterdir()
    return Counter(
        {int(path.name): int((path / "schedstat").read_text().split()[0]) for path in threads}
    )


def reload_certificates(node, expected_message):
    count = node.read_log().count(expected_message)
    node.send_signal(signal.SIGHUP)
    wait_until(lambda: node.read_log().count(expected_message) > count, "the reload is logged")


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


def test_handshakes_do_not_run_on_the_event_loop(start_cluster, tls_settings, cleanup):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    output = ssl.MemoryBIO()
    session = node.tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1")
    with pytest.raises(ssl.SSLWantReadError):
        session.do_handshake()
    client_hello = output.read()
    address = ("127.0.0.1", node.port)
    connections = [cleanup.enter_context(socket.create_connection(address, 30)) for _ in range(200)]
    start_times = read_thread_cpu_times(node)

    node.pause()
    for connection in connections:
        connection.sendall(client_hello)
    node.resume()
    assert all(connection.recv(1) for connection in connections)
    used_times = read_thread_cpu_times(node) - start_times
    assert used_times[node.get_info()["process_id"]] < used_times.total() / 2


def test_silent_connections_delay_no_handshake_and_are_closed(start_cluster, tls_settings, cleanup):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    address = ("127.0.0.1", node.port)
    connections = [cleanup.enter_context(socket.create_connection(address, 30)) for _ in range(200)]
    for connection in connections[::2]:
        connection.sendall(b"\x16\x03")  # The start of a handshake record.
    with connect_with_tls(node, node.tls_context) as stream:
        stream.sendall(b"PING\r\n")
        assert stream.recv(64) == b"+PONG\r\n"
    assert all(connection.recv(1) == b"" for connection in connections)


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


@pytest.mark.parametrize(
    ("uses_system_groups", "expected_group"), [("no", "X25519"), ("yes", "secp384r1")]
)
def test_fast_group_is_preferred_but_not_required(
    start_cluster, tls_settings, uses_system_groups, expected_group
):
    settings = {**tls_settings, "tls-system-groups": uses_system_groups}
    [node] = start_cluster(0, settings).start_spare_nodes(1)

    def negotiate_group(version_flag, groups):
        flags = ["-connect", node.address, version_flag, "-groups", groups]
        output = run_program(Path("/usr/bin/openssl"), "s_client", *flags).stdout
        return re.search(r"Server Temp Key: (?:ECDH, )?(\w+)", output)[1]

    assert negotiate_group("-tls1_3", "P-384:X25519:P-256") == expected_group
    assert negotiate_group("-tls1_2", "P-384:X25519:P-256") == expected_group
    assert negotiate_group("-tls1_3", "P-256:X25519") == "prime256v1"
    assert negotiate_group("-tls1_3", "P-384") == "secp384r1"


@pytest.mark.sanitize
@pytest.mark.parametrize("authenticates_clients", ["no", "yes"])
def test_session_resumes_unless_client_certificates_are_required(
    start_cluster, tls_settings, authenticates_clients
):
    settings = {**tls_settings, "tls-auth-clients": authenticates_clients}
    [node] = start_cluster(0, settings).start_spare_nodes(1)

    for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        node.tls_context.maximum_version = version
        session = None
        for expected in (False, *[authenticates_clients == "no"] * 2):
            with connect_with_tls(node, node.tls_context, session) as connection:
                connection.sendall(b"PING\r\n")
                assert connection.recv(64) == b"+PONG\r\n"
                assert connection.session_reused == expected
                session = connection.session


@pytest.mark.sanitize
def test_sighup_replaces_the_certificates_of_clients_and_peers(
    start_cluster, tls_settings, tmp_path, cleanup
):
    cluster = start_cluster(1, tls_settings)
    primary = cluster.shards[0].wait_for_primary()
    replica = cluster.shards[0].get_replicas()[0]
    old_client = cleanup.enter_context(primary.connect())
    old_context = primary.tls_context
    new_files = create_certificate(tmp_path, "new")

    shutil.copy(new_files["tls-cert-file"], tls_settings["tls-cert-file"])
    reload_certificates(primary, "keeping the previous TLS certificates: cannot load the")
    assert primary.execute("PING") == "PONG"

    shutil.copy(new_files["tls-key-file"], tls_settings["tls-key-file"])
    for node in cluster.nodes:
        reload_certificates(node, "reloaded the TLS certificates")
        node.tls_context = ssl.create_default_context(cafile=new_files["tls-ca-cert-file"])
    with pytest.raises(ssl.SSLCertVerificationError):
        connect_with_tls(primary, old_context)
    replica.restart()  # It knows only the new authority.
    assert old_client.execute("SET", "key", "value") == "OK"
    wait_until(lambda: replica.execute("GET", "key") == "value", "the replica has the write")
    assert not any("verification failed" in node.read_log() for node in cluster.nodes)


def test_sighup_is_ignored_without_tls(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)
    node.send_signal(signal.SIGHUP)
    assert node.execute("PING") == "PONG"


def test_refusal_waits_for_the_handshake_without_polling(start_cluster, tls_settings):
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    with node.connect() as client:
        client.execute("CONFIG", "SET", "maxclients", 1)
        with socket.create_connection(("127.0.0.1", node.port), timeout=30) as connection:
            start_count = client.get_info()["eventloop_cycles"]
            time.sleep(1)
            assert client.get_info()["eventloop_cycles"] - start_count < 1000

            with node.tls_context.wrap_socket(connection, server_hostname="127.0.0.1") as stream:
                assert stream.recv(64) == b"-ERR max number of clients reached\r\n"
        client.execute("CONFIG", "SET", "maxclients", 100)


@pytest.mark.parametrize(
    ("policy", "expected_ciphers"),
    [
        ("MinProtocol = TLSv1\nCipherString = ALL", {"AES128-GCM", "AES256-GCM"}),
        ("MinProtocol = TLSv1.3", set()),
        ("CipherString = DEFAULT:!AES128", {"AES256-GCM"}),
        ("CipherString = ECDHE+AES128+SHA256:!AESGCM", set()),
    ],
)
def test_system_policy_is_only_tightened(
    start_cluster, tls_settings, tmp_path, policy, expected_ciphers
):
    policy_path = tmp_path / "openssl.cnf"
    policy_path.write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n"
        f"[policy]\n{policy}\n"
    )
    [node] = start_cluster(0, tls_settings).start_spare_nodes(1)
    node.terminate()
    node.environment["OPENSSL_CONF"] = str(policy_path)
    node.start()

    accepted_ciphers = set()
    for name, selector in [
        ("AES128-GCM", "ECDHE+AES128+AESGCM"),
        ("AES256-GCM", "ECDHE+AES256+AESGCM"),
        ("AES128-CBC", "ECDHE+AES128+SHA256:!AESGCM"),
    ]:
        context = ssl.create_default_context(cafile=tls_settings["tls-ca-cert-file"])
        context.load_cert_chain(tls_settings["tls-cert-file"], tls_settings["tls-key-file"])
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(selector)
        with suppress(ssl.SSLError, ConnectionError), connect_with_tls(node, context):
            accepted_ciphers.add(name)

    assert accepted_ciphers == expected_ciphers
    assert node.execute("PING") == "PONG"

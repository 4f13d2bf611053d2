"""Measures the CPU time that TLS adds to a GET and to a new connection, beside Valkey and Redis."""

import argparse
import socket
import ssl
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
    wait_until,
)

ENVIRONMENTS = Path("build/environments")
CLIENT_PROGRAM = ENVIRONMENTS / "valkey/bin/valkey-cli"
CONNECTION_COUNT = 300
# Pipeline depth and request count.
LOADS = ((1, 40_000), (16, 400_000))
KEY_ARGUMENTS = {"ecdsa": ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"], "rsa": ["rsa:2048"]}


def create_certificate(directory: Path, key_type: str) -> Path:
    """Returns a file with a self-signed certificate and its key."""
    path = directory / "node.pem"
    run_program(
        *("openssl", "req", "-x509", "-noenc", "-subj", "/CN=node"),
        *("-newkey", *KEY_ARGUMENTS[key_type]),
        *("-addext", f"subjectAltName=IP:{HOST}", "-out", path, "-keyout", path),
    )
    return path


def list_client_flags(port: int, certificate: Path | None) -> list[str]:
    tls_flags = ["--tls", "--cacert", str(certificate)] if certificate else []
    return ["-h", HOST, "-p", str(port), *tls_flags]


@contextmanager
def run_servers(system: str, ports: range, certificate: Path | None) -> Iterator[list[int]]:
    """Starts a slotkv shard or a single peer, and yields the process IDs."""
    flags = ["--tls-auth-clients", "no"]
    if certificate:
        for name in ("cert", "key", "ca-cert"):
            flags += [f"--tls-{name}-file", str(certificate)]
    with tempfile.TemporaryDirectory() as directory:
        if system == "slotkv":
            with run_slotkv_cluster(
                Path("build/release/bin"), Path(directory), ports, flags
            ) as shard:
                yield shard.list_all_process_ids()
            return
        flags += ["--port", "0", "--tls-port"] if certificate else ["--port"]
        flags += [str(ports[0]), "--bind", HOST, "--save", "", "--dir", directory]
        program = ENVIRONMENTS / system / "bin" / f"{system}-server"
        ping = [str(CLIENT_PROGRAM), *list_client_flags(ports[0], certificate), "PING"]
        with subprocess.Popen([program, *flags], stdout=subprocess.DEVNULL) as server:
            try:
                wait_until(
                    lambda: subprocess.run(ping, capture_output=True).returncode == 0,
                    f"{system} answers PING",
                )
                yield [server.pid]
            finally:
                server.kill()


def read_cpu_microseconds(process_ids: list[int]) -> float:
    paths = (path for pid in process_ids for path in Path(f"/proc/{pid}").glob("task/*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


def ping_on_new_connection(
    port: int, context: ssl.SSLContext | None, session: ssl.SSLSession | None
) -> ssl.SSLSession | None:
    """Tries to resume `session`, and returns the session of the new connection."""
    connection = socket.create_connection((HOST, port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if context:
        connection = context.wrap_socket(connection, server_hostname=HOST, session=session)
    with connection:
        connection.sendall(b"PING\r\n")
        if (reply := connection.recv(64)) != b"+PONG\r\n":
            raise RuntimeError(f"unexpected reply to PING: {reply!r}")
        return connection.session if isinstance(connection, ssl.SSLSocket) else None


def measure_costs(process_ids: list[int], port: int, certificate: Path | None) -> Iterator[float]:
    """Yields the CPU microseconds of a GET for each of LOADS, a new and a resumed connection."""
    flags = list_client_flags(port, certificate)
    run_program(CLIENT_PROGRAM, "-e", *flags, "SET", "key", "x" * 100)
    for depth, request_count in LOADS:
        start = read_cpu_microseconds(process_ids)
        load = ["-c", 50, "-P", depth, "-n", request_count, "GET", "key"]
        run_program(ENVIRONMENTS / "valkey/bin/valkey-benchmark", *flags, *load)
        yield (read_cpu_microseconds(process_ids) - start) / request_count

    context = ssl.create_default_context(cafile=certificate) if certificate else None
    for resumes_session in (False, True):
        session = ping_on_new_connection(port, context, None)
        start = read_cpu_microseconds(process_ids)
        for _ in range(CONNECTION_COUNT):
            session = ping_on_new_connection(port, context, session if resumes_session else None)
        yield (read_cpu_microseconds(process_ids) - start) / CONNECTION_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--key-type", choices=KEY_ARGUMENTS, default="ecdsa")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        pem_path = create_certificate(Path(directory), options.key_type)
        titles = ("GET", "GET, 16 deep", "connection", "resumed")
        print(f"{'CPU time, us':14}" + "".join(f"{title:>14}" for title in titles))
        for system in ("slotkv", "valkey", "redis") * options.repeats:
            for certificate in (None, pem_path):
                ports = find_free_ports(options.base_port, 1)
                with run_servers(system, ports, certificate) as process_ids:
                    costs = list(measure_costs(process_ids, ports[0], certificate))
                label = f"{system} {'TLS' if certificate else 'plain'}"
                print(f"{label:14}" + "".join(f"{cost:14.2f}" for cost in costs), flush=True)


if __name__ == "__main__":
    run_script(main)

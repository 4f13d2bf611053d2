"""Controls one slotkv-proxy process."""

import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from checker.resp import Client
from harness.cluster import Cluster
from harness.ports import HOST
from harness.process import ServerProcess
from harness.programs import get_program
from harness.waiting import wait_until


class Proxy(ServerProcess):
    """A proxy whose seeds are the first three nodes of `cluster`, and which has its password."""

    def __init__(
        self,
        directory: Path,
        port: int,
        cluster: Cluster,
        flags: Sequence[object],
        program: Path | None = None,
    ) -> None:
        super().__init__(directory, "proxy", {})
        self.program = program or get_program("slotkv-proxy")
        self.port = port
        self.address = f"{HOST}:{port}"
        self.password = cluster.password
        self.tls_context: ssl.SSLContext | None = None
        seeds = ",".join(node.address for node in cluster.nodes[:3])
        password_flags = ["--password-file", cluster.password_path] if cluster.password else []
        self._flags = ["--seed", seeds, "--port", port, *password_flags, *flags]

    def __repr__(self) -> str:
        return f"Proxy({self.port})"

    def start(self) -> None:
        """Starts the proxy and waits until it listens."""
        start_count = self.read_log().count("is listening")
        self.spawn_process([self.program, *self._flags])
        wait_until(
            lambda: not self.is_running() or self.read_log().count("is listening") > start_count,
            f"{self} listens",
        )
        assert self.is_running(), f"{self} exited during startup:\n{self.read_log()}"

    def restart(self) -> None:
        self.kill()
        self.start()

    def connect(self, *, readonly: bool = False, timeout: float = 30) -> Client:
        client = Client(
            self.address, password=self.password, timeout=timeout, tls_context=self.tls_context
        )
        client.execute("READONLY" if readonly else "PING")
        return client

    def get_info(self, section: str = "all") -> dict[str, Any]:
        with self.connect() as client:
            return client.get_info(section)

    def close(self) -> None:
        """Stops the process. Fails if it has crashed."""
        if self.is_running():
            self.resume()
            self.terminate()
        failure = self.find_failure()
        assert failure is None, f"{failure}:\n{self.read_log()}"

"""The machines of a run, and their ports."""

from dataclasses import dataclass
from pathlib import Path

from benchmarks.clusters import NODES_PER_SHARD, BenchmarkError


@dataclass(frozen=True)
class Layout:
    servers: list[str]  # They are assigned to three zones in turn.
    clients: list[str]
    host: str  # This machine.
    bind_address: str
    base_port: int
    nodes_per_host: int
    password_file: Path
    data_directory: Path
    output_directory: Path

    def __post_init__(self) -> None:
        if not self.servers or len(self.servers) % NODES_PER_SHARD:
            raise BenchmarkError(f"--servers has {len(self.servers)} names, not a multiple of 3")
        if not self.clients:
            raise BenchmarkError("--clients has no name")
        if len(set(self.hosts)) < len(self.hosts):
            raise BenchmarkError("--servers and --clients repeat a name")
        if self.host not in self.hosts:
            raise BenchmarkError(f"--host {self.host} is in neither --servers nor --clients")

    @property
    def hosts(self) -> list[str]:
        return self.servers + self.clients

    @property
    def is_server(self) -> bool:
        return self.host in self.servers

    @property
    def is_coordinator(self) -> bool:
        return self.host == self.clients[0]

    @property
    def index(self) -> int:
        """Among the machines of the same role."""
        return (self.servers if self.is_server else self.clients).index(self.host)

    @property
    def zone(self) -> str:
        return f"zone-{self.index % NODES_PER_SHARD}"

    @property
    def node_ports(self) -> range:
        return range(self.base_port, self.base_port + self.nodes_per_host)

    @property
    def proxy_port(self) -> int:
        return self.base_port - 2

    @property
    def echo_port(self) -> int:
        return self.base_port - 3

    @property
    def coordinator_port(self) -> int:
        return self.base_port - 4

    @property
    def seed(self) -> str:
        """Differs between the clients, so that no node answers them all."""
        return f"{self.servers[self.index % len(self.servers)]}:{self.base_port}"

    def read_password(self) -> str:
        return self.password_file.read_text().rstrip("\r\n")

    def list_addresses(self) -> list[str]:
        return [f"{host}:{port}" for host in self.servers for port in self.node_ports]

    def list_local_addresses(self) -> list[str]:
        return [f"{self.host}:{port}" for port in self.node_ports] if self.is_server else []

    def list_shards(self) -> list[list[str]]:
        """Places each shard on three consecutive servers. Its primary comes first."""
        return [
            [
                f"{self.servers[first + (port + offset) % NODES_PER_SHARD]}:{port}"
                for offset in range(NODES_PER_SHARD)
            ]
            for first in range(0, len(self.servers), NODES_PER_SHARD)
            for port in self.node_ports
        ]

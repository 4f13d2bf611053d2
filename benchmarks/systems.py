"""The server configurations that are compared."""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from benchmarks.clusters import LocalCluster, run_peer_cluster, run_slotkv_cluster

PEERS = ("valkey", "redis")


@dataclass(frozen=True)
class System:
    name: str
    program_directory: Path
    server_flags: Sequence[str] = ()
    generator_flags: Sequence[str] = ()
    peer: str | None = None
    pooled_generator_flags: Sequence[str] = ()
    server_count: int | None = None  # On each simulated host.

    def list_generator_flags(self, profile: str) -> list[str]:
        overrides = self.pooled_generator_flags if profile == "pooled" else ()
        return ["--profile", profile, *self.generator_flags, *overrides]

    def run_cluster(self, directory: Path, ports: range) -> AbstractContextManager[LocalCluster]:
        arguments = (self.program_directory, directory, ports, self.server_flags)
        if self.peer:
            return run_peer_cluster(self.peer, *arguments)
        return run_slotkv_cluster(*arguments, self.server_count)


def list_slotkv_systems(label: str, program_directory: Path, flags: Sequence[str]) -> list[System]:
    return [
        System(f"{label}-{durability}", program_directory, ["--durability", durability, *flags])
        for durability in ("fsync", "replicated")
    ]


def list_peer_systems(peer: str, program_directory: Path) -> list[System]:
    """Returns the peer's nearest equivalents of slotkv's two durability modes."""
    return [
        System(
            f"{peer}-fsync",
            program_directory,
            server_flags=["--appendonly", "yes", "--appendfsync", "always"],
            generator_flags=["--peer", peer, "--wait", "both"],
            peer=peer,
            # With many connections, other writers keep WAITAOF from stalling.
            pooled_generator_flags=["--wait", "aof"],
        ),
        System(f"{peer}-replicated", program_directory, [], ["--peer", peer], peer),
    ]

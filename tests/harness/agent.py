"""Controls one slotkv-agent process of a local cluster."""

import os
import re
from collections.abc import Sequence
from pathlib import Path

from harness.node import Node
from harness.process import ServerProcess
from harness.waiting import wait_until


class Agent(ServerProcess):
    """The agent of `nodes`, with its files in `directory`. SIGTERM also stops the nodes."""

    def __init__(self, directory: Path, nodes: Sequence[Node]) -> None:
        super().__init__(directory, "agent", nodes[0].environment)
        self.nodes = list(nodes)
        self.program = nodes[0].program.with_name("slotkv-agent")

    def __repr__(self) -> str:
        return f"Agent({self.directory.name})"

    def read_assignment(self) -> dict[int, int]:
        """Returns the server of each port. It is empty under an agent of release 0.3.0."""
        path = self.directory / "assignment"
        text = path.read_text() if path.exists() else ""
        return {int(port): int(index) for port, index in re.findall(r"(\d+) = (\d+)", text)}

    def limit_cores(self, max_core_count: int) -> None:
        """After its next restart, the agent derives its default --servers from these cores."""
        os.sched_setaffinity(self.pid, sorted(os.sched_getaffinity(0))[:max_core_count])

    def start(self) -> None:
        """Starts only the agent: it adopts the running nodes, and the others stay down."""
        flags = ["--dir", self.directory.parent, "--agent-dir", self.directory]
        self.spawn_process([self.program, "--start-nodes=never", *flags])
        line = f"is running: pid={self.pid} "
        wait_until(lambda: not self.is_running() or line in self.read_log(), f"{self} has started")
        assert self.is_running(), f"{self} exited during startup"

    def terminate(self) -> None:
        processes = dict.fromkeys(node.server or node for node in self.nodes if node.is_running())
        super().terminate()
        for process in processes:
            process.wait_for_exit()

    def restart(self) -> None:
        self.kill()
        self.start()

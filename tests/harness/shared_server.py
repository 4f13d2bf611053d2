"""Controls one slotkv-server process that holds several nodes."""

from collections.abc import Sequence
from pathlib import Path

from harness.node import DiskFault, Node
from harness.process import ServerProcess
from harness.waiting import wait_until


class SharedServer(ServerProcess):
    """The server in `directory`. Its faults affect all of `nodes`."""

    def __init__(self, directory: Path, nodes: Sequence[Node]) -> None:
        super().__init__(directory, "server", nodes[0].environment)
        self.nodes = list(nodes)

    def __repr__(self) -> str:
        return f"SharedServer({self.directory.parent.name}/{self.directory.name})"

    def start(self) -> None:
        """Starts the server and waits until its nodes answer PING."""
        flags = ["--nodes-dir", self.nodes[0].directory.parent, "--server-dir", self.directory]
        self.spawn_process([self.nodes[0].program, *flags])
        for node in self.nodes:
            wait_until(lambda node=node: node.execute("PING"), f"{node} answers PING")  # type: ignore[misc]
            node.attach_process()

    def wait_for_exit(self) -> None:
        super().wait_for_exit()
        for node in self.nodes:
            node.detach_process()

    def pause(self) -> None:
        super().pause()
        for node in self.nodes:
            node.is_paused = True

    def resume(self) -> None:
        super().resume()
        for node in self.nodes:
            node.is_paused = False

    def disable_node(self, node: Node) -> None:
        """Stops `node` alone, as an operator does."""
        (node.directory / "disabled").touch()
        wait_until(lambda: not node.pid_path.exists(), f"{node} has stopped")
        node.detach_process()

    def enable_node(self, node: Node) -> None:
        (node.directory / "disabled").unlink()
        wait_until(lambda: node.execute("PING"), f"{node} answers PING")
        node.attach_process()

    def list_log_files(self) -> list[Path]:
        """Returns the files of the write-ahead log."""
        return sorted(self.directory.glob("wal-*"))

    def set_disk_fault(self, fault: DiskFault) -> None:
        """Impairs the write-ahead log. A stall also blocks the syncs of the nodes' own files."""
        assert "LD_PRELOAD" in self.environment, "disk faults need fault_injection=True"
        (self.directory / fault).touch()

    def clear_disk_fault(self, fault: DiskFault) -> None:
        (self.directory / fault).unlink()

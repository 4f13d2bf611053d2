"""Samples the memory, descriptors and files of every node."""

import contextlib
import json
import os
import threading
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TextIO

from harness import Node, ReplyError

# A settled sample counts the sockets that stay open for this time, as every leaked one does. The
# sampler and the background clients keep opening connections that last a few milliseconds.
MIN_SOCKET_LIFETIME_SECONDS = 0.25


@dataclass(frozen=True)
class Sample:
    port: int
    pid: int
    round_index: int
    # True between two rounds, when the cluster holds the same keys and slots as after every round.
    is_settled: bool
    elapsed_seconds: float
    values: dict[str, int]


class ResourceSampler:
    """Appends each sample to `samples`, and as a JSON line to `output_file`. Thread-safe."""

    def __init__(self, nodes: list[Node], output_file: TextIO) -> None:
        self.samples: list[Sample] = []
        self._nodes = nodes
        self._output_file = output_file
        self._round_index = 0
        self._start_time = time.monotonic()
        self._lock = threading.Lock()

    def sample_under_load(self) -> None:
        """Skips the nodes that are stopped or loading."""
        for node in self._nodes:
            with contextlib.suppress(OSError, ReplyError):
                self._sample_node(node, is_settled=False)

    def finish_round(self) -> list[Sample]:
        """Takes and returns the settled sample of each node."""
        earlier_targets = [_list_descriptor_targets(node) for node in self._nodes]
        time.sleep(MIN_SOCKET_LIFETIME_SECONDS)
        samples = [
            self._sample_node(node, is_settled=True, earlier_targets=targets)
            for node, targets in zip(self._nodes, earlier_targets, strict=True)
        ]
        self._round_index += 1
        return samples

    def _sample_node(
        self, node: Node, is_settled: bool, earlier_targets: list[str] | None = None
    ) -> Sample:
        values = _read_resource_usage(node, earlier_targets)
        with self._lock:
            elapsed_seconds = round(time.monotonic() - self._start_time, 3)
            sample = Sample(
                node.port, node.pid, self._round_index, is_settled, elapsed_seconds, values
            )
            self.samples.append(sample)
            print(json.dumps(asdict(sample)), file=self._output_file, flush=True)
        return sample


def _read_resource_usage(node: Node, earlier_targets: list[str] | None) -> dict[str, int]:
    """With `earlier_targets`, socket_count covers only the sockets that are also in that list."""
    memory = node.get_info("memory")
    # The Lua heap grows to 8 MiB and is then discarded. That would hide a smaller leak.
    lua_bytes = memory["used_memory_lua"]
    process_directory = Path(f"/proc/{node.pid}")
    file_sizes = _list_file_sizes(node.data_directory)
    descriptor_targets = _list_descriptor_targets(node)
    sockets = [target for target in descriptor_targets if target.startswith("socket:")]
    socket_count = sum(earlier_targets is None or target in earlier_targets for target in sockets)
    return {
        "rss_bytes": memory["used_memory_rss"],
        "used_memory_bytes": memory["used_memory"] - lua_bytes,
        "heap_bytes": memory["allocator_allocated"] - lua_bytes,
        "lua_bytes": lua_bytes,
        "dataset_bytes": memory["used_memory_dataset"],
        "socket_count": socket_count,
        "file_descriptor_count": len(descriptor_targets) - len(sockets),
        "thread_count": len(os.listdir(process_directory / "task")),
        "data_directory_bytes": sum(file_sizes),
        "data_file_count": len(file_sizes),
        "log_file_bytes": node.log_path.stat().st_size,
    }


def _list_descriptor_targets(node: Node) -> list[str]:
    targets = []
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return targets


def _list_file_sizes(directory: Path) -> list[int]:
    sizes = []
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # The server renames and removes files.
            sizes.append(path.stat().st_size)
    return sizes

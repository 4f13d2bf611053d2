"""Samples the memory of every node in the background."""

import re
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import Node

SAMPLE_INTERVAL_SECONDS = 0.05
SAMPLED_FIELDS = ("import_memory_bytes", "import_sources", "connected_clients")


@contextmanager
def monitor_memory(nodes: list[Node]) -> Iterator[Counter[str]]:
    """Yields the maximum over `nodes` of each sampled INFO field, and at exit of "rss_bytes"."""
    peaks: Counter[str] = Counter()
    stop_event = threading.Event()

    def sample_nodes() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            for node in nodes:
                info = node.get_info()
                for name in SAMPLED_FIELDS:
                    peaks[name] = max(peaks[name], info[name])

    with ThreadPoolExecutor() as executor:
        sampler = executor.submit(sample_nodes)
        try:
            yield peaks
        finally:
            stop_event.set()
    sampler.result()
    peaks["rss_bytes"] = max(map(read_peak_rss_bytes, nodes))
    print(f"peaks: {dict(peaks)}")


def read_peak_rss_bytes(node: Node) -> int:
    """Returns the kernel's high-water mark, which misses no spike between samples."""
    [kibibytes] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())
    return int(kibibytes) * 1024

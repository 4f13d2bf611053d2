"""Faults of a whole host, and a private network on which one machine can simulate several hosts."""

import ctypes
import fcntl
import os
import random
import select
import signal
import struct
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.clusters import BenchmarkError, run_program, wait_until

SLOW_SYNC_FILE_NAME = "slow-sync"
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
MAX_PACKET_BYTES = 65536
COMPETITORS_PER_CORE = 9


@contextmanager
def run_in_background(*arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(
        [str(argument) for argument in arguments], start_new_session=True
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def signal_processes(directory: Path, signal_number: signal.Signals, name: str = "*") -> None:
    """Signals the agent in `directory` and its nodes, or those with the PID file `name`."""
    for process_id in {int(path.read_text()) for path in directory.glob(f"*/{name}.pid")}:
        os.kill(process_id, signal_number)


def pause_host(directory: Path, seconds: float) -> None:
    signal_processes(directory, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        signal_processes(directory, signal.SIGCONT)


def kill_nodes(directory: Path, seconds: float) -> None:
    signal_processes(directory, signal.SIGKILL, "slotkv")
    time.sleep(seconds)


def throttle_host(directory: Path, seconds: float) -> None:
    """Lets the processes run for a tenth of each 100 ms, as a CPU quota does."""
    for _ in range(round(10 * seconds)):
        pause_host(directory, 0.09)
        time.sleep(0.01)


def contend_for_cores(directory: Path, seconds: float) -> None:
    agent_process_id = int((directory / "agent" / "agent.pid").read_text())
    with ExitStack() as stack:
        for core in COMPETITORS_PER_CORE * list(os.sched_getaffinity(agent_process_id)):
            stack.enter_context(run_in_background("taskset", "-c", core, "md5sum", "/dev/zero"))
        time.sleep(seconds)


def delay_syncs(directory: Path, seconds: float) -> None:
    (directory / SLOW_SYNC_FILE_NAME).touch()
    try:
        time.sleep(seconds)
    finally:
        (directory / SLOW_SYNC_FILE_NAME).unlink()


# Each takes the agent's directory and the duration in seconds.
PROCESS_FAULTS: dict[str, Callable[[Path, float], None]] = {
    "sync": delay_syncs,
    "quota": throttle_host,
    "contention": contend_for_cores,
    "pause": pause_host,
    "kill": kill_nodes,
}
# The delay in seconds and the probability of loss, for each packet that the host sends.
NETWORK_FAULTS = {"delay": (0.1, 0.0), "loss": (0.0, 0.2)}


def get_host_address(index: int) -> str:
    return f"192.168.{index}.2"


def run_ip(command: str, *prefix: object) -> None:
    run_program(*prefix, "ip", *command.split())


def enter_private_network() -> None:
    """Moves this process to a new network namespace, which routes between the simulated hosts."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise BenchmarkError("cannot create a network namespace: run as root")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for name in ("all", "default"):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")


@contextmanager
def create_host_network(index: int) -> Iterator[list[object]]:
    """Yields the prefix of the commands that run in the host's own network namespace."""
    with run_in_background("unshare", "--net", "sleep", "infinity") as holder:
        namespace = Path(f"/proc/{holder.pid}/ns/net")
        wait_until(lambda: not namespace.samefile("/proc/self/ns/net"), "the namespace exists")
        prefix: list[object] = ["nsenter", f"--net={namespace}"]
        run_ip(f"link add host{index} up type veth peer name eth0 netns {holder.pid}")
        run_ip(f"address add 192.168.{index}.1/24 dev host{index}")
        run_ip(f"address add {get_host_address(index)}/24 dev eth0", *prefix)
        run_ip("link set eth0 up", *prefix)
        run_ip("link set lo up", *prefix)
        run_ip(f"route add default via 192.168.{index}.1", *prefix)
        yield prefix


def impair_network(index: int, fault: str, seconds: float) -> None:
    """Routes a simulated host's packets through a TUN device, since not all kernels have netem."""
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"impaired", TUN_WITHOUT_PACKET_INFO))
        run_ip("link set impaired up txqueuelen 10000")
        run_ip("route add default dev impaired table 100")
        run_ip(f"rule add iif host{index} table 100")
        forward_packets(device.fileno(), *NETWORK_FAULTS[fault], time.monotonic() + seconds)
    run_ip(f"rule delete iif host{index} table 100")


def forward_packets(descriptor: int, delay: float, loss: float, end_time: float) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while (now := time.monotonic()) < end_time:
        while packets and packets[0][0] <= now:
            os.write(descriptor, packets.popleft()[1])
        if select.select([descriptor], [], [], 0.001)[0]:
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            if random.random() >= loss:
                packets.append((now + delay, packet))

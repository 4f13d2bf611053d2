"""Reserves loopback ports across pytest workers and concurrent checkouts.

Client ports lie in 10000-16999 and peer ports in 20000-26999. Both are below the ephemeral range,
so no outgoing connection can take the port of a stopped node.
"""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from harness.waiting import wait_until

HOST = "127.0.0.1"
PEER_PORT_OFFSET = 10000
CLIENT_PORTS = range(10000, 17000)
MAX_ATTEMPT_COUNT = 1000


@contextmanager
def reserve_port_range(count: int) -> Iterator[range]:
    """Reserves `count` consecutive client ports and their peer ports."""
    for _ in range(MAX_ATTEMPT_COUNT):
        first_port = random.SystemRandom().choice(CLIENT_PORTS[:-count])
        ports = range(first_port, first_port + count)
        with ExitStack() as locks:
            if all(_try_reserve_port(port, locks) for port in ports):
                yield ports
                return
    raise RuntimeError(f"found no {count} consecutive free ports in {CLIENT_PORTS}")


@contextmanager
def reserve_fixed_ports(ports: range) -> Iterator[range]:
    """Waits until no other test uses `ports`, which lie outside CLIENT_PORTS, and reserves them."""

    def try_reserve_ports() -> ExitStack | None:
        with ExitStack() as locks:
            is_reserved = all(_try_reserve_port(port, locks) for port in ports)
            return locks.pop_all() if is_reserved else None

    with wait_until(try_reserve_ports, f"the ports {ports} are free", timeout=300):
        yield ports


def _try_reserve_port(port: int, locks: ExitStack) -> bool:
    # An abstract socket name is a lock that the kernel releases when its holder exits.
    lock = locks.enter_context(socket.socket(socket.AF_UNIX))
    try:
        lock.bind(f"\0slotkv-test-port-{port}")
        socket.create_server((HOST, port)).close()
        socket.create_server((HOST, port + PEER_PORT_OFFSET)).close()
    except OSError:
        return False
    return True

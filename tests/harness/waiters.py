"""Clients whose commands block."""

from checker.resp import Client, Command
from harness.node import Node
from harness.proxy import Proxy
from harness.waiting import wait_until


def wait_for_waiters(server: Node | Proxy, count: int) -> None:
    wait_until(
        lambda: server.get_info("clients")["blocked_clients"] == count,
        f"{server} has {count} blocked clients",
    )


def send_blocking_commands(server: Node | Proxy, client: Client, *commands: Command) -> Client:
    """Sends `commands`, of which one blocks, and returns `client` once it is blocked."""
    count = server.get_info("clients")["blocked_clients"]
    client.send_commands(commands)
    wait_for_waiters(server, count + 1)
    return client

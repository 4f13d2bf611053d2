"""Polling with a timeout."""

import select
import time
from collections.abc import Callable
from typing import TypeVar

from checker.resp import Client, ReplyError

T = TypeVar("T")

POLL_INTERVAL_SECONDS = 0.02


def wait_until(condition: Callable[[], T | None], description: str, timeout: float = 30) -> T:
    """Returns the first truthy result of `condition`. OSError and ReplyError count as false."""
    deadline = time.monotonic() + timeout
    while True:
        last_result: object
        try:
            if result := condition():
                return result
            last_result = result
        except (OSError, ReplyError) as error:
            last_result = error
        if time.monotonic() >= deadline:
            raise AssertionError(
                f"timed out after {timeout} s waiting until {description}; "
                f"last result: {last_result!r}"
            )
        time.sleep(POLL_INTERVAL_SECONDS)


def has_reply(client: Client, timeout: float) -> bool:
    """Returns whether the socket of `client` becomes readable within `timeout` seconds."""
    poller = select.poll()
    poller.register(client.socket, select.POLLIN)
    return bool(poller.poll(timeout * 1000))

"""Usage: order_queue.py HOST PORT EVENT buy ORDER SEAT
       order_queue.py HOST PORT EVENT work WORKER [CLAIM_TIMEOUT_MS]

A checkout sells a seat and appends its order to a stream, in one transaction. Payment workers
share the orders as a consumer group, and take over those of a worker that has died. HOST and PORT
are those of slotkv-proxy.
"""

import sys
import time
from collections.abc import Callable
from typing import Any, TypeVar

import redis

T = TypeVar("T")

GROUP = "payments"
# After one of these, or an UNKNOWN error, a request may have to be repeated.
TRANSIENT_ERRORS = (
    redis.ConnectionError,
    redis.TimeoutError,
    redis.exceptions.ClusterDownError,
    redis.exceptions.TryAgainError,
)


def retry_request(request: Callable[[], T]) -> T:
    """Calls the idempotent `request` until its outcome is known."""
    while True:
        try:
            return request()
        except TRANSIENT_ERRORS:
            pass
        except redis.ResponseError as error:
            if "UNKNOWN" not in str(error):
                raise
        time.sleep(0.05)


class OrderQueue:
    def __init__(self, host: str, port: int, event: str) -> None:
        self.client: Any = redis.Redis(host, port, decode_responses=True, socket_timeout=10)
        # The hash tag keeps the keys of an event in one slot.
        self.seats_prefix = f"sold:{{{event}}}:"
        self.orders_key = f"orders:{{{event}}}"
        self.payments_key = f"payments:{{{event}}}"

    def buy_seat(self, order: str, seat: str) -> bool:
        """Returns whether `order` has `seat`. A repeated call appends no second order."""
        seat_key = self.seats_prefix + seat
        transaction = self.client.pipeline()
        transaction.execute_command("ASSERT", seat_key, "ABSENT")
        transaction.set(seat_key, order)
        transaction.xadd(self.orders_key, {"order": order, "seat": seat})
        try:
            transaction.execute()
        except redis.ResponseError as error:
            if "ASSERTFAILED" not in str(error):
                raise
            return bool(self.client.get(seat_key) == order)
        return True

    def create_group(self) -> None:
        try:
            self.client.xgroup_create(self.orders_key, GROUP, id=0, mkstream=True)
        except redis.ResponseError as error:
            if "BUSYGROUP" not in str(error):
                raise

    def process_orders(self, worker: str, claim_timeout_ms: int) -> None:
        """Charges a batch of orders. One whose reply was lost stays pending, and is claimed."""
        _, entries, _ = self.client.xautoclaim(self.orders_key, GROUP, worker, claim_timeout_ms)
        if not entries:
            reply = self.client.xreadgroup(
                GROUP, worker, {self.orders_key: ">"}, count=10, block=claim_timeout_ms
            )
            entries = reply[0][1] if reply else []
        for entry_id, fields in entries:
            # An order can be delivered again, so its ID must be the charge's idempotency key.
            self.client.hsetnx(self.payments_key, fields["order"], fields["seat"])
            self.client.xack(self.orders_key, GROUP, entry_id)


def main() -> None:
    host, port, event, action, name, *options = sys.argv[1:]
    queue = OrderQueue(host, int(port), event)
    if action == "buy":
        print("sold" if retry_request(lambda: queue.buy_seat(name, options[0])) else "unavailable")
        return
    claim_timeout_ms = int(options[0]) if options else 5000
    retry_request(queue.create_group)
    while True:
        retry_request(lambda: queue.process_orders(name, claim_timeout_ms))


if __name__ == "__main__":
    main()

"""Usage: cross_shard_checkout.py PROXY_HOST PROXY_PORT BUYER EVENT SEAT...

Holds the seats, and buys them in one transaction whose keys may be on any shards. Running it again
is safe. docs/guide/transactions.md has the guarantees.
"""

import sys
from typing import Any

import redis


def hold_seats(client: Any, buyer: str, event: str, seats: list[str]) -> None:
    client.set(f"cart:{buyer}:{event}", ",".join(seats))
    for seat in seats:
        client.set(f"hold:{event}:{seat}", buyer, nx=True, ex=600)


def check_out(client: Any, buyer: str, event: str, seats: list[str]) -> str:
    """Returns "sold" or "unavailable". After any exception, call it again."""
    order_key = f"order:{buyer}:{event}:{','.join(seats)}"
    transaction = client.pipeline(transaction=True)
    transaction.execute_command("ASSERT", order_key, "ABSENT")
    # A delayed repetition must not buy seats after the buyer has selected others.
    transaction.execute_command("ASSERT", f"cart:{buyer}:{event}", "EQ", ",".join(seats))
    for seat in seats:
        transaction.execute_command("ASSERT", f"hold:{event}:{seat}", "EQ", buyer)
        transaction.execute_command("ASSERT", f"sold:{event}:{seat}", "ABSENT")
        transaction.set(f"sold:{event}:{seat}", buyer)
        transaction.delete(f"hold:{event}:{seat}")
    transaction.delete(f"cart:{buyer}:{event}")
    transaction.incrby("sold-count", len(seats))
    transaction.set(order_key, "paid")
    try:
        transaction.execute()
    except redis.exceptions.ExecAbortError as error:
        if "ASSERTFAILED" not in str(error):
            raise
        # The first assertion fails only if an earlier call has bought these seats.
        return "sold" if "command 1 " in str(error) else "unavailable"
    return "sold"


if __name__ == "__main__":
    host, port, buyer, event, *seats = sys.argv[1:]
    client = redis.Redis(host, int(port), decode_responses=True)
    hold_seats(client, buyer, event, seats)
    print(check_out(client, buyer, event, seats))

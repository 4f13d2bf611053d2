"""Usage: checkout.py HOST PORT EVENT CART SEAT...

Holds the seats and buys them. Running it again with the same CART is safe.
"""

import sys
from pathlib import Path
from typing import Any

from redis.backoff import ConstantBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

host, port, event, cart, *seats = sys.argv[1:]
client: Any = RedisCluster(
    host, int(port), socket_timeout=1, retry=Retry(ConstantBackoff(0.05), retries=12)
)
check_out = client.register_script(Path(__file__).with_name("checkout.lua").read_text())

# The hash tag keeps all keys of an event in one slot.
tag = f"{{{event}}}"
keys = [f"order:{tag}:{cart}", f"cart:{tag}:{cart}", f"sold-count:{tag}"]
for seat in seats:
    client.set(f"hold:{tag}:{seat}", cart, nx=True, ex=600)
    keys += [f"hold:{tag}:{seat}", f"sold:{tag}:{seat}"]
print("sold" if check_out(keys, [cart]) else "unavailable")

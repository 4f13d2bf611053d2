"""Usage: sweep_carts.py HOST PORT MAX_AGE_SECONDS

Deletes the carts of all shards that have not been updated for MAX_AGE_SECONDS.
"""

import sys
import time
from pathlib import Path
from typing import Any

from redis.cluster import RedisCluster

host, port, max_age_seconds = sys.argv[1:]
client: Any = RedisCluster(host, int(port), socket_timeout=1)
delete_cart = client.register_script(Path(__file__).with_name("delete_stale_cart.lua").read_text())

cutoff_time = time.time() - int(max_age_seconds)
carts = client.scan_iter(match="cart:*", count=1000, _type="hash")
print(f"deleted {sum(delete_cart([cart], [cutoff_time]) for cart in carts)} carts")

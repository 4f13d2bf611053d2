"""Usage: redis_py_application.py PORT debian|resp2|resp3

Holds and sells seats through RedisCluster. It runs under the interpreter that has the redis-py
version to test. Debian's version has neither RESP3 nor cluster transactions.
"""

import sys
import time
from typing import Any

from redis.cluster import RedisCluster

SEAT_COUNT = 200


def sell_seat(client: Any, seat: int, use_transaction: bool) -> None:
    hold, cart, order = (f"{kind}:{{{seat}}}" for kind in ("hold", "cart", "order"))
    assert client.set(hold, "fan", nx=True, ex=600) is True
    assert client.set(hold, "other fan", nx=True, ex=600) is None
    assert 0 < client.ttl(hold) <= 600
    assert client.hset(cart, mapping={"seat": seat, "price": 90}) == 2
    assert client.hgetall(cart) == {"seat": str(seat), "price": "90"}
    pipeline = client.pipeline(transaction=use_transaction)
    pipeline.incr(order).getdel(hold).hdel(cart, "seat", "price")
    assert pipeline.execute() == [1, "fan", 2]


def main() -> None:
    port, variant = int(sys.argv[1]), sys.argv[2]
    options: dict[str, Any] = {"host": "127.0.0.1", "port": port, "decode_responses": True}
    if variant == "resp3":
        options["protocol"] = 3
    client: Any = RedisCluster(**options)
    for seat in range(SEAT_COUNT):
        sell_seat(client, seat, use_transaction=variant != "debian")

    replica_client: Any = RedisCluster(read_from_replicas=True, **options)
    deadline = time.monotonic() + 60
    for seat in range(SEAT_COUNT):
        while replica_client.get(f"order:{{{seat}}}") != "1":
            assert time.monotonic() < deadline, f"no node shows the order for seat {seat}"
    print(f"sold {SEAT_COUNT} seats")


if __name__ == "__main__":
    main()

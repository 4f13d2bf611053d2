"""Usage: redis_py_application.py PORT debian|resp2|resp3 sell|read

Sells seats through RedisCluster, or reads the orders from replicas. It runs under the interpreter
that has the redis-py to test. Debian's version has neither RESP3 nor cluster transactions.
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


def read_orders(client: Any) -> None:
    deadline = time.monotonic() + 60
    for seat in range(SEAT_COUNT):
        while client.get(f"order:{{{seat}}}") != "1":
            assert time.monotonic() < deadline, f"no node shows the order for seat {seat}"


def main() -> None:
    port, variant, action = int(sys.argv[1]), sys.argv[2], sys.argv[3]
    options: dict[str, Any] = {"host": "127.0.0.1", "port": port, "decode_responses": True}
    if variant == "resp3":
        options["protocol"] = 3
    client = RedisCluster(read_from_replicas=action == "read", **options)
    if action == "read":
        read_orders(client)
    else:
        for seat in range(SEAT_COUNT):
            sell_seat(client, seat, use_transaction=variant != "debian")


if __name__ == "__main__":
    main()

"""Usage: redis_py_pubsub.py CLIENT cluster|standalone PORT UNLOCK_SCRIPT

See test_pubsub_clients.py.
"""

import select
import sys
import time
from typing import Any

import redis


def main() -> None:
    client_name, mode, port, unlock_script = sys.argv[1:]
    client_class: Any = redis.RedisCluster if mode == "cluster" else redis.Redis
    protocol = 3 if client_name == "redis-py-resp3" else 2
    client = client_class("127.0.0.1", int(port), protocol=protocol, decode_responses=True)
    subscriber, shard_subscriber = client.pubsub(), client.pubsub()
    subscriber.subscribe("unlocked")
    subscriber.psubscribe("seat:*")
    shard_subscriber.ssubscribe("{event}:map")
    get_shard_message = (
        shard_subscriber.get_sharded_message if mode == "cluster" else shard_subscriber.get_message
    )
    while True:
        for message in (subscriber.get_message(), get_shard_message()):
            if message and message["type"].endswith("message"):
                print(message["channel"], message["data"], flush=True)
            elif message and message["type"] == "sunsubscribe":  # redis-py does not follow a slot.
                client.nodes_manager.initialize()
                shard_subscriber.ssubscribe(message["channel"])
        if select.select([sys.stdin], [], [], 0)[0]:
            token = sys.stdin.readline().strip()
            client.set("{event}:lock", token, px=60_000)
            client.eval(unlock_script, 1, "{event}:lock", token)
            client.publish("seat:1", token)
            client.spublish("{event}:map", token)
        time.sleep(0.002)


if __name__ == "__main__":
    main()

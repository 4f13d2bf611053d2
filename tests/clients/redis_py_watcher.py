"""Usage: redis_py_watcher.py CLIENT PORT

The buyer of test_resent_transaction.py for redis-py.
"""

import sys
from typing import Any

import redis
from redis.backoff import ConstantBackoff
from redis.cluster import LoadBalancingStrategy
from redis.retry import Retry

MAX_ATTEMPT_COUNT = 5


def report_step(step: str) -> None:
    print(step, flush=True)
    input()


def buy_seat(pipeline: Any) -> str:
    pipeline.watch("seat")
    report_step("watched")
    if pipeline.get("seat") is not None:
        return "taken"
    report_step("read")
    pipeline.multi()
    pipeline.set("seat", "alice").execute()
    return "bought"


def main() -> None:
    uses_replicas = sys.argv[1] == "redis-py-replicas"
    client: Any = redis.RedisCluster(
        "127.0.0.1",
        int(sys.argv[2]),
        retry=Retry(ConstantBackoff(0.05), 12),
        load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN if uses_replicas else None,
    )
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with client.pipeline(transaction=True) as pipeline:
                print(buy_seat(pipeline))
                return
        except (redis.WatchError, redis.exceptions.ExecAbortError):
            continue


if __name__ == "__main__":
    main()

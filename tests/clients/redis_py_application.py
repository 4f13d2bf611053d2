"""Usage: redis_py_application.py CLIENT PORT...

The application of test_applications.py for each variant of redis-py, with the settings of
docs/guide/clients.md. It runs under the interpreter that has the version to test.
"""

import asyncio
import itertools
import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import redis
import redis.asyncio
import redis.asyncio.retry
from redis.backoff import ConstantBackoff
from redis.exceptions import RedisClusterException, RedisError

BUYER_COUNT = 8
EVENT_COUNT = 16
CARTS_PER_SEAT = 3
CHECKOUT_SCRIPT = (Path(__file__).parents[2] / "examples/checkout.lua").read_text()


def create_client(name: str, ports: list[int]) -> Any:
    if name == "redis-py-plain":
        return redis.Redis("127.0.0.1", ports[0], decode_responses=True)
    module: Any = redis.asyncio.cluster if name == "redis-py-asyncio" else redis.cluster
    seeds = [module.ClusterNode("127.0.0.1", port) for port in ports]
    options: dict[str, Any] = {"startup_nodes": seeds, "decode_responses": True}
    options |= {"socket_timeout": 1, "socket_connect_timeout": 1}
    if name == "redis-py-debian":
        return redis.RedisCluster(read_from_replicas=True, reinitialize_steps=1, **options)
    options["load_balancing_strategy"] = redis.cluster.LoadBalancingStrategy.ROUND_ROBIN
    backoff = ConstantBackoff(0.05)
    if name == "redis-py-asyncio":
        return redis.asyncio.RedisCluster(retry=redis.asyncio.retry.Retry(backoff, 12), **options)
    options["protocol"] = 3 if name == "redis-py-resp3" else 2
    return redis.RedisCluster(retry=redis.retry.Retry(backoff, 12), **options)


class Application:
    def __init__(self, client_name: str, ports: list[int]) -> None:
        self._client_name = client_name
        self._ports = ports
        self._client = create_client(client_name, ports)
        self._cart_numbers = itertools.count()

    async def run_buyers(self) -> None:
        loop, input_end = asyncio.get_running_loop(), asyncio.Event()
        loop.set_default_executor(ThreadPoolExecutor(BUYER_COUNT))
        loop.add_reader(sys.stdin, input_end.set)

        async def run_buyer() -> None:
            while not input_end.is_set():
                print(json.dumps(await self._buy_seat(next(self._cart_numbers))), flush=True)
                await asyncio.sleep(0.01)

        await asyncio.gather(*(run_buyer() for _ in range(BUYER_COUNT)))

    async def _buy_seat(self, cart: int) -> dict[str, object]:
        seat, start_time = cart // CARTS_PER_SEAT, time.monotonic()
        tag = f"{{{seat % EVENT_COUNT}}}"
        is_plain = self._client_name == "redis-py-plain"
        cart_tag = f"{{carts{seat % EVENT_COUNT}}}" if is_plain else tag
        hold, sold, cart_key = f"hold:{tag}:{seat}", f"sold:{tag}:{seat}", f"cart:{cart_tag}:{cart}"
        keys = [f"order:{cart_tag}:{cart}", cart_key, f"sold-count:{tag}", hold, sold]
        await self._retry_call(lambda: self._client.set(hold, cart, nx=True, ex=600))
        script_arguments = (CHECKOUT_SCRIPT, len(keys), *keys, cart)
        random_key = None
        if is_plain:
            _, is_sold, random_key = await self._retry_call(
                lambda: (
                    self._client.pipeline()
                    .hset(cart_key, "seat", seat)
                    .eval(*script_arguments)
                    .randomkey()
                    .execute()
                )
            )
        else:
            await self._retry_call(lambda: self._fill_cart(cart_key, seat))
            is_sold = await self._retry_call(lambda: self._client.eval(*script_arguments))
        owner = await self._retry_call(lambda: self._client.get(sold))
        duration_ms = 1000 * (time.monotonic() - start_time)
        return {
            "cart": str(cart),
            "key": sold,
            "is_sold": is_sold,
            "owner": owner,
            "random_key": random_key,
            "duration_ms": duration_ms,
        }

    def _fill_cart(self, key: str, seat: int) -> Any:
        if self._client_name == "redis-py-asyncio":
            return self._fill_cart_asynchronously(key, seat)
        # Debian's version has no cluster transactions.
        pipeline = self._client.pipeline(transaction=self._client_name != "redis-py-debian")
        return pipeline.hset(key, "seat", seat).expire(key, 1800).execute()

    async def _fill_cart_asynchronously(self, key: str, seat: int) -> None:
        async with self._client.pipeline(transaction=True) as pipeline:
            await pipeline.hset(key, "seat", seat).expire(key, 1800).execute()

    async def _retry_call(self, call: Callable[[], Any]) -> Any:
        is_async = self._client_name == "redis-py-asyncio"
        while True:
            client = self._client
            try:
                return await (call() if is_async else asyncio.to_thread(call))
            except (RedisError, RedisClusterException) as error:
                print(repr(error), file=sys.stderr)
            except AttributeError as error:
                # After a timeout, redis.asyncio closes connections that other tasks are using.
                if not is_async or error.obj is not None:
                    raise
                print(repr(error), file=sys.stderr)
            except IndexError as error:
                # redis.asyncio keeps each node's first role, so failovers can leave it no primary.
                if not is_async or client.get_primaries() or not client.get_replicas():
                    raise
                print(repr(error), file=sys.stderr)
                if client is self._client:
                    self._client = create_client(self._client_name, self._ports)
            await asyncio.sleep(0.001 if self._client_name == "redis-py-plain" else 0.02)


if __name__ == "__main__":
    asyncio.run(Application(sys.argv[1], list(map(int, sys.argv[2:]))).run_buyers())

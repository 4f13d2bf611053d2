"""Cases that publish messages and keyspace events."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack

from benchmarks.clusters import HOST
from benchmarks.survey.shard import RANDOM, Load, Sample, Shard
from checker.resp import Client


def start_subscriber(stack: ExitStack, port: int, request: str) -> None:
    """Subscribes, and lets another process discard the messages."""
    with socket.create_connection((HOST, port)) as connection:
        connection.sendall(f"{request}\r\n".encode())
        connection.recv(1)
        process = subprocess.Popen(["cat"], stdin=connection.fileno(), stdout=subprocess.DEVNULL)
    stack.enter_context(process)
    stack.callback(process.kill)


def survey_pubsub(shard: Shard) -> Iterator[Sample]:
    primary, replica = shard.find_primary(), shard.find_replica()
    for name, request, ports in (
        ("PUBLISH, no subscriber", "", []),
        ("PUBLISH, 1 subscriber", "SUBSCRIBE news", [primary]),
        ("PUBLISH, 1 subscriber on a replica", "SUBSCRIBE news", [replica]),
        ("PUBLISH, 20 subscribers", "SUBSCRIBE news", [primary] * 20),
        (
            "PUBLISH, 100 other patterns",
            "PSUBSCRIBE " + " ".join(f"event:{index}:*" for index in range(100)),
            [primary],
        ),
        ("SPUBLISH, 1 subscriber", "SSUBSCRIBE news", [primary]),
    ):
        with ExitStack() as stack:
            for port in ports:
                start_subscriber(stack, port, request)
            yield from shard.measure_load(Load(name, f"{name.partition(',')[0]} news __data__"))
    with ExitStack() as stack:
        client = stack.enter_context(Client(f"{HOST}:{primary}"))
        client.execute("CONFIG", "SET", "notify-keyspace-events", "KEA")
        stack.callback(client.execute, "CONFIG", "SET", "notify-keyspace-events", "")
        start_subscriber(stack, primary, "PSUBSCRIBE __key*")
        yield from shard.measure_load(
            Load(
                "SET with its two events",
                f"SET announced:{RANDOM} __data__",
                True,
                random_range=10_000,
            )
        )

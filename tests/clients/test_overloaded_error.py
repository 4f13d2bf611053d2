"""Stock cluster clients pass OVERLOADED on, without a retry, a reconnect or a new slot map.

A script returns the error, because real overload would not affect every request.
"""

import subprocess
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import OVERLOADED_MESSAGE

ERROR_COUNT = 200
# A client's timers and its setup of other nodes can overlap with the errors.
MAX_BACKGROUND_EVENT_COUNT = 10


def count_calls(info, command_name: str) -> int:
    return int(info.get(f"cmdstat_{command_name}", "calls=0").split(",")[0].removeprefix("calls="))


@pytest.mark.parametrize("client_name", ["redis-py", "ioredis", "node-redis", "glide"])
def test_client_reports_the_error_and_does_nothing_else(shard, cleanup, client_name):
    primary = shard.wait_for_primary()
    is_python = client_name == "redis-py"
    program = Path(__file__).with_name(
        "redis_py_overloaded.py" if is_python else "node_overloaded.mjs"
    )
    script = f"return redis.error_reply('{OVERLOADED_MESSAGE}')"
    command = [find_interpreter(program), program, client_name, primary.port, script, ERROR_COUNT]
    process = cleanup.enter_context(
        subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
    )
    cleanup.callback(process.kill)
    assert process.stdout.readline() == "ready\n"
    for node in shard.nodes:
        node.execute("CONFIG", "RESETSTAT")

    output, _ = process.communicate("start\n")

    # GLIDE also logs the error, and puts a colon after its code.
    lines = [line.replace("OVERLOADED:", "OVERLOADED") for line in output.splitlines()]
    assert lines.count(OVERLOADED_MESSAGE) == ERROR_COUNT
    infos = [node.get_info() for node in shard.nodes]
    assert sum(count_calls(info, "eval") for info in infos) == ERROR_COUNT
    map_request_count = sum(
        count_calls(info, f"cluster|{name}")
        for info in infos
        for name in ("slots", "shards", "nodes")
    )
    assert map_request_count <= MAX_BACKGROUND_EVENT_COUNT
    assert sum(info["total_connections_received"] for info in infos) <= MAX_BACKGROUND_EVENT_COUNT

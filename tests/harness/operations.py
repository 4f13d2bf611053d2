"""Runs the `slotkv cluster` subcommands."""

import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from checker.resp import convert_to_dict
from harness.cluster import Cluster
from harness.node import Node
from harness.programs import get_program, run_program


def run_operation(
    cluster: Cluster, name: str, *arguments: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    seed = cluster.get_seed().address
    return run_program("slotkv", "cluster", *name.split(), "--seed", seed, *arguments, check=check)


def run_restart(cluster: Cluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    try:
        return run_operation(cluster, "restart", *arguments)
    finally:
        for node in cluster.nodes:
            node.attach_successor()
        cluster.attach_processes()


@contextmanager
def start_command(*arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Starts `slotkv`, and sends it SIGKILL at the end of the context."""
    with subprocess.Popen(list(map(str, [get_program("slotkv"), *arguments]))) as process:
        try:
            yield process
        finally:
            process.kill()


def interrupt_command(*arguments: object, condition: Callable[[], object]) -> None:
    """Starts `slotkv`, and sends it SIGKILL as soon as `condition` holds."""
    with start_command(*arguments) as process:
        while process.poll() is None and not condition():
            pass
    assert process.returncode <= 0, f"{arguments} exited with status {process.returncode}"


def interrupt_operation(
    cluster: Cluster, name: str, *arguments: object, condition: Callable[[], object]
) -> None:
    seed = cluster.get_seed().address
    interrupt_command("cluster", *name.split(), "--seed", seed, *arguments, condition=condition)


def assert_healthy(cluster: Cluster) -> None:
    run_operation(cluster, "check", "--timeout", 30)


def get_status(cluster: Cluster) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(run_operation(cluster, "status", "--json").stdout)
    return status


def get_shard_values(cluster: Cluster, field: str) -> list[Any]:
    """Returns `field` of each shard of the healthy cluster, in the order of their first slots."""
    assert_healthy(cluster)
    return [shard[field] for shard in get_status(cluster)["shards"]]


def get_node_state(node: Node) -> dict[str, Any]:
    return convert_to_dict(node.execute("CLUSTER", "NODESTATE"))


def is_founder(node: Node) -> bool:
    """Returns whether `node` has started a shard whose members cannot reach each other."""
    state = get_node_state(node)
    return bool(state["commit_index"] and not state["is_awaiting_founder"])

"""Replaces the programs of the previous release with the present ones."""

from pathlib import Path

from harness.cluster import Shard
from harness.node import Node
from harness.operations import get_node_state
from harness.programs import REPOSITORY_ROOT, get_program, skip_outside_ci
from harness.waiting import wait_until

LATEST_VERSION = 5
MIN_PEER_VERSION = 3
# The format versions of the releases that upgrade while they serve.
UPGRADABLE_VERSIONS = range(MIN_PEER_VERSION, LATEST_VERSION)


def find_previous_release(format_version: int = MIN_PEER_VERSION) -> Path:
    """Returns the directory of its programs. If that is missing, skips, or fails in CI."""
    directory = REPOSITORY_ROOT / f"build/environments/format-{format_version}/bin"
    if not directory.exists():
        skip_outside_ci(f"{directory} is missing: scripts/build_release.sh needs the git history")
    return directory


def get_shard_version(node: Node) -> int:
    return int(get_node_state(node)["shard_format_version"])


def upgrade_node(shard: Shard, node: Node) -> None:
    node.terminate()
    node.program = get_program("slotkv-server")
    node.start()
    shard.wait_until_replicated()


def wait_for_latest_version(shard: Shard) -> None:
    wait_until(
        lambda: set(map(get_shard_version, shard.nodes)) == {LATEST_VERSION},
        f"version {LATEST_VERSION} is enabled",
    )

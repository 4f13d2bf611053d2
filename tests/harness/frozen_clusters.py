"""Writes and opens the archives of tests/data that hold a killed cluster of a release.

An archive has the directory of `slotkv local start`, a backup of it, and the contents that the
release has served. Archives never change. To add one for a release, run from tests/:

    PYTHONPATH=../tools python3 -m harness.frozen_clusters PROGRAM_DIRECTORY data/format_vN.tar.xz
"""

import hashlib
import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from checker.resp import Command
from checker.slots import make_key
from harness.cluster import Cluster
from harness.datasets import (
    FUTURE_DEADLINE_MS,
    make_encoding_commands,
    read_cluster_contents,
)
from harness.node import Node
from harness.programs import REPOSITORY_ROOT, run_program
from harness.transfers import ImportSource, migrate_slots
from harness.waiting import has_reply, wait_until

# The archives format_v1 and format_v2 hold disks of the simulator, for disk_format_test.cpp.
ARCHIVE_NAMES = {1: "format_v1_local", 2: "format_v2_local", 3: "format_v3", 4: "format_v4"}
# A shard's log holds the ports of its members, so an archive needs fixed ones.
FIRST_PORT = 17000
SHARD_COUNT = 2
GROUP_NAME, GROUP_SLOTS = "tour", "100-199"
MIGRATED_SLOTS = range(100, 1000)
OPEN_IMPORT_ID, OPEN_IMPORT_SLOT = "open", 7
IMPORTED_KEY = make_key(16383, "imported")
# Written after the backup. From format version 2, only the agents' shared logs have their values.
LAST_KEYS = (make_key(0, "last"), make_key(16383, "last"))
_MAX_ARGUMENT_BYTES = 10_000
_ROOT_PLACEHOLDER, _MARKER_PLACEHOLDER = "@ROOT@", "@MARKERS@"


def extract_archive(format_version: int, output_directory: Path) -> None:
    """Creates cluster/, backup/, digests.json and the imported source/ in `output_directory`."""
    path = REPOSITORY_ROOT / f"tests/data/{ARCHIVE_NAMES[format_version]}.tar.xz"
    shutil.unpack_archive(path, output_directory)


def read_expected_digests(archive_directory: Path) -> dict[str, str]:
    """Returns the result of compute_digests when the backup was taken."""
    return dict(json.loads((archive_directory / "digests.json").read_text()))


def compute_digests(cluster: Cluster) -> dict[str, str]:
    """Returns a digest of the type, value and deadlines of each key, except those of LAST_KEYS."""
    digests = {}
    for key, (type_name, value, deadline_ms) in read_cluster_contents(cluster).items():
        if isinstance(value, dict | set):
            value = sorted(value.items() if isinstance(value, dict) else value)
        if key not in LAST_KEYS:
            text = ascii((type_name, value, deadline_ms))
            digests[key] = hashlib.sha256(text.encode()).hexdigest()[:16]
    return digests


def install_directories(cluster: Cluster, archive_directory: Path) -> None:
    """Gives the new `cluster` the stopped nodes of an extracted archive."""
    cluster.reserve_nodes(SHARD_COUNT, FIRST_PORT)
    shutil.copytree(archive_directory / "cluster", cluster.directory)
    _replace_in_settings(
        cluster.directory,
        {
            _ROOT_PLACEHOLDER: str(cluster.directory),
            _MARKER_PLACEHOLDER: str(cluster.marker_directory),
        },
    )


def _replace_in_settings(directory: Path, replacements: dict[str, str]) -> None:
    for path in directory.rglob("*.conf"):
        text = path.read_text()
        for old_text, new_text in replacements.items():
            text = text.replace(old_text, new_text)
        path.write_text(text)


def _fill_cluster(cluster: Cluster, program: Path, format_version: int, source_path: Path) -> None:
    seed, (source, target) = cluster.get_seed().address, cluster.shards
    for key in (IMPORTED_KEY, make_key(150)):
        cluster.execute("SET", key, "a")
    run_program(program, "backup", "--seed", seed, "--dir", source_path)
    for shard in cluster.shards:
        shard.wait_for_primary().execute("FLUSHALL")
    run_program(program, "import", "--from", source_path, "--to", seed)
    for command in make_encoding_commands():
        if all(not isinstance(text, bytes) or len(text) < _MAX_ARGUMENT_BYTES for text in command):
            cluster.execute(*command)
    if format_version >= 2:
        cluster.execute("PFADD", "visitors", *range(500))
        cluster.execute("SETBIT", "seat-map", 100_000, 1)
        arguments = ["--seed", seed, GROUP_NAME, "--slots", GROUP_SLOTS]
        run_program(program, "cluster", "group", "add", *arguments)
        for key in ("hash:short", "hash:many"):
            cluster.execute("HPEXPIREAT", key, FUTURE_DEADLINE_MS, "FIELDS", 1, "field:1")
    for node in cluster.nodes:
        node.execute("BGSAVE")
    migrate_slots(source, target, MIGRATED_SLOTS)


def _send_until_killed(cluster: Cluster) -> None:
    """Sends writes and replica reads without waiting for replies, which makes the agents tick."""
    requests = {}
    for shard, last_key in zip(cluster.shards, LAST_KEYS, strict=True):
        key = f"{last_key}:load"
        writes: list[Command] = [["MULTI"], ["SET", key, 1], ["DEL", key], ["EXEC"]]
        requests[shard.wait_for_primary().connect()] = writes
        requests |= {node.connect(readonly=True): [["GET", key]] for node in shard.get_replicas()}
    with suppress(OSError):
        while True:
            for client, commands in requests.items():
                client.send_commands(commands)
                if has_reply(client, timeout=0):
                    client.socket.recv(1 << 16)
            time.sleep(0.0002)


def _kill_after_last_writes(cluster: Cluster) -> None:
    """Loads the nodes so that they share their agents' logs, writes LAST_KEYS and kills them."""
    owners = dict(zip(LAST_KEYS, (s.wait_for_primary() for s in cluster.shards), strict=True))
    processes = [*(cluster.servers or cluster.nodes), *cluster.agents]
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(_send_until_killed, cluster)
            for node in cluster.nodes if cluster.agents else []:
                wait_until(partial(_is_sharing, node), f"{node} shares its agent's log")
            for key, node in owners.items():
                node.execute("SET", key, "sold")
            for process in processes:
                process.send_signal(signal.SIGSTOP)
        finally:
            for process in processes:
                process.kill()


def _is_sharing(node: Node) -> bool:
    # From format version 4, a server's common log takes every write, and INFO has no such field.
    write_count = node.get_info("agent").get("agent_shared_writes")
    return write_count is None or bool(write_count > 10)


def write_archive(program_directory: Path, output_path: Path) -> None:
    program = program_directory / "slotkv"
    settings = {"import-grace-ms": 600_000, "election-timeout-ms": 2000}
    if program.with_name("slotkv-agent").exists():
        settings["batch-interval-us"] = 5000  # Lets a small load start the agents' ticks.
    cluster = Cluster(settings, default_timeouts=True, program_directory=program_directory)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        try:
            cluster.start(SHARD_COUNT, FIRST_PORT)
            state = cluster.get_seed().execute("CLUSTER", "NODESTATE")
            version = state[state.index("format_version") + 1] if "format_version" in state else 1
            _fill_cluster(cluster, program, version, directory / "source")
            client = cluster.shards[0].wait_for_primary().connect()
            slots = range(OPEN_IMPORT_SLOT, OPEN_IMPORT_SLOT + 1)
            job = ImportSource(client, slots, job_id=OPEN_IMPORT_ID)
            job.apply_strings({make_key(OPEN_IMPORT_SLOT, "staged"): "a"})
            (directory / "digests.json").write_text(json.dumps(compute_digests(cluster)))
            seed = cluster.get_seed().address
            run_program(program, "backup", "--seed", seed, "--dir", directory / "backup")
            _kill_after_last_writes(cluster)
            ignored_files = shutil.ignore_patterns("*.log", "*.pid", "*.sock")
            shutil.copytree(cluster.directory, directory / "cluster", ignore=ignored_files)
        finally:
            cluster.close()
        _replace_in_settings(
            directory / "cluster",
            {
                str(cluster.directory): _ROOT_PLACEHOLDER,
                str(cluster.marker_directory): _MARKER_PLACEHOLDER,
            },
        )
        with tarfile.open(output_path, "w:xz", preset=9) as archive:
            for path in sorted(directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

"""Writes and opens the archives of tests/data that hold a continuous backup of a release.

An archive has the backup of the frozen cluster of its format version, and the expected contents
for several flags of `slotkv import`. Archives never change. To add one, run from tests/:

    PYTHONPATH=../tools python3 -m harness.frozen_followers PROGRAM_DIRECTORY FORMAT_VERSION
"""

import json
import shutil
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from checker.slots import make_key
from harness.archives import Follower, record_restore_time
from harness.cluster import Cluster
from harness.frozen_clusters import (
    MIGRATED_SLOTS,
    compute_digests,
    extract_archive,
    install_directories,
)
from harness.programs import REPOSITORY_ROOT
from harness.proxy import Proxy
from harness.transfers import migrate_slots

_PROXY_PORT = 17099


def _get_archive_path(format_version: int) -> Path:
    return REPOSITORY_ROOT / f"tests/data/continuous_v{format_version}.tar.xz"


def extract_continuous_backup(format_version: int, output_directory: Path) -> Path:
    """Returns the directory of the backup."""
    shutil.unpack_archive(_get_archive_path(format_version), output_directory)
    return output_directory / "continuous"


def read_expected_restores(backup_directory: Path) -> dict[str, dict[str, str]]:
    """Maps flags, which spaces separate, to the result of compute_digests after their restore."""
    return dict(json.loads(backup_directory.with_name("restores.json").read_text()))


def _record_history(cluster: Cluster, proxy: Proxy, follower: Follower) -> dict[str, object]:
    restores: dict[str, object] = {
        f"--until {record_restore_time(follower)}": compute_digests(cluster)
    }
    hold_key, sold_key = make_key(0, "hold"), make_key(16383, "sold")
    with proxy.connect() as client:
        client.execute("MSET", hold_key, 1, sold_key, 0)
        client.execute_transaction(["ASSERT", hold_key, "EQ", 1], ["SET", sold_key, 1])
        migrate_slots(cluster.shards[1], cluster.shards[0], MIGRATED_SLOTS)
        restores[f"--until {record_restore_time(follower)}"] = compute_digests(cluster)
        follower.kill()
        client.execute("SET", hold_key, "written in the gap")
        follower.start()
        follower.wait_until_current()
        client.execute("RENAME", sold_key, make_key(16383, "paid"))
        digests = compute_digests(cluster)
        client.execute("FLUSHALL")
        client.execute("SET", hold_key, "last")
    follower.wait_until_current()
    follower.terminate()
    restores[f"--before {follower.get_status()['events'][-1]['time']}"] = digests
    return restores | {"": compute_digests(cluster)}


def write_continuous_backup(program_directory: Path, format_version: int) -> None:
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        extract_archive(format_version, directory)
        cluster = Cluster(program_directory=program_directory)
        cleanup.callback(cluster.close)
        install_directories(cluster, directory)
        cluster.run_local_start()
        cluster.discover_shards()
        proxy = Proxy(directory, _PROXY_PORT, cluster, (), program_directory / "slotkv-proxy")
        cleanup.callback(proxy.close)
        proxy.start()
        program = program_directory / "slotkv"
        follower = Follower(cluster, directory / "continuous", program=program)
        cleanup.callback(follower.close)
        restores = _record_history(cluster, proxy, follower)
        (directory / "restores.json").write_text(json.dumps(restores))
        with tarfile.open(_get_archive_path(format_version), "w:xz", preset=9) as archive:
            for name in ("continuous", "restores.json"):
                archive.add(directory / name, name)


if __name__ == "__main__":
    write_continuous_backup(Path(sys.argv[1]).resolve(), int(sys.argv[2]))

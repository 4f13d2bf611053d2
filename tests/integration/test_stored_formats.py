"""The directories and backups that each release has stored open whole."""

import pytest

from harness import convert_to_dict, make_key, run_program, wait_until
from harness.frozen_clusters import (
    ARCHIVE_NAMES,
    GROUP_NAME,
    IMPORTED_KEY,
    LAST_KEYS,
    MIGRATED_SLOTS,
    OPEN_IMPORT_ID,
    OPEN_IMPORT_SLOT,
    compute_digests,
    extract_archive,
    install_directories,
    read_expected_digests,
)
from harness.operations import assert_healthy, get_node_state
from harness.transfers import get_import_status, migrate_slots
from harness.upgrades import MIN_PEER_VERSION, get_shard_version, wait_for_latest_version


@pytest.fixture(params=ARCHIVE_NAMES, ids="version{}".format)
def stored_version(request):
    return request.param


@pytest.fixture
def archive_directory(stored_version, tmp_path):
    extract_archive(stored_version, tmp_path)
    return tmp_path


@pytest.fixture
def stored_cluster(start_cluster, archive_directory):
    """The archive's cluster, which the present `slotkv local start` has reopened."""
    cluster = start_cluster(0)
    install_directories(cluster, archive_directory)
    cluster.run_local_start()
    cluster.discover_shards()
    for shard in cluster.shards:
        wait_for_latest_version(shard)
    return cluster


def test_directories_open_whole(stored_cluster, stored_version, archive_directory):
    cluster, (source, target) = stored_cluster, stored_cluster.shards

    assert compute_digests(cluster) == read_expected_digests(archive_directory)
    assert [cluster.execute("GET", key) for key in LAST_KEYS] == ["sold", "sold"]
    assert set(MIGRATED_SLOTS) <= set(target.get_slots())
    assert not list(cluster.directory.rglob("quarantine*"))
    assert all(len({node.agent for node in shard.nodes}) == 3 for shard in cluster.shards)

    assert get_import_status(source, OPEN_IMPORT_ID)["state"] == "open"
    source.wait_for_primary().execute("IMPORT", "COMMIT", OPEN_IMPORT_ID, 1)
    assert cluster.execute("GETDEL", make_key(OPEN_IMPORT_SLOT, "staged")) == "a"

    migrate_slots(target, source, MIGRATED_SLOTS)
    groups = convert_to_dict(source.wait_for_primary().execute("CLUSTER", "GETGROUPS"))["groups"]
    assert (GROUP_NAME in str(groups)) == (stored_version >= 2)
    assert compute_digests(cluster) == read_expected_digests(archive_directory)
    assert_healthy(cluster)


def test_stored_import_is_not_repeated(stored_cluster, stored_version, archive_directory):
    assert stored_cluster.execute("DEL", IMPORTED_KEY) == 1
    seed = stored_cluster.get_seed().address

    command = ["slotkv", "import", "--from", archive_directory / "source", "--to", seed]
    # From format version 4, the slots have a record of the run.
    expected_error = (
        "an import by an earlier release" if stored_version < 4 else "nothing was copied"
    )
    for flags in ([], ["--replace"], ["--merge", "--resume"]):
        result = run_program(*command, *flags, check=False)
        assert result.returncode == 1 and expected_error in result.stderr

    assert stored_cluster.execute("GET", IMPORTED_KEY) is None
    run_program(*command, "--restart", "--merge")
    assert stored_cluster.execute("GET", IMPORTED_KEY) is not None


def test_backup_restores_whole(cluster, archive_directory):
    seed = cluster.get_seed().address

    run_program("slotkv", "import", "--from", archive_directory / "backup", "--to", seed)

    assert compute_digests(cluster) == read_expected_digests(archive_directory)


@pytest.mark.parametrize("stored_version", [1], ids="version{}".format)
def test_shard_that_lacks_a_member_opens_through_a_recovery(start_cluster, archive_directory):
    cluster = start_cluster(0)
    install_directories(cluster, archive_directory)
    nodes = cluster.nodes[1:]
    for node in nodes:
        node.start()

    def list_waiting_nodes():
        return [node for node in nodes if not get_node_state(node)["has_primary"]]

    wait_until(lambda: len(list_waiting_nodes()) == 2, "only the complete shard has a primary")
    run_program("slotkv", "shard", "recover", "--fenced", "--node", list_waiting_nodes()[0].address)

    assert [cluster.execute("GET", key) for key in LAST_KEYS] == ["sold", "sold"]
    assert min(map(get_shard_version, nodes)) >= MIN_PEER_VERSION

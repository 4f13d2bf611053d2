"""Some sources log HINCRBYFLOAT, which keeps a field's TTL, as an HSET, which removes it."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import encode_command, reference_servers, wait_until
from harness.cluster import Cluster
from harness.datasets import read_cluster_contents, read_contents
from harness.imports import run_failing_import, run_import
from harness.programs import find_optional_program, run_program
from harness.reference_servers import ReferenceServer

DEADLINE_MS = 4_000_000_000_000
# Has the effect and the log record of HINCRBYFLOAT on such a source.
INCREMENT_SCRIPT = f"""
redis.call('HSET', KEYS[1], 'f', '2.5')
redis.set_repl(redis.REPL_NONE)
redis.call('HPEXPIREAT', KEYS[1], '{DEADLINE_MS}', 'FIELDS', 1, 'f')
"""
# Each script follows an increment of the field f in the key of its name.
LATER_SCRIPTS = {
    "kept": "HINCRBY kept g 1; HSET kept g 5",
    "renamed": "RENAME renamed new",
    "copied": "COPY copied copy",
    "renewed": "HEXPIRE renewed 9999 FIELDS 1 f",
    "extended": f"HPEXPIREAT extended {DEADLINE_MS + 1} GT FIELDS 1 f",
    "shortened": "HEXPIRE shortened 9999 LT FIELDS 1 f",
    "persisted": "HPERSIST persisted FIELDS 1 f",
    "deleted": "HDEL deleted f; HSET deleted f 1",
    "overwritten": "HSET overwritten f 1 g 2",
    "replaced": "DEL replaced; HSET replaced f 1",
}
AOF_FLAGS = ["--appendonly", "yes", "--appendfsync", "no"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


@pytest.fixture
def old_source(start_reference, tmp_path, monkeypatch):
    """A copy of Valkey that reports version 9.0.1."""
    program = find_optional_program("valkey", "valkey-server")
    [version] = re.findall(r"v=(\d\.\d\.\d) ", run_program(program, "--version").stdout)
    copy_path = tmp_path / "bin" / program.name
    copy_path.parent.mkdir()
    copy_path.write_bytes(program.read_bytes().replace(f"{version}\0".encode(), b"9.0.1\0"))
    copy_path.chmod(0o755)
    (tmp_path / "lib").symlink_to(program.parent.parent / "lib")
    monkeypatch.setattr(reference_servers, "find_optional_program", lambda *_: copy_path)
    return start_reference("valkey", *AOF_FLAGS)


def create_hashes(source):
    for key in LATER_SCRIPTS:
        source.execute_script(f"HSET {key} f 1 g 1; HPEXPIREAT {key} {DEADLINE_MS} FIELDS 1 f")


def increment_fields(source):
    for key, script in LATER_SCRIPTS.items():
        source.execute("EVAL", INCREMENT_SCRIPT, 1, key)
        source.execute_script(script)


@pytest.mark.parametrize("is_in_snapshot", [True, False], ids=["snapshot", "stream"])
def test_followed_increment_keeps_the_field_deadline(
    cluster, old_source, start_following, cutover_path, is_in_snapshot
):
    if is_in_snapshot:
        create_hashes(old_source)
    run = start_following(cluster, old_source)
    if not is_in_snapshot:
        create_hashes(old_source)
    increment_fields(old_source)

    cutover_path.touch()
    run.wait_for_exit()

    assert read_cluster_contents(cluster) == read_contents(old_source)


def test_logged_increment_is_unsupported_unless_the_deadline_is_set_later(cluster, old_source):
    create_hashes(old_source)
    increment_fields(old_source)

    assert "HINCRBYFLOAT" in run_failing_import(cluster, old_source.directory)

    run_import(cluster, old_source.directory, "--skip-unsupported")
    old_source.execute("DEL", "kept", "extended", "new", "copied", "copy")
    assert read_cluster_contents(cluster) == read_contents(old_source)


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_logged_increment_of_a_later_version_keeps_the_field_deadline(
    cluster, start_reference, name
):
    source = start_reference(name, *AOF_FLAGS)
    create_hashes(source)
    source.execute_script("HSET overwritten f 2 g 2; HINCRBYFLOAT kept f 1.5")

    run_import(cluster, source.directory)

    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("command", ["HPERSIST key", f"HPEXPIREAT key {DEADLINE_MS}"])
def test_ttl_change_of_several_fields_does_not_revive_an_incremented_one(
    cluster: Cluster, tmp_path: Path, command: str
) -> None:
    # The source logs both fields, even if it has skipped f as expired.
    script = (
        "HSET key f 1 g 1; HPEXPIREAT key 1000 FIELDS 1 f;"
        f"HPEXPIREAT key {DEADLINE_MS} FIELDS 1 g; HSET key f 2.5; {command} FIELDS 2 f g"
    )
    path = tmp_path / "source.aof"
    path.write_bytes(b"".join(encode_command(line.split()) for line in script.split(";")))

    assert "HINCRBYFLOAT" in run_failing_import(cluster, path)


def test_increment_that_was_logged_after_a_downgrade_is_unsupported(
    cluster: Cluster,
    start_reference: Callable[..., ReferenceServer],
    request: pytest.FixtureRequest,
) -> None:
    flags = ["--appendonly", "yes", "--appendfsync", "always"]
    source = start_reference("valkey", *flags)
    create_hashes(source)
    source.kill()
    request.getfixturevalue("old_source")  # start_reference now starts version 9.0.1.
    downgraded_source = start_reference("valkey", *flags, "--dir", source.directory)
    wait_until(lambda: downgraded_source.execute("EXISTS", "kept"), "the AOF is loaded")
    downgraded_source.execute("EVAL", INCREMENT_SCRIPT, 1, "kept")

    assert "HINCRBYFLOAT" in run_failing_import(cluster, source.directory)

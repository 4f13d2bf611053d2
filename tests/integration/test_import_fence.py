"""After `slotkv import --follow`, no node of the source acknowledges a write."""

import pytest

from harness import get_error_code, has_reply, wait_until
from harness.imports import run_failing_import, run_import, unfence_source
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster

FOLLOW_FLAGS = ["--follow", "--pause-seconds", 1]
SCRIPTED_WRITE = ["EVAL", "return redis.call('set', KEYS[1], 1)", 1, "late"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def assert_refuses_writes(server):
    with server.connect() as client:
        for command in (["SET", "late", 1], SCRIPTED_WRITE):
            assert get_error_code(client.try_execute(*command)) == "NOREPLICAS"


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_fence_survives_a_restart_and_unfence_restores_the_settings(
    cluster, start_reference, tmp_path, name
):
    config_path = tmp_path / "source.conf"
    config_path.write_text("min-replicas-to-write 2\nmin-replicas-max-lag 0\n")
    source = start_reference(name, config_path)

    result = run_import(cluster, source.url, *FOLLOW_FLAGS)

    assert f"slotkv unfence --from {source.url}" in result.stdout and result.stderr == ""
    assert "command line has --min-replicas-to-write" in result.stdout
    assert_refuses_writes(source)
    source.kill()
    source = start_reference(name, config_path)
    assert_refuses_writes(source)

    unfence_source(source)

    assert source.execute("SET", "late", 1) == "OK"
    lines = config_path.read_text().splitlines()
    assert {"min-replicas-to-write 2", "min-replicas-max-lag 0"} <= set(lines)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_fence_overrides_settings_that_only_an_included_file_has(
    cluster, start_reference, tmp_path, name
):
    included_path = tmp_path / "included.conf"
    included_path.write_text("min-replicas-to-write 0\nmin-replicas-max-lag 0\n")
    config_path = tmp_path / "source.conf"
    config_path.write_text(f"include {included_path}\n")
    source = start_reference(name, config_path)

    run_import(cluster, source.url, *FOLLOW_FLAGS)

    source.restart()
    assert_refuses_writes(source)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
@pytest.mark.parametrize("command", [["SET", "late", 1], SCRIPTED_WRITE], ids=["set", "script"])
def test_fence_refuses_a_writer_that_waits_in_the_pause(cluster, start_reference, name, command):
    source = start_reference(name)
    source.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    with source.connect() as client:
        client.send_commands([command])
        assert not has_reply(client, timeout=0.2)

        run_import(cluster, source.url, "--follow")

        assert get_error_code(client.read_reply()) == "NOREPLICAS"


def test_chained_replicas_stay_fenced_when_promoted(cluster, start_reference):
    primary, *replicas = (start_reference("valkey") for _ in range(3))
    replicas[0].replicate_from(primary)
    replicas[1].replicate_from(replicas[0])

    result = run_import(cluster, primary.url, *FOLLOW_FLAGS)

    for replica in replicas:
        assert replica.address in result.stdout
        replica.execute("REPLICAOF", "NO", "ONE")
        assert_refuses_writes(replica)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_cluster_stays_fenced_after_a_failover(cluster, start_reference, name):
    primary, replica = (start_reference(name, "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([primary])
    replica.replicate_from(primary)
    run_import(cluster, primary.url, *FOLLOW_FLAGS)
    unfence_source(primary)
    assert replica.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"

    run_import(cluster, primary.url, *FOLLOW_FLAGS, "--resume")
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")

    wait_until(lambda: "cluster_state:ok" in replica.execute("CLUSTER", "INFO"), "it serves")
    assert_refuses_writes(replica)


@pytest.mark.parametrize(
    ("name", "flags", "reason"),
    [
        ("valkey", ["--rename-command", "CONFIG", ""], "unknown command"),
        ("redis", ["--user", "default", "on", "nopass", "~*", "+@all", "-config|set"], "NOPERM"),
        (
            "redis6",
            ["--user", "default", "on", "nopass", "~*", "+@all", "-acl"],
            "scripts ignore min-replicas-to-write",
        ),
    ],
)
def test_pause_is_held_if_the_source_cannot_be_fenced(
    cluster, start_reference, name, flags, reason
):
    source = start_reference(name, *flags)

    assert reason in run_failing_import(cluster, source.url, *FOLLOW_FLAGS)

    result = run_import(cluster, source.url, *FOLLOW_FLAGS, "--allow-volatile-fence")

    assert reason in result.stderr
    with source.connect() as client:
        client.send_commands([SCRIPTED_WRITE])
        assert not has_reply(client, timeout=2)
        unfence_source(source)
        with pytest.raises(OSError):
            client.read_reply()
    assert source.execute("SET", "late", 2, "NX") == "OK"


def test_redis_6_refuses_a_plain_write_that_its_pause_has_held(cluster, start_reference):
    source = start_reference("redis6")
    source.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    with source.connect() as client:
        client.send_commands([["SET", "late", 1]])

        run_import(cluster, source.url, "--follow", "--allow-volatile-fence")

        assert get_error_code(client.read_reply()) == "NOREPLICAS"


@pytest.mark.parametrize("has_config_file", [False, True], ids=["no_file", "failed_rewrite"])
def test_fence_that_a_restart_would_end_needs_a_flag(cluster, start_reference, has_config_file):
    primary = start_reference("valkey")
    replica = start_reference("valkey", has_config_file=has_config_file)
    replica.replicate_from(primary)
    if has_config_file:
        (replica.directory / "server.conf").unlink()
        (replica.directory / "server.conf").mkdir()
    message = f"a restart of {replica.address} ends its fence"

    assert message in run_failing_import(cluster, primary.url, "--follow")

    assert primary.execute("SET", "seat", "sold") == "OK"
    assert message in run_import(cluster, primary.url, "--follow", "--allow-volatile-fence").stderr
    assert_refuses_writes(primary)


def test_fence_of_unselected_slots_is_announced(cluster, start_reference):
    result = run_import(cluster, start_reference("valkey").url, *FOLLOW_FLAGS, "--slots", "0-99")

    assert "also stops the source's writes to slots 100-16383" in result.stderr


def test_source_without_a_fence_accepts_writes_after_the_pause(cluster, start_reference):
    source = start_reference("valkey")

    result = run_import(cluster, source.url, *FOLLOW_FLAGS, "--no-fence")

    assert "the source is not fenced" in result.stderr
    assert source.execute("SET", "late", 1) == "OK"

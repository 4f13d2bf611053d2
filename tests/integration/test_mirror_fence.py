"""A fence belongs to one mirror, and `slotkv promote` reads its evidence from both clusters."""

import shutil
import signal

import pytest

from harness import get_error_code, make_key, wait_until
from harness.imports import run_import, unfence_source
from harness.operations import run_operation
from harness.programs import run_program
from harness.reference_servers import form_reference_cluster
from harness.upgrades import find_previous_release

LIBRARY = "#!lua name=orders\nredis.register_function('get_one', function() return 1 end)"


def set_read_only(cluster, is_read_only):
    arguments = ["set", "read-only", "yes"] if is_read_only else ["unset", "read-only"]
    run_program("slotkv", "config", *arguments, "--seed", cluster.get_seed().address)


@pytest.mark.parametrize("name", ["slotkv", "valkey"])
@pytest.mark.parametrize("is_paused", [False, True])
def test_old_mirror_keeps_the_writes_since_its_fence(
    start_cluster, start_reference, start_mirror, name, is_paused
):
    source = start_cluster(1)
    target = start_cluster(1) if name == "slotkv" else start_reference(name)
    source.execute("SET", "seat", "free")
    mirror = start_mirror(source, target, "--replace")
    mirror.wait_until_current()
    mirror.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
    source.execute("SET", "seat", "held")
    set_read_only(target, False) if name == "slotkv" else unfence_source(target)
    target.execute("SET", "seat", "sold")
    if name == "slotkv":
        set_read_only(target, True)
    else:
        run_import(start_cluster(1), target.url, "--follow")

    if is_paused:
        mirror.process.send_signal(signal.SIGCONT)
        assert "no longer fenced" in mirror.wait_for_failure()
    mirror.process.wait()
    mirror.start()

    assert "may have newer writes" in mirror.wait_for_failure()
    assert "another --dir" in mirror.run_promote("--source-fenced", check=False).stderr
    assert target.execute("GET", "seat") == "sold"


def test_fence_admits_only_an_admin_with_the_name_of_its_owner(start_cluster, tmp_path):
    users_path = tmp_path / "users"
    users_path.write_text("shop = application shop-password\n")
    cluster = start_cluster(1, {"users-file": users_path}, password="admin-password")
    primary = cluster.shards[0].wait_for_primary()

    def write_as(client_name, *credentials):
        with primary.connect() as client:
            if credentials:
                client.execute("AUTH", *credentials)
            client.execute("CLIENT", "SETNAME", client_name)
            return get_error_code(client.try_execute("SET", "seat", 1))

    primary.execute("CLUSTER", "SETCONFIG", "read-only", "yes", "mirror-owner", "1")
    state = primary.execute("CLUSTER", "NODESTATE")
    term = state[state.index("term") + 1]
    owner_name = f"slotkv-mirror-owner-1-{term}"
    assert write_as(owner_name) is None
    assert write_as(owner_name, "shop", "shop-password") == "READONLY"
    for suffix in (f"owner-2-{term}", f"owner-1-{term - 1}", "1"):
        assert write_as(f"slotkv-mirror-{suffix}") == "READONLY", suffix

    primary.execute("CLUSTER", "UNSETCONFIG", "read-only")
    primary.execute("CLUSTER", "SETCONFIG", "read-only", "yes")
    assert write_as(owner_name) == "READONLY"
    assert write_as("slotkv-mirror-1", "shop", "shop-password") == "READONLY"


def test_mirror_continues_when_a_former_primary_returns(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    shard = target.shards[0]
    mirror.process.send_signal(signal.SIGSTOP)
    for node in (shard.get_replicas()[0], shard.wait_for_primary()):
        run_operation(target, "failover", "--to", node.address)
    mirror.process.send_signal(signal.SIGCONT)
    source.execute("SET", "order", 1)

    mirror.promote_planned()

    assert target.execute("GET", "order") == "1"


@pytest.fixture
def interrupted_switch(start_cluster, start_reference, start_mirror):
    """The source, target and mirror of a planned switch that has failed in its last step."""
    source, server = start_cluster(1), start_reference("valkey")
    source.execute("SET", "seat", "free")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    server.execute("ACL", "SETUSER", "default", "-client|unpause")
    assert "Run the command again" in mirror.run_promote(check=False).stderr
    server.execute("ACL", "SETUSER", "default", "+client|unpause")
    return source, server, mirror


def test_repeated_promotion_is_complete_only_while_the_source_stays_read_only(interrupted_switch):
    source, _, mirror = interrupted_switch
    mirror.promote_planned()

    set_read_only(source, False)

    assert "may be missing" in mirror.run_promote().stdout


@pytest.mark.parametrize("is_read_only_again", [False, True])
def test_abandoned_switch_is_not_finished_as_a_planned_one(interrupted_switch, is_read_only_again):
    source, _, mirror = interrupted_switch
    set_read_only(source, False)
    source.execute("SET", "seat", "sold")
    if is_read_only_again:
        set_read_only(source, True)

    assert "has changed since it was drained" in mirror.run_promote(check=False).stderr

    mirror.promote_unplanned()


def test_old_promotion_keeps_the_fence_of_a_newer_mirror(interrupted_switch, start_mirror):
    source, server, old_mirror = interrupted_switch
    server.execute("FLUSHALL")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()

    assert "another --dir" in old_mirror.run_promote("--source-fenced", check=False).stderr

    mirror.promote_planned()
    assert server.execute("GET", "seat") == "free"


def test_planned_switch_needs_no_credentials_of_the_source(
    start_cluster, start_reference, start_mirror, tmp_path
):
    source, server = start_cluster(1, password="source-password"), start_reference("valkey")
    password_path = tmp_path / "password"
    password_path.write_text("source-password")
    mirror = start_mirror(source, server, "--password-file", password_path)
    mirror.wait_until_current()

    mirror.promote_planned()

    assert "may be missing" in mirror.run_promote().stdout
    assert "No write is missing" in mirror.run_promote("--password-file", password_path).stdout


def test_standby_that_has_lost_acknowledged_writes_is_copied_again(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1, {"durability": "replicated"}, host_count=0)
    source.execute("SET", "first", 1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    def restart_target(change_disk):
        for node in target.nodes:
            node.terminate()
        for node in target.nodes:
            change_disk(node)
            node.discard_marker()
            node.start()

    restart_target(lambda node: node.save_disk())
    source.execute("SET", "second", 1)
    mirror.wait_until_current()
    for _ in range(2):  # The restored nodes are at an earlier term than the mirror's map.
        target.shards[0].wait_until_readable()  # A replica must know the primary to replace it.
        replica = target.shards[0].get_replicas()[0]
        replica.execute("CLUSTER", "FAILOVER")
        wait_until(lambda node=replica: target.shards[0].wait_for_primary() is node, "it leads")
    mirror.wait_until_current()  # This position has no commands.
    mirror.process.send_signal(signal.SIGSTOP)
    restart_target(lambda node: node.restore_disk())
    assert target.execute("GET", "second") is None

    assert "may have lost writes" in mirror.run_promote("--source-fenced", check=False).stderr

    mirror.process.send_signal(signal.SIGCONT)
    wait_until(lambda: target.execute("GET", "second") == "1", "the key is sent again")
    mirror.promote_planned()


def test_old_copy_of_the_directory_is_not_promoted(start_cluster, start_mirror, tmp_path):
    source, target = start_cluster(1), start_cluster(1)
    mirror = start_mirror(source, target)
    for version in range(2):
        source.execute("SET", "version", version)
        mirror.wait_until_current()
        mirror.terminate()
        shutil.copytree(mirror.directory, tmp_path / str(version))
        mirror.start()
    mirror.kill()
    mirror.directory = tmp_path / "0"

    assert "old copy" in mirror.run_promote("--source-fenced", check=False).stderr

    assert target.execute("GET", "version") == "1"


def test_restarted_mirror_reports_no_unapplied_position(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(2)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    keys = [make_key(0), make_key(16383)]
    for node in target.shards[1].nodes:
        node.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    source.execute("MSET", keys[0], 1, keys[1], 1)
    wait_until(lambda: "timed out" in mirror.read_output(), "the paused shard times out")
    mirror.kill()
    position_time = mirror.read_position_time()
    source.execute("SET", keys[0], 2)
    output_length = len(mirror.read_output())

    mirror.start()

    wait_until(lambda: "timed out" in mirror.read_output()[output_length:], "it has restarted")
    assert mirror.read_position_time() <= position_time


def test_replica_of_a_standalone_target_is_fenced_and_followed(
    start_cluster, start_reference, start_mirror
):
    source, primary, replica = (
        start_cluster(1),
        start_reference("valkey"),
        start_reference("valkey"),
    )
    replica.replicate_from(primary)
    mirror = start_mirror(source, primary)
    mirror.wait_until_current()

    primary.execute("FAILOVER")

    wait_until(lambda: "role:master" in replica.execute("INFO"), "the failover has ended")
    with replica.connect() as client:
        assert get_error_code(client.try_execute("SET", "seat", "foreign")) == "NOREPLICAS"
    source.execute("SET", "seat", "sold")
    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")
    mirror.promote_planned()
    assert replica.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"


def test_migration_that_the_fence_stalls_is_cancelled(start_cluster, start_reference, start_mirror):
    source = start_cluster(1)
    servers = [start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2)]
    form_reference_cluster(servers)
    mirror = start_mirror(source, servers[0])
    mirror.wait_until_current()
    node_ids = [server.execute("CLUSTER", "MYID") for server in servers]
    servers[1].execute("CLUSTER", "SETSLOT", 0, "IMPORTING", node_ids[0])
    servers[0].execute("CLUSTER", "SETSLOT", 0, "MIGRATING", node_ids[1])
    source.execute("SET", make_key(0), 1)

    mirror.promote_planned()

    assert servers[0].execute("GET", make_key(0)) == "1"


def test_blocked_clients_leave_a_read_only_cluster(start_cluster, start_proxy, cleanup):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    clients = [cleanup.enter_context(item.connect()) for item in (primary, start_proxy(cluster))]
    for client in clients:
        client.send_commands([["BLPOP", "jobs", 0]])
    wait_until(lambda: primary.get_info()["blocked_clients"] == 2, "both clients are blocked")

    set_read_only(cluster, True)

    assert [get_error_code(client.read_reply()) for client in clients] == ["READONLY"] * 2


def test_blocked_clients_leave_a_fenced_redis(start_cluster, start_reference, cleanup):
    server = start_reference("valkey")
    server.execute("XGROUP", "CREATE", "events", "workers", "$", "MKSTREAM")
    for command in ("BLPOP jobs 0", "XREADGROUP GROUP workers first BLOCK 0 STREAMS events >"):
        cleanup.enter_context(server.connect()).send_commands([command.split()])
    wait_until(lambda: "blocked_clients:2" in server.execute("INFO"), "both clients are blocked")

    run_import(start_cluster(1), server.url, "--follow")

    assert "blocked_clients:0" in server.execute("INFO")


@pytest.mark.parametrize("name", ["slotkv", "valkey"])
@pytest.mark.parametrize("step", ["resume", "promote-planned", "promote-unplanned"])
def test_directory_of_format_4_keeps_working(
    start_cluster, start_reference, start_mirror, name, step
):
    source = start_cluster(1)
    target = start_cluster(1) if name == "slotkv" else start_reference(name)
    source.execute("SET", "order", 1)
    source.execute("FUNCTION", "LOAD", LIBRARY)
    mirror = start_mirror(source, target, program=find_previous_release(4) / "slotkv")
    mirror.wait_until_current()

    if step == "promote-unplanned":
        mirror.kill()
        mirror.promote_unplanned()
    else:
        if step == "resume":
            mirror.terminate()
            mirror.upgrade_program()
            mirror.start()
            mirror.wait_until_current()
        mirror.promote_planned()

    assert target.execute("INCR", "order") == 2
    assert target.execute("FCALL", "get_one", 1, "key") == 1

"""`slotkv mirror` keeps a fenced target current, and `slotkv promote` switches to it."""

import itertools

import pytest

from harness import get_error_code, make_key, wait_until
from harness.background import repeat_in_background
from harness.datasets import (
    FUTURE_DEADLINE_MS,
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
    read_contents,
)
from harness.imports import run_import, unfence_source
from harness.operations import run_operation
from harness.programs import REPOSITORY_ROOT, run_program
from harness.reference_servers import form_reference_cluster
from harness.transfers import get_migration_states, resume_handoffs, set_paused_slots

LIBRARY = "#!lua name=orders\nredis.register_function('get_one', function() return 1 end)"


def write_all_types(proxy):
    with proxy.connect() as client:
        for command in [
            *make_encoding_commands(),
            ["XADD", "events", "*", "name", "1"],
            ["XGROUP", "CREATE", "events", "readers", "0"],
            ["HSET", "holds", "expiring", 1, "persistent", 2],
            ["HPEXPIREAT", "holds", FUTURE_DEADLINE_MS, "FIELDS", 1, "expiring"],
            ["SET", "old-name", 1],
            ["FUNCTION", "LOAD", LIBRARY],
        ]:
            client.execute(*command)


@pytest.mark.parametrize(("name", "node_count"), [("redis", 1), ("valkey", 2)])
def test_cutover_is_reversed_without_losing_a_write(
    start_cluster, start_reference, start_proxy, start_mirror, name, node_count
):
    flags = ["--cluster-enabled", "yes"] if node_count > 1 else []
    servers = [start_reference(name, *flags) for _ in range(node_count)]
    if flags:
        form_reference_cluster(servers)
    deleted_key, counter_key = make_key(1), make_key(2)
    servers[0].execute("SET", deleted_key, 1)
    cluster = start_cluster(2)
    proxy = start_proxy(cluster)
    run_import(cluster, servers[0].url, "--follow")
    cluster.execute("DEL", deleted_key)
    assert "--replace" in start_mirror(cluster, servers[0]).wait_for_failure()
    mirror = start_mirror(cluster, servers[0], "--replace")
    mirror.wait_until_current()
    write_all_types(proxy)
    counts = [0]

    def increment_counter():
        with proxy.connect() as client:
            if isinstance(reply := client.try_execute("INCR", counter_key), int):
                counts.append(reply)

    def write_to_fenced_server():
        with servers[0].connect() as client:
            assert get_error_code(client.try_execute("SET", deleted_key, 2)) == "NOREPLICAS"

    with repeat_in_background(increment_counter):
        with repeat_in_background(write_to_fenced_server):
            mirror.wait_until_current()
        mirror.promote_planned()

    assert_equal_contents(read_contents(*servers), read_cluster_contents(cluster))
    assert servers[0].execute("INCR", counter_key) == counts[-1] + 1
    assert all(server.execute("FCALL", "get_one", 0) == 1 for server in servers)


def test_restarted_redis_is_copied_again_and_is_not_promoted_before(
    start_cluster, start_reference, start_mirror
):
    cluster, server = start_cluster(1), start_reference("debian-redis")
    cluster.execute("SET", "order", 1)
    mirror = start_mirror(cluster, server)
    mirror.wait_until_current()
    server.restart()
    wait_until(lambda: server.execute("GET", "order") == "1", "the key is sent again")
    mirror.terminate()
    server.restart()

    assert "may have lost writes" in mirror.run_promote("--source-fenced", check=False).stderr

    mirror.start()
    mirror.wait_until_current()
    unfence_source(server)
    assert "no longer fenced" in mirror.wait_for_failure()
    assert server.execute("INCR", "order") == 2


def test_planned_switch_and_switch_back_lose_nothing(start_cluster, start_proxy, start_mirror):
    clusters = [start_cluster(2), start_cluster(1)]
    proxies = [start_proxy(cluster) for cluster in clusters]
    write_all_types(proxies[0])
    keys = [make_key(0), make_key(16383)]
    numbers = itertools.count()
    acknowledged_names = []

    def append_name(proxy):
        name = str(next(numbers))
        with proxy.connect() as client:
            commands = [["RPUSH", key, name] for key in keys]
            if isinstance(client.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1], list):
                acknowledged_names.append(name)

    for source_index, new_name in enumerate(["new-name", "old-name"]):
        source, target = clusters[source_index], clusters[1 - source_index]
        mirror = start_mirror(source, target, "--replace")
        mirror.wait_until_current()
        with proxies[source_index].connect() as client:
            client.execute("RENAME", "old-name" if source_index == 0 else "new-name", new_name)
        with repeat_in_background(lambda: [append_name(proxy) for proxy in proxies]):
            mirror.wait_until_current()
            mirror.promote_planned()

        assert [target.execute("LRANGE", key, 0, -1) for key in keys] == [acknowledged_names] * 2
        contents = [read_cluster_contents(cluster) for cluster in clusters]
        assert_equal_contents(*({k: v for k, v in c.items() if k not in keys} for c in contents))
        assert target.execute("FCALL", "get_one", 1, "key") == 1
        mirror.start()
        assert "was promoted" in mirror.wait_for_failure()


def test_standby_serves_reads_and_refuses_other_writers(
    start_cluster, start_proxy, start_mirror, start_reference
):
    source, target = start_cluster(1), start_cluster(2)
    source.execute("SET", make_key(0), 1)
    assert "accepts writes" in start_mirror(target, source, "--replace").wait_for_failure()
    assert "same cluster" in start_mirror(source, source).wait_for_failure()
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    with start_proxy(target).connect() as client:
        assert client.execute("MGET", make_key(0), make_key(16383)) == ["1", None]
        for command in [
            ["SET", "key", 1],
            ["MSET", make_key(0), 2, make_key(16383), 2],
            ["RENAME", make_key(0), make_key(16383)],
            ["EVAL", "return redis.call('set', KEYS[1], 1)", 1, "key"],
            ["BLPOP", "key", 0],
            ["FLUSHALL"],
        ]:
            assert "read-only=yes" in str(client.try_execute(*command)), command
    server = start_reference("valkey")
    server.execute("SET", "key", 1)
    assert "read-only=yes" in run_import(target, server.url, "--timeout", 2, check=False).stderr
    second_mirror = start_mirror(source, target, "--replace", "--timeout", 1)
    assert "another --dir" in second_mirror.wait_for_failure()

    source.shards[0].wait_for_primary().execute("FLUSHALL")
    mirror.wait_until_current()
    assert not read_cluster_contents(target)
    mirror.terminate()
    assert "--source-fenced" in mirror.run_promote(check=False).stderr
    assert source.execute("SET", "key", 1) == "OK"


def test_promotion_completes_the_position_of_a_killed_mirror(
    start_cluster, start_proxy, start_mirror, promtool
):
    source, target = start_cluster(1), start_cluster(2)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    metrics_text = (mirror.directory / "mirror.prom").read_text()
    run_program(promtool, "check", "metrics", input_text=metrics_text)
    keys = [make_key(0), make_key(16383)]
    for node in target.shards[1].nodes:
        node.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    with start_proxy(source).connect() as client:
        client.execute("MSET", keys[0], 1, keys[1], 1)
    wait_until(lambda: "timed out" in mirror.read_output(), "the paused shard times out")
    mirror.kill()
    for node in target.shards[1].nodes:
        node.restart()
    assert target.execute("GET", keys[1]) is None
    for node in source.nodes:
        node.kill()

    position_time = mirror.promote_unplanned()

    assert [target.execute("INCR", key) for key in keys] == [2, 2]
    assert mirror.promote_unplanned() == position_time
    assert [target.execute("GET", key) for key in keys] == ["2", "2"]


def test_pop_that_blocked_before_the_fence_consumes_nothing(
    start_cluster, start_reference, start_mirror, cleanup
):
    cluster, server = start_cluster(1), start_reference("debian-redis")
    cleanup.enter_context(server.connect()).send_commands([["BLPOP", "jobs", 0]])
    wait_until(lambda: "blocked_clients:1" in server.execute("INFO"), "BLPOP is blocked")
    cluster.execute("RPUSH", "jobs", "first", "second")
    mirror = start_mirror(cluster, server)
    mirror.wait_until_current()

    mirror.promote_planned()

    assert server.execute("LRANGE", "jobs", 0, -1) == ["first", "second"]


def test_redis_with_keys_in_another_database_is_not_fenced(
    start_cluster, start_reference, start_mirror
):
    server = start_reference("valkey")
    server.execute_script("SELECT 1; SET session 1")

    assert "keys in db1" in start_mirror(start_cluster(1), server).wait_for_failure()

    assert server.execute("SET", "key", 1) == "OK"


def test_used_directory_needs_replace_for_another_target(start_cluster, start_mirror):
    source, target, other_target = (start_cluster(1) for _ in range(3))
    other_target.execute("SET", "order", 1)
    other_address = other_target.get_seed().address
    run_program("slotkv", "config", "set", "--seed", other_address, "read-only", "yes")
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    mirror.terminate()

    arguments = ["--seed", source.get_seed().address, "--to", other_address]
    result = run_program("slotkv", "mirror", *arguments, "--dir", mirror.directory, check=False)

    assert "--replace" in result.stderr
    assert other_target.execute("GET", "order") == "1"


@pytest.mark.parametrize("name", ["slotkv", "debian-redis", "valkey"])
def test_superseded_directory_is_not_promoted(start_cluster, start_reference, start_mirror, name):
    source = start_cluster(1)
    target = start_cluster(1) if name == "slotkv" else start_reference(name, has_config_file=False)
    mirrors = []
    for _ in range(2):
        source.execute("INCR", "version")
        mirrors.append(start_mirror(source, target, "--replace"))
        mirrors[-1].wait_until_current()
        mirrors[-1].terminate()

    assert "another --dir" in mirrors[0].run_promote("--source-fenced", check=False).stderr

    mirrors[1].promote_unplanned()
    assert target.execute("INCR", "version") == 3


def test_recreated_shard_of_the_standby_is_copied_again(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(2, host_count=0)
    source.execute("SET", make_key(16383), 1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    shard_id = target.shards[1].wait_for_primary().execute("CLUSTER", "MYSHARDID")
    for node in target.shards[1].nodes:
        node.kill()
    arguments = ["--seed", mirror.target_address, "--shard", shard_id, "--accept-data-loss"]
    addresses = [node.address for node in target.start_spare_nodes(3)]

    run_program("slotkv", "shard", "recreate", *arguments, "--fenced", *addresses)

    wait_until(lambda: target.execute("GET", make_key(16383)) == "1", "the key is sent again")


def test_standby_is_copied_again_after_a_forced_recovery(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1, host_count=0)
    *lost_nodes, survivor = target.nodes
    for spare in target.start_spare_nodes(2):
        run_operation(target, "add-spare", spare.address)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    target.wait_until_replicated()
    survivor.terminate()
    source.execute("SET", "order", 1)
    mirror.wait_until_current()
    for node in lost_nodes:
        node.kill()
    survivor.start()

    run_program("slotkv", "cluster", "recover", "--seed", survivor.address, "--fenced")

    wait_until(lambda: target.execute("GET", "order") == "1", "the key is sent again")


def test_interrupted_promotion_is_refused_after_a_forced_recovery(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1, host_count=0)
    *lost_nodes, survivor = target.nodes
    for spare in target.start_spare_nodes(2):
        run_operation(target, "add-spare", spare.address)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    target.wait_until_replicated()
    survivor.terminate()
    source.execute("SET", "order", 1)
    mirror.wait_until_current()
    mirror.wait_until_current()  # This position has no commands.
    mirror.terminate()
    metrics_path = mirror.directory / "mirror.prom"
    metrics_path.unlink()
    metrics_path.mkdir()  # Its removal, which follows that of the fence, then fails.
    arguments = ["--dir", mirror.directory, "--source-fenced", "--to"]
    result = run_program("slotkv", "promote", *arguments, lost_nodes[0].address, check=False)
    assert "mirror.prom" in result.stderr
    assert "no" in lost_nodes[0].execute("CONFIG", "GET", "read-only")
    metrics_path.rmdir()
    for node in lost_nodes:
        node.kill()
    survivor.start()
    run_program("slotkv", "cluster", "recover", "--seed", survivor.address, "--fenced")
    assert target.execute("GET", "order") is None

    for flags in ([], ["--source-fenced"]):
        arguments = ["--dir", mirror.directory, "--to", survivor.address, *flags]
        result = run_program("slotkv", "promote", *arguments, check=False)

        assert result.returncode == 1, result.stdout
        assert "may have lost writes during the promotion" in result.stderr


def test_standby_replaces_a_hash_with_field_deadlines_atomically(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1)
    field_count = 2000
    fields = [index // 2 for index in range(2 * field_count)]
    source.execute("HSETEX", "holds", "PXAT", FUTURE_DEADLINE_MS, "FIELDS", field_count, *fields)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    lengths = set()

    with (
        repeat_in_background(lambda: source.execute("HINCRBY", "holds", 0, 1)),
        repeat_in_background(lambda: lengths.add(target.execute("HLEN", "holds"))),
    ):
        wait_until(lambda: lengths, "HLEN has returned")
        mirror.wait_until_current()

    assert lengths == {field_count}


def test_planned_switch_waits_for_a_committing_import(
    start_cluster, start_reference, start_import, start_mirror
):
    source, target, server = start_cluster(2), start_cluster(1), start_reference("valkey")
    server.execute("SET", make_key(0), 1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    set_paused_slots(source.shards[0], "0")
    receiver_address = source.shards[1].wait_for_primary().address
    run = start_import(source, server.url, "--slots", 0, "--to-shard", receiver_address)
    wait_until(lambda: get_migration_states(source.shards[0]), "the commit pulls slot 0")
    run_program("slotkv", "config", "set", "--seed", receiver_address, "read-only", "yes")

    result = mirror.run_promote("--timeout", 2, check=False)

    assert result.returncode == 1
    assert "the mirror has not ended within 2 s" in result.stderr

    resume_handoffs(source.shards[0])
    run.wait_for_exit()
    mirror.promote_planned()
    assert target.execute("GET", make_key(0)) == "1"


def test_planned_switch_is_refused_until_a_standby_source_is_promoted(start_cluster, start_mirror):
    origin, source, target = (start_cluster(1) for _ in range(3))
    upstream_mirror = start_mirror(origin, source)
    upstream_mirror.wait_until_current()
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    def is_promotion_refused():
        result = mirror.run_promote("--timeout", 1, check=False)
        assert result.returncode == 1, result.stdout
        return "the source is a standby" in mirror.read_output()

    wait_until(is_promotion_refused, "the mirror refuses the planned switch")

    origin.execute("SET", "order", 1)
    upstream_mirror.promote_planned()
    mirror.promote_planned()
    assert target.execute("INCR", "order") == 2


def test_planned_switch_detects_a_standby_source_without_its_mirror(start_cluster, start_mirror):
    origin, source, target = (start_cluster(1) for _ in range(3))
    upstream_mirror = start_mirror(origin, source)
    upstream_mirror.wait_until_current()
    upstream_mirror.terminate()
    origin.execute("SET", "order", 1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    result = mirror.run_promote(check=False)

    assert "No write is missing" not in result.stdout
    assert result.returncode == 0 or "the source is a standby" in mirror.read_output()


def test_position_refused_with_oom_is_superseded_by_a_deletion(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1, {"maxmemory": "20mb"})
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    keys = [f"{{order}}{index}" for index in range(32)]
    commands = [["SETRANGE", key, 2**20, "x"] for key in keys]
    with source.shards[0].wait_for_primary().connect() as client:  # One position exceeds maxmemory.
        client.execute_pipeline([["MULTI"], *commands, ["EXEC"]])
    wait_until(lambda: "OOM" in mirror.read_output(), "the target refuses a position")

    source.execute("DEL", *keys)

    assert mirror.run_promote(check=False).returncode == 0


def test_read_only_cluster_refuses_function_changes(shard):
    primary = shard.wait_for_primary()
    run_program("slotkv", "config", "set", "--seed", primary.address, "read-only", "yes")

    with primary.connect() as client:
        assert "read-only=yes" in str(client.try_execute("FUNCTION", "LOAD", LIBRARY))


def test_redis_that_refuses_a_library_stays_fenced(start_cluster, start_reference, start_mirror):
    cluster, server = start_cluster(1), start_reference("debian-redis")
    cluster.execute("FUNCTION", "LOAD", LIBRARY.replace("redis.", "server."))
    mirror = start_mirror(cluster, server)
    mirror.wait_until_current()
    mirror.terminate()
    flags = ["--source-fenced", "--timeout", 1]

    wait_until(
        lambda: "'server'" in mirror.run_promote(*flags, check=False).stderr,
        "Redis refuses the library",
    )

    with server.connect() as client:
        assert "NOREPLICAS" in str(client.try_execute("SET", "order", 1))


def test_open_import_cannot_commit_on_a_read_only_cluster(shard):
    primary = shard.wait_for_primary()
    with primary.connect() as client:
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 0)
        run_program("slotkv", "config", "set", "--seed", primary.address, "read-only", "yes")

        assert get_error_code(client.try_execute("IMPORT", "COMMIT", "job", 0)) == "READONLY"


def test_lag_alert_passes_its_unit_test(promtool):
    directory = REPOSITORY_ROOT / "packaging/prometheus"
    run_program(promtool, "check", "rules", "--lint-fatal", directory / "mirror_alerts.yml")
    run_program(promtool, "test", "rules", directory / "mirror_alerts_test.yml")

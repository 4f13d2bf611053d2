"""`slotkv import --follow` loses no write that the source acknowledged before the cut-over."""

import itertools
import re
import signal
import threading
import time
from contextlib import suppress

import pytest

from clients.differential.source_workload import run_random_commands
from harness import SLOT_COUNT, ReplyError, compute_slot, get_error_code, make_key, wait_until
from harness.datasets import (
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
    read_contents,
)
from harness.imports import (
    run_failing_import,
    run_import,
    unfence_source,
)
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster
from harness.transfers import wait_until_transfers_released


class CheckoutWriter(threading.Thread):
    """Runs numbered transactions in one slot until the server is fenced or killed."""

    def __init__(self, server, slot):
        super().__init__(daemon=True)
        self.server = server
        self.counter_key, self.orders_key = make_key(slot, "sold"), make_key(slot, "orders")
        self.acknowledged_count = 0
        self.start()

    def run(self):
        with suppress(OSError), self.server.connect() as client:
            for number in itertools.count(1):
                reply = client.execute_transaction(
                    ["INCR", self.counter_key], ["RPUSH", self.orders_key, number]
                )
                if isinstance(reply, ReplyError):
                    return
                self.acknowledged_count, _ = reply
                time.sleep(0.001)

    def wait_for_progress(self):
        expected_count = self.acknowledged_count + 50
        wait_until(lambda: self.acknowledged_count > expected_count, "the writer makes progress")


def is_fenced(source):
    with source.connect() as client:
        return get_error_code(client.try_execute("DEL", make_key(0, "absent"))) == "NOREPLICAS"


@pytest.mark.sanitize
@pytest.mark.parametrize("budget", ["64mb", "1mb"])
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_acknowledged_writes_survive_the_cutover(
    start_cluster, start_reference, start_following, cutover_path, name, budget
):
    cluster = start_cluster(2, {"import-budget": budget})
    servers = [start_reference(name, "--cluster-enabled", "yes") for _ in range(3)]
    form_reference_cluster(servers)
    writers = []
    for index, server in enumerate(servers):
        slots = range(SLOT_COUNT * index // 3, SLOT_COUNT * (index + 1) // 3)
        server.execute_all([["SET", make_key(slot), "x" * 1300] for slot in slots])
        writers += [CheckoutWriter(server, slot) for slot in (slots[0], slots[-1])]
    run = start_following(cluster, servers[0])
    for writer in writers:
        writer.wait_for_progress()

    cutover_path.touch()
    output = run.wait_for_exit()

    assert ("is sent while the source is paused" in output) == (budget == "1mb")
    contents = read_cluster_contents(cluster)
    assert_equal_contents(contents, read_contents(*servers))
    for writer in writers:
        writer.join(timeout=60)
        assert not writer.is_alive(), "the source has not refused the writer's last transaction"
        numbers = [str(number + 1) for number in range(writer.acknowledged_count)]
        assert contents[writer.orders_key][1] == numbers
        assert contents[writer.counter_key][1] == numbers[-1]


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_hold_renewed_during_the_copy_survives(start_cluster, start_reference, start_import, name):
    cluster = start_cluster(1)
    source = start_reference(name, "--rdb-key-save-delay", 1_000_000)
    source.execute_all([["SET", key, "cart", "PX", 4000] for key in ("renewed", "expired")])
    run = start_import(cluster, source.url, "--follow")
    wait_until(lambda: "rdb_bgsave_in_progress:1" in source.execute("INFO"), "the source forks")

    # The snapshot's deadlines pass before the import reads the snapshot and the renewal.
    run.process.send_signal(signal.SIGSTOP)
    assert source.execute("PEXPIRE", "renewed", 600_000) == 1
    wait_until(lambda: source.execute("EXISTS", "expired") == 0, "the first deadline passes")
    run.process.send_signal(signal.SIGCONT)
    run.wait_for_exit()

    deadline_ms = source.execute("PEXPIRETIME", "renewed")
    assert read_cluster_contents(cluster) == {"renewed": ("string", "cart", deadline_ms)}
    assert is_fenced(source)


@pytest.mark.sanitize
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_random_commands_arrive_within_and_across_slots(
    cluster, start_reference, start_following, cutover_path, name
):
    source = start_reference(name, "--databases", 1, "--proto-max-bulk-len", "1mb")
    run = start_following(cluster, source)
    run_random_commands(source, name, seed=1)

    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_results_of_commands_that_slotkv_lacks_arrive(
    cluster, start_reference, start_following, cutover_path, name
):
    source = start_reference(name)
    run = start_following(cluster, source)
    script = """SETBIT {a}bits 100 1; APPEND {a}bits x; COPY {a}bits {a}copy; BITOP NOT not {a}bits;
        PFADD visitors a b; GEOADD venues 13.4 52.5 arena; RPUSH list 3 1 2; SORT list STORE sorted;
        PFADD {h}a x y; PFMERGE {h}b {h}a; PFCOUNT {h}a; PFADD {h}a z; BITFIELD n INCRBY i7 61 9;
        BITFIELD deleted SET u8 0 1; DEL deleted; SADD deleted member; PUBLISH channel message"""
    source.execute_all([command.split() for command in script.split(";")])
    source.execute("RESTORE", "restored", 600_000, source.execute("DUMP", "list"))
    source.execute("EVAL", "redis.call('incr', 'x'); redis.call('rename', 'x', 'y')", 0)

    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_arguments_that_slotkv_refuses_refetch_the_key(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("redis")
    run = start_following(cluster, source)
    source.execute_script(
        """ZADD {z}a 5 x; ZADD {z}b 7 x; ZUNIONSTORE {z}union 2 {z}a {z}b AGGREGATE COUNT;
        ZINCRBY {z}union 1 x; ZADD scores 0x10 member; RPUSH list a b; LSET list 1 c;
        FUNCTION FLUSH; SELECT 1; FLUSHDB"""
    )

    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_hash_whose_name_valkey_omits_from_the_stream_arrives(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey")
    run = start_following(cluster, source)
    source.execute_script(
        """HSETEX fnx EX 9999 FIELDS 1 f 1; HSETEX Xx FNX FIELDS 1 f 2;
        HSETEX NX FNX KEEPTTL FIELDS 1 f 3; HSETEX pxat EX 9999 FIELDS 1 f 4"""
    )

    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_redis_6_is_followed_and_scanned_with_exact_deadlines(
    start_cluster, start_reference, start_following, cutover_path
):
    followed_cluster, scanned_cluster = start_cluster(1), start_cluster(1)
    source = start_reference("redis6")
    source.execute_all(make_encoding_commands())
    run = start_following(followed_cluster, source, "--allow-volatile-fence")
    source.execute_all([["SET", f"hold:{index}", 1, "EX", 600] for index in range(5000)])
    source.execute_script("SETEX a 600 1; RPUSH b 1; EXPIRE b 600; SET c 1; GETEX c PX 600000")
    source.execute("RESTORE", "restored", 600_000, source.execute("DUMP", "b"))

    run_import(scanned_cluster, source.url, "--scan")
    cutover_path.touch()
    run.wait_for_exit()

    # Redis 6.2 lacks PEXPIRETIME.
    expected = read_contents(start_reference("valkey", "--dir", source.save_snapshot().parent))
    for cluster in (followed_cluster, scanned_cluster):
        assert_equal_contents(read_cluster_contents(cluster), expected)


def test_writes_that_cannot_be_copied_stop_the_import(cluster, start_reference, start_following):
    expected_errors = {
        "ARSET seats 1 v": "key 'seats' has an array",
        "SELECT 2; SET other 1": "key 'other' has a write to database 2",
        "MOVE key 3": "key 'key' has a write to database 3",
        "FLUSHALL": "the source ran FLUSHALL",
    }
    for script, expected_error in expected_errors.items():
        source = start_reference("redis")
        source.execute("SET", "key", 1)
        run = start_following(cluster, source)
        source.execute_all([command.split() for command in script.split(";")])

        assert expected_error in run.wait_for_exit(1)
    assert read_cluster_contents(cluster) == {}
    wait_until_transfers_released(cluster)


def test_unsupported_writes_are_listed_when_skipped(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("redis")
    source.execute_all([["SET", "leaving", 1]])
    run = start_following(cluster, source, "--skip-unsupported")
    script = "ARSET array 1 v; MOVE leaving 1; SELECT 1; SET arriving 1; MOVE arriving 0"
    source.execute_all([command.split() for command in script.split(";")])

    cutover_path.touch()
    output = run.wait_for_exit()

    assert "Skipped: key 'array' has an array" in output
    assert "Skipped: key 'leaving' has a write to database 1" in output
    assert list(read_cluster_contents(cluster)) == ["arriving"]


@pytest.mark.sanitize
def test_writes_to_a_skipped_key_create_no_partial_value(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey", "--dual-channel-replication-enabled", "yes")
    for key in ("extended", "trimmed"):
        source.execute("HSET", key, "oversized", "x" * (2**26 + 1), "small", 2)
    run = start_following(cluster, source, "--skip-unsupported")
    source.execute_all([["HSET", "extended", "added", 3], ["HDEL", "trimmed", "oversized"]])

    cutover_path.touch()
    run.wait_for_exit()

    assert read_cluster_contents(cluster) == {"trimmed": read_contents(source)["trimmed"]}


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_fields_that_expire_or_are_renewed_while_staged_arrive_as_on_the_source(
    cluster, start_reference, start_following, cutover_path, name
):
    source = start_reference(name)
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    run = start_following(cluster, source)
    writes = """HLEN @; HSET @ f 2; HSETNX @ f 2; HINCRBY @ f 2; HINCRBYFLOAT @ f 2;
        HSETEX @ KEEPTTL FIELDS 1 f 2; HSETEX @ FNX EX 9999 FIELDS 1 f 2;
        HGETEX @ EX 9999 FIELDS 2 f g; HGETEX @ PERSIST FIELDS 2 f g;
        HEXPIRE @ 9999 FIELDS 2 f g; HPERSIST @ FIELDS 2 f g; HGETDEL @ FIELDS 1 f"""
    commands = [
        [word if word != "@" else write.strip() for word in write.split()]
        for write in writes.split(";")
    ]
    for _, key, *_ in commands:
        creation = ["HSETEX", key, "PX", 50, "FIELDS", 2, "f", 1, "g", 1]
        source.execute_all(
            [["MULTI"], creation, ["HEXPIRE", key, 5000, "FIELDS", 1, "g"], ["EXEC"]]
        )
    time.sleep(0.06)
    source.execute_all(commands)

    cutover_path.touch()
    run.wait_for_exit()

    assert read_cluster_contents(cluster) == read_contents(source)


def test_following_survives_a_lost_source_link_and_a_target_failover(
    start_cluster, start_reference, start_following, cutover_path
):
    cluster = start_cluster(1)
    source = start_reference("debian-redis", "--repl-ping-replica-period", 1)
    writer = CheckoutWriter(source, slot=0)
    run = start_following(cluster, source)

    source.execute("CLIENT", "KILL", "TYPE", "replica")
    run.wait_for_output("Resumed the replication stream")
    cluster.shards[0].wait_for_primary().kill()
    writer.wait_for_progress()
    with source.connect() as client:
        assert client.execute_pipeline([["SET", "key", 1], ["WAIT", 1, 300]]) == ["OK", 0]
    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


@pytest.fixture
def stopped_cutover(start_cluster, start_reference, start_following, cutover_path):
    """An import that received SIGSTOP after the first of the many commits of its cut-over."""
    cluster = start_cluster(1, {"import-budget": "256kb"})
    source = start_reference("debian-redis")
    source.execute("DEBUG", "POPULATE", 20_000, "key", 1000)
    run = start_following(cluster, source)
    cutover_path.touch()
    primary = cluster.shards[0].wait_for_primary()
    wait_until(lambda: primary.execute("DBSIZE"), "the first job is published")
    run.process.send_signal(signal.SIGSTOP)
    return cluster, source, run


@pytest.mark.parametrize("command", [["SET", "late", 1], ["DEL", "key:1"]], ids=["set", "del"])
def test_write_during_the_cutover_fails_the_import(stopped_cutover, command):
    cluster, source, run = stopped_cutover

    unfence_source(source)
    source.execute_all([command])
    run.process.send_signal(signal.SIGCONT)

    assert "fence has ended" in run.wait_for_exit(1)
    assert cluster.shards[0].wait_for_primary().execute("DBSIZE") < 20_000
    assert "may be stale" in run_failing_import(cluster, source.url, "--follow", "--resume")


def test_expiry_on_the_fenced_source_is_no_write(
    start_cluster, start_reference, start_following, cutover_path
):
    cluster = start_cluster(1, {"import-budget": "256kb"})
    source = start_reference("valkey")
    source.execute("DEBUG", "POPULATE", 5000, "key", 1000)
    source.execute_all([["SET", f"hold:{index}", 1, "PX", 20 * index] for index in range(1, 5000)])
    run = start_following(cluster, source)

    cutover_path.touch()
    run.wait_for_exit()

    key_count = source.execute("DBSIZE")
    wait_until(lambda: source.execute("DBSIZE") < key_count, "a key expires on the source")
    assert is_fenced(source) and cluster.execute("EXISTS", "key:4999")
    run_import(cluster, source.url, "--follow", "--resume")


def test_conflict_during_the_cutover_fails_until_a_policy_is_given(stopped_cutover):
    cluster, source, run = stopped_cutover
    key = max((f"key:{index}" for index in range(1000)), key=compute_slot)
    cluster.execute("SET", key, "live")

    run.resume()

    assert f"such as '{key}'. --replace overwrites" in run.wait_for_exit(1)
    assert cluster.execute("GET", key) == "live"
    run_import(cluster, source.url, "--follow", "--resume", "--replace")
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_second_run_finishes_a_killed_cutover(stopped_cutover):
    cluster, source, run = stopped_cutover

    run.kill()
    assert is_fenced(source)
    result = run_import(cluster, source.url, "--follow", "--resume")

    assert "that an earlier run has finished" in result.stderr
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_second_run_refuses_stale_slots_of_a_killed_cutover(stopped_cutover):
    cluster, source, run = stopped_cutover
    primary = cluster.shards[0].wait_for_primary()
    run.kill()
    wait_until_transfers_released(cluster)
    published_key_count = primary.execute("DBSIZE")
    unfence_source(source)
    source.execute_all([["SET", make_key(0), "late"]])

    error = run_failing_import(cluster, source.url, "--follow", "--resume")

    assert re.search(r"slots 0-\d+, .* may be stale: .* accepted SET .* by --restart", error)
    assert primary.execute("DBSIZE") == published_key_count
    assert not is_fenced(source)

    primary.execute("FLUSHALL")
    run_import(cluster, source.url, "--follow", "--restart")
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_second_run_pauses_and_verifies_finished_source_shards(
    cluster, start_reference, start_following, cutover_path, name
):
    flags = ["--cluster-enabled", "yes", "--repl-ping-replica-period", 1]
    servers = [start_reference(name, *flags) for _ in range(2)]
    form_reference_cluster(servers)
    run_import(cluster, servers[0].url, "--follow", "--slots", "0-8191")
    servers[0].execute("CLIENT", "UNPAUSE")

    run_import(cluster, servers[0].url, "--follow", "--resume")
    assert is_fenced(servers[0])

    run = start_following(cluster, servers[0], "--resume")
    unfence_source(servers[0])
    servers[0].execute_all([["SET", make_key(0), "late"]])
    cutover_path.touch()
    assert re.search(r"slots 0-8191, .* may be stale: .* accepted SET", run.wait_for_exit(1))


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_second_run_needs_the_replication_history(cluster, start_reference, name):
    source = start_reference(name)
    run_import(cluster, source.url, "--follow")
    # PUBLISH advances the replication offset without a write.
    unfence_source(source)
    source.execute_all([["PUBLISH", "channel", "message"]])
    run_import(cluster, source.url, "--follow", "--resume")

    source.execute("DEBUG", "CHANGE-REPL-ID")

    for url in (source.url, start_reference(name).url):
        error = run_failing_import(cluster, url, "--follow", "--resume")
        assert re.search(r"slots 0-16383, .* may be stale: .* no drained offset", error)


def test_cutover_that_fails_before_any_commit_resumes_the_source(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("debian-redis")
    run = start_following(cluster, source)
    source.execute_all(
        [["SET", "a", 1], ["RENAME", "a", "b"], ["ACL", "SETUSER", "default", "-dump"]]
    )

    cutover_path.touch()

    assert "the source refused DUMP" in run.wait_for_exit(1)
    assert source.execute("SET", "a", 2) == "OK"
    assert read_cluster_contents(cluster) == {}


def test_quiet_source_keeps_its_job_open_until_sigint(
    start_cluster, start_reference, start_following
):
    cluster = start_cluster(1, {"import-idle-timeout-ms": 2000, "import-grace-ms": 600_000})
    run = start_following(cluster, start_reference("debian-redis"))
    time.sleep(3)

    run.process.send_signal(signal.SIGINT)

    assert "interrupted by a signal" in run.wait_for_exit(1)
    [job] = cluster.shards[0].wait_for_primary().execute("IMPORT", "LIST")
    assert "aborted by IMPORT ABORT" in job


def test_follow_is_refused_without_psync_or_pause(start_cluster, start_reference):
    cluster = start_cluster(1)
    source = start_reference("debian-redis")

    assert "need a server" in run_failing_import(cluster, source.save_snapshot(), "--follow")
    source.execute("ACL", "SETUSER", "default", "-psync")
    assert "--follow needs PSYNC" in run_failing_import(cluster, source.url, "--follow")
    source.execute("ACL", "SETUSER", "default", "-client|pause")
    assert "client|pause" in run_failing_import(cluster, source.url, "--follow")


@pytest.mark.parametrize(
    "script",
    [
        "SADD SHORT ELEMENTS; SUNIONSTORE LONG SHORT; SADD LONG later",
        "HSET SHORT ELEMENTS; COPY SHORT LONG",
        "ZADD SHORT ELEMENTS; RENAME SHORT LONG; ZREMRANGEBYRANK LONG 1 -1",
        "ZADD SHORT ELEMENTS; ZRANGESTORE LONG SHORT 0 -1",
        "SADD LONG ELEMENTS",
    ],
    ids=["sunionstore", "copy", "zremrange", "zrangestore", "sadd"],
)
def test_command_whose_changes_exceed_the_log_limit_is_followed(
    cluster, start_reference, start_following, cutover_path, script
):
    source = start_reference("valkey")
    element_count = 10_000 if script.startswith(("HSET", "ZADD")) else 5000
    script = script.replace("ELEMENTS", " ".join(map(str, range(element_count))))
    run = start_following(cluster, source)
    source.execute_script(
        script.replace("SHORT", "{fans}").replace("LONG", "{fans}".ljust(60_000, "k"))
    )

    cutover_path.touch()

    run.wait_for_exit()
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_large_copy_of_a_snapshot_key_is_followed(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey")
    source.execute("SADD", "{fans}all", *range(5000))
    key = "{fans}".ljust(60_000, "k")
    run = start_following(cluster, source)
    source.execute("SUNIONSTORE", key, "{fans}all")

    cutover_path.touch()

    run.wait_for_exit()
    assert cluster.execute("SCARD", key) == 5000


def test_following_fetches_up_to_64_mib_of_key_names(
    start_cluster, start_reference, start_following, cutover_path
):
    name_bytes = 2000
    key_count = (63 << 20) // name_bytes
    cluster = start_cluster(1)
    source = start_reference("redis6")
    run = start_following(cluster, source, "--allow-volatile-fence")
    # Redis 6.2 replicates a relative deadline, so the import must fetch each of these keys.
    with source.connect() as client:
        for index in range(key_count):
            client.execute("SET", f"{index:0{name_bytes}}", "fan", "EX", 600)
    cutover_path.touch()

    run.wait_for_exit()

    assert cluster.execute("DBSIZE") == key_count

"""`slotkv import` reads RDB and append-only files exactly, or refuses them with the cause."""

import re
import shutil

import pytest

from checker.resp import encode_command
from clients.differential.source_workload import run_random_commands
from harness import make_key, wait_until
from harness.datasets import (
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
    read_contents,
)
from harness.imports import run_failing_import, run_import
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster

AOF_FLAGS = ["--appendonly", "yes", "--auto-aof-rewrite-percentage", 0]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def rewrite_log(source):
    source.execute("BGREWRITEAOF")
    wait_until(lambda: "aof_rewrite_in_progress:0" in source.execute("INFO"), "the rewrite ends")


def write_log(path, script):
    path.write_bytes(b"".join(encode_command(command.split()) for command in script.split(";")))
    return path


def import_contents(cluster, *arguments):
    """Returns what an import publishes in the emptied `cluster`."""
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    run_import(cluster, *arguments, "--restart")
    return read_cluster_contents(cluster)


def import_values(cluster, *arguments):
    return {key: value for key, (_, value, _) in import_contents(cluster, *arguments).items()}


@pytest.mark.parametrize("preamble", ["yes", "no"])
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_every_path_of_a_log_gives_its_final_state(
    cluster, start_reference, tmp_path, name, preamble
):
    flags = ["--aof-use-rdb-preamble", preamble, "--aof-timestamp-enabled", "yes"]
    flags += ["--aof-disable-auto-gc", "yes", "--appendfilename", "seat map.aof"]
    source = start_reference(name, *AOF_FLAGS, *flags)
    source.execute_script("SET seat free; INCR sales")
    rewrite_log(source)
    source.execute_script("SET seat sold; INCR sales")
    directory = source.directory / "appendonlydir"
    [base_path] = directory.glob("*.2.base.*")
    [incremental_path] = directory.glob("*.2.incr.aof")
    paths = [
        directory,
        source.directory,
        base_path,
        incremental_path,
        *directory.glob("*.manifest"),
    ]

    for arguments in ([path] for path in paths):
        assert import_values(cluster, *arguments) == {"seat": "sold", "sales": "2"}, arguments
    assert import_values(cluster, *paths) == {"seat": "sold", "sales": "2"}

    joined_path = tmp_path / "joined.aof"
    joined_path.write_bytes(base_path.read_bytes() + incremental_path.read_bytes())
    assert import_values(cluster, joined_path) == {"seat": "sold", "sales": "2"}

    copied_path = shutil.copy(base_path, tmp_path / ("dump.rdb" if preamble == "yes" else ""))
    for path in (copied_path, *directory.glob("*.1.base.*")):
        assert "without the incremental files" in run_failing_import(cluster, path, "--restart")
    assert import_values(cluster, copied_path, "--allow-incomplete")["seat"] == "free"
    moved_path = shutil.move(incremental_path, tmp_path)
    assert "is an incremental part" in run_failing_import(cluster, moved_path)
    assert "2.incr.aof: No such file" in run_failing_import(cluster, directory)


@pytest.mark.sanitize
@pytest.mark.parametrize("preamble", ["yes", "no"])
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_log_of_random_commands_arrives_exactly(cluster, start_reference, name, preamble):
    flags = ["--aof-use-rdb-preamble", preamble, "--databases", 1, "--proto-max-bulk-len", "1mb"]
    source = start_reference(name, *AOF_FLAGS, *flags, "--appendfsync", "no")
    source.execute_all(make_encoding_commands())
    run_random_commands(source, name, seed=2)
    rewrite_log(source)
    run_random_commands(source, name, seed=3)

    output = run_import(cluster, source.directory, "--skip-unsupported").stdout

    # The grammar has arguments that slotkv refuses, and ranges that depend on the encoding.
    skipped_keys = re.findall(r"Skipped: key '(.*?)' has the result of a logged", output)
    expected = {
        key: value for key, value in read_contents(source).items() if key not in skipped_keys
    }
    assert len(skipped_keys) < len(expected) / 20
    assert_equal_contents(read_cluster_contents(cluster), expected)


@pytest.mark.parametrize("name", [*REFERENCE_NAMES, "redis6"])
def test_log_of_an_application_arrives_exactly(cluster, start_reference, name):
    source = start_reference(name, *AOF_FLAGS, "--appendfsync", "no")
    source.execute_script(
        """SET flushed 1; XADD flushed-stream * f v; SELECT 1; SET untouched 1; RPUSH cart a b;
        SET renewed 1 PX 600000; XADD events * f v; SELECT 2; SET moved 1"""
    )
    rewrite_log(source)
    source.execute_script(
        """FLUSHDB; SWAPDB 0 1; RENAME cart order; RENAME events archive; DEL archive;
        MULTI; SET hold 1 PX 50; PEXPIRE hold 600000; PEXPIRE renewed 50; PERSIST renewed; EXEC;
        SET expired 5 PX 50; PFADD visitors a; SET visitors 0; SETBIT bits 9 1; SETBIT bits 14 1;
        PFADD a x y; PFCOUNT a; PFMERGE b a; BITOP NOT c b; BITFIELD c INCRBY i7 61 9;
        SETBIT bits 9 0; HINCRBYFLOAT prices a 1.5; GEOADD venues 13.4 52.5 arena;
        SELECT 2; MOVE moved 0; SADD copied a; COPY copied copy DB 0; DEL copied"""
    )
    wait_until(lambda: source.execute("EXISTS", "expired") == 0, "the first deadlines pass")
    source.execute("EVAL", "redis.call('incr', 'expired'); redis.call('rename', 'bits', 'y')", 0)
    reference = source
    if name == "redis6":  # It lacks PEXPIRETIME.
        source.execute("CONFIG", "SET", "dbfilename", "final.rdb")
        source.execute("SAVE")
        reference = start_reference(
            "valkey", "--dir", source.directory, "--dbfilename", "final.rdb"
        )
        (source.directory / "final.rdb").unlink()  # It would be newer than the log.
    expected = read_contents(reference)

    assert len(expected) == 14
    assert_equal_contents(import_contents(cluster, source.directory), expected)

    source.execute_script("FLUSHALL; SET later 1")
    assert import_values(cluster, source.directory) == {"later": "1"}


def test_result_that_cannot_be_replayed_is_refused_or_skipped_whole(cluster, tmp_path):
    expected_errors = {
        "GEOADD c 1 2 x; GEORADIUS c 1 2 9 m STORE a; DEL c; RENAME a b; ZADD b 1 y": (
            "key 'b' has the result of a logged GEORADIUS"
        ),
        "BITOP DIFF b other a": "key 'b' has the result of a logged BITOP",
        "SETBIT a 536870912 1; BITOP OR b other a; DEL a": "the result of a logged SETBIT",
        "ARSET a 1 v; COPY a b; DEL a": "key 'b' has the result of a logged ARSET",
        "SET b 1; EXPIRE b 100": "its expiry is relative",
        "SET b 1 px 100": "its expiry is relative",
        "SADD b x y; SPOP b": "its result is random",
        "ZADD a 1 x; ZUNIONSTORE b 1 a AGGREGATE COUNT; DEL a": "key 'b' has the result of a",
        "SELECT 1; SET b 1": "key 'b' has a value in database 1",
        "FUNCTION LOAD code": "a function library",
    }
    for script, expected_error in expected_errors.items():
        path = write_log(tmp_path / "appendonly.aof", f"SET other 1; {script}")

        assert expected_error in run_failing_import(cluster, path, "--restart")
        assert import_values(cluster, path, "--skip-unsupported") == {"other": "1"}

    for command in ("EVAL", "JSON.SET"):
        path = write_log(tmp_path / "unknown.aof", f"{command} a 0")
        assert f"the source ran {command}" in run_failing_import(
            cluster, path, "--skip-unsupported", "--restart"
        )


@pytest.mark.sanitize
def test_damaged_log_publishes_nothing(cluster, tmp_path):
    path = tmp_path / "appendonly.aof"
    log = write_log(path, "SET a 1; MULTI; SET a 2; SET b 2; EXEC").read_bytes()
    transaction_offset = log.index(b"*1\r\n")
    for data in (log.replace(b"$5", b"$4"), log + b"\0" * 10):
        path.write_bytes(data)
        assert "is corrupt" in run_failing_import(cluster, path, "--allow-incomplete")
    for size in (transaction_offset + 1, log.rindex(b"*1\r\n"), len(log) - 1):
        path.write_bytes(log[:size])
        error = run_failing_import(cluster, path)
        assert (
            f"truncated inside the command or transaction at offset {transaction_offset}" in error
        )
    manifest_path = tmp_path / "appendonly.aof.manifest"
    write_log(tmp_path / "next", "SET c 1")
    for manifest, expected_error in {
        "file appendonly.aof seq 1 type i\r\nfile next seq 2 type i\r\n": "truncated",
        "file next seq 1 type b\nfile next seq 2 type b\n": "repeated manifest line",
        "file ../next seq 1 type i\n": "invalid or repeated",
        "# comment\n": "lists no file",
    }.items():
        manifest_path.write_text(manifest)
        assert expected_error in run_failing_import(cluster, tmp_path, "--allow-incomplete")
    assert read_cluster_contents(cluster) == {}

    manifest_path.unlink()
    assert import_values(cluster, path, "--allow-incomplete") == {"a": "1"}


def test_log_with_an_unfinished_transaction_before_another_is_refused(cluster, tmp_path):
    path = write_log(tmp_path / "appendonly.aof", "MULTI; SET seat sold; MULTI; SET a 1; EXEC")

    error = run_failing_import(cluster, path, "--allow-incomplete")

    assert "the transaction at offset 0 has no EXEC" in error
    assert read_cluster_contents(cluster) == {}


def test_server_directory_with_a_disabled_log_is_refused(cluster, start_reference):
    source = start_reference("valkey", *AOF_FLAGS)
    source.execute_script("SET seat free; CONFIG SET appendonly no; SET seat sold; DEBUG SLEEP 0.1")
    source.save_snapshot()

    assert "is newer than the append-only file" in run_failing_import(cluster, source.directory)


@pytest.mark.parametrize("name", ["valkey", "redis"])
def test_partial_copy_of_a_migrating_slot_is_never_published(
    cluster, start_reference, tmp_path, name
):
    flags = [
        "--cluster-enabled",
        "yes",
        *AOF_FLAGS,
        "--appendfsync",
        "no",
        "--rdbcompression",
        "no",
    ]
    owner, receiver = servers = [start_reference(name, *flags) for _ in range(2)]
    form_reference_cluster(servers)
    keys = [make_key(0, str(index)) for index in range(2000)]
    owner.execute("SET", keys[0], "saved")
    whole_path = shutil.copy(owner.save_snapshot(), tmp_path / "owner.rdb")
    owner.execute_all([["SET", key, "x" * 5000] for key in keys])
    owner.execute("CONFIG", "SET", "rdb-key-save-delay", 20_000)
    if name == "valkey":
        receiver_id = receiver.execute("CLUSTER", "MYID")
        initiator, start = owner, f"CLUSTER MIGRATESLOTS SLOTSRANGE 0 0 NODE {receiver_id}"
        cancel = "CLUSTER CANCELSLOTMIGRATIONS"
    else:
        initiator, start = receiver, "CLUSTER MIGRATION IMPORT 0 0"
        cancel = "CLUSTER MIGRATION CANCEL ALL"
    initiator.execute_script(start)
    log_paths = [server.directory / "appendonlydir" for server in servers]
    [incremental_path] = log_paths[1].glob("*.incr.aof")
    wait_until(lambda: incremental_path.stat().st_size > 20_000, "the first keys arrive")
    partial_path = shutil.copy(receiver.save_snapshot(), tmp_path)
    owner.execute_all([["DEL", *keys[1:]], ["SET", keys[0], "final"]])

    assert import_values(cluster, whole_path, partial_path, "--stable-slots") == {keys[0]: "saved"}
    assert import_values(cluster, partial_path) == {}
    if name == "valkey":
        assert import_values(cluster, *log_paths, "--stable-slots") == {keys[0]: "final"}
    else:
        assert "unfinished slot migration" in run_failing_import(cluster, *log_paths, "--restart")

    initiator.execute_script(cancel)
    wait_until(lambda: "connected_slaves:0" in owner.execute("INFO"), "the migration has ended")
    owner.execute("CONFIG", "SET", "rdb-key-save-delay", 0)
    wait_until(lambda: initiator.execute(*start.split()), "the second migration starts")
    wait_until(lambda: "db0:" not in owner.execute("INFO", "keyspace"), "the slot has moved")

    assert import_values(cluster, *log_paths, "--stable-slots") == {keys[0]: "final"}
    later_path = wait_until(owner.save_snapshot, "the child process of the migration has exited")
    error = run_failing_import(cluster, later_path, partial_path, "--restart")
    assert "slots 0 were migrating" in error


@pytest.mark.parametrize("name", ["valkey", "redis"])
def test_files_that_divide_a_slot_are_refused(cluster, start_reference, name):
    source, target = (start_reference(name, "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([source, target])
    keys = [make_key(0, index) for index in range(3)]
    source.execute_all([["SET", key, "sold"] for key in keys])
    target.execute("CLUSTER", "SETSLOT", 0, "IMPORTING", source.execute("CLUSTER", "MYID"))
    source.execute("CLUSTER", "SETSLOT", 0, "MIGRATING", target.execute("CLUSTER", "MYID"))
    paths = []
    for key, server in zip(keys[:2], (target, source), strict=True):
        source.execute("MIGRATE", *target.address.split(":"), key, 0, 30_000)
        paths.append(server.save_snapshot())

    for ordered_paths in (paths, paths[::-1]):
        assert "different keys in slots 0," in run_failing_import(cluster, *ordered_paths)
    assert import_values(cluster, *paths, "--allow-incomplete").keys() == {keys[0], keys[2]}


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_files_of_several_nodes_need_the_confirmation_that_no_slot_moved(
    cluster, start_reference, name
):
    owner, receiver = servers = [
        start_reference(name, "--cluster-enabled", "yes") for _ in range(2)
    ]
    form_reference_cluster(servers)
    owner.execute_all([["SET", make_key(slot), "sold"] for slot in (0, 1)])
    paths = [receiver.save_snapshot()]
    receiver_id = receiver.execute("CLUSTER", "MYID")
    receiver.execute("CLUSTER", "SETSLOT", 0, "IMPORTING", owner.execute("CLUSTER", "MYID"))
    owner.execute("CLUSTER", "SETSLOT", 0, "MIGRATING", receiver_id)
    owner.execute("MIGRATE", *receiver.address.split(":"), make_key(0), 0, 30_000)
    for server in (receiver, owner):
        server.execute("CLUSTER", "SETSLOT", 0, "NODE", receiver_id)
    paths.append(owner.save_snapshot())

    assert "--stable-slots" in run_failing_import(cluster, *paths)

    receiver.save_snapshot()
    assert len(import_values(cluster, *paths, "--stable-slots")) == 2


def test_earlier_snapshot_of_the_same_shard_is_omitted(cluster, start_reference):
    primary = start_reference("valkey")
    replica = start_reference("valkey")
    primary.execute_script("SET seat free; SET hold 1")
    replica.replicate_from(primary)
    stale_path = replica.save_snapshot()
    primary.execute_script("SET seat sold; DEL hold")

    assert import_values(cluster, primary.save_snapshot(), stale_path) == {"seat": "sold"}


def test_keys_of_several_snapshots_are_reported(cluster, start_reference):
    first, second = (start_reference("valkey") for _ in range(2))
    first.execute_script("RPUSH {a}list 1; SET {a}first 1")
    second.execute_script("RPUSH {a}list 2; SET {a}second 1")

    paths = [first.save_snapshot(), second.save_snapshot()]
    assert "--allow-incomplete" in run_failing_import(cluster, *paths)

    result = run_import(cluster, *paths, "--allow-incomplete")

    assert "replaces 1 keys of earlier files, such as '{a}list'" in result.stderr
    assert cluster.execute("LRANGE", "{a}list", 0, -1) == ["2"]


def test_snapshot_of_version_2_loads_as_in_valkey(cluster, start_reference, tmp_path):
    zipmap = b"\x02\x01a\x01\x02b??\x01c\xfe\x2c\x01\0\0\0" + b"d" * 300 + b"\xff"
    hash_record = b"\x09\x04hash" + (0x4000 + len(zipmap)).to_bytes(2, "big") + zipmap
    string_record = b"\xfd\xff\xff\xff\x7f\x00\x03key\x05value"
    path = tmp_path / "dump.rdb"
    path.write_bytes(b"REDIS0002\xfe\x00" + hash_record + string_record + b"\xff")
    expected = read_contents(start_reference("valkey", "--dir", tmp_path))

    assert sorted(expected) == ["hash", "key"]
    assert import_contents(cluster, path) == expected


@pytest.mark.parametrize("option", ["BY {a}price:*", "get {a}price:*", "BY price:*"])
def test_logged_sort_with_a_key_pattern_omits_only_its_destination(
    cluster, start_reference, option
):
    source = start_reference("valkey", *AOF_FLAGS, "--appendfsync", "always")
    source.execute_script("RPUSH {a}seats 2 1; MSET {a}price:1 30 {a}price:2 10")
    rewrite_log(source)
    source.execute_script(
        f"SORT {{a}}seats {option} STORE {{a}}priced; SORT {{a}}seats GET # STORE {{a}}sorted"
    )

    error = run_failing_import(cluster, source.directory)

    assert "key '{a}priced' has the result of a logged SORT" in error
    expected_contents = read_contents(source)
    del expected_contents["{a}priced"]
    assert import_contents(cluster, source.directory, "--skip-unsupported") == expected_contents

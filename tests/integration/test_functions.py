"""Loaded scripts and function libraries are state of the whole cluster."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    Shard,
    convert_to_dict,
    get_error_code,
    make_key,
    run_program,
    wait_until,
)
from harness.imports import run_failing_import, run_import
from harness.operations import run_operation
from harness.transfers import migrate_slots

pytestmark = pytest.mark.sanitize

SEATS_LIBRARY = """#!lua name=seats
local function sell(keys, args)
  redis.call('SET', keys[1], args[1])
  if args[2] then return redis.error_reply('ERR ' .. args[2]) end
  return 1
end
redis.register_function('sell', sell)
redis.register_function{function_name='get_owner', description='Reads a seat', flags={'no-writes'},
  callback=function(keys) return redis.call('GET', keys[1]) end}
"""


def make_library(name, body, function_name=None):
    return (
        f"#!lua name={name}\nredis.register_function{{function_name='{function_name or name}', "
        f"flags={{'no-writes'}}, callback=function(keys, args) {body} end}}"
    )


def list_libraries(node):
    libraries = map(convert_to_dict, node.execute("FUNCTION", "LIST", "WITHCODE"))
    return {library["library_name"]: library["library_code"] for library in libraries}


def list_nodes(cluster):
    return [node for shard in cluster.shards for node in shard.wait_until_readable()]


def load_concurrently(cluster, libraries):
    """Returns the replies of two primaries, which hear of the other's load only after checking."""
    first, second = (shard.wait_for_primary() for shard in cluster.shards)

    def delay_links(delay_seconds):
        cluster.network.delay_links([first], [second], delay_seconds)
        cluster.network.delay_links([second], [first], delay_seconds)

    def load_library(node, source):
        with node.connect() as client:
            return str(client.try_execute("FUNCTION", "LOAD", source))

    delay_links(0.2)
    with ThreadPoolExecutor() as executor:
        replies = list(executor.map(load_library, (first, second), libraries))
    delay_links(0)
    return replies


def test_function_is_atomic_and_obeys_its_flags(shard):
    primary, key = shard.wait_for_primary(), make_key(0, "seat")
    with primary.connect() as client:
        assert client.execute("FUNCTION", "LOAD", SEATS_LIBRARY) == "seats"
        assert client.execute("FCALL", "sell", 1, key, "first") == 1
        assert "declined" in str(client.try_execute("FCALL", "sell", 1, key, "second", "declined"))
        assert "write flag" in str(client.try_execute("FCALL_RO", "sell", 1, key, "third"))
        assert client.execute_transaction(["FCALL", "GET_OWNER", 1, key]) == ["first"]
        assert "Function not found" in str(client.try_execute("FCALL", "absent", 0))
    shard.wait_until_readable()
    shard.wait_until_replicated()
    with shard.get_replicas()[0].connect(readonly=True) as client:
        assert client.execute("FCALL_RO", "get_owner", 1, key) == "first"
        assert get_error_code(client.try_execute("FCALL", "sell", 1, key, "fourth")) == "MOVED"
        assert get_error_code(client.try_execute("FUNCTION", "FLUSH")) == "READONLY"


def test_functions_have_the_sandbox_and_limits_of_scripts(shard):
    expected_errors = {
        "return KEYS[1]": "nonexistent global variable 'KEYS'",
        "value = 1": "readonly table",
        "while true do end": "time limit",
        "return redis.call('SET', 'key', 1)": "not allowed from read-only scripts",
    }
    expected_load_errors = {
        "": "No functions registered",
        "(": "Error compiling function",
        "while true do end": "time limit",
        "redis.call('SET', 'key', 1)": "nonexistent global variable 'call'",
        "redis.register_function('sell', function() end)": "Function sell already exists",
        "redis.register_function('a b', function() end)": "Function names can only contain",
    }
    with shard.wait_for_primary().connect() as client:
        client.execute("FUNCTION", "LOAD", SEATS_LIBRARY)
        for body, expected_error in expected_errors.items():
            client.execute("FUNCTION", "LOAD", "REPLACE", make_library("probe", body))
            client.execute("EVAL", "return 1", 1, "key")
            assert expected_error in str(client.try_execute("FCALL", "probe", 0))
        for code, expected_error in expected_load_errors.items():
            reply = client.try_execute("FUNCTION", "LOAD", f"#!lua name=invalid\n{code}")
            assert expected_error in str(reply)
            assert client.execute("EVAL", "return redis.call('EXISTS', 'key')", 0) == 0


def test_node_that_does_not_serve_reports_no_libraries(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)
    with node.connect() as client:
        for command in (["FUNCTION", "LIST"], ["FUNCTION", "DUMP"], ["FCALL", "sell", 0]):
            assert get_error_code(client.try_execute(*command)) == "CLUSTERDOWN"


def test_catalog_is_bounded(shard):
    padding = "--" + "x" * 1_000_000 + "\n"
    with shard.wait_for_primary().connect() as client:
        replies = [
            client.try_execute("FUNCTION", "LOAD", make_library(f"library{index}", padding))
            for index in range(5)
        ]
        assert replies[:4] == [f"library{index}" for index in range(4)]
        assert "exceeds the limit of 4194304 bytes" in str(replies[4])
        digests = [client.execute("SCRIPT", "LOAD", f"{padding}return {n}") for n in range(5)]
    shard.wait_until_readable()
    assert shard.get_replicas()[0].execute("SCRIPT", "EXISTS", *digests) == [0, 1, 1, 1, 1]


def test_changes_survive_failovers_and_restarts_and_reach_a_new_shard(start_cluster, start_proxy):
    cluster = start_cluster(2)
    with start_proxy(cluster).connect() as client:
        flushed_digest = client.execute("SCRIPT", "LOAD", "return 1")
        client.execute("SCRIPT", "FLUSH")
        digest = client.execute("SCRIPT", "LOAD", "return 2")
        client.execute("FUNCTION", "LOAD", make_library("deleted", "return 0"))
        client.execute("FUNCTION", "DELETE", "deleted")
        keys = [make_key(shard.get_slots()[0], "seat") for shard in cluster.shards]
        commands = [
            ["FUNCTION", "LOAD", SEATS_LIBRARY],
            *(["FCALL", "sell", 1, k, 1] for k in keys),
        ]
        assert client.execute_pipeline(commands) == ["seats", 1, 1]

    def check_nodes(nodes):
        for node in nodes:
            assert node.execute("SCRIPT", "EXISTS", flushed_digest, digest) == [0, 1]
            assert node.execute("EVALSHA", digest, 0) == 2
            assert list_libraries(node) == {"seats": SEATS_LIBRARY}

    check_nodes(list_nodes(cluster))
    for shard in cluster.shards:
        former_primary = shard.wait_for_primary()
        former_primary.kill()
        check_nodes([shard.wait_for_primary(excluded=former_primary)])
        former_primary.start()
    check_nodes(list_nodes(cluster))

    new_shard = Shard(cluster.start_spare_nodes(3))
    run_operation(cluster, "add-shard", *(node.address for node in new_shard.nodes))
    slot = cluster.shards[0].get_slots()[0]
    migrate_slots(cluster.shards[0], new_shard, [slot])
    assert new_shard.wait_for_primary().execute("FCALL", "get_owner", 1, keys[0]) == "1"
    check_nodes(new_shard.wait_until_readable())


def test_each_primary_accepts_a_change_once(start_cluster):
    cluster = start_cluster(2)
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    primaries[0].execute("FUNCTION", "LOAD", SEATS_LIBRARY)
    payload = primaries[0].execute("FUNCTION", "DUMP")
    primaries[0].execute("FUNCTION", "FLUSH")
    for command, expected_error, expected_names in (
        (["LOAD", SEATS_LIBRARY], "already exists", ["seats"]),
        (["DELETE", "seats"], "Library not found", []),
        (["RESTORE", payload], "already exists", ["seats"]),
    ):
        for primary in primaries:
            primary.execute("FUNCTION", *command)
        for primary in primaries:
            with primary.connect() as client:
                assert expected_error in str(client.try_execute("FUNCTION", *command))
            assert list(list_libraries(primary)) == expected_names


def test_concurrent_changes_have_one_result_on_all_nodes(start_cluster):
    cluster = start_cluster(3)
    primaries = [shard.wait_for_primary() for shard in cluster.shards]

    def load_libraries(index):
        primaries[index].execute("FUNCTION", "LOAD", make_library(f"own{index}", "return 0"))
        for _ in range(10):
            library = make_library("shared", f"return {index}")
            primaries[index].execute("FUNCTION", "LOAD", "REPLACE", library)

    with ThreadPoolExecutor() as executor:
        list(executor.map(load_libraries, range(3)))

    results = [list_libraries(node) for node in list_nodes(cluster)]
    assert list(results[0]) == ["own0", "own1", "own2", "shared"]
    assert results == [results[0]] * 9


def test_unavailable_shard_fails_a_function_change_and_gets_a_script_later(start_cluster):
    cluster = start_cluster(2)
    running_shard, paused_shard = cluster.shards
    list_nodes(cluster)
    for node in paused_shard.nodes:
        node.pause()
    with running_shard.wait_for_primary().connect() as client:
        assert get_error_code(client.try_execute("FUNCTION", "LOAD", SEATS_LIBRARY)) == "UNKNOWN"
        digest = client.execute("SCRIPT", "LOAD", "return 1")
    for node in paused_shard.nodes:
        node.resume()

    wait_until(
        lambda: all(node.execute("SCRIPT", "EXISTS", digest) == [1] for node in paused_shard.nodes),
        "the script on the resumed shard",
    )


@pytest.mark.parametrize("method", ["snapshot", "scan", "log"])
def test_import_and_backup_carry_libraries(start_cluster, start_reference, tmp_path, method):
    original, restored = start_cluster(2), start_cluster(1)
    source_directory, backup_directory = tmp_path / "source", tmp_path / "backup"
    source_directory.mkdir()
    source = start_reference(
        "valkey", "--dir", source_directory, "--appendonly", "yes", "--appendfsync", "always"
    )
    source.execute_all(
        [
            ["FUNCTION", "LOAD", make_library("deleted", "return 0")],
            ["FUNCTION", "LOAD", SEATS_LIBRARY],
            ["FUNCTION", "DELETE", "deleted"],
            ["SET", "seat", "sold"],
        ]
    )
    location = source_directory if method == "log" else source.url
    run_import(original, location, *(["--scan"] if method == "scan" else []))
    run_program(
        "slotkv", "backup", "--seed", original.get_seed().address, "--dir", backup_directory
    )
    primary = restored.shards[0].wait_for_primary()
    primary.execute("FUNCTION", "LOAD", make_library("seats", "return 0"))

    assert "another version of the function library" in run_failing_import(
        restored, backup_directory
    )
    run_import(restored, backup_directory, "--replace", "--restart")

    assert list_libraries(primary) == {"seats": SEATS_LIBRARY}
    assert primary.execute("FCALL", "get_owner", 1, "seat") == "sold"
    source.execute_all([["FUNCTION", "RESTORE", primary.execute("FUNCTION", "DUMP"), "FLUSH"]])


def test_catalog_survives_the_loss_of_all_processes(start_cluster):
    cluster = start_cluster(2, {"durability": "fsync"})
    digest = cluster.shards[0].wait_for_primary().execute("SCRIPT", "LOAD", "return 1")
    cluster.shards[1].wait_for_primary().execute("FUNCTION", "LOAD", SEATS_LIBRARY)
    nodes = list_nodes(cluster)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()

    for node in list_nodes(cluster):
        assert node.execute("EVALSHA", digest, 0) == 1
        assert list_libraries(node) == {"seats": SEATS_LIBRARY}


def test_concurrent_libraries_with_one_function_name_stay_restorable(start_cluster, tmp_path):
    cluster = start_cluster(2, fault_injection=True)
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    libraries = [make_library(f"library{index}", f"return {index}", "sell") for index in range(2)]
    replies = load_concurrently(cluster, libraries)
    loaded_index = primaries[0].execute("FCALL", "sell", 0)
    assert replies[loaded_index] == f"library{loaded_index}"
    assert "Function sell already exists" in replies[1 - loaded_index]

    primaries[0].execute("FUNCTION", "LOAD", make_library("unrelated", "return 0"))
    primaries[1].execute("FUNCTION", "RESTORE", primaries[0].execute("FUNCTION", "DUMP"), "REPLACE")
    run_program("slotkv", "backup", "--seed", primaries[0].address, "--dir", tmp_path / "backup")
    restored = start_cluster(1)
    run_import(restored, tmp_path / "backup")

    for node in [*primaries, restored.shards[0].wait_for_primary()]:
        assert list(list_libraries(node)) == [f"library{loaded_index}", "unrelated"]
        assert node.execute("FCALL", "sell", 0) == loaded_index


def test_concurrent_libraries_at_the_size_limit_stay_restorable(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    primary = cluster.shards[0].wait_for_primary()
    for index in range(4):
        primary.execute("FUNCTION", "LOAD", make_library(f"large{index}", " " * 1_045_000))
    libraries = [make_library(f"small{index}", " " * 5_000) for index in range(2)]
    replies = load_concurrently(cluster, libraries)
    assert sorted("exceeds the limit" in reply for reply in replies) == [False, True]

    with primary.connect() as client:
        payload = client.execute("FUNCTION", "DUMP")
        reply = client.try_execute("FUNCTION", "RESTORE", payload, "FLUSH")
    assert reply == "OK"


def test_each_restored_library_has_its_own_time_limit(start_cluster):
    cluster = start_cluster(1, {"election-timeout-ms": 3000, "script-timeout-ms": 300})
    primary = cluster.shards[0].wait_for_primary()
    # A load takes some milliseconds, and all loads together several times the time limit.
    top_level = "\nlocal sum = 0 for index = 1, 1000000 do sum = sum + index end"
    for index in range(200):
        primary.execute("FUNCTION", "LOAD", make_library(f"library{index}", "return 1") + top_level)
    expected = list_libraries(primary)

    primary.execute("FUNCTION", "RESTORE", primary.execute("FUNCTION", "DUMP"), "FLUSH")

    assert list_libraries(primary) == expected


def test_deposed_primary_runs_no_replaced_function(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    [shard] = cluster.shards
    former_primary = shard.wait_for_primary()
    former_primary.execute("FUNCTION", "LOAD", make_library("price", "return 1"))
    shard.wait_until_replicated()
    with former_primary.connect() as client:
        assert client.execute("FCALL", "price", 0) == 1
        former_primary.pause()
        cluster.network.isolate_nodes(former_primary)
        primary = shard.wait_for_primary(excluded=former_primary)
        primary.execute("FUNCTION", "LOAD", "REPLACE", make_library("price", "return 2"))
        former_primary.resume()

        assert client.try_execute("FCALL", "price", 0) != 1


def test_script_load_waits_for_a_shard_that_has_returned(start_cluster):
    cluster = start_cluster(2, {"durability": "fsync"}, fault_injection=True)
    list_nodes(cluster)
    coordinator, restarted_shard = cluster.shards[0].wait_for_primary(), cluster.shards[1]
    for node in restarted_shard.nodes:
        node.kill()
    digest = coordinator.execute("SCRIPT", "LOAD", "return 1")
    for node in restarted_shard.nodes:
        node.start()
    restarted_shard.wait_until_replicated()
    primary = restarted_shard.wait_for_primary()
    wait_until(lambda: primary.execute("SCRIPT", "EXISTS", digest) == [1], "the shard's repair")
    time.sleep(2)  # Several probe intervals. Any catalog change would also end the silence.
    cluster.network.delay_links([coordinator], [primary], 0.1)

    assert primary.execute("EVALSHA", coordinator.execute("SCRIPT", "LOAD", "return 2"), 0) == 2

"""An import validates the function libraries first, and publishes them with its first commit."""

import subprocess

import pytest

from harness import convert_to_dict, make_key, run_program, wait_until
from harness.command_relay import run_relay
from harness.imports import run_failing_import, run_import
from harness.programs import get_program


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def make_library(name, result=1):
    return f"#!lua name={name}\nredis.register_function('{name}', function() return {result} end)"


def run_function_command(cluster, *arguments):
    return cluster.shards[0].wait_for_primary().execute("FUNCTION", *arguments)


def list_libraries(cluster):
    libraries = run_function_command(cluster, "LIST", "WITHCODE")
    return [convert_to_dict(library)["library_code"] for library in libraries]


def test_scan_fails_if_the_libraries_are_unreadable(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    source.execute("ACL", "SETUSER", "default", "-psync", "-function")

    assert "unreadable function libraries" in run_failing_import(cluster, source.url)
    assert "unreadable" in run_import(cluster, source.url, "--skip-unsupported").stdout


def test_libraries_wait_for_the_cutover(cluster, start_reference, start_following, cutover_path):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    run = start_following(cluster, source)
    assert list_libraries(cluster) == []

    source.execute("FUNCTION", "LOAD", "REPLACE", make_library("seats"))  # Changes nothing.
    cutover_path.touch()

    run.wait_for_exit()
    assert list_libraries(cluster) == [make_library("seats")]


def test_unloadable_library_fails_the_dry_run_and_changes_nothing(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("checkout"))
    source.execute(
        "FUNCTION", "LOAD", make_library("reports") + "\nlocal v = 'a' .. server.VALKEY_VERSION"
    )
    run_function_command(cluster, "LOAD", make_library("checkout", 2))

    dry_run = run_import(cluster, source.url, "--replace", "--dry-run", check=False)

    assert dry_run.returncode == 1 and "library 'reports'" in dry_run.stdout
    assert "library 'reports'" in run_failing_import(cluster, source.url, "--replace")
    assert list_libraries(cluster) == [make_library("checkout", 2)]


def test_refused_first_commit_restores_the_libraries(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("SET", "seat", "free")
    source.execute("FUNCTION", "LOAD", make_library("seats"))

    # Only the commit finds a conflict that arises behind the fence.
    with run_relay(source.port, "UNPAUSE", lambda: cluster.execute("SET", "seat", "sold")) as url:
        result = run_import(cluster, url, "--follow", check=False)

    assert result.returncode == 1
    assert "Loaded the function library" in result.stdout and "Stopped with 0 of" in result.stdout
    assert list_libraries(cluster) == []


@pytest.mark.parametrize("other_run", ["resumed", "concurrent", "earlier"])
def test_failed_run_keeps_only_the_libraries_of_a_concurrent_run(
    cluster, start_reference, cleanup, other_run
):
    source = start_reference("valkey")
    if other_run == "earlier":
        run_import(cluster, source.save_snapshot(), "--slots", 1)
    libraries = [make_library(f"checkout_{index:060}") for index in range(200)]
    source.execute_all([["FUNCTION", "LOAD", library] for library in libraries])
    source.execute("SET", make_key(0), "free")
    path = source.save_snapshot()
    arguments = ["import", "--from", path, "--to", cluster.get_seed().address, "--slots", "0"]
    # The lines about the loaded libraries fill the pipe, which blocks the run before its commit.
    process = cleanup.enter_context(
        subprocess.Popen([get_program("slotkv"), *arguments], stdout=subprocess.PIPE, pipesize=4096)
    )
    cleanup.callback(process.kill)
    wait_until(lambda: list_libraries(cluster), "the first run has loaded the libraries")
    if other_run == "resumed":
        run_import(cluster, path, "--slots", 0, "--resume")
    else:
        cluster.execute("SET", make_key(0), "sold")
    if other_run == "concurrent":
        run_import(cluster, path, "--slots", 1)

    process.communicate(timeout=120)

    assert process.returncode == 1
    assert sorted(list_libraries(cluster)) == ([] if other_run == "earlier" else libraries)


def test_superseded_run_loads_no_library(cluster, start_reference, start_stopped_import):
    source = start_reference("valkey")
    source.execute("SET", "seat", "free")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    run = start_stopped_import(cluster, source, "--replace")
    run_import(cluster, source.url, "--resume", "--replace")
    run_function_command(cluster, "LOAD", "REPLACE", make_library("seats", 2))

    run.resume()

    assert "Loaded the function library" not in run.wait_for_exit(1)
    assert list_libraries(cluster) == [make_library("seats", 2)]


def test_libraries_are_loaded_through_a_failover(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    primary = cluster.shards[0].wait_for_primary()

    # The pause ends behind the fence, and the import loads the libraries next.
    with run_relay(source.port, "UNPAUSE", primary.kill) as url:
        run_import(cluster, url, "--follow")

    assert list_libraries(cluster) == [make_library("seats")]


@pytest.mark.parametrize("flags", [["--match", "key:*", "--replace"], ["--slots", 0]], ids=str)
def test_partial_restore_leaves_libraries_and_groups_alone(cluster, tmp_path, flags):
    seed = ["--seed", cluster.get_seed().address]
    for name in ("deleted", "replaced"):
        run_function_command(cluster, "LOAD", make_library(name))
    cluster.execute("SET", make_key(0), "sold")
    run_program("slotkv", "cluster", "group", "add", *seed, "tour", "--slots", "5-6")
    run_program("slotkv", "backup", *seed, "--dir", tmp_path)
    run_program("slotkv", "cluster", "group", "remove", *seed, "tour")
    run_function_command(cluster, "DELETE", "deleted")
    run_function_command(cluster, "LOAD", "REPLACE", make_library("replaced", 2))
    cluster.execute("DEL", make_key(0))

    result = run_import(cluster, tmp_path, *flags)

    assert cluster.execute("GET", make_key(0)) == "sold"
    assert list_libraries(cluster) == [make_library("replaced", 2)]
    assert "'deleted' is not restored" in result.stderr
    assert "tour" not in run_program("slotkv", "cluster", "group", "list", *seed).stdout


def test_partial_import_of_a_server_copies_its_libraries(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats", 2))
    run_function_command(cluster, "LOAD", make_library("seats"))

    assert "another version" in run_failing_import(cluster, source.url, "--slots", 0)
    run_import(cluster, source.url, "--slots", 0, "--replace")

    assert list_libraries(cluster) == [make_library("seats", 2)]


@pytest.mark.parametrize("flags, status", [([], 1), (["--merge"], 0)], ids=str)
def test_cutover_keeps_a_library_that_the_target_has_gained(
    cluster, start_reference, start_following, cutover_path, flags, status
):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    run = start_following(cluster, source, *flags)
    run_function_command(cluster, "LOAD", make_library("seats", 2))

    cutover_path.touch()

    run.wait_for_exit(status)
    assert list_libraries(cluster) == [make_library("seats", 2)]


def test_shared_function_name_fails_the_dry_run(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("FUNCTION", "LOAD", make_library("seats"))
    other_library = make_library("seats").replace("name=seats", "name=tickets")
    run_function_command(cluster, "LOAD", other_library)

    error = run_failing_import(cluster, source.url, "--dry-run")

    assert "Function seats already exists" in error
    assert list_libraries(cluster) == [other_library]

"""The unmodified command-line tools of Valkey 9.1 and of Debian's Redis 7.0."""

from pathlib import Path

import pytest

from harness import (
    SLOT_COUNT,
    find_optional_program,
    make_key,
    run_program,
)


@pytest.fixture(params=["valkey", "redis"])
def find_tool(request):
    if request.param == "redis":
        return lambda name: Path(f"/usr/bin/redis-{name}")
    return lambda name: find_optional_program("valkey", f"valkey-{name}")


@pytest.mark.parametrize("protocol_flag", ["-2", "-3"])
def test_cli_follows_redirects_from_a_replica(find_tool, cluster, protocol_flag):
    hold, counter = make_key(0, "hold"), make_key(SLOT_COUNT - 1, "sold")
    port = cluster.shards[0].get_replicas()[0].port
    script = f"SET {hold} cart NX EX 600\nINCR {counter}\nMULTI\nINCR {counter}\nEXEC\nGET {hold}\n"

    result = run_program(find_tool("cli"), "-c", protocol_flag, "-p", port, input_text=script)

    replies = [line for line in result.stdout.splitlines() if not line.startswith("-> Redirected")]
    assert replies == ["OK", "1", "OK", "QUEUED", "2", "cart"]


def test_cli_cluster_check_finds_full_coverage(find_tool, cluster):
    result = run_program(find_tool("cli"), "--cluster", "check", cluster.get_seed().address)

    assert "All nodes agree about slots configuration" in result.stdout
    assert "All 16384 slots covered" in result.stdout


def test_benchmark_runs_in_cluster_mode(find_tool, cluster):
    flags = ["--cluster", "-p", cluster.get_seed().port, "-n", 2000, "-r", 100, "-c", 20, "--csv"]

    result = run_program(find_tool("benchmark"), *flags, "-t", "ping,set,get,incr,hset,mset")

    assert "Error" not in result.stdout + result.stderr
    for name in ("PING_INLINE", "SET", "GET", "INCR", "HSET", "MSET (10 keys)"):
        assert f'"{name}",' in result.stdout
    assert all(shard.wait_for_primary().execute("DBSIZE") > 0 for shard in cluster.shards)

"""Runs `benchmarks.multi_host` with loopback addresses as its machines."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import find_optional_program
from harness.programs import REPOSITORY_ROOT, get_program

SERVERS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
CLIENTS = ["127.0.0.5", "127.0.0.6"]
PROGRAM_DIRECTORY = get_program("slotkv").parent
MEASURE = ["measure", "--name=run", "--preload", "--shard-keys=100", "--shard-rate=1000"]
MEASURE += ["--warmup=0", "--duration=2"]
GENERATOR_FLAGS = ["--", "--batch-interval-us=2000"]


@pytest.fixture
def run_on_all_hosts(reserve_ports, tmp_path):
    """Yields a function that returns the output of the first client."""
    contents = {
        "servers": "\n".join(SERVERS),
        "clients": "\n".join(CLIENTS),
        "password-file": "a-password-of-the-test\n",
        "cluster-secret-file": "a-cluster-secret-of-the-test\n",
    }
    for name, text in contents.items():
        (tmp_path / name).write_text(text)
    command = [
        *(sys.executable, "-m", "benchmarks.multi_host"),
        *(f"--{name}={tmp_path / name}" for name in contents),
        *(f"--base-port={reserve_ports(6)[4]}", "--nodes-per-host=2"),
        *(f"--output-directory={tmp_path}", f"--tools={PROGRAM_DIRECTORY}"),
    ]

    def run_on_host(host, arguments):
        flags = [f"--host={host}", f"--bind={host}", f"--data-directory={tmp_path / host}"]
        return subprocess.check_output([*command, *flags, *arguments], cwd=REPOSITORY_ROOT)

    def run_command(*arguments):
        hosts = CLIENTS + SERVERS
        with ThreadPoolExecutor(len(hosts)) as executor:
            output, *_ = executor.map(lambda host: run_on_host(host, arguments), hosts)
        return output

    yield run_command
    run_command("destroy")
    assert list(tmp_path.glob("*/nodes")) == []


def check_summary(output):
    summary = json.loads(output)
    assert summary["passed"]
    assert summary["missing_hosts"] == []
    assert summary["checkout_latency_ms"]["p99"] > 0
    assert 0 < summary["echo_latency_ms"]["p99"] <= summary["ordered_echo_latency_ms"]["p99"]
    assert summary["limit_latency_ms"]["p50"] > summary["sync_latency_ms"]["p50"]
    assert 0 < summary["operations_per_server_cpu_second"]["processes_only"] < 1_000_000
    return summary


@pytest.mark.parametrize("flags", [[], ["--proxy"]], ids=["direct", "proxy"])
def test_measures_agents_with_transfers(run_on_all_hosts, flags):
    run_on_all_hosts("create", f"--programs={PROGRAM_DIRECTORY}")
    summary = check_summary(run_on_all_hosts(*MEASURE, "--transfers", *flags, *GENERATOR_FLAGS))
    assert summary["client_totals"]["migrations"] > 0


def test_measures_echo_rate(run_on_all_hosts):
    summary = json.loads(run_on_all_hosts("echo-rate", "--duration=1"))
    assert max(summary["requests_per_second_by_send_interval_ms"].values()) > 0


def test_measures_valkey(run_on_all_hosts):
    directory = find_optional_program("valkey", "valkey-server").parent
    run_on_all_hosts("create", "--program=valkey-server", f"--programs={directory}")
    check_summary(run_on_all_hosts(*MEASURE, *GENERATOR_FLAGS, "--peer=valkey"))


def test_measures_recovery(run_on_all_hosts, tmp_path):
    def read_agent_process_ids():
        return {path.read_text() for path in tmp_path.rglob("agent.pid")}

    run_on_all_hosts("create", f"--programs={PROGRAM_DIRECTORY}")
    old_process_ids = read_agent_process_ids()
    assert run_on_all_hosts("recovery", f"--programs={PROGRAM_DIRECTORY}").startswith(b"Healthy")
    assert len(read_agent_process_ids() - old_process_ids) == 1

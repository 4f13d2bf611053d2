"""Unmodified job queues, caches and socket.io adapters on three shards.

Each runs through a proxy, and also as a cluster client if it supports Valkey Cluster.
"""

import json
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import find_optional_program, make_key, run_program

PROGRAM_DIRECTORY = Path(__file__).with_name("libraries")
CACHE_RESULTS = {"written": list(range(50)), "after_delete": list(range(10)), "after_clear": []}


def run_application(name, *arguments):
    program = PROGRAM_DIRECTORY / name
    if program.suffix == ".py":
        interpreter = find_optional_program("applications", "python")
    else:
        interpreter = Path("ruby") if program.suffix == ".rb" else find_interpreter(program)
    return json.loads(run_program(interpreter, program, *arguments).stdout)


def list_even_numbers(count):
    return list(range(0, 2 * count, 2))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@pytest.fixture
def proxy(cluster, start_proxy):
    return start_proxy(cluster)


@pytest.fixture(params=["standalone", "cluster"])
def mode_and_port(request, cluster, start_proxy):
    server = cluster.get_seed() if request.param == "cluster" else start_proxy(cluster)
    return request.param, server.port


def test_bullmq_completes_the_jobs_of_a_queue_on_each_shard(cluster, mode_and_port):
    job_count = 100
    # The hash tag in a queue's name keeps all its keys in one slot. BullMQ forbids a colon.
    queue_names = [
        make_key(shard.get_slots()[0], "orders").replace(":", "-") for shard in cluster.shards
    ]

    reports = run_application("bullmq_application.mjs", *mode_and_port, job_count, *queue_names)

    for shard, name, report in zip(cluster.shards, queue_names, reports, strict=True):
        assert report["results"] == list_even_numbers(job_count)
        nonzero_counts = {state: count for state, count in report["counts"].items() if count}
        assert nonzero_counts == {"completed": job_count}
        assert shard.wait_for_primary().execute("ZCARD", f"bull:{name}:completed") == job_count


def test_bull_completes_its_jobs(mode_and_port):
    report = run_application("bull_application.mjs", *mode_and_port)

    assert report == {"results": list_even_numbers(30), "completed": 30}


def test_celery_runs_tasks_and_workflows_from_queues_on_several_shards(proxy):
    assert run_application("celery_application.py", proxy.port) == {
        "group": list_even_numbers(30),
        "chain": 8,
        "chord": 90,
        "delayed": 6,
        "retried": 8,
        "ping": [{"ok": "pong"}],
    }


def test_rq_runs_jobs_from_queues_on_several_shards(proxy):
    assert run_application("rq_application.py", proxy.port) == {
        "plain": list_even_numbers(9),
        "delayed": 6,
        "dependent": 8,
        "failed": "ZeroDivisionError: division by zero",
        "queued": 0,
    }


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see README.md#known-issues")
def test_rq_empties_a_queue_across_shards(proxy):
    assert run_application("rq_queue_removal.py", proxy.port, "empty") == {"queued": 0, "stored": 0}


def test_rq_deletes_a_queue_job_by_job(proxy):
    report = run_application("rq_queue_removal.py", proxy.port, "delete-jobs")

    assert report == {"queued": 0, "stored": 0}


def test_sidekiq_runs_jobs_from_queues_on_several_shards(proxy):
    report = run_application("sidekiq_application.rb", proxy.port)

    assert report == {"results": list_even_numbers(30), "queued": 0, "dead": 1}


@pytest.mark.parametrize("adapter", ["pubsub", "sharded", "streams"])
def test_socket_io_reaches_all_servers(cluster, start_proxy, mode_and_port, adapter):
    mode, port = mode_and_port
    ports = port if mode == "cluster" else f"{port},{start_proxy(cluster).port}"

    assert run_application("socket_io_application.mjs", mode, ports, adapter) == {
        "seats": [list(range(50))] * 3,
        "socketCount": 3,
        "acknowledgements": [1, 2],
    }


def test_keyv_finds_every_key(mode_and_port):
    report = run_application("keyv_application.mjs", *mode_and_port)

    assert report == {**CACHE_RESULTS, "iterated": list(range(10))}


def test_django_cache_finds_every_key(proxy):
    assert run_application("django_cache_application.py", proxy.port) == {
        **CACHE_RESULTS,
        "added": [True, False],
        "incremented": 6,
        "touched": [True, False],
    }


def test_rails_cache_finds_every_key(mode_and_port):
    assert run_application("rails_cache_application.rb", *mode_and_port) == {
        **CACHE_RESULTS,
        "added": [True, False],
        "incremented": 6,
        "after_delete_matched": list(range(5)),
    }

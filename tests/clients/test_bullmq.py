"""Unmodified BullMQ runs plain, delayed, prioritized and retried jobs through a proxy."""

import json
from pathlib import Path

from clients.interpreters import find_interpreter
from harness import make_key, run_program

PROGRAM = Path(__file__).with_name("bullmq_application.mjs")
JOB_COUNT = 100


def test_bullmq_completes_the_jobs_of_a_queue_on_each_shard(start_cluster, start_proxy):
    interpreter = find_interpreter(PROGRAM)
    cluster = start_cluster(3)
    proxy = start_proxy(cluster)
    # The hash tag in a queue's name keeps all its keys in one slot. BullMQ forbids a colon.
    queue_names = [
        make_key(shard.get_slots()[0], "orders").replace(":", "-") for shard in cluster.shards
    ]

    result = run_program(interpreter, PROGRAM, proxy.port, JOB_COUNT, *queue_names)

    reports = json.loads(result.stdout)
    for shard, name, report in zip(cluster.shards, queue_names, reports, strict=True):
        assert report["results"] == [index * 2 for index in range(JOB_COUNT)]
        nonzero_counts = {state: count for state, count in report["counts"].items() if count}
        assert nonzero_counts == {"completed": JOB_COUNT}
        assert shard.wait_for_primary().execute("ZCARD", f"bull:{name}:completed") == JOB_COUNT

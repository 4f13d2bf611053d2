"""Cross-shard transactions stay whole, and leave nothing behind, while proxies and nodes fail."""

import contextlib
import itertools
import operator
import random
import time

import pytest

from faults.checked_load import PROXY_ERRORS
from faults.node_faults import NODE_FAULTS, FaultTarget, wait_for_write
from harness import Node, get_error_code, make_key, wait_until
from harness.background import repeat_in_background
from harness.keys import execute_in_batches
from harness.transactions import (
    assert_no_broken_transaction,
    get_transaction_gauges,
    wait_until_transactions_released,
)

SHARD_COUNT = 3
SLOTS = (1000, 7000, 13000)  # One of each shard.
PIPELINE_DEPTH = 50


@pytest.mark.parametrize("hot_key_count", [0, 1, 2])
def test_history_and_checkouts_have_no_violation(
    start_fault_cluster, start_proxy, start_load, choose_size, hot_key_count
):
    cluster = start_fault_cluster(shard_count=SHARD_COUNT, fault_injection=True)
    proxies = [start_proxy(cluster), start_proxy(cluster)]
    flags = ["--proxy", proxies[0].address, "--cross-shard", "--hot-keys", hot_key_count]
    load = start_load(cluster, *flags, proxies=proxies, recorder_rate=choose_size(500, 2000))

    faults = choose_size(short=["kill", "pause", "isolate"], full=list(NODE_FAULTS) * 2)
    for index, fault in enumerate(faults):
        shard = cluster.shards[(index + hot_key_count) % SHARD_COUNT]
        primary = shard.wait_for_primary()
        paused_proxy, killed_proxy = proxies[:: 1 if index % 2 else -1]
        paused_proxy.pause()  # It resumes with votes that have timed out.
        with NODE_FAULTS[fault](FaultTarget(cluster, shard, primary)):
            wait_for_write(shard, excluded=primary)
            paused_proxy.resume()
            time.sleep(choose_size(short=0.4, full=1.5))
        shard.wait_until_replicated()
        killed_proxy.restart()
        time.sleep(0.4)
    load.wait_for_coverage(
        "cross_shard_writes",
        "cross_shard_primary_reads",
        "cross_shard_replica_reads",
        "cross_shard_script_writes",
        "cross_shard_dependent_writes",
        "slot_moves",
    )

    result = load.finish(additional_errors=PROXY_ERRORS)
    assert result.onsale_totals["orders_confirmed"] > 0
    wait_until_transactions_released(cluster)
    assert_no_broken_transaction(cluster)


@pytest.mark.parametrize("victim", ["proxy", "decider", "participant", "all_nodes"])
def test_prepared_transaction_is_resolved_whole_after_a_crash(start_cluster, start_proxy, victim):
    cluster = start_cluster(SHARD_COUNT)
    proxy, other_proxy = start_proxy(cluster, "--retry-timeout-ms=60000"), start_proxy(cluster)
    keys = [make_key(slot, "counter") for slot in SLOTS]
    commands = [["INCR", key] for key in keys]
    decider, *participants = (shard.wait_for_primary() for shard in cluster.shards)
    with proxy.connect(timeout=120) as client:
        assert client.execute_transaction(*commands) == [1, 1, 1]
        wait_until_transactions_released(cluster)

        # Without its decider, a participant can neither commit nor abort.
        for node in cluster.shards[0].nodes:
            node.pause()
        client.send_commands([["MULTI"], *commands, ["EXEC"]])
        wait_until(lambda: all(map(get_transaction_gauges, participants)), "both have prepared")
        assert participants[0].execute("SET", make_key(SLOTS[1], "unlocked"), 1) == "OK"
        victims = {"proxy": [proxy], "decider": [decider], "participant": participants[:1]}
        for process in victims.get(victim, cluster.nodes):
            process.kill()
        for node in cluster.nodes:
            if node.is_running():
                node.resume()
            elif victim == "all_nodes":
                node.start()

        reply = None if victim == "proxy" else [client.read_reply() for _ in range(5)][-1]

    with other_proxy.connect() as client:
        values = wait_until(lambda: client.execute("MGET", *keys), "the keys are unlocked")
    if victim == "proxy" or get_error_code(reply) == "UNKNOWN":
        assert victim in ("proxy", "all_nodes")
        assert values in (["1"] * 3, ["2"] * 3)
    else:
        assert (reply, values) == ([2, 2, 2], ["2"] * 3)
    wait_until_transactions_released(cluster)
    assert_no_broken_transaction(cluster)


@pytest.mark.timeout(1800)
def test_memory_is_flat_while_proxies_are_killed(start_fault_cluster, start_proxy, choose_size):
    cluster = start_fault_cluster(shard_count=SHARD_COUNT)
    proxies = [start_proxy(cluster), start_proxy(cluster)]
    key_groups = [
        [make_key(slot, f"counter{index}") for slot in SLOTS]
        for index in range(choose_size(short=1000, full=50_000))
    ]
    # In turn, so that few transactions wait for the locks of a killed proxy.
    batch_offsets = itertools.cycle(range(0, len(key_groups), PIPELINE_DEPTH))
    committed_counts, unknown_counts = [], []

    def send_transactions():
        with contextlib.suppress(OSError), random.choice(proxies).connect() as client:
            offset = next(batch_offsets)
            commands = [
                command
                for keys in key_groups[offset : offset + PIPELINE_DEPTH]
                for command in (
                    ["MULTI"],
                    *(["INCR", key] for key in random.sample(keys, 3)),
                    ["EXEC"],
                )
            ]
            unknown_counts.append(PIPELINE_DEPTH)
            replies = client.execute_pipeline(commands)[4::5]
            committed = [reply for reply in replies if isinstance(reply, list)]
            assert all(len(set(values)) == 1 for values in committed), committed
            committed_counts.append(len(committed))
            unknown_counts.append([*map(get_error_code, replies)].count("UNKNOWN") - PIPELINE_DEPTH)

    def measure_memory_after(transaction_count):
        with repeat_in_background(*[send_transactions] * 4):
            for proxy in itertools.cycle(proxies):
                time.sleep(0.5)
                proxy.restart()
                if sum(committed_counts) >= transaction_count:
                    break
        wait_until_transactions_released(cluster)
        return [
            info[memory_field] - info["mem_clients_normal"]
            for info in map(Node.get_info, cluster.nodes)
        ]

    # The heap is flat only once the replication backlog and the reply history are full.
    memory_field = choose_size(short="used_memory", full="allocator_allocated")
    max_growth_bytes = choose_size(short=64 << 10, full=4 << 20)
    transaction_count = choose_size(short=10_000, full=1_000_000)
    initial_bytes = measure_memory_after(transaction_count // 2)
    final_bytes = measure_memory_after(transaction_count)

    print(f"{memory_field}: {initial_bytes} -> {final_bytes}")
    assert max(map(operator.sub, final_bytes, initial_bytes)) < max_growth_bytes
    with proxies[0].connect() as client:
        replies = execute_in_batches(client, [["MGET", *keys] for keys in key_groups])
    counts = [{int(value or 0) for value in values} for values in replies]
    assert all(len(values) == 1 for values in counts)
    assert 0 <= sum(map(min, counts)) - sum(committed_counts) <= sum(unknown_counts)

"""A proxy's FLUSHALL, KEYS and DBSIZE beside cross-shard transactions."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import make_key, wait_until
from harness.background import repeat_in_background
from harness.upgrades import find_previous_release, upgrade_node

FIRST_KEY, LAST_KEY = make_key(0), make_key(16383)


def test_proxied_flush_keeps_no_part_of_a_transaction(cluster, start_proxy):
    decider, participant = (shard.wait_for_primary() for shard in cluster.shards)
    proxy = start_proxy(cluster)
    # DBSIZE makes the shard of FIRST_KEY the decider.
    transaction = [["MULTI"], ["SET", FIRST_KEY, 1], ["DBSIZE"], ["SET", LAST_KEY, 1], ["EXEC"]]
    with proxy.connect() as writer, proxy.connect() as admin, ThreadPoolExecutor(2) as executor:
        decider.execute("SET", FIRST_KEY, 0)
        participant.execute("CLIENT", "PAUSE", 60_000, "WRITE")
        write = executor.submit(writer.execute_pipeline, transaction)
        wait_until(lambda: participant.get_info()["blocked_clients"], "the prepare waits")
        flush = executor.submit(admin.execute, "FLUSHALL")
        wait_until(lambda: participant.get_info()["blocked_clients"] == 2, "the flush waits")
        participant.execute("CLIENT", "UNPAUSE")
        write.result()
        assert flush.result() == "OK"

        assert admin.execute("MGET", FIRST_KEY, LAST_KEY) in ([None, None], ["1", "1"])


@pytest.mark.parametrize("mode", ["READWRITE", "READONLY"])
def test_proxied_listing_shows_no_part_of_a_transaction(cluster, start_proxy, mode):
    with start_proxy(cluster).connect() as writer, start_proxy(cluster).connect() as reader:
        writer.execute("SET", FIRST_KEY, 1)
        reader.execute(mode)
        renames = [["RENAME", FIRST_KEY, LAST_KEY], ["RENAME", LAST_KEY, FIRST_KEY]]
        with repeat_in_background(lambda: writer.execute_pipeline(renames)):
            for _ in range(10):
                assert len(reader.execute("KEYS", "*")) == 1
                assert reader.execute("DBSIZE") == 1


def test_listing_and_flush_work_beside_a_shard_of_the_previous_release(start_cluster, start_proxy):
    cluster = start_cluster(2, program_directory=find_previous_release(4), host_count=0)
    for node in cluster.shards[0].nodes:
        upgrade_node(cluster.shards[0], node)
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", FIRST_KEY, 1, LAST_KEY, 1)

        assert client.execute("DBSIZE") == 2
        assert sorted(client.execute("KEYS", "*")) == sorted([FIRST_KEY, LAST_KEY])
        assert client.execute("FLUSHALL") == "OK"
        assert client.execute("DBSIZE") == 0

"""P5: a shard keeps its primary while hundreds of import jobs end together."""

from contextlib import ExitStack

from harness import SLOT_COUNT

JOB_COUNT = 800
KEY_COUNT = 500


def test_simultaneous_commits_all_publish(start_cluster):
    settings = {"maxmemory": "2gb", "import-idle-timeout-ms": 600_000}
    primary = start_cluster(1, settings).shards[0].wait_for_primary()
    with ExitStack() as stack:
        sources = [stack.enter_context(primary.connect()) for _ in range(JOB_COUNT)]
        for job, source in enumerate(sources):
            pairs = [part for index in range(KEY_COUNT) for part in (f"{job}:{index}", "cart")]
            source.execute("IMPORT", "BEGIN", job, "SLOTSRANGE", 0, SLOT_COUNT - 1)
            source.execute("IMPORT", "APPLY", job, "source", 1, "MSET", *pairs)

        for job, source in enumerate(sources):
            source.send_commands([["IMPORT", "COMMIT", job, 1]])

        assert [source.read_reply() for source in sources] == ["OK"] * JOB_COUNT
        assert sources[0].execute("DBSIZE") == JOB_COUNT * KEY_COUNT

"""Deep pipelines of cross-shard requests from many clients of one proxy."""

from concurrent.futures import ThreadPoolExecutor

from harness import make_key

CLIENT_COUNT = 60
PIPELINE_DEPTH = 4000


def test_deep_pipelines_of_cross_shard_reads_finish(cluster, start_proxy):
    proxy = start_proxy(cluster)
    # Requests with a common key would await each other.
    reads = [
        ["MGET", make_key(0, str(index)), make_key(16383, str(index))]
        for index in range(PIPELINE_DEPTH)
    ]

    def run_pipeline(_index: int) -> list:
        with proxy.connect() as client:
            return client.execute_pipeline(reads)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for replies in executor.map(run_pipeline, range(CLIENT_COUNT)):
            assert replies == [[None, None]] * PIPELINE_DEPTH

"""The soak's growth check detects leaks, and accepts bounded resource use."""

import pytest

from harness import make_strings, write_strings
from soak.growth import GROWTH_LIMITS, KIB, MIB, compare_windows, find_excessive_peaks
from soak.resource_sampler import ResourceSampler, Sample

ROUND_COUNT = 54  # As in an hour.
SECONDS_PER_ROUND = 66
LEAKS_PER_ROUND = {
    "rss_bytes": MIB // 2,
    "used_memory_bytes": 64 * KIB,
    "heap_bytes": 128 * KIB,
    "lua_bytes": 256 * KIB,
    "dataset_bytes": 16 * KIB,
    "socket_count": 0.25,
    "file_descriptor_count": 0.125,
    "thread_count": 0.1,
    "data_directory_bytes": 6 * MIB,
    "data_file_count": 0.25,
}


def make_samples(metric, compute_value, round_count=ROUND_COUNT, is_restarted=False):
    """`compute_value` maps the elapsed rounds, with their fraction, to the value of `metric`."""
    samples = []
    for seconds in range(round_count * SECONDS_PER_ROUND):
        round_index, offset = divmod(seconds, SECONDS_PER_ROUND)
        values = {limit.metric: 0 for limit in GROWTH_LIMITS}
        values[metric] = int(compute_value(seconds / SECONDS_PER_ROUND))
        pid = round_index if is_restarted else 1
        is_settled = offset == SECONDS_PER_ROUND - 1
        samples.append(Sample(7000, pid, round_index, is_settled, seconds, values))
    return samples


def find_growing_metrics(samples):
    return {result.limit.metric for result in compare_windows(samples) if result.exceeds_limit()}


@pytest.mark.parametrize(("metric", "leak_per_round"), LEAKS_PER_ROUND.items())
def test_constant_leak_is_detected(metric, leak_per_round):
    samples = make_samples(metric, lambda rounds: rounds * leak_per_round)

    assert find_growing_metrics(samples) == {metric}


@pytest.mark.parametrize(("metric", "leak_per_round"), LEAKS_PER_ROUND.items())
def test_warm_up_and_periodic_growth_are_accepted(metric, leak_per_round):
    samples = make_samples(
        metric, lambda rounds: (min(rounds, 18) + rounds % 3) * 100 * leak_per_round
    )

    assert find_growing_metrics(samples) == set()


def test_log_file_may_grow_only_at_a_constant_rate():
    linear_samples = make_samples("log_file_bytes", lambda rounds: 20_000 * rounds)
    quadratic_samples = make_samples("log_file_bytes", lambda rounds: 1000 * rounds**2)

    assert find_growing_metrics(linear_samples) == set()
    assert find_growing_metrics(quadratic_samples) == {"log_file_bytes"}


def test_file_leaked_at_each_restart_is_detected():
    samples = make_samples("data_file_count", lambda rounds: rounds // 4, is_restarted=True)

    assert find_growing_metrics(samples) == {"data_file_count"}


def test_single_spike_is_detected():
    samples = make_samples("rss_bytes", lambda rounds: 400 * MIB if rounds == 30 else 80 * MIB)

    assert find_excessive_peaks(samples) == {"rss_bytes": 400 * MIB}


def test_run_of_fewer_than_three_rounds_is_refused():
    with pytest.raises(ValueError, match="round_count=2"):
        compare_windows(make_samples("rss_bytes", lambda rounds: 0, round_count=2))


def test_keys_connections_and_files_that_accumulate_on_a_real_node_are_detected(
    shard, cleanup, tmp_path
):
    node = shard.wait_for_primary()
    sampler = ResourceSampler([node], cleanup.enter_context((tmp_path / "samples").open("w")))

    for round_index in range(3):
        sampler.sample_under_load()
        for index in range(10):
            name = f"leaked-{round_index}-{index}"
            client = cleanup.enter_context(node.connect())
            write_strings(client, make_strings(3000, range(10), prefix=name, value_size=1000))
            with (node.data_directory / name).open("wb") as sparse_file:
                sparse_file.truncate(20 * MIB)
        sampler.finish_round()

    assert find_growing_metrics(sampler.samples) >= {
        "rss_bytes",
        "used_memory_bytes",
        "dataset_bytes",
        "socket_count",
        "data_directory_bytes",
        "data_file_count",
    }

"""Offers one shard twice its peak rate.

The peak is the best closed-loop rate of a client profile. Under overload the generator sends every
request that its connections accept, so only the servers' backpressure bounds their memory. All
reads go to the primary, because replicas that keep up with theirs would hide its loss.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass

from benchmarks.clusters import (
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    run_program,
    run_script,
)
from benchmarks.options import (
    add_system_options,
    assign_cores,
    run_pinned_cluster,
    select_slotkv_systems,
)
from benchmarks.systems import System
from checker.resp import Client

MAX_CONCURRENCY = 1 << 24
# A checkout or renewal needs the reply to a hold, so a backlog would shift the default mix toward
# cheaper operations. This mix has the same share of writes, and no such dependency.
INDEPENDENT_MIX = (
    "read-catalog=135,read-hold=0,read-order=0,hold=67,renew=0,release=0,write-cart=0,checkout=0"
)
# Both are totals over the generator's threads.
CONNECTION_COUNTS = {"multiplexed": (16, 256), "pooled": (256, 4096)}
MULTIPLEXED_CONCURRENCY = 32_000


@dataclass(frozen=True)
class Outcome:
    operations_per_second: float
    failed_count: int
    election_count: int
    max_client_buffer_bytes: int
    max_overhead_bytes: int  # A node's RSS without its keys.


def run_onsale(options: argparse.Namespace, system: System, *flags: object) -> Outcome:
    """Runs a checked on-sale on a new shard, and samples the memory of its nodes."""
    with ExitStack() as stack:
        cluster = stack.enter_context(run_pinned_cluster(options, system))
        nodes = [stack.enter_context(Client(f"{HOST}:{port}")) for port in cluster.ports]
        samples = [node.get_info() for node in nodes]
        initial_term = max(sample["term"] for sample in samples)
        generator = stack.enter_context(ThreadPoolExecutor()).submit(
            run_program,
            *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
            *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
            *("--seed", cluster.seed, "--threads", len(options.generator_cores)),
            *("--duration", options.duration, "--burst-factor", 1, "--mix", INDEPENDENT_MIX),
            *("--replica-read-share", 0, *flags),
        )
        while wait([generator], timeout=0.1).not_done:
            samples += [node.get_info() for node in nodes]
    report = json.loads(generator.result())
    totals = report["totals"]
    return Outcome(
        operations_per_second=report["operations_per_second"],
        failed_count=totals["failed_operations"] + totals["unknown_operations"],
        election_count=max(sample["term"] for sample in samples) - initial_term,
        max_client_buffer_bytes=max(sample["mem_clients_normal"] for sample in samples),
        max_overhead_bytes=max(
            sample["used_memory_rss"] - sample["used_memory_dataset"] for sample in samples
        ),
    )


def measure_overload(options: argparse.Namespace, system: System, profile: str) -> None:
    def run_clients(connection_count: int, rate: int) -> Outcome:
        thread_count = len(options.generator_cores)
        concurrency = connection_count if profile == "pooled" else MULTIPLEXED_CONCURRENCY
        return run_onsale(
            options,
            system,
            *("--profile", profile, "--rate", rate),
            *("--connections", max(1, connection_count // thread_count)),
            *("--concurrency", MAX_CONCURRENCY if rate else concurrency // thread_count),
        )

    connection_counts = CONNECTION_COUNTS[profile]
    peak = max(run_clients(count, rate=0).operations_per_second for count in connection_counts)
    for connection_count in connection_counts:
        outcome = run_clients(connection_count, rate=round(2 * peak))
        print(
            f"{system.name}, {connection_count} {profile} connections: peak {peak:,.0f}/s,"
            f" served {outcome.operations_per_second / peak:.0%},"
            f" {outcome.failed_count} failed, {outcome.election_count} elections,"
            f" client buffers {outcome.max_client_buffer_bytes >> 20} MiB,"
            f" RSS without keys {outcome.max_overhead_bytes >> 20} MiB",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    parser.set_defaults(systems=["slotkv-fsync"])
    parser.add_argument("--duration", type=int, default=8, help="seconds of each measurement")
    options = parser.parse_args()
    assign_cores(options, NODES_PER_SHARD)
    systems = select_slotkv_systems(options)
    for _ in range(options.runs):
        for profile in CONNECTION_COUNTS:
            for system in systems:
                measure_overload(options, system, profile)


if __name__ == "__main__":
    run_script(main)

"""Times many kinds of requests on one shard of slotkv, Valkey and Redis.

Each run starts a fresh shard on four cores of its own, so a large machine runs several at once.
docs/performance-survey.md has the method.
"""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from queue import Queue

from benchmarks.clusters import NODES_PER_SHARD, BenchmarkError, find_free_ports, run_script
from benchmarks.options import add_system_options, assign_cores, select_systems
from benchmarks.survey import (
    bitmap_cases,
    blocking_cases,
    field_ttl_cases,
    process_cases,
    pubsub_cases,
    request_cases,
    size_cases,
    stream_cases,
    tracking_cases,
)
from benchmarks.survey.report import Results, format_results, format_summary
from benchmarks.survey.shard import KEY, Sample, Shard
from benchmarks.systems import System
from checker.resp import ReplyError

# In the order in which they run: the first four see only the preloaded keys.
GROUPS = {
    "connections": process_cases.survey_connections,
    "keyspace": size_cases.survey_keyspace,
    "restarts": process_cases.survey_restarts,
    "barriers": request_cases.survey_barriers,
    "defaults": request_cases.survey_defaults,
    "families": request_cases.survey_families,
    "transactions": request_cases.survey_transactions,
    "values": request_cases.survey_values,
    "collections": size_cases.survey_collections,
    "bitmaps": bitmap_cases.survey_bitmaps,
    "hyperloglogs": bitmap_cases.survey_hyperloglogs,
    "field-ttls": field_ttl_cases.survey_field_ttls,
    "streams": stream_cases.survey_streams,
    "pubsub": pubsub_cases.survey_pubsub,
    "blocking": blocking_cases.survey_blocking,
    "tracking": tracking_cases.survey_tracking,
    "expiry": size_cases.survey_expiry,
}
PORTS_PER_SHARD = 30


@dataclass(frozen=True)
class ShardResources:
    server_cores: list[int]
    generator_core: int
    base_port: int


@dataclass(frozen=True)
class Run:
    system: System
    million_keys: int


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.survey",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_system_options(parser)
    parser.set_defaults(systems=["slotkv-fsync", "*-replicated"])
    add = parser.add_argument
    add("--groups", nargs="+", default=list(GROUPS), choices=GROUPS, help="groups of cases")
    add("--million-keys", nargs="+", type=int, default=[1, 10], help="sizes of the keyspace")
    options = parser.parse_args()
    if min(options.runs, *options.million_keys) < 1:
        parser.error("--runs and --million-keys must be at least 1")
    shard_count = max(1, len(os.sched_getaffinity(0)) // (NODES_PER_SHARD + 1))
    assign_cores(options, NODES_PER_SHARD * shard_count)
    return options


def partition_resources(options: argparse.Namespace) -> list[ShardResources]:
    """Returns the cores and ports of each shard that can run concurrently."""
    shard_count = max(1, len(options.server_cores) // NODES_PER_SHARD)
    return [
        ShardResources(
            options.server_cores[NODES_PER_SHARD * index :][:NODES_PER_SHARD],
            generator_core,
            options.base_port + PORTS_PER_SHARD * index,
        )
        for index, generator_core in enumerate(options.generator_cores[:shard_count])
    ]


def survey_system(
    options: argparse.Namespace, run: Run, resources: ShardResources
) -> Iterator[Sample]:
    system, key_count = run.system, run.million_keys * 1_000_000
    generator = [
        *("taskset", "--cpu-list", str(resources.generator_core)),
        str(options.peer_directory / "valkey" / "bin" / "valkey-benchmark"),
    ]
    ports = find_free_ports(resources.base_port, shard_count=1)
    with ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.output_directory))
        )
        cluster = stack.enter_context(system.run_cluster(directory, ports))
        cluster.pin_nodes(resources.server_cores)
        is_peer = system.peer is not None
        shard = Shard(
            cluster, directory, is_peer, key_count, generator, stack, system.program_directory
        )
        seconds = shard.run_sequentially(f"SET {KEY} __data__", key_count)
        yield Sample("SET of a new key", "µs", 1e6 * seconds / key_count)
        for name, survey_group in GROUPS.items():
            if name in options.groups:
                start_time = time.monotonic()
                yield from survey_group(shard)
                seconds = time.monotonic() - start_time
                print(f"{system.name}, {key_count:,} keys: {name} took {seconds:.0f} s", flush=True)


def collect_samples(
    options: argparse.Namespace, free_resources: Queue[ShardResources], run: Run
) -> tuple[list[Sample], str | None]:
    """Returns the samples, and the error that ended the run early, if any.

    Runs in a worker process, so that the other shards' clients do not delay its timers.
    """
    resources = free_resources.get()
    samples: list[Sample] = []
    try:
        samples.extend(survey_system(options, run, resources))
        return samples, None
    except (BenchmarkError, OSError, ReplyError) as error:
        return samples, f"{run.system.name} at {run.million_keys} million keys: {error}"
    finally:
        free_resources.put(resources)


def main() -> None:
    options = parse_options()
    systems = select_systems(options)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # The longest runs start first.
    results: dict[int, Results] = {size: {} for size in sorted(options.million_keys, reverse=True)}
    runs = [Run(system, size) for size in results for system in systems * options.runs]
    errors: list[str] = []
    partitions = partition_resources(options)
    with multiprocessing.Manager() as manager, multiprocessing.Pool(len(partitions)) as pool:
        free_resources = manager.Queue()
        for resources in partitions:
            free_resources.put(resources)
        outcomes = pool.imap(partial(collect_samples, options, free_resources), runs)
        for run, (samples, error) in zip(runs, outcomes, strict=True):
            errors += [error] if error else []
            table = results[run.million_keys]
            for sample in samples:
                values = table.setdefault((sample.case, sample.unit), {})
                values.setdefault(run.system.name, []).append(sample.value)
            output_path = options.output_directory / f"survey-{run.million_keys}m.md"
            output_path.write_text(format_results(table, systems))
        pool.close()
        pool.join()
    summary = "\n".join(
        f"## {size} million keys\n\n{format_summary(table, systems)}"
        for size, table in reversed(results.items())
    )
    (options.output_directory / "survey-summary.md").write_text(summary)
    print(f"\n{summary}")
    if errors:
        raise BenchmarkError("these runs are incomplete:\n" + "\n".join(errors))


if __name__ == "__main__":
    run_script(main)

"""Times many kinds of requests on one shard of slotkv, Valkey and Redis.

Each run starts a fresh shard on four cores of its own, so a large machine runs several at once.
journal/survey-results.md has the method.
"""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from collections import deque
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import cast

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
    "large-streams": stream_cases.survey_large_streams,
    "streams": stream_cases.survey_streams,
    "pubsub": pubsub_cases.survey_pubsub,
    "blocking": blocking_cases.survey_blocking,
    "tracking": tracking_cases.survey_tracking,
    "expiry": size_cases.survey_expiry,
}
PORTS_PER_SHARD = 30

# The samples of a run, and the error that ended it early, if any.
Outcome = tuple[list[Sample], str | None]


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


def send_outcome(
    options: argparse.Namespace, run: Run, resources: ShardResources, sender: Connection
) -> None:
    samples: list[Sample] = []
    try:
        samples.extend(survey_system(options, run, resources))
        sender.send((samples, None))
    except (BenchmarkError, OSError, ReplyError) as error:
        sender.send((samples, str(error)))


def stop_worker(worker: multiprocessing.Process) -> None:
    worker.terminate()
    worker.join()


def collect_outcomes(
    options: argparse.Namespace, runs: list[Run]
) -> Generator[dict[int, Outcome], None, None]:
    """Yields the outcomes so far by their indexes in `runs`, whenever a run ends.

    Each run has a worker process, so that the other shards' clients do not delay its timers. The
    worker exits after its run, whereas a multiprocessing.Pool can deadlock after a signal.
    """
    free_resources = partition_resources(options)
    pending_runs = deque(enumerate(runs))
    workers: dict[Connection, tuple[int, ShardResources]] = {}
    outcomes: dict[int, Outcome] = {}
    with ExitStack() as stack:
        while pending_runs or workers:
            while pending_runs and free_resources:
                (index, run), resources = pending_runs.popleft(), free_resources.pop(0)
                receiver, sender = multiprocessing.Pipe(duplex=False)
                with sender:
                    worker = multiprocessing.Process(
                        target=run_script,
                        args=[partial(send_outcome, options, run, resources, sender)],
                    )
                    worker.start()
                stack.callback(stop_worker, worker)
                workers[stack.enter_context(receiver)] = index, resources
            receiver = cast(Connection, wait(workers)[0])
            index, resources = workers.pop(receiver)
            free_resources.append(resources)
            try:
                outcomes[index] = receiver.recv()
            except EOFError:
                outcomes[index] = [], "the worker process exited without an outcome"
            yield outcomes


def tabulate_samples(runs: list[Run], outcomes: dict[int, Outcome], million_keys: int) -> Results:
    table: Results = {}
    for index, (samples, _) in sorted(outcomes.items()):
        for sample in samples if runs[index].million_keys == million_keys else []:
            values = table.setdefault((sample.case, sample.unit), {})
            values.setdefault(runs[index].system.name, []).append(sample.value)
    return table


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
    with closing(collect_outcomes(options, runs)) as updates:
        for outcomes in updates:
            for size in {runs[index].million_keys for index in outcomes}:
                results[size] = tabulate_samples(runs, outcomes, size)
                output_path = options.output_directory / f"survey-{size}m.md"
                output_path.write_text(format_results(results[size], systems))
            errors = [
                f"{runs[index].system.name} at {runs[index].million_keys} million keys: {error}"
                for index, (_, error) in sorted(outcomes.items())
                if error is not None
            ]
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

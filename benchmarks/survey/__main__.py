"""Times many kinds of requests on one shard of slotkv, Valkey and Redis.

Each run starts a fresh shard of every system in turn. docs/performance-survey.md has the method.
"""

import argparse
import resource
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.clusters import NODES_PER_SHARD, find_free_ports, run_script
from benchmarks.options import add_system_options, assign_cores, select_systems
from benchmarks.survey import process_cases, request_cases, size_cases
from benchmarks.survey.report import Results, format_results, format_value
from benchmarks.survey.shard import KEY, Sample, Shard
from benchmarks.systems import System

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
    "expiry": size_cases.survey_expiry,
}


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
    assign_cores(options, NODES_PER_SHARD)
    return options


def survey_system(options: argparse.Namespace, system: System, key_count: int) -> Iterator[Sample]:
    generator = [
        *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
        str(options.peer_directory / "valkey" / "bin" / "valkey-benchmark"),
    ]
    ports = find_free_ports(options.base_port, shard_count=1)
    with ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.output_directory))
        )
        cluster = stack.enter_context(system.run_cluster(directory, ports))
        cluster.pin_nodes(options.server_cores)
        is_peer = system.peer is not None
        shard = Shard(
            cluster, directory, is_peer, key_count, generator, options.server_cores, stack
        )
        seconds = shard.run_sequentially(f"SET {KEY} __data__", key_count)
        yield Sample("SET of a new key", "µs", 1e6 * seconds / key_count)
        for name, survey_group in GROUPS.items():
            if name in options.groups:
                yield from survey_group(shard)


def main() -> None:
    options = parse_options()
    systems = select_systems(options)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for million_keys in options.million_keys:
        results: Results = {}
        output_path = options.output_directory / f"survey-{million_keys}m.md"
        for system in systems * options.runs:
            for sample in survey_system(options, system, million_keys * 1_000_000):
                label = f"{sample.case} | {sample.unit}"
                results.setdefault(label, {}).setdefault(system.name, []).append(sample.value)
                print(f"{system.name} | {label} | {format_value(sample.value)}", flush=True)
            output_path.write_text(format_results(results, systems))
        print(f"\n{output_path}:\n{output_path.read_text()}")


if __name__ == "__main__":
    run_script(main)

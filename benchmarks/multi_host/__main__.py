import argparse
import resource
import shlex
from pathlib import Path

from benchmarks import multi_host
from benchmarks.clusters import SLOTKV_PROGRAM_DIRECTORY, run_script
from benchmarks.multi_host.layout import Layout
from benchmarks.multi_host.measurement import measure_echo_rate, measure_onsale, set_clock
from benchmarks.multi_host.recovery import measure_recovery
from benchmarks.multi_host.servers import (
    START_FUNCTIONS,
    create_cluster,
    destroy_nodes,
    start_nodes,
)
from benchmarks.multi_host.topology import measure_handoffs, measure_idle_cost, measure_round_trips

DEFAULT_HELP = "default: %(default)s"


def add_layout_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--servers", type=Path, required=True, help="file with the servers' names")
    add("--clients", type=Path, required=True, help="file with the client machines' names")
    add("--host", required=True, help="this machine's name in one of those files")
    add("--bind", required=True, help="address to listen on")
    add("--password-file", type=Path, required=True)
    add("--cluster-secret-file", type=Path, required=True)
    add("--data-directory", type=Path, required=True, help="its subdirectory nodes/ is used")
    add("--output-directory", type=Path, required=True, help="receives the merged results")
    add("--nodes-per-host", type=int, default=12, help=DEFAULT_HELP)
    add("--base-port", type=int, default=7000, help="the four ports below it are used too")
    add(
        "--tools",
        type=Path,
        default=SLOTKV_PROGRAM_DIRECTORY,
        help="directory of slotkv-bench, slotkv-echo-bench and slotkv-proxy",
    )


def add_start_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--program", choices=START_FUNCTIONS, default="slotkv-agent", help=DEFAULT_HELP)
    add("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY, help="its directory")
    add("--spare-nodes", type=int, default=0, help="further nodes of each agent, in no shard")
    add("server_flags", nargs="*", help="flags for the program, after --")


def add_duration_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--duration", type=int, default=10, help="seconds; " + DEFAULT_HELP)


def add_measure_options(parser: argparse.ArgumentParser) -> None:
    add_duration_option(parser)
    add = parser.add_argument
    add("--name", required=True, help="of the result")
    add("--preload", action="store_true", help="load the keys first; needed once for a cluster")
    add("--shard-rate", type=int, default=12_500, help="operations/s; 0 runs a closed loop")
    add("--shard-keys", type=int, default=500_000, help=DEFAULT_HELP)
    add("--warmup", type=int, default=3, help="seconds; " + DEFAULT_HELP)
    add("--transfers", action="store_true", help="move 2.5 slots and import 0.6 MB/s per shard")
    add("--proxy", action="store_true", help="send the load through a proxy on each client")
    add("--proxy-flags", type=shlex.split, default=[], help="as in --proxy-flags=--name=value")
    add("generator_flags", nargs="*", help="--name=value flags for slotkv-bench, after --")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.multi_host", description=multi_host.__doc__, allow_abbrev=False
    )
    add_layout_options(parser)
    subparsers = parser.add_subparsers(required=True)
    for name, function, add_options in (
        ("set-clock", set_clock, None),
        ("create", create_cluster, add_start_options),
        ("start", start_nodes, add_start_options),
        ("measure", measure_onsale, add_measure_options),
        ("echo-rate", measure_echo_rate, add_duration_option),
        ("recovery", measure_recovery, add_start_options),
        ("destroy", destroy_nodes, None),
        ("round-trip", measure_round_trips, None),
        ("idle-cost", measure_idle_cost, None),
        ("convergence", measure_handoffs, None),
    ):
        subparser = subparsers.add_parser(name, help=function.__doc__)
        subparser.set_defaults(run_command=function)
        if add_options:
            add_options(subparser)
    return parser.parse_args()


def main() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    options = parse_options()
    layout = Layout(
        servers=options.servers.read_text().split(),
        clients=options.clients.read_text().split(),
        host=options.host,
        bind_address=options.bind,
        base_port=options.base_port,
        nodes_per_host=options.nodes_per_host,
        password_file=options.password_file.absolute(),
        data_directory=options.data_directory.resolve(),
        output_directory=options.output_directory,
    )
    options.run_command(layout, options)


if __name__ == "__main__":
    run_script(main)

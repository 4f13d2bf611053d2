"""Starts, joins and stops the nodes of slotkv or Valkey."""

import argparse
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from benchmarks.clusters import PEER_SETTINGS, join_peer_nodes, run_program, wait_until
from benchmarks.multi_host.coordination import join_machines
from benchmarks.multi_host.layout import Layout


def format_flags(settings: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in settings.items()]


def get_node_root(layout: Layout) -> Path:
    """Returns the working directory of all server processes, which identifies them."""
    return layout.data_directory / "nodes"


def start_daemon(layout: Layout, command: Sequence[str | Path], log_name: str) -> None:
    log_path = get_node_root(layout) / log_name
    log_path.parent.mkdir(parents=True, exist_ok=True)
    with log_path.open("a") as log:
        subprocess.Popen(
            command,
            cwd=get_node_root(layout),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


def list_slotkv_flags(layout: Layout, options: argparse.Namespace) -> list[str]:
    settings = {
        "bind": layout.bind_address,
        "announce-host": layout.host,
        "password-file": layout.password_file,
        "cluster-secret-file": options.cluster_secret_file.absolute(),
    }
    return [*format_flags(settings), *options.server_flags]


def start_agent(layout: Layout, options: argparse.Namespace) -> None:
    settings = {
        "dir": get_node_root(layout),
        "nodes": layout.nodes_per_host + options.spare_nodes,
        "base-port": layout.base_port,
        "availability-zone": layout.zone,
    }
    flags = format_flags(settings) + list_slotkv_flags(layout, options)
    start_daemon(layout, [options.programs.absolute() / "slotkv-agent", *flags], "agent.log")


def start_slotkv_servers(layout: Layout, options: argparse.Namespace) -> None:
    program = options.programs.absolute() / "slotkv-server"
    for port in layout.node_ports:
        settings = {"port": port, "data-dir": f"{port}/data", "pid-file": f"{port}/slotkv.pid"}
        flags = format_flags(settings) + list_slotkv_flags(layout, options)
        start_daemon(layout, [program, *flags], f"{port}/slotkv.log")


def start_valkey_servers(layout: Layout, options: argparse.Namespace) -> None:
    program = options.programs.absolute() / "valkey-server"
    for port in layout.node_ports:
        directory = get_node_root(layout) / str(port)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        settings = PEER_SETTINGS | {
            "port": port,
            "dir": f'"{directory}"',
            "bind": layout.bind_address,
            "cluster-announce-ip": socket.gethostbyname(layout.host),
            "requirepass": f"'{layout.read_password()}'",
            "primaryauth": f"'{layout.read_password()}'",
        }
        path = directory / "server.conf"
        path.write_text("".join(f"{name} {value}\n" for name, value in settings.items()))
        start_daemon(layout, [program, path, *options.server_flags], f"{port}/server.log")


START_FUNCTIONS = {
    "slotkv-agent": start_agent,
    "slotkv-server": start_slotkv_servers,
    "valkey-server": start_valkey_servers,
}


def start_nodes(layout: Layout, options: argparse.Namespace) -> None:
    """Start only this server's nodes, as after a crash."""
    if layout.is_server:
        START_FUNCTIONS[options.program](layout, options)


def create_cluster(layout: Layout, options: argparse.Namespace) -> None:
    """On all machines: start the nodes, and join them in a cluster."""
    with join_machines(layout) as machines:
        start_nodes(layout, options)
        machines.wait_for_all()
        start_time = time.monotonic()
        addresses = layout.list_addresses()
        if options.program == "valkey-server":
            local_addresses = layout.list_local_addresses()
            join_peer_nodes(layout.list_shards(), local_addresses, layout.read_password())
        elif layout.is_coordinator:
            flags = ["--password-file", layout.password_file]
            run_program(options.programs / "slotkv", "cluster", "create", *addresses, *flags)
        machines.wait_for_all()
    if layout.is_coordinator:
        print(
            f"Created a cluster of {len(addresses)} nodes in {time.monotonic() - start_time:.1f} s"
        )


def list_server_process_ids(layout: Layout) -> list[int]:
    """Returns the nodes and the agent that run in --data-directory."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # The process has exited, or belongs to another user.
            is_server = (path / "comm").read_text().strip() in START_FUNCTIONS
            if is_server and (path / "cwd").readlink().is_relative_to(get_node_root(layout)):
                process_ids.append(int(path.name))
    return process_ids


def kill_nodes(layout: Layout) -> None:
    def kill_processes() -> bool:
        process_ids = list_server_process_ids(layout)
        for process_id in process_ids:
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        return not process_ids

    wait_until(kill_processes, "the nodes have exited")


def destroy_nodes(layout: Layout, _: argparse.Namespace) -> None:
    """Kill this server's nodes and agent, and delete their data and logs."""
    if get_node_root(layout).exists():
        kill_nodes(layout)
        shutil.rmtree(get_node_root(layout))

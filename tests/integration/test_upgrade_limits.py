"""An upgrade keeps the limits that the nodes had in their own processes."""

import contextlib
import resource
import shutil

from harness import ReplyError
from harness.operations import run_restart
from harness.programs import get_program
from harness.upgrades import find_previous_release


def count_served_connections(nodes, connections_per_node):
    served_count = 0
    with contextlib.ExitStack() as stack:
        for node in nodes:
            for _ in range(connections_per_node):
                with contextlib.suppress(OSError, ReplyError):
                    served_count += stack.enter_context(node.connect()).execute("PING") == "PONG"
    return served_count


def test_upgrade_to_shared_servers_keeps_the_connection_limit(start_cluster, tmp_path):
    descriptor_limit, connections_per_node = 600, 320
    directory = tmp_path / "bin"
    directory.mkdir()
    for name in ("slotkv", "slotkv-server", "slotkv-agent"):
        shutil.copy(find_previous_release(3) / name, directory)
    settings = {"primary-balance-delay-ms": 100}
    cluster = start_cluster(2, settings, program_directory=directory, host_count=3)
    agent = cluster.agents[0]
    agent.limit_cores(6)  # Two for each of the three hosts, which would give it one server.
    for process in (agent, *agent.nodes):
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (descriptor_limit,) * 2)
    expected_count = connections_per_node * len(agent.nodes)
    assert count_served_connections(agent.nodes, connections_per_node) == expected_count
    for name in ("slotkv-server", "slotkv-agent"):
        (directory / name).unlink()
        (directory / name).symlink_to(get_program(name))

    run_restart(cluster)

    assert count_served_connections(agent.nodes, connections_per_node) == expected_count

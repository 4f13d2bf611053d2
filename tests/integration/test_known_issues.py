"""Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix."""

import contextlib
import resource
import shutil

from harness import ReplyError, convert_to_dict, wait_until
from harness.imports import KnownIssueError, mark_known_issue, run_import
from harness.operations import assert_healthy, run_operation, run_restart
from harness.programs import get_program
from harness.upgrades import find_previous_release

SETTINGS = {"primary-balance-delay-ms": 100}


def get_agent_run_id(node):
    return convert_to_dict(node.execute("CLUSTER", "PROCESSSTATE"))["agent_run_id"]


def count_served_connections(nodes, connections_per_node):
    served_count = 0
    with contextlib.ExitStack() as stack:
        for node in nodes:
            for _ in range(connections_per_node):
                with contextlib.suppress(OSError, ReplyError):
                    served_count += stack.enter_context(node.connect()).execute("PING") == "PONG"
    return served_count


@mark_known_issue("a restart without data leaves no trace of the promoted replica in INFO")
def test_cutover_refuses_a_former_primary_that_restarted_empty(start_cluster, start_reference):
    cluster = start_cluster(1)
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    primary.execute("SET", "seat", "free")
    wait_until(lambda: replica.execute("GET", "seat") == "free", "the replica has the key")
    replica.execute("REPLICAOF", "NO", "ONE")
    replica.execute("SET", "seat", "sold")
    primary.restart()
    primary.execute("SET", "seat", "free")

    result = run_import(cluster, primary.url, "--follow", "--allow-volatile-fence", check=False)

    if result.returncode == 0 and cluster.execute("GET", "seat") == "free":
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr


@mark_known_issue("each key name is charged 80 more bytes")
def test_following_fetches_up_to_64_mib_of_key_names(
    start_cluster, start_reference, start_following, cutover_path
):
    name_bytes = 2000
    cluster = start_cluster(1)
    source = start_reference("redis6")
    run = start_following(cluster, source, "--allow-volatile-fence")
    # Redis 6.2 replicates a relative deadline, so the import must fetch each of these keys.
    with source.connect() as client:
        for index in range((63 << 20) // name_bytes):
            client.execute("SET", f"{index:0{name_bytes}}", "fan", "EX", 600)
    cutover_path.touch()

    run.process.wait(120)

    if "whose names exceed the limit of 67108864 bytes" in run.read_output():
        raise KnownIssueError(run.read_output())
    run.wait_for_exit()


@mark_known_issue("low disk space is not a commit problem")
def test_drain_is_refused_beside_a_full_disk(start_cluster):
    cluster = start_cluster(1, SETTINGS, fault_injection=True)
    _, full_replica, drained_replica = cluster.nodes
    full_replica.set_disk_fault("disk_low")
    wait_until(
        lambda: "DISK FULL" in run_operation(cluster, "check", check=False).stdout,
        "cluster check reports the disk",
    )

    result = run_operation(cluster, "drain", "--host", drained_replica.address, check=False)

    if result.returncode == 0:
        raise KnownIssueError(result.stdout)
    assert full_replica.address in result.stderr


@mark_known_issue("the drain file is not synced, so a power loss can drop it", strict=False)
def test_drain_succeeds_only_once_it_is_synced(start_cluster):
    cluster = start_cluster(1, SETTINGS, fault_injection=True)
    replica = cluster.nodes[1]
    replica.set_disk_fault("sync_stalled")
    try:
        arguments = ["--host", replica.address, "--timeout", 10]
        result = run_operation(cluster, "drain", *arguments, check=False)
    finally:
        replica.clear_disk_fault("sync_stalled")

    if result.returncode == 0:
        raise KnownIssueError(result.stdout)
    run_operation(cluster, "drain", "--host", replica.address)


@mark_known_issue("a process that is younger than the restart marks counts as restarted")
def test_repeated_restart_covers_a_host_whose_server_has_crashed(start_cluster):
    cluster = start_cluster(1, SETTINGS, host_count=3)
    crashed_node = cluster.nodes[2]
    old_run_id = get_agent_run_id(crashed_node)
    # This is the state after the command was killed before its first host.
    for node in cluster.nodes:
        node.execute("CLUSTER", "MARKRESTART")
    crashed_node.restart()
    assert_healthy(cluster)

    result = run_restart(cluster)

    # Only a new agent reads its configuration file again.
    if "2 of 3 nodes are left" in result.stdout:
        raise KnownIssueError(result.stdout)
    assert get_agent_run_id(crashed_node) != old_run_id


@mark_known_issue("the nodes of a shared server divide the descriptor limit of the old agent")
def test_upgrade_to_shared_servers_keeps_the_connection_limit(start_cluster, tmp_path):
    descriptor_limit, connections_per_node = 600, 320
    directory = tmp_path / "bin"
    directory.mkdir()
    for name in ("slotkv", "slotkv-server", "slotkv-agent"):
        shutil.copy(find_previous_release(3) / name, directory)
    cluster = start_cluster(2, SETTINGS, program_directory=directory, host_count=3)
    agent = cluster.agents[0]
    agent.limit_cores(6)  # Two for each of the three hosts, which gives it one server.
    for process in (agent, *agent.nodes):
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (descriptor_limit,) * 2)
    expected_count = connections_per_node * len(agent.nodes)
    assert count_served_connections(agent.nodes, connections_per_node) == expected_count
    for name in ("slotkv-server", "slotkv-agent"):
        (directory / name).unlink()
        (directory / name).symlink_to(get_program(name))

    run_restart(cluster)

    served_count = count_served_connections(agent.nodes, connections_per_node)
    if served_count < expected_count:
        raise KnownIssueError(f"served_count={served_count}, expected {expected_count}")

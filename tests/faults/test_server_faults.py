"""Faults of shared servers, their logs, agents and hosts, under a checked load."""

import os
import random
import resource
import shutil
import time

import pytest

from faults.conftest import LOG_SETTINGS
from faults.node_faults import wait_for_write
from harness import ReplyError, make_key, run_program, wait_until
from harness.operations import get_node_state, run_restart

SLOW_SCRIPT = "local count = 0 while true do count = count + 1 end"


@pytest.fixture
def cluster(start_fault_cluster):
    """Two shards on three hosts, each with one server."""
    return start_fault_cluster(host_count=3, server_count=1, fault_injection=True)


@pytest.fixture
def load(cluster, start_load, choose_size):
    return start_load(cluster, rate=choose_size(short=3000, full=25_000))


def wait_for_writes(cluster, value=""):
    for shard in cluster.shards:
        wait_for_write(shard, value)


def find_primary_server(cluster):
    return cluster.shards[0].wait_for_primary().server


def list_terms(cluster):
    return [get_node_state(shard.wait_for_primary())["term"] for shard in cluster.shards]


def assert_no_recovery(nodes):
    assert not any("recovering because" in node.read_log() for node in nodes)


def lose_power(servers):
    """Loses the pending writes and the markers of `servers`, which stop at the same time."""
    for server in servers:
        server.set_disk_fault("disk_stalled")
    time.sleep(0.05)
    for server in servers:
        server.pause()
    for server in servers:
        server.kill()
        server.clear_disk_fault("disk_stalled")
        for node in server.nodes:
            node.discard_marker()


@pytest.mark.parametrize(("fault", "repair"), [("kill", "start"), ("pause", "resume")])
def test_agent_faults_fail_no_operation(cluster, load, choose_size, fault, repair):
    for index in range(choose_size(short=2, full=6)):
        agents = cluster.agents if index % 2 else [cluster.shards[0].wait_for_primary().agent]
        for agent in agents:
            getattr(agent, fault)()
        time.sleep(1)
        wait_for_writes(cluster)
        for agent in agents:
            getattr(agent, repair)()

    assert load.finish().onsale_totals["failed_operations"] == 0


def test_killed_server_recovers_its_nodes_from_its_log(cluster, load, choose_size):
    random_seed = choose_size(short=1, full=random.getrandbits(32))
    print(f"fault schedule: {random_seed=}")
    generator = random.Random(random_seed)

    for _ in range(choose_size(short=6, full=100)):
        server = generator.choice(cluster.servers)
        time.sleep(generator.uniform(0, 0.1))
        server.kill()
        wait_for_writes(cluster)
        server.start()
        cluster.wait_until_replicated()

    assert_no_recovery(cluster.nodes)
    load.finish()


def test_shards_serve_beside_a_paused_server(cluster, load, choose_size):
    for _ in range(choose_size(short=2, full=6)):
        server = find_primary_server(cluster)
        server.pause()
        wait_for_writes(cluster)
        server.resume()
        cluster.wait_until_replicated()

    load.finish()


def test_node_of_a_killed_server_starts_in_a_dedicated_server(cluster, load):
    server = find_primary_server(cluster)
    node = server.nodes[0]
    server.kill()

    node.start()
    server.start()

    cluster.wait_until_replicated()
    assert node.get_info("server")["process_id"] != server.pid
    node.terminate()
    wait_until(lambda: node.get_info("server")["process_id"] == server.pid, "the node returns")
    node.attach_process()
    assert_no_recovery(server.nodes)
    load.finish()


@pytest.mark.parametrize("has_empty_disk", [False, True], ids=["same_disk", "empty_disk"])
def test_disabled_node_stops_alone(cluster, load, has_empty_disk):
    node = cluster.shards[0].wait_for_primary()
    server = node.server
    [neighbor] = set(server.nodes) - {node}
    with neighbor.connect() as client:
        server.disable_node(node)
        wait_for_writes(cluster)
        if has_empty_disk:
            node.wipe_disk()
        server.enable_node(node)
        cluster.wait_until_replicated()

        assert client.execute("PING") == "PONG"
    assert node.pid == server.pid
    assert_no_recovery([neighbor] if has_empty_disk else server.nodes)
    load.finish()


@pytest.mark.parametrize("is_source_killed", [False, True], ids=["orderly", "killed_source"])
def test_primary_moves_between_servers(start_fault_cluster, start_load, is_source_killed):
    cluster = start_fault_cluster(shard_count=4, server_count=2)
    load = start_load(cluster)
    node = cluster.shards[0].wait_for_primary()
    source = node.server
    [target] = {other.server for other in node.agent.nodes} - {source}
    assignment = node.agent.read_assignment()
    assignment[node.port] = assignment[target.nodes[0].port]
    new_path = node.agent.directory / "new-assignment"
    new_path.write_text("".join(f"{port} = {index}\n" for port, index in assignment.items()))
    node.agent.kill()  # As if it had just decided on the move.

    if is_source_killed:
        source.kill()
    new_path.rename(node.agent.directory / "assignment")
    wait_until(lambda: node.get_info("server")["process_id"] == target.pid, f"{node} has moved")
    node.detach_process()
    node.attach_process()
    source.nodes.remove(node)
    target.nodes.append(node)
    node.server = target
    if is_source_killed:
        source.start()
    target.kill()
    target.start()

    load.finish()
    assert_no_recovery(cluster.nodes)


def test_idle_shard_does_not_pin_the_log(cluster):
    idle_shard, busy_shard = cluster.shards
    idle_key, busy_key = (make_key(shard.get_slots()[0]) for shard in cluster.shards)
    cluster.execute("SET", idle_key, "sold")
    server = idle_shard.get_replicas()[0].server
    first_segment = server.directory / "wal-00000001"
    assert first_segment.exists()

    value = os.urandom(2**19).hex()
    with busy_shard.wait_for_primary().connect() as client:
        wait_until(
            lambda: client.execute("SET", busy_key, value) and not first_segment.exists(),
            "the first segment is released",
            120,
        )
    server.kill()
    server.start()

    cluster.wait_until_replicated()
    assert all(node.execute("GET", idle_key) == "sold" for node in idle_shard.nodes)
    assert_no_recovery(server.nodes)


@pytest.mark.parametrize("fault", ["disk_full", "disk_stalled"])
def test_shards_serve_while_one_log_cannot_be_written(cluster, load, fault):
    server = find_primary_server(cluster)
    server.set_disk_fault(fault)
    for shard in cluster.shards:
        [impaired_node] = set(shard.nodes) & set(server.nodes)
        wait_for_write(shard, excluded=impaired_node)
    server.clear_disk_fault(fault)

    load.finish()


def test_server_with_a_stalled_disk_stops_and_loses_no_write(cluster, load):
    server = find_primary_server(cluster)
    server.set_disk_fault("disk_stalled")

    server.terminate()

    assert "the latest writes remain in" in server.read_log()
    server.clear_disk_fault("disk_stalled")
    server.start()
    load.finish()
    assert_no_recovery(server.nodes)


def test_shards_recover_after_no_log_could_be_written(cluster, load):
    # Like a full copy-on-write file system, the limit also refuses to overwrite.
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    for server in cluster.servers:
        resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    wait_until(
        lambda: any(get_node_state(node)["problems"] for node in cluster.nodes),
        "a write of a log has failed",
    )

    for server in cluster.servers:
        resource.prlimit(server.pid, resource.RLIMIT_FSIZE, limits)
    wait_for_writes(cluster)
    load.finish()


@pytest.mark.parametrize("host_count", [1, 3])
def test_cluster_survives_a_power_loss_of_hosts(cluster, load, choose_size, host_count):
    for _ in range(choose_size(short=2, full=6)):
        servers = cluster.servers if host_count == 3 else [find_primary_server(cluster)]
        lose_power(servers)
        for server in servers:
            server.start()
        cluster.wait_until_replicated()
        wait_for_writes(cluster)

    assert "has lost data" not in "".join(node.read_log() for node in cluster.nodes)
    load.finish()


@pytest.mark.parametrize("damage", ["old", "empty", "corrupt"])
def test_nodes_recover_from_peers_after_damage_to_their_log(cluster, load, damage):
    server = find_primary_server(cluster)
    server.pause()
    old_files = {path: path.read_bytes() for path in server.list_log_files()}
    server.resume()
    cluster.wait_until_replicated()
    value = os.urandom(16).hex()
    wait_for_writes(cluster, value)
    cluster.wait_until_replicated()
    wait_for_writes(cluster)  # A later batch shows that the corrupt one was synced.
    cluster.wait_until_replicated()

    server.kill()
    for path in server.list_log_files():
        if damage == "corrupt":
            path.write_bytes(path.read_bytes().replace(value.encode(), b"x" * len(value)))
        else:
            path.unlink()
    for path, content in old_files.items() if damage == "old" else []:
        path.write_bytes(content)
    server.start()
    cluster.wait_until_replicated()

    assert all("recovering because" in node.read_log() for node in server.nodes)
    assert (damage == "corrupt") == any(server.directory.glob("quarantine-*"))
    load.finish()


def test_start_with_every_log_unmounted_destroys_no_write(cluster):
    shard = cluster.shards[0]
    primary = shard.wait_for_primary()
    key = make_key(0, "seat")
    primary.execute("SET", key, "sold")
    for server in cluster.servers:
        server.kill()
    log_files = {
        path: path.read_bytes() for server in cluster.servers for path in server.list_log_files()
    }
    for path in log_files:
        path.unlink()
    for server in cluster.servers:
        server.start()
    assert all("has lost data" in node.read_log() for node in shard.nodes)
    time.sleep(1)  # The nodes consult each other.

    for server in cluster.servers:
        server.terminate()
        for path in server.list_log_files():
            path.unlink()
    for path, content in log_files.items():
        path.write_bytes(content)
    for server in cluster.servers:
        server.start()
    for stopped_shard in cluster.shards:
        survivor = primary if stopped_shard is shard else stopped_shard.nodes[0]
        command = ["slotkv", "shard", "recover", "--fenced", "--node", survivor.address]
        result = run_program(*command, check=stopped_shard is cluster.shards[-1])
        assert result.returncode == 0 or "refuses reads and writes" in result.stderr
    run_program("slotkv", "cluster", "recover", "--seed", primary.address)

    assert shard.wait_for_primary().execute("GET", key) == "sold"


def test_start_with_every_data_directory_unmounted_destroys_no_write(cluster):
    key = make_key(0, "seat")
    cluster.execute("SET", key, "sold")
    for server in cluster.servers:
        server.kill()
    for node in cluster.nodes:
        node.save_disk()
        node.wipe_disk()
    for server in cluster.servers:
        server.start()
        server.terminate()

    for node in cluster.nodes:
        node.restore_disk()
    for server in cluster.servers:
        server.start()

    assert cluster.execute("GET", key) == "sold"


@pytest.mark.parametrize("is_empty", [False, True], ids=["old", "empty"])
def test_nodes_recover_from_peers_with_lost_directories_beside_a_current_log(
    cluster, load, is_empty
):
    server = find_primary_server(cluster)
    server.pause()
    for node in server.nodes:
        node.save_disk()
    server.resume()
    server.terminate()  # Moves the entries out of the log, so that the copies lack them.
    server.start()
    wait_for_writes(cluster)
    cluster.wait_until_replicated()

    server.kill()
    for node in server.nodes:
        node.wipe_disk() if is_empty else node.restore_disk()
    server.start()
    cluster.wait_until_replicated()

    assert is_empty or all("has lost data" in node.read_log() for node in server.nodes)
    load.finish()


def test_stopped_host_needs_no_log(cluster, load):
    server = find_primary_server(cluster)
    server.nodes[0].agent.terminate()
    shutil.rmtree(server.directory)
    server.start()
    cluster.wait_until_replicated()

    assert_no_recovery(server.nodes)
    load.finish()


def test_cluster_restart_replaces_each_server_without_a_failed_operation(cluster, load):
    old_ids = {get_node_state(node)["server_id"] for node in cluster.nodes}

    run_restart(cluster)

    new_ids = {get_node_state(node)["server_id"] for node in cluster.nodes}
    assert len(new_ids - old_ids) == len(old_ids) == 3
    assert load.finish().onsale_totals["failed_operations"] == 0


def test_slow_scripts_of_one_shard_cause_no_election_in_another(start_fault_cluster):
    # Each server has two primaries.
    cluster = start_fault_cluster(LOG_SETTINGS, shard_count=6, server_count=1)
    shard = cluster.shards[0]
    primary = shard.wait_for_primary()
    assert sum(other.wait_for_primary().server is primary.server for other in cluster.shards) == 2
    primary.execute("CONFIG", "SET", "script-timeout-ms", 150)
    terms = list_terms(cluster)

    with primary.connect() as client:
        scripts = [["EVAL", SLOW_SCRIPT, 1, make_key(shard.get_slots()[0])]] * 20
        assert all(isinstance(reply, ReplyError) for reply in client.execute_pipeline(scripts))

    wait_for_writes(cluster)
    assert list_terms(cluster)[1:] == terms[1:]

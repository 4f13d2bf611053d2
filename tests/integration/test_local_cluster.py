"""`slotkv local start` and `slotkv local stop`."""

import shutil
import signal
import socket
import subprocess

import pytest

from harness import run_program, wait_until
from harness.operations import get_node_state
from harness.process import find_process_ids


def run_local(action, directory, *arguments):
    return run_program("slotkv", "local", action, "--dir", directory, *arguments, check=False)


def stop_cluster(cluster):
    running_nodes = [node for node in cluster.nodes if node.is_running()]
    running_agents = [agent for agent in cluster.agents if agent.is_running()]
    result = run_local("stop", cluster.directory)
    assert result.stdout.startswith(f"Stopped {len(running_nodes)} nodes"), result.stderr
    for process in running_nodes + running_agents:
        assert not process.is_running()
        process.wait_for_exit()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.mark.sanitize
def test_start_reopens_a_stopped_cluster_with_its_data_and_password(start_cluster):
    cluster = start_cluster(2, password="secret")
    cluster.execute("SET", "seat", "sold")
    stop_cluster(cluster)

    cluster.run_local_start("--", "--maxmemory=3gb")
    roles = sorted(get_node_state(node)["role"] for node in cluster.nodes)
    assert roles == ["primary"] * 2 + ["replica"] * 4
    assert cluster.execute("GET", "seat") == "sold"
    assert cluster.nodes[-1].execute("CONFIG", "GET", "maxmemory") == ["maxmemory", str(3 << 30)]


def test_start_restarts_only_the_nodes_that_are_down(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    cluster.nodes[0].kill()
    cluster.nodes[0].wipe_disk()

    cluster.run_local_start()
    assert all(get_node_state(node)["process_id"] == node.pid for node in cluster.nodes)
    assert cluster.nodes[0].execute("GET", "seat") == "sold"


def test_start_finishes_after_an_interruption_between_configuration_files(start_cluster):
    cluster = start_cluster(1)
    config_text = cluster.nodes[0].config_path.read_text()
    for node in cluster.nodes:
        node.kill()
        shutil.rmtree(node.directory)
    for agent in cluster.agents:
        agent.kill()
        shutil.rmtree(agent.directory)
    cluster.nodes[0].directory.mkdir()
    cluster.nodes[0].config_path.write_text(config_text)

    arguments = ["--shards", 1, "--base-port", cluster.nodes[0].port]
    cluster.run_local_start(*arguments, "--", "--marker-dir", cluster.marker_directory)
    assert cluster.execute("SET", "seat", "sold") == "OK"


def test_stop_ignores_a_recycled_process_id(start_cluster):
    cluster = start_cluster(1)
    cluster.nodes[0].kill()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        cluster.nodes[0].pid_path.write_text(f"{unrelated_process.pid}\n")
        cluster.agents[0].kill()
        cluster.agents[0].pid_path.write_text(f"{unrelated_process.pid}\n")
        stop_cluster(cluster)
    assert unrelated_process.returncode == 0


@pytest.mark.parametrize("shard_count", [1, 2], ids=["dedicated", "shared"])
def test_busy_port_is_named_and_nothing_stays_running(reserve_ports, tmp_path, shard_count):
    ports = reserve_ports(3 * shard_count)
    with socket.create_server(("127.0.0.1", ports[1])):
        result = run_local("start", tmp_path, "--shards", shard_count, "--base-port", ports[0])
    assert result.returncode == 1
    assert f"port {ports[1]} exited" in result.stderr
    assert "in use" in result.stderr
    assert not any(map(is_listening, ports))
    assert find_process_ids(tmp_path) == []
    assert list(tmp_path.iterdir()) == []


def test_start_does_not_adopt_another_cluster_on_its_ports(shard, tmp_path):
    result = run_local("start", tmp_path, "--shards", 1, "--base-port", shard.nodes[0].port)
    assert result.returncode == 1
    assert "in use" in result.stderr
    assert all(node.is_running() for node in shard.nodes)


def test_failed_reopening_keeps_data_and_configuration(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    stop_cluster(cluster)

    for arguments, expected_text in [
        (["--", "--maxmemory", "large"], "maxmemory"),
        (["--", "--unknown-flag", "1"], "unknown-flag"),
        (["--", "--port", "1"], "--base-port"),
        (["--shards", 2], "already holds 3 nodes"),
        (["--hosts", 0], "already holds a cluster with 3 hosts"),
        (["--", "--agent-dir", cluster.directory], "--hosts"),
    ]:
        result = run_local("start", cluster.directory, *arguments)
        assert result.returncode == 1
        assert expected_text in result.stderr
    cluster.run_local_start()
    assert cluster.execute("GET", "seat") == "sold"


@pytest.mark.parametrize(("host_count", "expected_count"), [(None, 3), (4, 4), (6, 6)])
def test_hosts_separate_the_members_and_share_the_primaries(
    start_cluster, host_count, expected_count
):
    cluster = start_cluster(expected_count, host_count=host_count)
    assert [len(agent.nodes) for agent in cluster.agents] == [3] * expected_count
    assert all(len({node.agent for node in shard.nodes}) == 3 for shard in cluster.shards)
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    assert primaries == cluster.nodes[:expected_count]
    assert {node.agent for node in primaries} == set(cluster.agents)
    cluster.agents[0].pause()
    stop_cluster(cluster)
    assert find_process_ids(cluster.directory) == []


def test_servers_of_all_hosts_hold_the_same_shards_and_reopen(start_cluster):
    cluster = start_cluster(6, server_count=2)
    shard_indexes = {node: i for i, shard in enumerate(cluster.shards) for node in shard.nodes}
    primaries = {shard.wait_for_primary() for shard in cluster.shards}
    for index, server in enumerate(cluster.servers):
        first_index = index % 2 * 3
        assert sorted(map(shard_indexes.get, server.nodes)) == [first_index + i for i in range(3)]
        assert len(primaries.intersection(server.nodes)) == 1
    cluster.execute("SET", "seat", "sold")
    cluster.servers[0].kill()
    cluster.agents[1].terminate()

    cluster.run_local_start()

    assert len(find_process_ids(cluster.directory)) == 6 + 3
    assert cluster.execute("GET", "seat") == "sold"


@pytest.mark.parametrize("host_count", [1, 2, 4])
def test_impossible_host_count_is_refused(reserve_ports, tmp_path, host_count):
    flags = ["--shards", 1, "--base-port", reserve_ports(3)[0], "--hosts", host_count]
    result = run_local("start", tmp_path, *flags)
    assert f"--hosts {host_count} is neither 0 nor from 3 to 3" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_cluster_without_agents_reopens_without_them(start_cluster):
    cluster = start_cluster(1, host_count=0)
    stop_cluster(cluster)
    cluster.run_local_start()
    assert len(find_process_ids(cluster.directory)) == 3

    cluster.run_local_start("--hosts", 3)
    assert len(find_process_ids(cluster.directory)) == 6


def test_killed_nodes_and_agents_stay_down_until_started(start_cluster):
    cluster = start_cluster(2)
    agent = cluster.agents[0]
    killed_node, surviving_node = agent.nodes
    wait_until(lambda: agent.read_log().count("adopted") == 2, "the agent has adopted its nodes")
    killed_node.kill()
    wait_until(lambda: f"port {killed_node.port} exited" in agent.read_log(), "the exit is logged")
    agent.send_signal(signal.SIGUSR2)
    wait_until(lambda: agent.read_log().count("adopted") == 3, "the agent has restarted")
    agent.restart()
    wait_until(lambda: agent.read_log().count("adopted") == 4, "the new agent has started")
    assert not is_listening(killed_node.port)
    killed_node.start()
    wait_until(lambda: agent.read_log().count("adopted") == 5, "the agent has adopted the node")

    agent.kill()
    killed_node.kill()
    cluster.run_local_start()
    assert killed_node.is_running()
    assert agent.is_running()
    assert surviving_node.is_running()


def test_failed_start_keeps_the_nodes_that_a_new_agent_adopted(start_cluster):
    cluster = start_cluster(2)
    killed_node = cluster.nodes[0]
    killed_node.agent.kill()
    killed_node.kill()
    process_ids = find_process_ids(cluster.directory)
    with socket.create_server(("127.0.0.1", killed_node.port)):
        assert "in use" in run_local("start", cluster.directory).stderr
    assert find_process_ids(cluster.directory) == process_ids


def test_stop_of_a_copied_directory_leaves_the_original_running(start_cluster, tmp_path):
    cluster = start_cluster(1)
    ignored_files = shutil.ignore_patterns("data", "*.sock")
    shutil.copytree(cluster.directory, tmp_path / "copy", ignore=ignored_files)
    assert run_local("stop", tmp_path / "copy").stdout.startswith("Stopped 0 nodes")
    assert all(process.is_running() for process in cluster.nodes + cluster.agents)

"""`slotkv local start` and `slotkv local stop`."""

import shutil
import socket
import subprocess

import pytest

from harness import run_program
from harness.operations import get_node_state


def run_local(action, directory, *arguments):
    return run_program("slotkv", "local", action, "--dir", directory, *arguments, check=False)


def stop_cluster(cluster):
    running_nodes = [node for node in cluster.nodes if node.is_running()]
    result = run_local("stop", cluster.directory)
    assert result.stdout.startswith(f"Stopped {len(running_nodes)} nodes"), result.stderr
    for node in running_nodes:
        assert not node.is_running()
        node.wait_for_exit()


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
        stop_cluster(cluster)
    assert unrelated_process.returncode == 0


def test_busy_port_is_named_and_nothing_stays_running(reserve_ports, tmp_path):
    ports = reserve_ports(3)
    with socket.create_server(("127.0.0.1", ports[1])):
        result = run_local("start", tmp_path, "--shards", 1, "--base-port", ports[0])
    assert result.returncode == 1
    assert f"port {ports[1]} exited" in result.stderr
    assert "in use" in result.stderr
    assert not any(map(is_listening, ports))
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
    ]:
        result = run_local("start", cluster.directory, *arguments)
        assert result.returncode == 1
        assert expected_text in result.stderr
    cluster.run_local_start()
    assert cluster.execute("GET", "seat") == "sold"

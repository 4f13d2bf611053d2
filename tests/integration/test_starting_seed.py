"""`slotkv` waits for a node that is starting."""

import socket
from concurrent.futures import ThreadPoolExecutor

from harness import run_program
from harness.operations import get_node_state, get_shard_values, run_operation
from harness.ports import HOST


def test_backup_waits_for_a_seed_that_closes_its_first_connection(start_cluster, tmp_path):
    node = start_cluster(1).shards[0].get_replicas()[0]
    node.terminate()
    command = ["slotkv", "backup", "--seed", node.address, "--dir", tmp_path]

    with ThreadPoolExecutor() as executor:
        # A node does this if it finishes its load right after it has accepted the connection.
        with socket.create_server((HOST, node.port)) as listener:
            backup = executor.submit(run_program, *command)
            listener.settimeout(30)
            connection, _ = listener.accept()
        connection.close()
        node.start()

    assert "The backup is complete" in backup.result().stdout


def test_commands_wait_for_a_current_map_after_all_nodes_restart(start_cluster):
    cluster = start_cluster(1)
    seed = cluster.shards[0].get_replicas()[0]
    new_nodes = cluster.start_spare_nodes(3)
    seed.kill()
    run_operation(cluster, "add-shard", *(node.address for node in new_nodes))
    shard_id = get_node_state(new_nodes[0])["shard_id"]
    other_nodes = [node for node in cluster.nodes if node is not seed]
    for node in other_nodes:
        node.kill()
    seed.start()

    def run_command(name, *arguments, check=True):
        command = ["slotkv", "cluster", name, "--seed", seed.address, *arguments]
        return run_program(*command, check=check)

    for arguments in (
        ["remove-shard", shard_id],
        ["failover", "--to", new_nodes[0].address],
        ["undrain", "--host", new_nodes[0].address],
    ):
        assert "is not serving" in run_command(*arguments, "--timeout", 0, check=False).stderr

    with ThreadPoolExecutor() as executor:
        removal = executor.submit(run_command, "remove-shard", shard_id)
        for node in other_nodes:
            node.start()
    assert "is removed" in removal.result().stdout
    assert get_shard_values(cluster, "slots") == ["0-16383"]

"""`slotkv` waits for a node that is starting."""

import socket
from concurrent.futures import ThreadPoolExecutor

from harness import run_program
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

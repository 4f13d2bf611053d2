"""A shard is removed between two of the CLI's reads of the cluster map."""

import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count
from select import select

from harness import run_program
from harness.encoding import encode_varints
from harness.node import Node
from harness.operations import get_node_state, run_operation


def encode_removal_reply(cluster_id: str, shard_id: str) -> bytes:
    """Encodes a reply to GETMAP, in format version 1, with only the tombstone of `shard_id`."""
    encoded = encode_varints(1, int(cluster_id[:16], 16), 0, 1, int(shard_id[:16], 16), 0)
    return b"$%d\r\n%s\r\n" % (len(encoded), encoded)


@contextmanager
def relay_with_map_change(node: Node, map_reply: bytes, first_index: int) -> Iterator[str]:
    """Yields an address of `node` that answers GETMAP with `map_reply` from `first_index` on."""
    request_indexes = count()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", node.port)) as upstream, suppress(OSError):
                receivers = {self.request: upstream, upstream: self.request}
                while data := (sender := select(list(receivers), [], [])[0][0]).recv(65536):
                    if b"GETMAP" in data and next(request_indexes) >= first_index:
                        sender.sendall(map_reply)
                    else:
                        receivers[sender].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_rebalance_fails_cleanly_if_any_read_of_the_map_removes_a_shard(start_cluster):
    cluster = start_cluster(1)
    seed = cluster.shards[0].wait_for_primary()
    new_nodes = cluster.start_spare_nodes(3)
    run_operation(cluster, "add-shard", *(node.address for node in new_nodes))
    state = get_node_state(new_nodes[0])
    removal_reply = encode_removal_reply(state["cluster_id"], state["shard_id"])

    errors = []
    for read_index in range(1, 10):
        with relay_with_map_change(seed, removal_reply, read_index) as address:
            arguments = ["rebalance", "--dry-run", "--seed", address]
            result = run_program("slotkv", "cluster", *arguments, check=False)
        assert result.returncode in (0, 1)
        errors.append(result.stderr)

    assert any("the cluster has no shard" in error for error in errors)

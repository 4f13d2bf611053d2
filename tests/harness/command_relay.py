"""A TCP relay that lets a test act just before a program's command reaches its server."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator

from harness.ports import HOST


@contextlib.contextmanager
def run_relay(port: int, keyword: str, callback: Callable[[], object]) -> Iterator[str]:
    """Yields a URL for the server at `port`. `callback` precedes the first argument `keyword`."""
    pending_callbacks = [callback]

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection((HOST, port)) as server:
                peers = {self.request: server, server: self.request}
                while True:
                    sender = select.select(list(peers), [], [])[0][0]
                    if not (data := sender.recv(65536)):
                        return
                    if pending_callbacks and f"\r\n{keyword}\r\n".encode() in data:
                        pending_callbacks.pop()()
                    peers[sender].sendall(data)

    with socketserver.ThreadingTCPServer((HOST, 0), Handler) as relay:
        relay.daemon_threads = True
        threading.Thread(target=relay.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"redis://{HOST}:{relay.server_address[1]}"
        finally:
            relay.shutdown()
    assert not pending_callbacks, f"no command had the argument {keyword}"

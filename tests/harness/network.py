"""Cuts and delays the links between nodes, without privileges.

fault_injection.cpp redirects each connection that a server opens to a loopback address that
encodes the server's own port. A proxy listens there for every destination, so it knows both ends
of each connection. Client connections bypass the proxies.
"""

import asyncio
import functools
import threading
from collections import defaultdict
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from harness.node import Node
from harness.ports import HOST

CHUNK_BYTES = 256 * 1024
POLL_INTERVAL_SECONDS = 0.01


@dataclass
class LinkState:
    """The conditions of the traffic from one node to another."""

    is_cut: bool = False
    delay_seconds: float = 0


class PeerNetwork:
    """A cut link is silent. Like TCP, it delivers its data after healing if the sender lives."""

    def __init__(self) -> None:
        self._links: defaultdict[tuple[Node, Node], LinkState] = defaultdict(LinkState)
        self._listeners: dict[tuple[Node, Node], asyncio.Server] = {}
        self._connections: set[asyncio.Task[None]] = set()
        self._senders_by_stream: dict[asyncio.StreamWriter, Node] = {}
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def add_links(self, nodes: Sequence[Node]) -> None:
        """Starts the missing proxies between all pairs of `nodes`."""
        self._run_coroutine(self._start_listeners(nodes))

    def cut_links(self, senders: Iterable[Node], receivers: Sequence[Node]) -> None:
        """Stops the traffic from `senders` to `receivers`, in that direction only."""
        for sender in senders:
            for receiver in receivers:
                self._links[sender, receiver].is_cut = True

    def isolate_nodes(self, *nodes: Node) -> None:
        """Cuts both directions between `nodes` and all other nodes."""
        for sender, receiver in self._listeners:
            if (sender in nodes) != (receiver in nodes):
                self._links[sender, receiver].is_cut = True

    def reset_links(self, sender: Node) -> None:
        """Closes the far ends of the connections of `sender`. If isolated, it does not notice."""
        self._run_coroutine(self._abort_streams(sender))

    def delay_links(
        self, senders: Iterable[Node], receivers: Sequence[Node], delay_seconds: float
    ) -> None:
        """Holds each chunk for `delay_seconds`, which also limits the bandwidth."""
        for sender in senders:
            for receiver in receivers:
                self._links[sender, receiver].delay_seconds = delay_seconds

    def heal_links(self) -> None:
        self._links.clear()

    def heal_links_among(self, nodes: Sequence[Node]) -> None:
        for sender in nodes:
            for receiver in nodes:
                self._links.pop((sender, receiver), None)

    def close(self) -> None:
        self._run_coroutine(self._stop_proxies())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_coroutine(self, coroutine: Coroutine[None, None, None]) -> None:
        asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start_listeners(self, nodes: Sequence[Node]) -> None:
        for source in nodes:
            proxy_host = f"127.1.{source.port // 256}.{source.port % 256}"
            for target in nodes:
                if (source, target) not in self._listeners:
                    accept = functools.partial(self._accept_connection, source, target)
                    self._listeners[source, target] = await asyncio.start_server(
                        accept, proxy_host, target.peer_port
                    )

    async def _abort_streams(self, sender: Node) -> None:
        for writer, stream_sender in self._senders_by_stream.items():
            if stream_sender is sender:
                writer.transport.abort()

    async def _stop_proxies(self) -> None:
        for listener in self._listeners.values():
            listener.close()
        for connection in self._connections:
            connection.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    def _accept_connection(
        self, source: Node, target: Node, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task = self._loop.create_task(self._proxy_connection(source, target, reader, writer))
        self._connections.add(task)
        task.add_done_callback(self._connections.discard)

    async def _proxy_connection(
        self, source: Node, target: Node, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            with suppress(OSError):
                await self._wait_for_link(source, target)
                target_reader, target_writer = await asyncio.open_connection(HOST, target.peer_port)
                await asyncio.gather(
                    self._forward_stream(source, target, reader, target_writer),
                    self._forward_stream(target, source, target_reader, writer),
                )
        finally:
            writer.close()

    async def _forward_stream(
        self,
        sender: Node,
        receiver: Node,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self._senders_by_stream[writer] = sender
        try:
            with suppress(OSError):
                while chunk := await reader.read(CHUNK_BYTES):
                    await self._wait_for_link(sender, receiver)
                    writer.write(chunk)
                    await writer.drain()
            # A cut link also hides the end of the stream.
            with suppress(OSError):
                await self._wait_for_link(sender, receiver)
        finally:
            del self._senders_by_stream[writer]
            writer.close()

    async def _wait_for_link(self, sender: Node, receiver: Node) -> None:
        """Waits out a delay or a cut. Raises ConnectionError if `sender` exits meanwhile."""
        exit_count = sender.exit_count
        if delay_seconds := self._links[sender, receiver].delay_seconds:
            await asyncio.sleep(delay_seconds)
        while self._links[sender, receiver].is_cut:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if sender.exit_count != exit_count:
            raise ConnectionError(f"{sender} exited with data in flight")

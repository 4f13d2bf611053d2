"""One recorder thread's slot map and connections."""

import contextlib
import functools
import random
import ssl
import uuid
from dataclasses import dataclass

from checker.resp import Client, ReplyError
from checker.slots import SLOT_COUNT

SEED_TIMEOUT_SECONDS = 30
MAP_REFRESH_TIMEOUT_SECONDS = 0.5


@dataclass(frozen=True)
class Credentials:
    password: str | None = None
    tls_context: ssl.SSLContext | None = None

    def open_client(self, address: str, timeout: float) -> Client:
        return Client(
            address, password=self.password, timeout=timeout, tls_context=self.tls_context
        )


@dataclass(frozen=True)
class ShardAddresses:
    primary: str
    replicas: tuple[str, ...]


@dataclass
class Session:
    client: Client
    replica_session: str | None  # A unique ID if the connection is READONLY.

    @functools.cached_property
    def shard_id(self) -> str:
        """Valid once the node has served a request: one with an empty disk has no shard yet."""
        return str(self.client.execute("CLUSTER", "MYSHARDID"))


class Router:
    """The slot map stays stale until refresh_map is called. Not thread-safe."""

    def __init__(self, seed_address: str, credentials: Credentials, timeout: float) -> None:
        self._credentials = credentials
        self._timeout = timeout
        self._known_addresses = {seed_address}
        self._ranges: list[tuple[range, ShardAddresses]] = []
        self._sessions: dict[tuple[str, bool], Session] = {}
        with credentials.open_client(seed_address, SEED_TIMEOUT_SECONDS) as client:
            self._fetch_map(client)

    def refresh_map(self) -> None:
        """Asks one random node, and keeps the old map if that fails."""
        address = random.choice(sorted(self._known_addresses))
        with (
            contextlib.suppress(OSError, ReplyError),
            self._credentials.open_client(address, MAP_REFRESH_TIMEOUT_SECONDS) as client,
        ):
            self._fetch_map(client)

    def get_shard(self, slot: int) -> ShardAddresses:
        return next(shard for slots, shard in self._ranges if slot in slots)

    def connect(self, address: str) -> Client:
        """Opens a connection that the caller owns."""
        return self._credentials.open_client(address, self._timeout)

    def open_session(self, address: str, *, readonly: bool = False) -> Session:
        """Returns the open session to `address`, or connects. Raises OSError or ReplyError."""
        if (address, readonly) not in self._sessions:
            client = self.connect(address)
            client.execute("READONLY" if readonly else "READWRITE")
            replica_session = uuid.uuid4().hex if readonly else None
            self._sessions[address, readonly] = Session(client, replica_session)
        return self._sessions[address, readonly]

    def close_sessions(self, address: str) -> None:
        for readonly in (False, True):
            if session := self._sessions.pop((address, readonly), None):
                session.client.close()

    def _fetch_map(self, client: Client) -> None:
        ranges = []
        for first_slot, last_slot, *nodes in client.execute("CLUSTER", "SLOTS"):
            primary, *replicas = (f"{host}:{port}" for host, port, *_ in nodes)
            shard = ShardAddresses(primary, tuple(replicas))
            ranges.append((range(first_slot, last_slot + 1), shard))
            self._known_addresses.update([primary, *replicas])
        slot_count = sum(len(slots) for slots, _ in ranges)
        if slot_count != SLOT_COUNT:
            raise ReplyError(f"CLUSTERDOWN {client.address} knows owners of {slot_count} slots")
        self._ranges = ranges

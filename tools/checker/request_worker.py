"""Sends requests one at a time and records each attempt as an operation."""

import itertools
import random
import threading
import time
from collections.abc import Sequence

from checker.history import Access, HistoryWriter, Operation
from checker.registers import MsetRequest, Request, list_register_keys, parse_register_values
from checker.resp import Client, ReplyError
from checker.routing import Router
from checker.slots import compute_slot
from checker.workload import Workload

PROXY_SHARE = 0.8
MSET_SHARE = 0.05
RETRY_INTERVAL_SECONDS = 0.05
FINAL_READ_TIMEOUT_SECONDS = 60


class RequestWorker:
    def __init__(
        self, name: str, router: Router, writer: HistoryWriter, proxy_addresses: Sequence[str] = ()
    ) -> None:
        self._proxy_addresses = proxy_addresses
        self._operation_ids = (f"{name}-{index}" for index in itertools.count())
        self._router = router
        self._writer = writer
        self._mset: MsetRequest | None = None

    def run_workload(
        self, workload: Workload, generator: random.Random, rate: float, stop_event: threading.Event
    ) -> None:
        """Sends at most `rate` requests per second until `stop_event` is set."""
        next_send_time = time.monotonic()
        while not stop_event.wait(next_send_time - time.monotonic()):
            next_send_time = time.monotonic() + generator.expovariate(rate)
            if self._proxy_addresses and generator.random() < PROXY_SHARE:
                self._send_proxy_request(workload, generator)
                continue
            request = workload.generate_request(generator, self._router)
            shard = self._router.get_shard(compute_slot(request.registers[0]))
            # Some writes, and some reads without READONLY, deliberately go to replicas.
            readonly = generator.random() < (0.03 if request.writes else 0.6)
            use_replica = shard.replicas and (readonly or generator.random() < 0.02)
            address = generator.choice(shard.replicas) if use_replica else shard.primary
            self._send_request(request, address, readonly)

    def read_final_state(self, request: Request) -> Operation:
        """Sends a read of one shard to its primary, which exposes a lost last write."""
        registers = request.registers
        deadline = time.monotonic() + FINAL_READ_TIMEOUT_SECONDS
        while True:
            address = self._router.get_shard(compute_slot(registers[0])).primary
            operation = self._send_request(request, address, readonly=False)
            if operation.outcome == "ok":
                return operation
            if time.monotonic() > deadline:
                raise TimeoutError(f"the final read of {registers[0]} failed: {operation.error}")
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _send_proxy_request(self, workload: Workload, generator: random.Random) -> None:
        address = generator.choice(self._proxy_addresses)
        readonly = generator.random() < 0.6
        if generator.random() < MSET_SHARE:
            if self._mset is None:
                name = next(self._operation_ids)
                self._mset = MsetRequest(workload.create_mset_registers(generator, name))
            request: Request = self._mset
            operation = self._send_request(request, address, readonly)
            if operation.outcome == "unknown":  # So is the version that the next MSET replaces.
                self._mset = None
        else:
            request = workload.generate_proxy_request(generator, self._router)
            operation = self._send_request(request, address, readonly)
        # A replica is likeliest to lack the write now.
        if readonly and any(access.is_write for access in operation.accesses):
            registers = request.registers[-generator.randint(1, len(request.registers)) :]
            read = Request(registers, is_transaction=request.is_transaction)
            self._send_request(read, address, readonly)

    def _send_request(self, request: Request, address: str, readonly: bool) -> Operation:
        operation = Operation(next(self._operation_ids), time.time(), 0, request.list_accesses())
        operation.address = address
        operation.is_script = request.script_form is not None
        operation.is_proxied = address in self._proxy_addresses
        operation.has_dependent_writes = request.has_dependent_writes
        shards = {self._router.get_shard(compute_slot(name)) for name in request.registers}
        operation.is_cross_shard = len(shards) > 1
        try:
            self._execute_request(request, operation, readonly)
        except ReplyError as error:
            operation.outcome = "unknown" if error.code == "UNKNOWN" else "refused"
            operation.error = str(error)
        except OSError as error:
            operation.outcome = "unknown"
            operation.error = f"{type(error).__name__} {error}"
            self._router.close_sessions(address)
        operation.end_time = time.time()
        self._writer.write_record(operation)
        if operation.error is not None and not request.rolls_back:
            self._router.refresh_map()
        return operation

    def _execute_request(self, request: Request, operation: Operation, readonly: bool) -> None:
        session = self._router.open_session(operation.address, readonly=readonly)
        operation.replica_session = session.replica_session
        commands = request.build_commands(operation.id)
        if request.uses_watch and not readonly:  # A replica could return a stale version.
            _watch_register(session.client, operation.accesses[0])
        if request.watched_register is not None and not readonly:
            operation.accesses.append(
                _watch_unused_register(session.client, request.watched_register)
            )
        operation.start_time = time.time()
        reply = session.client.execute_pipeline(commands)[-1]
        if isinstance(reply, ReplyError):
            raise reply
        if reply is None:  # A watched key has changed.
            operation.outcome = "refused"
            return
        if not operation.is_proxied:
            operation.shard_id = session.shard_id
        request.parse_reply(reply, operation)


def _watch_register(client: Client, access: Access) -> None:
    version_key = list_register_keys(access.register)[0]
    client.execute("WATCH", version_key)
    access.watched_version = int(client.execute("GET", version_key) or 0)


def _watch_unused_register(client: Client, register: str) -> Access:
    """Returns the state that `register` must still have when the next EXEC succeeds."""
    access = Access(register)
    client.execute("WATCH", *list_register_keys(register))
    parse_register_values(client.execute("MGET", *list_register_keys(register)), access)
    return access

"""Moves slots back and forth between two shards with migrations and imports, and records both.

An import is recorded as one operation that writes version 1 of many new registers. The checks for
transactions then also prove that it is atomic, and that a rolled-back import leaves nothing.
"""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable

from checker.history import Access, HistoryWriter, Operation, SlotMove
from checker.registers import Write, build_write_commands
from checker.resp import Client, ReplyError, convert_to_dict, get_error_code
from checker.routing import Router
from checker.slots import SLOT_COUNT, make_key
from checker.workload import MOVING_SLOTS, Workload

# Each of the two shards is identified by a slot that never moves.
ANCHOR_SLOTS = (MOVING_SLOTS.stop, SLOT_COUNT - 1)
SLOT_RANGE_ARGUMENTS = ("SLOTSRANGE", MOVING_SLOTS[0], MOVING_SLOTS[-1])
TERMINAL_MIGRATION_STATES = {"success", "failed", "cancelled"}
REGISTERS_PER_IMPORT = 20
POLL_INTERVAL_SECONDS = 0.02
TRANSFER_INTERVAL_SECONDS = 0.2
TRANSFER_TIMEOUT_SECONDS = 120


class TransferWorker:
    def __init__(
        self, name: str, router: Router, writer: HistoryWriter, workload: Workload
    ) -> None:
        self._job_ids = (f"{name}-{index}" for index in itertools.count())
        self._router = router
        self._writer = writer
        self._workload = workload
        if len({router.get_shard(slot) for slot in ANCHOR_SLOTS}) == 1:
            raise ValueError(f"transfers need slots {ANCHOR_SLOTS} to be on different shards")

    def run_transfers(self, generator: random.Random, stop_event: threading.Event) -> None:
        for source_slot, target_slot in itertools.cycle([ANCHOR_SLOTS, ANCHOR_SLOTS[::-1]]):
            if stop_event.wait(generator.uniform(0, 2 * TRANSFER_INTERVAL_SECONDS)):
                return
            move = SlotMove(time.time(), 0, MOVING_SLOTS[0], MOVING_SLOTS[-1], target_shard_id="")
            try:
                self._run_transfer(move, source_slot, target_slot, generator)
            finally:
                # The slots may have moved even if the transfer timed out.
                move.end_time = time.time()
                self._writer.write_record(move)

    def _run_transfer(
        self, move: SlotMove, source_slot: int, target_slot: int, generator: random.Random
    ) -> None:
        """Runs a migration, an import, or an import into migrating slots, until it has ended."""
        method = generator.choice(["migration", "import", "both"])
        operation = None if method == "migration" else self._create_import(generator)
        with contextlib.suppress(OSError, ReplyError), self._connect(target_slot) as target:
            move.target_shard_id = target.execute("CLUSTER", "MYSHARDID")
            if method != "import":
                target_id = target.execute("CLUSTER", "MYID")
                with self._connect(source_slot) as source:
                    source.execute(
                        "CLUSTER", "MIGRATESLOTS", *SLOT_RANGE_ARGUMENTS, "NODE", target_id
                    )
            if operation is not None:
                self._run_import(target, operation, commits=generator.random() < 0.8)
        if operation is not None:
            self._retry_until(lambda: self._resolve_import(operation, target_slot))
            operation.end_time = time.time()
            self._writer.write_record(operation)
        self._retry_until(lambda: all(map(self._are_migrations_finished, ANCHOR_SLOTS)))

    def _create_import(self, generator: random.Random) -> Operation:
        job_id = next(self._job_ids)
        slots = generator.sample(MOVING_SLOTS, REGISTERS_PER_IMPORT)
        registers = [make_key(slot, f"{self._workload.key_prefix}:{job_id}") for slot in slots]
        self._workload.import_register_groups.append(registers)
        accesses = [Access(register, is_write=True) for register in registers]
        return Operation(job_id, time.time(), 0, accesses, outcome="refused")

    def _run_import(self, target: Client, operation: Operation, commits: bool) -> None:
        target.execute("IMPORT", "BEGIN", operation.id, *SLOT_RANGE_ARGUMENTS)
        commands = [
            command
            for access in operation.accesses
            for command in build_write_commands(access.register, Write("keep"), operation.id)
        ]
        replies = target.execute_pipeline(
            [
                ["IMPORT", "APPLY", operation.id, "recorder", sequence, *command]
                for sequence, command in enumerate(commands, start=1)
            ]
        )
        if commits and not any(map(get_error_code, replies)):
            operation.start_time, operation.outcome = time.time(), "unknown"
            target.execute("IMPORT", "COMMIT", operation.id, len(commands))
            operation.outcome = "ok"

    def _resolve_import(self, operation: Operation, target_slot: int) -> bool:
        """Aborts an unfinished import. Returns whether its outcome is known."""
        if operation.outcome == "ok":
            return True
        with self._connect(target_slot) as target:
            target.try_execute("IMPORT", "ABORT", operation.id)
            if operation.outcome == "unknown":
                state = convert_to_dict(target.execute("IMPORT", "STATUS", operation.id))["state"]
                if state in ("committed", "aborted"):
                    operation.outcome = "ok" if state == "committed" else "refused"
        return operation.outcome != "unknown"

    def _are_migrations_finished(self, anchor_slot: int) -> bool:
        """Ignores the migrations of other slots, which another program may start continuously."""
        with self._connect(anchor_slot) as client:
            jobs = client.execute("CLUSTER", "GETSLOTMIGRATIONS")
        return all(
            job["state"] in TERMINAL_MIGRATION_STATES
            for job in map(convert_to_dict, jobs)
            if job["slot_ranges"] == f"{MOVING_SLOTS[0]}-{MOVING_SLOTS[-1]}"
        )

    def _connect(self, anchor_slot: int) -> Client:
        """Connects to a node that proves to be the primary of `anchor_slot` by serving a read."""
        client = self._router.connect(self._router.get_shard(anchor_slot).primary)
        client.execute("EXISTS", make_key(anchor_slot))
        return client

    def _retry_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TRANSFER_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if condition():
                    return
            except (OSError, ReplyError):
                self._router.refresh_map()
            time.sleep(POLL_INTERVAL_SECONDS)
        raise TimeoutError(f"a transfer did not end within {TRANSFER_TIMEOUT_SECONDS} s")

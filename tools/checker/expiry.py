"""Checks that each hold is visible until its deadline, and never afterward."""

import bisect
import math
from collections.abc import Iterator

from checker.history import Access, Operation, Violation
from checker.versions import RegisterVersions, VersionIndex


class ExpiryChecker:
    """`tolerance` bounds the difference, in seconds, between a shard's clock and a recorder's."""

    def __init__(self, operations: list[Operation], index: VersionIndex, tolerance: float) -> None:
        self._operations = [operation for operation in operations if operation.outcome == "ok"]
        self._registers = index.registers
        self._tolerance = tolerance
        self._absence_readers = {
            (access.register, access.version): operation
            for operation in self._operations
            for access in operation.accesses
            if not access.has_hold
        }
        self._acknowledgements = {
            register: _list_acknowledgements(versions)
            for register, versions in index.registers.items()
        }

    def find_violations(self) -> Iterator[Violation]:
        for operation in self._operations:
            for access in operation.accesses:
                yield from self._check_read(operation, access)
                if access.is_write:
                    yield from self._check_write(operation, access)
            yield from self._check_listing(operation)

    def _check_read(self, operation: Operation, access: Access) -> Iterator[Violation]:
        deadlines = self._registers[access.register].deadlines
        if access.version not in deadlines:
            return
        deadline = deadlines[access.version]
        message = f"version {access.version} of {access.register} has deadline={deadline}"
        if deadline is None:
            if access.has_hold:
                yield Violation("hold_revived", message, [operation])
        elif access.has_hold and operation.start_time > deadline + self._tolerance:
            yield Violation("expired_hold_read", message, [operation])
        elif not access.has_hold and operation.end_time < deadline - self._tolerance:
            yield Violation("hold_expired_early", message, [operation])

    def _check_write(self, operation: Operation, access: Access) -> Iterator[Violation]:
        reader = self._absence_readers.get((access.register, access.version))
        keeps_hold = access.new_deadline is not None and not access.creates_hold
        if reader is not None and (access.has_hold or keeps_hold):
            message = f"a write to {access.register} found or renewed a hold that had ended"
            yield Violation("hold_revived", message, [reader, operation])

    def _check_listing(self, operation: Operation) -> Iterator[Violation]:
        for index, access in enumerate(operation.accesses):
            is_listed = access.register in operation.listed_registers
            is_on_listed_shard = index == 0 or not operation.may_span_shards
            is_covered = operation.is_listing_complete and is_on_listed_shard
            if is_listed != access.has_hold and (is_listed or is_covered):
                message = f"{access.register} has is_listed={is_listed}, has_hold={access.has_hold}"
                yield Violation("listing_mismatch", message, [operation])
        for register in operation.listed_registers:
            if not self._is_hold_possible(register, operation):
                yield Violation("expired_hold_listed", f"{register} had no live hold", [operation])

    def _is_hold_possible(self, register: str, operation: Operation) -> bool:
        """Returns whether any version that may be current during `operation` has a live hold."""
        versions = self._registers[register]
        acknowledgements = self._acknowledgements.get(register, [])
        earlier_count = bisect.bisect_left(acknowledgements, (operation.start_time, 0))
        first_version = acknowledgements[earlier_count - 1][1] if earlier_count > 0 else 0
        for version in range(first_version, versions.last_version + 1):
            writer = versions.writers.get(version)
            if writer is not None and writer.start_time > operation.end_time:
                break
            deadline = versions.deadlines.get(version, math.inf)
            if deadline is not None and operation.start_time <= deadline + self._tolerance:
                return True
        return False


def _list_acknowledgements(versions: RegisterVersions) -> list[tuple[float, int]]:
    """Returns the end time and version of each acknowledged write, ordered by time."""
    writers = versions.writers.items()
    return sorted((op.end_time, version) for version, op in writers if op.outcome == "ok")

"""Determines which operation wrote each version of each register.

This finds lost writes, refused writes that were applied, writes applied twice, and transactions
with an unknown outcome that were applied in part.
"""

import bisect
from collections import defaultdict
from dataclasses import dataclass, field

from checker.history import Access, Operation, Violation


@dataclass
class RegisterVersions:
    # A version is missing here only if both its write and the next one had unknown outcomes.
    writers: dict[int, Operation] = field(default_factory=dict)
    # The deadline of each version's hold, or None. Missing if the write had an unknown outcome.
    deadlines: dict[int, float | None] = field(default_factory=lambda: {0: None})
    last_version: int = 0
    versions_by_writer_id: dict[str, int] = field(default_factory=dict)
    unknown_writes: list[Operation] = field(default_factory=list)
    # Each successful access, with the version that it read.
    reads: list[tuple[Operation, int]] = field(default_factory=list)


class VersionIndex:
    def __init__(self, operations: list[Operation]) -> None:
        self.registers: defaultdict[str, RegisterVersions] = defaultdict(RegisterVersions)
        self.violations: list[Violation] = []
        self._operations_by_id = {operation.id: operation for operation in operations}
        # The successful operations that have read a write, by the ID of its writer.
        self._observers: defaultdict[str, list[Operation]] = defaultdict(list)
        for operation in operations:
            for access in operation.accesses:
                self._add_access(operation, access)
        for register in self.registers:
            self._check_unobserved_versions(register)

    def _add_access(self, operation: Operation, access: Access) -> None:
        versions = self.registers[access.register]
        if operation.outcome == "ok":
            versions.reads.append((operation, access.version))
            self._add_observation(operation, access)
            if access.is_write:
                self._assign_writer(access.register, access.version + 1, operation)
                versions.deadlines[access.version + 1] = access.new_deadline
        elif operation.outcome == "unknown" and access.is_write:
            versions.unknown_writes.append(operation)

    def _add_observation(self, reader: Operation, access: Access) -> None:
        if access.watched_version not in (None, access.version):
            message = f"EXEC succeeded although the watched {access.register} had changed"
            self.violations.append(Violation("watch_ignored", message, [reader]))
        expected_elements = [] if access.writer_id is None else [access.writer_id]
        if any(elements != expected_elements for elements in access.collections):
            message = (
                f"{access.register} has {access.collections}, but writer_id={access.writer_id}"
            )
            self.violations.append(Violation("partial_transaction", message, [reader]))
        if access.version == 0 and access.writer_id is None:
            return
        state = f"{access.register} has version={access.version}, writer_id={access.writer_id}"
        writer = self._operations_by_id.get(access.writer_id or "")
        if writer is None or not any(
            write.is_write and write.register == access.register for write in writer.accesses
        ):
            self.violations.append(Violation("unexplained_write", state, [reader]))
            return
        if writer.outcome == "refused":
            self.violations.append(Violation("refused_write_applied", state, [writer, reader]))
        if access.version == 0:
            self.violations.append(Violation("partial_transaction", state, [writer, reader]))
        else:
            self._observers[writer.id].append(reader)
            self._assign_writer(access.register, access.version, writer)

    def _assign_writer(self, register: str, version: int, writer: Operation) -> None:
        versions = self.registers[register]
        versions.last_version = max(versions.last_version, version)
        if (other_writer := versions.writers.setdefault(version, writer)) is not writer:
            message = f"two operations wrote version {version} of {register}"
            self.violations.append(Violation("lost_write", message, [other_writer, writer]))
        other_version = versions.versions_by_writer_id.setdefault(writer.id, version)
        if other_version != version:
            message = f"one operation wrote versions {other_version} and {version} of {register}"
            self.violations.append(Violation("duplicate_write", message, [writer]))

    def _check_unobserved_versions(self, register: str) -> None:
        """Compares the versions that nobody read with the writes that could explain them."""
        versions = self.registers[register]
        unobserved_count = versions.last_version - len(versions.writers)
        candidates = [
            write
            for write in versions.unknown_writes
            if write.id not in versions.versions_by_writer_id
        ]
        if unobserved_count > len(candidates):
            message = f"{unobserved_count} versions of {register} have no known writer"
            self.violations.append(Violation("unexplained_write", message, candidates))
        self._check_applied_writes(register, candidates)

    def _check_applied_writes(self, register: str, candidates: list[Operation]) -> None:
        """Assigns an unobserved version to each of `candidates` that a read had to include.

        The earliest upper bound takes the lowest free version, which is optimal.
        """
        versions = self.registers[register]
        bounded_writes = [
            (read, write)
            for write in candidates
            if (read := self._find_lowest_later_read(versions, write)) is not None
        ]
        if not bounded_writes:
            return
        free_versions = sorted(set(range(1, versions.last_version + 1)) - versions.writers.keys())
        for (reader, max_version), write in sorted(bounded_writes, key=lambda pair: pair[0][1]):
            earlier_version = max(
                (version for other, version in versions.reads if other.end_time < write.start_time),
                default=0,
            )
            index = bisect.bisect_right(free_versions, earlier_version)
            if index < len(free_versions) and free_versions[index] <= max_version:
                del free_versions[index]
            else:
                message = f"version {max_version} of {register} lacks a write of other registers"
                self.violations.append(Violation("partial_transaction", message, [write, reader]))

    def _find_lowest_later_read(
        self, versions: RegisterVersions, write: Operation
    ) -> tuple[Operation, int] | None:
        """Returns the read with the lowest version among those that must include `write`.

        A write with an unknown outcome can commit at any time, so only an observer bounds it.
        """
        observers = self._observers.get(write.id)
        if not observers:
            return None
        observer_ids = {observer.id for observer in observers}
        max_commit_time = min(observer.end_time for observer in observers)
        later_reads = [
            (reader, version)
            for reader, version in versions.reads
            if reader.id in observer_ids
            or (reader.start_time > max_commit_time and not reader.may_be_stale())
        ]
        return min(later_reads, key=lambda read: read[1], default=None)

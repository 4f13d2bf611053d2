"""Runs every check on a history and summarizes what the history covers."""

from collections import Counter
from dataclasses import dataclass, replace
from typing import TypeVar

from checker.expiry import ExpiryChecker
from checker.history import History, Operation, SlotMove, Violation
from checker.ordering import PrecedenceGraph
from checker.ownership import find_ownership_violations
from checker.scripts import SCRIPT_TIMEOUT_ERROR
from checker.versions import VersionIndex

MAX_PRINTED_VIOLATION_COUNT = 10

Record = TypeVar("Record", Operation, SlotMove)


@dataclass(frozen=True)
class CheckOptions:
    # The largest error of any recorder's clock. Zero is exact if all ran on one machine.
    clock_error_seconds: float = 0
    # The largest difference between a shard's clock and a recorder's.
    expiry_tolerance_seconds: float = 0.025
    # Whether anything but the recorder moved slots, which rules out the ownership check.
    has_unrecorded_moves: bool = False


@dataclass
class Report:
    violations: list[Violation]
    coverage: Counter[str]
    error_counts: Counter[str]  # By the error's first word, or SCRIPT_TIMEOUT_ERROR.

    def __str__(self) -> str:
        violation_counts = Counter(violation.kind for violation in self.violations)
        lines = [
            *map(str, self.violations[:MAX_PRINTED_VIOLATION_COUNT]),
            f"checked: {_format_counts(self.coverage)}",
            f"errors: {_format_counts(self.error_counts)}",
            f"violations: {_format_counts(violation_counts)}",
        ]
        return "\n".join(lines)


def check_history(history: History, options: CheckOptions) -> Report:
    operations = _widen_intervals(history.operations, options.clock_error_seconds)
    moves = _widen_intervals(history.moves, options.clock_error_seconds)
    index = VersionIndex(operations)
    violations = [
        *index.violations,
        *PrecedenceGraph(operations, index).find_violations(),
        *ExpiryChecker(operations, index, options.expiry_tolerance_seconds).find_violations(),
    ]
    if not options.has_unrecorded_moves:
        violations += find_ownership_violations(History(operations, moves))
    coverage = measure_coverage(history)
    return Report(
        violations, coverage, Counter(_classify_error(op.error) for op in operations if op.error)
    )


def measure_coverage(history: History) -> Counter[str]:
    operations = history.operations
    coverage = Counter(map(_classify_operation, operations))
    coverage.update(f"script_{_classify_operation(op)}" for op in operations if op.is_script)
    coverage.update(f"proxy_{_classify_operation(op)}" for op in operations if op.is_proxied)
    for operation in operations:
        if operation.is_cross_shard and operation.is_proxied:
            name = _classify_operation(operation)
            coverage[f"cross_shard_{name}"] += 1
            if operation.is_script or operation.has_dependent_writes:
                coverage[
                    f"cross_shard_{'script' if operation.is_script else 'dependent'}_{name}"
                ] += 1
    coverage.update(
        f"watched_{_classify_operation(op)}"
        for op in operations
        if any(access.watched_version is not None for access in op.accesses)
    )
    coverage["listed_holds"] = sum(len(operation.listed_registers) for operation in operations)
    coverage["slot_moves"] = len(history.moves)
    return coverage


def _widen_intervals(records: list[Record], margin: float) -> list[Record]:
    if margin == 0:
        return records
    return [
        replace(record, start_time=record.start_time - margin, end_time=record.end_time + margin)
        for record in records
    ]


def _classify_operation(operation: Operation) -> str:
    if operation.outcome != "ok":
        return operation.outcome
    if any(access.is_write for access in operation.accesses):
        return "writes"
    return "primary_reads" if operation.replica_session is None else "replica_reads"


def _classify_error(error: str) -> str:
    return SCRIPT_TIMEOUT_ERROR if SCRIPT_TIMEOUT_ERROR in error else error.split()[0]


def _format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name}={count}" for name, count in sorted(counts.items())) or "none"

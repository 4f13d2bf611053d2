"""Checks that a node lists only keys of slots that its shard owns."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from checker.history import History, Operation, Violation
from checker.slots import compute_slot


def find_ownership_violations(history: History) -> Iterator[Violation]:
    """Reports a listed key whose slot another shard had served, with no move back since then.

    Every move of a slot that holds a register must be in `history.moves`.
    """
    direct_operations = [operation for operation in history.operations if not operation.is_proxied]
    primary_operations = _group_primary_operations_by_slot(direct_operations)
    for listing in direct_operations:
        for register in listing.listed_registers:
            slot = compute_slot(register)
            served = primary_operations[slot]
            earlier_count = bisect.bisect_left(served, listing.start_time, key=_get_end_time)
            if earlier_count == 0:
                continue
            previous = served[earlier_count - 1]
            if previous.shard_id != listing.shard_id and not any(
                move.end_time >= previous.start_time
                and move.start_time <= listing.end_time
                and move.target_shard_id == listing.shard_id
                and move.first_slot <= slot <= move.last_slot
                for move in history.moves
            ):
                message = f"slot {slot} of {register} belonged to shard {previous.shard_id}"
                yield Violation("unowned_key_listed", message, [previous, listing])


def _get_end_time(operation: Operation) -> float:
    return operation.end_time


def _group_primary_operations_by_slot(
    operations: list[Operation],
) -> defaultdict[int, list[Operation]]:
    groups = defaultdict(list)
    for operation in sorted(operations, key=_get_end_time):
        if operation.outcome == "ok" and operation.replica_session is None:
            for access in operation.accesses:
                groups[compute_slot(access.register)].append(operation)
    return groups

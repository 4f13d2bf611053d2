"""Checks blocking pops, pub/sub and tracking, which tools/checker does not cover.

Each *push* is one transaction that appends a unique ID to a queue, publishes it and stores it in a
tracked key. Consumers move the IDs to a second list, so the two lists give the commit order.
"""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from checker.history import Outcome, Violation


@dataclass
class Push:
    id: str
    start_time: float
    end_time: float
    outcome: Outcome


@dataclass
class Subscription:
    start_time: float
    confirmation_time: float
    message_ids: list[str] = field(default_factory=list)
    is_open: bool = True


@dataclass
class TrackingSession:
    """A connection that reads the tracked key again after each invalidation."""

    read_ids: list[str] = field(default_factory=list)
    is_open: bool = True


@dataclass
class DeliveryHistory:
    pushes: list[Push] = field(default_factory=list)
    popped_ids: list[str] = field(default_factory=list)  # The replies of BLMOVE.
    subscriptions: list[Subscription] = field(default_factory=list)
    tracking_sessions: list[TrackingSession] = field(default_factory=list)
    # The two lists at the end.
    consumed_ids: list[str] = field(default_factory=list)
    queued_ids: list[str] = field(default_factory=list)


def find_delivery_violations(history: DeliveryHistory) -> list[Violation]:
    """The consumers and the open connections must have had time to receive the last push."""
    committed_ids = history.consumed_ids + history.queued_ids
    indexes = {push_id: index for index, push_id in enumerate(committed_ids)}
    findings = [*_check_pushes(history, committed_ids, indexes), *_check_pops(history)]
    for subscription in history.subscriptions:
        findings += _check_subscription(subscription, history.pushes, indexes)
    for session in history.tracking_sessions:
        findings += _check_tracking_session(session, indexes)
    return [Violation(kind, message, []) for kind, message in findings]


def _list_duplicates(ids: list[str]) -> list[str]:
    return [push_id for push_id, count in Counter(ids).items() if count > 1]


def _check_pushes(
    history: DeliveryHistory, committed_ids: list[str], indexes: dict[str, int]
) -> Iterator[tuple[str, str]]:
    for push_id in _list_duplicates(committed_ids):
        yield "duplicate_push", f"the lists have {push_id} more than once"
    for push in history.pushes:
        if push.outcome == "ok" and push.id not in indexes:
            yield "lost_push", f"the lists lack {push}"
        if push.outcome == "refused" and push.id in indexes:
            yield "refused_push_applied", f"the lists have {push}"
    committed_pushes = sorted(
        (push for push in history.pushes if push.id in indexes), key=lambda push: indexes[push.id]
    )
    start_times = (push.start_time for push in committed_pushes)
    max_start_times = list(itertools.accumulate(start_times, max))
    for index, push in enumerate(committed_pushes):
        if push.outcome == "ok" and bisect.bisect_right(max_start_times, push.end_time) < index:
            yield "push_reordered", f"{push} follows a push that started after its reply"


def _check_pops(history: DeliveryHistory) -> Iterator[tuple[str, str]]:
    for push_id in _list_duplicates(history.popped_ids):
        yield "duplicate_pop", f"BLMOVE returned {push_id} more than once"
    for push_id in set(history.popped_ids) - set(history.consumed_ids):
        yield "lost_pop", f"BLMOVE returned {push_id}, which its destination lacks"
    if history.queued_ids:
        yield "waiter_not_served", f"{len(history.queued_ids)} IDs remain in the queue"


def _check_subscription(
    subscription: Subscription, pushes: list[Push], indexes: dict[str, int]
) -> Iterator[tuple[str, str]]:
    if uncommitted_ids := set(subscription.message_ids) - indexes.keys():
        yield "uncommitted_message", f"a subscriber received {sorted(uncommitted_ids)}"
        return
    received_indexes = [indexes[push_id] for push_id in subscription.message_ids]
    for index, next_index in itertools.pairwise(received_indexes):
        if next_index != index + 1:
            yield "message_gap", f"a subscriber received push {next_index} after push {index}"
    received_ids = set(subscription.message_ids)
    # A closed subscriber may lack any suffix.
    end_index = math.inf if subscription.is_open else max(received_indexes, default=0)
    for push in pushes:
        if push.id in received_ids:
            if push.outcome == "ok" and push.end_time < subscription.start_time:
                yield "message_before_subscription", f"a later subscriber received {push}"
        elif push.start_time > subscription.confirmation_time and (
            indexes.get(push.id, math.inf) < end_index
        ):
            yield "message_missed", f"an earlier subscriber did not receive {push}"


def _check_tracking_session(
    session: TrackingSession, indexes: dict[str, int]
) -> Iterator[tuple[str, str]]:
    if uncommitted_ids := set(session.read_ids) - indexes.keys():
        yield "uncommitted_read", f"a tracking connection read {sorted(uncommitted_ids)}"
        return
    read_indexes = [indexes[push_id] for push_id in session.read_ids]
    for index, next_index in itertools.pairwise(read_indexes):
        if next_index < index:
            yield "read_regressed", f"a connection read push {next_index} after push {index}"
    if session.is_open and read_indexes and read_indexes[-1] != len(indexes) - 1:
        yield "invalidation_missed", f"push {read_indexes[-1]} of {len(indexes)} is still cached"

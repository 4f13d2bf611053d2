"""Each check of delivery_history.py rejects a history with one wrong record."""

import pytest

from faults.delivery_history import (
    DeliveryHistory,
    Push,
    Subscription,
    TrackingSession,
    find_delivery_violations,
)

IDS = ["a", "b", "c"]
PUSHES = [Push("a", 1, 2, "ok"), Push("b", 3, 4, "unknown"), Push("c", 5, 6, "ok")]


@pytest.mark.parametrize(
    ("fields", "expected_kinds"),
    [
        ({"pushes": [*PUSHES, Push("d", 7, 8, "unknown")], "popped_ids": IDS}, set()),
        ({"subscriptions": [Subscription(0, 0, ["a"], is_open=False)]}, set()),
        ({"subscriptions": [Subscription(2.5, 3.5, ["c"])]}, set()),
        ({"tracking_sessions": [TrackingSession(["a", "a", "c"])]}, set()),
        ({"tracking_sessions": [TrackingSession(["a"], is_open=False)]}, set()),
        ({"consumed_ids": ["a", "b"]}, {"lost_push"}),
        ({"consumed_ids": [*IDS, "c"]}, {"duplicate_push"}),
        ({"consumed_ids": ["b", "a", "c"]}, {"push_reordered"}),
        ({"pushes": [Push("a", 1, 2, "refused")]}, {"refused_push_applied"}),
        ({"popped_ids": ["a", "a"]}, {"duplicate_pop"}),
        ({"popped_ids": ["d"]}, {"lost_pop"}),
        ({"consumed_ids": ["a"], "queued_ids": ["b", "c"]}, {"waiter_not_served"}),
        ({"subscriptions": [Subscription(0, 0, [*IDS, "d"])]}, {"uncommitted_message"}),
        ({"subscriptions": [Subscription(0, 0, [*IDS, "c"])]}, {"message_gap"}),
        ({"subscriptions": [Subscription(0, 0, ["a", "b"])]}, {"message_missed"}),
        ({"subscriptions": [Subscription(0, 0, ["b"], is_open=False)]}, {"message_missed"}),
        ({"subscriptions": [Subscription(2.5, 2.6, IDS)]}, {"message_before_subscription"}),
        ({"tracking_sessions": [TrackingSession(["d"])]}, {"uncommitted_read"}),
        ({"tracking_sessions": [TrackingSession(["b", "a", "c"])]}, {"read_regressed"}),
        ({"tracking_sessions": [TrackingSession(["b"])]}, {"invalidation_missed"}),
    ],
)
def test_history_has_expected_violations(fields, expected_kinds):
    history = DeliveryHistory(**{"pushes": PUSHES, "consumed_ids": IDS} | fields)

    assert {violation.kind for violation in find_delivery_violations(history)} == expected_kinds

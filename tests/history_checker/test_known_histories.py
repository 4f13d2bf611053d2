"""The history checker accepts valid histories and names the violation in invalid ones."""

import pytest

from checker.history import Access, History, HistoryWriter, Operation, SlotMove, read_history
from checker.report import CheckOptions, check_history

REPLICA = {"replica_session": "first"}
PROXY = REPLICA | {"is_proxied": True}
CROSS_SHARD = {"is_proxied": True, "is_cross_shard": True}
CROSS_SHARD_LISTING = CROSS_SHARD | {"is_listing_complete": True, "may_span_shards": True}
OTHER_REPLICA = {"replica_session": "second"}


def make_read(register, version=0, writer_id=None, **fields):
    return Access(register, False, version, writer_id, **fields)


def make_write(register, version=0, writer_id=None, **fields):
    return Access(register, True, version, writer_id, **fields)


def make_operation(operation_id, start_time, *accesses, duration=1, **fields):
    return Operation(operation_id, start_time, start_time + duration, list(accesses), **fields)


def find_violation_kinds(operations, moves=(), **options):
    report = check_history(
        History(operations, list(moves)), CheckOptions(expiry_tolerance_seconds=10, **options)
    )
    return {violation.kind for violation in report.violations}


WRITE_X = make_operation("a", 0, make_write("x"))
SLOW_WRITE_XY = make_operation("a", 0, make_write("x"), make_write("y"), duration=50)
UNKNOWN_WRITE_XY = make_operation("a", 0, make_write("x"), make_write("y"), outcome="unknown")
CREATE_HOLD = make_operation("a", 0, make_write("x", new_deadline=100, creates_hold=True))
OLD_X, NEW_X = make_read("x"), make_read("x", 1, "a")
OLD_Y, NEW_Y = make_read("y"), make_read("y", 1, "a")
HELD_X = make_read("x", 1, "a", has_hold=True)

VALID_HISTORIES = {
    "reads_concurrent_with_a_write": [
        SLOW_WRITE_XY,
        make_operation("b", 2, OLD_X, OLD_Y),
        make_operation("c", 4, NEW_X, NEW_Y),
    ],
    "lagging_replica": [
        WRITE_X,
        make_operation("b", 2, NEW_X, **REPLICA),
        make_operation("c", 4, OLD_X, **OTHER_REPLICA),
    ],
    "proxied_connection_lags_on_another_shard": [
        WRITE_X,
        make_operation("b", 2, make_write("y"), **PROXY),
        make_operation("c", 4, OLD_X, **PROXY),
    ],
    "cross_shard_listing_omits_a_hold_of_another_shard": [
        CREATE_HOLD,
        make_operation("b", 2, OLD_Y, HELD_X, **CROSS_SHARD_LISTING),
    ],
    "unknown_write_never_applied": [UNKNOWN_WRITE_XY, make_operation("b", 2, OLD_X, OLD_Y)],
    "unknown_write_applied_late": [
        UNKNOWN_WRITE_XY,
        make_operation("b", 2, OLD_X),
        make_operation("c", 4, NEW_X, NEW_Y),
    ],
    "unknown_write_commits_between_the_last_reads": [
        UNKNOWN_WRITE_XY,
        make_operation("b", 2, OLD_Y),
        make_operation("c", 4, NEW_X),
    ],
    "lagging_replica_lacks_an_unknown_write": [
        UNKNOWN_WRITE_XY,
        make_operation("b", 2, NEW_X),
        make_operation("c", 4, OLD_Y, **REPLICA),
    ],
    "unknown_write_overwritten_unobserved": [
        UNKNOWN_WRITE_XY,
        make_operation("b", 2, make_write("x"), outcome="unknown"),
        make_operation("c", 4, make_read("x", 2, "b"), NEW_Y),
    ],
    "hold_expires_within_the_tolerance": [
        CREATE_HOLD,
        make_operation("b", 105, HELD_X, listed_registers=["x"]),
        make_operation("c", 107, NEW_X, is_listing_complete=True),
    ],
}

INVALID_HISTORIES = {
    "exec_after_a_watched_write": (
        "watch_ignored",
        [WRITE_X, make_operation("b", 2, make_write("x", 1, "a", watched_version=0))],
    ),
    "proxied_connection_misses_its_own_write": (
        "order_cycle",
        [make_operation("a", 0, make_write("x"), **PROXY), make_operation("b", 2, OLD_X, **PROXY)],
    ),
    "collection_lacks_the_last_write": (
        "partial_transaction",
        [WRITE_X, make_operation("b", 2, make_read("x", 1, "a", collections=[["a"], []]))],
    ),
    "stale_primary_read": ("order_cycle", [WRITE_X, make_operation("b", 2, OLD_X)]),
    "read_before_the_write_started": (
        "order_cycle",
        [make_operation("b", -5, NEW_X, **REPLICA), WRITE_X],
    ),
    "fractured_read": (
        "order_cycle",
        [SLOW_WRITE_XY, make_operation("b", 2, NEW_X, OLD_Y, **REPLICA)],
    ),
    "fractured_cross_shard_read_after_readonly": (
        "order_cycle",
        [SLOW_WRITE_XY, make_operation("b", 2, NEW_X, OLD_Y, **CROSS_SHARD, **REPLICA)],
    ),
    "cross_shard_write_applied_on_one_shard": (
        "order_cycle",
        [
            make_operation("a", 0, make_write("x"), make_write("y"), **CROSS_SHARD),
            make_operation("b", 2, NEW_X),
            make_operation("c", 4, OLD_Y),
        ],
    ),
    "cross_shard_write_applied_twice_on_one_shard": (
        "duplicate_write",
        [
            make_operation("a", 0, make_write("x"), make_write("y"), **CROSS_SHARD),
            make_operation("b", 2, NEW_X, make_read("y", 2, "a"), **CROSS_SHARD),
        ],
    ),
    "cross_shard_listing_omits_a_hold_of_the_first_shard": (
        "listing_mismatch",
        [
            CREATE_HOLD,
            make_operation("b", 2, HELD_X, OLD_Y, **CROSS_SHARD_LISTING),
        ],
    ),
    "write_skew": (
        "order_cycle",
        [
            make_operation("a", 0, make_write("x"), OLD_Y),
            make_operation("b", 0, make_write("y"), OLD_X),
        ],
    ),
    "replica_reads_backward_across_keys": (
        "order_cycle",
        [
            SLOW_WRITE_XY,
            make_operation("b", 2, NEW_X, **REPLICA),
            make_operation("c", 4, OLD_Y, **REPLICA),
        ],
    ),
    "replica_skips_an_earlier_write": (
        "order_cycle",
        [
            make_operation("b", -5, make_write("y")),
            WRITE_X,
            make_operation("c", 2, NEW_X, OLD_Y, **REPLICA),
        ],
    ),
    "replica_shows_an_uncommitted_write": (
        "order_cycle",
        [
            UNKNOWN_WRITE_XY,
            make_operation("b", 2, NEW_X, NEW_Y, **REPLICA),
            make_operation("c", 4, OLD_X),
        ],
    ),
    "expired_hold_reappears": (
        "order_cycle",
        [CREATE_HOLD, make_operation("b", 99, NEW_X), make_operation("c", 101, HELD_X)],
    ),
    "acknowledged_write_overwritten": (
        "lost_write",
        [WRITE_X, make_operation("b", 2, make_write("x"))],
    ),
    "refused_write_visible": (
        "refused_write_applied",
        [make_operation("a", 0, make_write("x"), outcome="refused"), make_operation("b", 2, NEW_X)],
    ),
    "write_applied_twice": (
        "duplicate_write",
        [WRITE_X, make_operation("b", 2, make_read("x", 2, "a"))],
    ),
    "value_of_another_register": ("unexplained_write", [WRITE_X, make_operation("b", 2, NEW_Y)]),
    "skipped_version": (
        "unexplained_write",
        [UNKNOWN_WRITE_XY, make_operation("b", 2, make_read("x", 2, "a"), NEW_Y)],
    ),
    "unknown_write_applied_in_part": (
        "partial_transaction",
        [UNKNOWN_WRITE_XY, make_operation("b", 2, NEW_X), make_operation("c", 4, OLD_Y)],
    ),
    "unknown_write_partial_within_one_replica_read": (
        "partial_transaction",
        [UNKNOWN_WRITE_XY, make_operation("b", 2, NEW_X, OLD_Y, **REPLICA)],
    ),
    "unknown_write_partial_until_a_later_read": (
        "order_cycle",
        [
            UNKNOWN_WRITE_XY,
            make_operation("b", 2, NEW_X),
            make_operation("c", 4, OLD_Y),
            make_operation("d", 6, NEW_X, NEW_Y),
        ],
    ),
    "unknown_write_partial_and_then_overwritten_unobserved": (
        "partial_transaction",
        [
            UNKNOWN_WRITE_XY,
            make_operation("b", 2, NEW_X),
            make_operation("c", 4, OLD_Y),
            make_operation("d", 6, make_write("y"), outcome="unknown"),
            make_operation("e", 8, make_read("y", 2, "d")),
        ],
    ),
    "unknown_write_partial_after_an_earlier_unobserved_version": (
        "partial_transaction",
        [
            make_operation("b", -6, make_write("y"), outcome="unknown"),
            make_operation("c", -4, make_write("y"), outcome="unknown"),
            make_operation("d", -2, make_read("y", 2, "c")),
            UNKNOWN_WRITE_XY,
            make_operation("e", 2, NEW_X),
            make_operation("f", 4, make_read("y", 2, "c")),
        ],
    ),
    "two_unknown_writes_share_one_unobserved_version": (
        "partial_transaction",
        [
            UNKNOWN_WRITE_XY,
            make_operation("b", 0, make_write("y"), make_write("z"), outcome="unknown"),
            make_operation("c", 0, make_write("y"), outcome="unknown"),
            make_operation("d", 2, NEW_X, make_read("z", 1, "b"), make_read("y", 2, "c")),
        ],
    ),
    "hold_outlives_its_deadline": (
        "expired_hold_read",
        [CREATE_HOLD, make_operation("b", 111, HELD_X, **REPLICA)],
    ),
    "hold_ends_before_its_deadline": (
        "hold_expired_early",
        [CREATE_HOLD, make_operation("b", 88, NEW_X)],
    ),
    "released_hold_visible": ("hold_revived", [WRITE_X, make_operation("b", 2, HELD_X)]),
    "expired_hold_renewed": (
        "hold_revived",
        [CREATE_HOLD, make_operation("b", 101, make_write("x", 1, "a", new_deadline=200))],
    ),
    "replica_hides_a_renewed_hold": (
        "hold_revived",
        [
            CREATE_HOLD,
            make_operation("b", 98, make_write("x", 1, "a", has_hold=True, new_deadline=200)),
            make_operation("c", 101, NEW_X, **REPLICA),
        ],
    ),
    "listing_has_an_expired_hold": (
        "expired_hold_listed",
        [CREATE_HOLD, make_operation("b", 111, listed_registers=["x"])],
    ),
    "listing_has_a_released_hold": (
        "expired_hold_listed",
        [
            CREATE_HOLD,
            make_operation("b", 2, make_write("x", 1, "a", has_hold=True)),
            make_operation("c", 4, listed_registers=["x"]),
        ],
    ),
    "proxied_listing_omits_the_hold_of_a_later_register": (
        "listing_mismatch",
        [
            CREATE_HOLD,
            make_operation("b", 2, OLD_Y, HELD_X, is_listing_complete=True, is_proxied=True),
        ],
    ),
    "listing_omits_a_live_hold": (
        "listing_mismatch",
        [CREATE_HOLD, make_operation("b", 2, HELD_X, is_listing_complete=True)],
    ),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name):
    assert find_violation_kinds(VALID_HISTORIES[name]) == set()


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_rejected(name):
    expected_kind, operations = INVALID_HISTORIES[name]

    assert expected_kind in find_violation_kinds(operations)


def test_listing_on_another_shard_is_valid_only_after_a_move_has_started():
    operations = [CREATE_HOLD, make_operation("b", 5, shard_id="target", listed_registers=["x"])]

    assert find_violation_kinds(operations, [SlotMove(2, 9, 0, 16383, "target")]) == set()
    for move in (SlotMove(7, 9, 0, 16383, "target"), SlotMove(2, 9, 0, 0, "target")):
        assert find_violation_kinds(operations, [move]) == {"unowned_key_listed"}
    assert find_violation_kinds(operations, has_unrecorded_moves=True) == set()


def test_clock_error_makes_nearby_operations_concurrent():
    operations = [WRITE_X, make_operation("b", 2, OLD_X)]

    assert find_violation_kinds(operations, clock_error_seconds=0.4) == {"order_cycle"}
    assert find_violation_kinds(operations, clock_error_seconds=0.6) == set()


def test_history_file_round_trips_and_a_truncated_line_is_named(tmp_path):
    path = tmp_path / "history.jsonl"
    move = SlotMove(2, 9, 0, 299, "target")
    with path.open("w") as file:
        for record in (CREATE_HOLD, move):
            HistoryWriter(file).write_record(record)
    assert read_history([path]) == History([CREATE_HOLD], [move])

    path.write_text(path.read_text()[:-5])
    with pytest.raises(ValueError, match=r"history\.jsonl:2: invalid record"):
        read_history([path])

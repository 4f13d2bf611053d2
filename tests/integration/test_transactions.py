"""P2: a transaction over any slots of a shard applies completely or not at all."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    SLOT_COUNT,
    ReplyError,
    assert_shard_contents,
    get_error_code,
    make_key,
    make_redirect,
    write_strings,
)
from harness.transfers import migrate_slots

pytestmark = pytest.mark.sanitize


def test_failing_command_rolls_back_every_kind_of_change(shard):
    client = shard.wait_for_primary().connect()
    values = {"seat": "free", "hold": "cart", "sold": "7"}
    write_strings(client, values)
    client.execute("EXPIRE", "hold", 600)
    deadline = client.execute("PEXPIRETIME", "hold")

    reply = client.execute_transaction(
        ["INCR", "sold"],
        ["PERSIST", "hold"],
        ["HSET", "cart", "seat", "A1"],
        ["FLUSHALL"],
        ["SET", "seat", "sold"],
        ["INCR", "seat"],
    )

    assert str(reply).startswith("EXECABORT Transaction rolled back: command 6 (INCR): ")
    assert str(reply).endswith("value is not an integer or out of range")
    assert client.execute("PEXPIRETIME", "hold") == deadline
    assert_shard_contents(shard, values)


def test_invalid_command_discards_the_transaction(shard):
    client = shard.wait_for_primary().connect()
    for invalid_command in (["NOSUCHCOMMAND"], ["GET"]):
        replies = client.execute_pipeline(
            [["MULTI"], ["SET", "seat", "sold"], invalid_command, ["EXEC"], ["GET", "seat"]]
        )

        assert replies[:2] == ["OK", "QUEUED"]
        assert get_error_code(replies[2]) == "ERR"
        assert replies[3:] == [
            ReplyError("EXECABORT Transaction discarded because of previous errors."),
            None,
        ]


def test_unowned_slot_refuses_the_whole_transaction_once_at_exec(cluster):
    local_shard, remote_shard = cluster.shards
    client = local_shard.wait_for_primary().connect()
    keys = [make_key(0), make_key(SLOT_COUNT - 1), make_key(SLOT_COUNT - 2)]
    redirect = make_redirect(keys[1], remote_shard.wait_for_primary())

    replies = client.execute_pipeline([["MULTI"], *(["SET", key, "1"] for key in keys), ["EXEC"]])

    assert replies == ["OK", "QUEUED", "QUEUED", "QUEUED", redirect]
    assert client.try_execute("EXEC") == ReplyError("ERR EXEC without MULTI")
    assert client.try_execute("MSET", keys[1], "1", keys[2], "1") == redirect
    for node in [*local_shard.nodes, *remote_shard.nodes]:
        reply = node.connect().try_execute("MSET", keys[0], "1", keys[1], "1", keys[2], "1")
        assert reply == ReplyError("CROSSSLOT Keys in request don't hash to the same slot")
    assert_shard_contents(local_shard, {})
    assert_shard_contents(remote_shard, {})


def test_concurrent_transactions_do_not_interleave_on_any_node(shard):
    primary = shard.wait_for_primary()
    accounts = [make_key(slot) for slot in range(8)]

    def transfer_amounts(seed):
        generator = random.Random(seed)
        client = primary.connect()
        for _ in range(200):
            payer, payee = generator.sample(accounts, 2)
            assert len(client.execute_transaction(["DECRBY", payer, 5], ["INCRBY", payee, 5])) == 2

    readers = [node.connect(readonly=True) for node in shard.nodes]
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(transfer_amounts, seed) for seed in range(4)]
        while not all(writer.done() for writer in writers):
            for reader in readers:
                balances = reader.execute_transaction(*(["GET", key] for key in accounts))
                assert sum(int(balance or 0) for balance in balances) == 0
        for writer in writers:
            writer.result()


def test_assert_sells_a_contended_seat_once(shard):
    primary = shard.wait_for_primary()

    def check_out(cart):
        return primary.connect().execute_transaction(
            ["INCR", "sold"], ["ASSERT", "seat", "ABSENT"], ["SET", "seat", cart]
        )

    with ThreadPoolExecutor(16) as executor:
        replies = list(executor.map(check_out, range(16)))

    assert sum("ASSERTFAILED" in str(reply) for reply in replies) == 15
    assert_shard_contents(shard, {"sold": "1", "seat": str(replies.index([1, "OK", "OK"]))})


def test_assert_evaluates_each_condition(shard):
    client = shard.wait_for_primary().connect()
    client.execute("SET", "stock", 5)

    for condition in ("stock EXISTS", "missing ABSENT", "stock EQ 5", "stock GE 5"):
        assert client.execute("ASSERT", *condition.split()) == "OK"
    for condition in ("missing EXISTS", "stock ABSENT", "stock EQ 6", "stock GE 6"):
        assert get_error_code(client.try_execute("ASSERT", *condition.split())) == "ASSERTFAILED"


def test_watch_fails_after_a_write_or_an_expiry(shard):
    primary = shard.wait_for_primary()
    client = primary.connect()
    client.execute("WATCH", "seat", "hold")
    assert client.execute_transaction(["INCR", "sold"]) == [1]

    client.execute("WATCH", "seat", "hold")
    primary.execute("SET", "seat", "taken")
    assert client.execute_transaction(["INCR", "sold"]) is None

    client.execute_pipeline([["SET", "hold", "cart", "PX", 1000], ["WATCH", "hold"]])
    time.sleep(1.1)
    assert client.execute_transaction(["INCR", "sold"]) is None


def test_watch_fails_if_the_key_changed_while_its_slot_was_on_another_shard(cluster):
    source, target = cluster.shards
    key = make_key(0)
    client = source.wait_for_primary().connect()
    client.execute("WATCH", key)

    migrate_slots(source, target, range(1))
    cluster.execute("SET", key, "taken")
    migrate_slots(target, source, range(1))

    assert client.execute_transaction(["SET", key, "sold"]) is None
    assert client.execute("GET", key) == "taken"

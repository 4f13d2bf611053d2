"""examples/cross_shard_checkout.py sells all seats of an order or none, and only once."""

import runpy
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, compute_slot, run_program

EXAMPLE_PATH = REPOSITORY_ROOT / "examples/cross_shard_checkout.py"
EXAMPLE = runpy.run_path(str(EXAMPLE_PATH))
EVENT = "circus"


def find_shard_index(cluster, key):
    return next(
        index
        for index, shard in enumerate(cluster.shards)
        if compute_slot(key) in shard.get_slots()
    )


@pytest.fixture
def proxy(cluster, start_proxy):
    proxy = start_proxy(cluster)
    yield proxy
    assert proxy.get_info("proxy")["proxy_cross_shard_requests"] > 0


@pytest.fixture
def client(cluster, proxy):
    shard_indexes = {
        seat: [find_shard_index(cluster, f"{kind}:{EVENT}:{seat}") for kind in ("hold", "sold")]
        for seat in ("A1", "A2", "A3")
    }
    cart_shard_index = find_shard_index(cluster, f"cart:alice:{EVENT}")
    for seat, seat_shard_indexes in shard_indexes.items():
        assert set(seat_shard_indexes) != {cart_shard_index}, f"{seat=} is on the shard of the cart"
    with redis.Redis("127.0.0.1", proxy.port, decode_responses=True) as client:
        yield client


def test_program_sells_all_seats_or_none(proxy, client):
    def run_example(buyer, *seats):
        arguments = ["127.0.0.1", proxy.port, buyer, EVENT, *seats]
        return run_program(find_interpreter(EXAMPLE_PATH), EXAMPLE_PATH, *arguments).stdout

    assert run_example("alice", "A1", "A2") == "sold\n"
    assert run_example("rival", "A3", "A2") == "unavailable\n"
    assert client.mget(f"sold:{EVENT}:A3", "sold-count") == [None, "2"]
    assert client.exists(f"cart:alice:{EVENT}", f"cart:rival:{EVENT}") == 1
    assert run_example("rival", "A3") == "sold\n"


def test_concurrent_repetitions_all_report_one_sale(client):
    for index in range(20):
        arguments = (client, "alice", EVENT, [f"A{index}", f"B{index}"])
        EXAMPLE["hold_seats"](*arguments)
        with ThreadPoolExecutor(4) as pool:
            futures = [pool.submit(EXAMPLE["check_out"], *arguments) for _ in range(4)]

        assert [future.result() for future in futures] == ["sold"] * 4
        assert client.get("sold-count") == str(2 * index + 2)


@pytest.mark.parametrize("is_applied", [False, True])
def test_repetition_finishes_a_checkout_that_lost_its_reply(client, monkeypatch, is_applied):
    arguments = (client, "alice", EVENT, ["A1", "A2"])
    EXAMPLE["hold_seats"](*arguments)
    execute_pipeline = redis.client.Pipeline.execute

    def drop_reply(pipeline):
        if is_applied:
            execute_pipeline(pipeline)
        raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr(redis.client.Pipeline, "execute", drop_reply)
        with pytest.raises(TimeoutError):
            EXAMPLE["check_out"](*arguments)

    assert EXAMPLE["check_out"](*arguments) == "sold"
    sold_keys = [f"sold:{EVENT}:{seat}" for seat in ("A1", "A2", "A3")]
    assert client.mget(*sold_keys, "sold-count") == ["alice", "alice", None, "2"]
    assert client.keys("cart:*") == client.keys("hold:*") == []


def test_delayed_duplicate_of_a_declined_attempt_changes_nothing(client):
    declined_arguments = (client, "alice", EVENT, ["A1"])
    EXAMPLE["hold_seats"](*declined_arguments)
    client.delete(f"hold:{EVENT}:A1")
    assert EXAMPLE["check_out"](*declined_arguments) == "unavailable"
    next_arguments = (client, "alice", EVENT, ["A1", "A2"])
    EXAMPLE["hold_seats"](*next_arguments)

    assert EXAMPLE["check_out"](*declined_arguments) == "unavailable"
    assert client.keys("sold*") == []
    assert EXAMPLE["check_out"](*next_arguments) == "sold"


def test_repetition_of_a_declined_attempt_does_not_buy_the_next_selection(client):
    EXAMPLE["hold_seats"](client, "rival", EVENT, ["A1"])
    declined_arguments = (client, "alice", EVENT, ["A1"])
    EXAMPLE["hold_seats"](*declined_arguments)
    assert EXAMPLE["check_out"](*declined_arguments) == "unavailable"
    EXAMPLE["hold_seats"](client, "alice", EVENT, ["A2"])

    assert EXAMPLE["check_out"](*declined_arguments) == "unavailable"
    assert client.keys("sold*") == []
    assert client.get(f"cart:alice:{EVENT}") == "A2"


def test_lost_hold_sells_nothing(client):
    arguments = (client, "alice", EVENT, ["A1", "A2"])
    EXAMPLE["hold_seats"](*arguments)
    client.delete(f"hold:{EVENT}:A2")

    assert EXAMPLE["check_out"](*arguments) == "unavailable"
    assert sorted(client.keys("*")) == [f"cart:alice:{EVENT}", f"hold:{EVENT}:A1"]

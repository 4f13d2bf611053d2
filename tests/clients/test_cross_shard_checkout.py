"""The cart and the seats of examples/cross_shard_checkout.py agree after any interruption."""

import runpy

import pytest
import redis

from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, run_program

EXAMPLE_PATH = REPOSITORY_ROOT / "examples/cross_shard_checkout.py"
Cart = runpy.run_path(str(EXAMPLE_PATH))["Cart"]
BUYER = "alice"
EVENTS = ["final", "circus", "match"]  # One for each step of a checkout.


class InterruptedClient:
    """Calls `interrupt` between the execution of script number `step_number` and its reply."""

    def __init__(self, client, step_number, interrupt):
        self._client = client
        self._remaining_step_count = step_number
        self._interrupt = interrupt

    def eval(self, *arguments):
        reply = self._client.eval(*arguments)
        self._remaining_step_count -= 1
        if self._remaining_step_count == 0:
            self._interrupt()
        return reply


@pytest.fixture
def client(cluster, start_proxy):
    with redis.Redis("127.0.0.1", start_proxy(cluster).port, decode_responses=True) as client:
        for event in EVENTS:
            with pytest.raises(redis.RedisError, match="different shards"):
                client.exists(BUYER, event)
        yield client


def test_program_sells_all_seats_or_none(cluster):
    def run_example(buyer, *seats):
        arguments = [*cluster.get_seed().address.split(":"), buyer, EVENTS[0], *seats]
        return run_program(find_interpreter(EXAMPLE_PATH), EXAMPLE_PATH, *arguments).stdout

    assert run_example(BUYER, "A1", "A2") == "sold\n"
    assert run_example("rival", "A3", "A2") == "unavailable\n"
    assert run_example("rival", "A3") == "sold\n"


def test_repetition_finishes_a_checkout_that_lost_any_reply(client):
    def drop_reply():
        raise TimeoutError

    for step_number, event in enumerate(EVENTS, start=1):
        cart = Cart(client, BUYER, event)
        assert cart.select_seats(["A1", "A2"])
        with pytest.raises(TimeoutError):
            Cart(
                InterruptedClient(client, step_number, drop_reply), BUYER, event, cart.attempt
            ).check_out()

        assert not cart.select_seats(["A3"])
        assert cart.check_out() == client.hget(f"cart:{{{BUYER}}}:{event}", "state") == "sold"
        keys = [f"sold:{{{event}}}:{seat}" for seat in ("A1", "A2", "A3")]
        assert client.mget(keys) == [BUYER, BUYER, None]


def test_delayed_duplicate_of_a_declined_attempt_changes_nothing(client):
    event = EVENTS[0]
    cart = Cart(client, BUYER, event)
    cart.select_seats(["A1"])

    def decline_and_refill_cart():
        client.delete(f"hold:{{{event}}}:A1")
        assert cart.check_out() == "unavailable"
        assert cart.select_seats(["A1", "A2"])

    delayed_cart = Cart(
        InterruptedClient(client, 1, decline_and_refill_cart), BUYER, event, cart.attempt
    )
    assert delayed_cart.check_out() == "unavailable"
    assert client.hget(f"cart:{{{BUYER}}}:{event}", "state") == "open"
    assert client.keys("sold:*") == []
    assert cart.check_out() == "sold"


def test_repetition_of_a_declined_attempt_does_not_buy_the_next_selection(client):
    event = EVENTS[0]
    Cart(client, "rival", event).select_seats(["A1"])
    cart = Cart(client, BUYER, event)
    cart.select_seats(["A1"])
    assert cart.check_out() == "unavailable"
    assert Cart(client, BUYER, event).select_seats(["A2"])

    assert cart.check_out() == "unavailable"
    assert client.hget(f"cart:{{{BUYER}}}:{event}", "state") == "open"
    assert client.keys("sold:*") == []

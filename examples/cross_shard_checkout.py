"""Usage: cross_shard_checkout.py HOST PORT BUYER EVENT SEAT...

Buys seats with a cart that may be on another shard. docs/key-modelling.md explains the steps. Each
is idempotent for one attempt, so any process may repeat its check_out, also concurrently.
"""

import sys
from typing import Any

from redis.cluster import RedisCluster

# KEYS: the cart. ARGV: the seats, separated by spaces.
FILL_CART_SCRIPT = """
local state = redis.call('HGET', KEYS[1], 'state')
if state == 'pending' or state == 'sold' then
  return {0, tonumber(redis.call('HGET', KEYS[1], 'attempt'))}
end
redis.call('HSET', KEYS[1], 'state', 'open', 'seats', ARGV[1])
return {1, redis.call('HINCRBY', KEYS[1], 'attempt', 1)}
"""

# KEYS: the cart. ARGV: the attempt.
LOCK_CART_SCRIPT = """
local state, attempt, seats = unpack(redis.call('HMGET', KEYS[1], 'state', 'attempt', 'seats'))
if attempt ~= ARGV[1] then
  return nil
end
if state == 'open' then
  redis.call('HSET', KEYS[1], 'state', 'pending')
end
return seats
"""

# KEYS: the order, then the hold key and the sold key of each seat. ARGV: the buyer.
DECIDE_ORDER_SCRIPT = """
local outcome = redis.call('GET', KEYS[1])
if outcome then
  return outcome
end
for index = 2, #KEYS, 2 do
  if redis.call('GET', KEYS[index]) ~= ARGV[1] or redis.call('EXISTS', KEYS[index + 1]) == 1 then
    redis.call('SET', KEYS[1], 'unavailable')
    return 'unavailable'
  end
end
for index = 2, #KEYS, 2 do
  redis.call('DEL', KEYS[index])
  redis.call('SET', KEYS[index + 1], ARGV[1])
end
redis.call('SET', KEYS[1], 'sold')
return 'sold'
"""

# KEYS: the cart. ARGV: the attempt and its outcome.
RECORD_OUTCOME_SCRIPT = """
local state, attempt = unpack(redis.call('HMGET', KEYS[1], 'state', 'attempt'))
if state == 'pending' and attempt == ARGV[1] then
  redis.call('HSET', KEYS[1], 'state', ARGV[2])
end
"""


class Cart:
    """One buyer's purchase for one event."""

    def __init__(self, client: Any, buyer: str, event: str, attempt: int = 0) -> None:
        """`attempt` names an earlier selection, such as that of a pending cart."""
        self.attempt = attempt
        self._client = client
        self._buyer = buyer
        self._event_tag = f"{{{event}}}"
        self._key = f"cart:{{{buyer}}}:{event}"

    def select_seats(self, seats: list[str]) -> bool:
        """Returns False, and changes nothing, if the cart is pending or sold."""
        is_open, self.attempt = self._client.eval(FILL_CART_SCRIPT, 1, self._key, " ".join(seats))
        if not is_open:
            return False
        for seat in seats:
            self._client.set(f"hold:{self._event_tag}:{seat}", self._buyer, nx=True, ex=600)
        return True

    def check_out(self) -> str:
        """Returns "sold" or "unavailable" for the attempt of this object."""
        attempt = self.attempt
        if attempt == 0:
            raise ValueError("check_out needs an attempt: call select_seats, or pass one to Cart")
        seats = self._client.eval(LOCK_CART_SCRIPT, 1, self._key, attempt)
        if seats is None:  # A later selection has replaced it, so it was not sold.
            return "unavailable"
        keys = [f"order:{self._event_tag}:{self._buyer}:{attempt}"]
        for seat in seats.split():
            keys += [f"hold:{self._event_tag}:{seat}", f"sold:{self._event_tag}:{seat}"]
        outcome = self._client.eval(DECIDE_ORDER_SCRIPT, len(keys), *keys, self._buyer)
        self._client.eval(RECORD_OUTCOME_SCRIPT, 1, self._key, attempt, outcome)
        return str(outcome)


if __name__ == "__main__":
    host, port, buyer, event, *seats = sys.argv[1:]
    cart = Cart(
        RedisCluster(host, int(port), socket_timeout=1, decode_responses=True), buyer, event
    )
    if not cart.select_seats(seats):
        print("the cart keeps the seats of its earlier checkout")
    print(cart.check_out())

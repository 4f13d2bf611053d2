-- Sells the seats that a cart holds, all or none. Returns 1 if the order exists afterwards, so a
-- retry after a lost reply gets the same answer and changes nothing.
-- KEYS: the order, the cart, the sales counter, then the hold key and the sold key of each seat.
-- ARGV: the cart ID, which is also the order ID.
local order, cart, sold_count, cart_id = KEYS[1], KEYS[2], KEYS[3], ARGV[1]
if redis.call('EXISTS', order) == 1 then
  return 1
end
for index = 4, #KEYS, 2 do
  if redis.call('GET', KEYS[index]) ~= cart_id or redis.call('EXISTS', KEYS[index + 1]) == 1 then
    return 0
  end
end
for index = 4, #KEYS, 2 do
  redis.call('DEL', KEYS[index])
  redis.call('SET', KEYS[index + 1], cart_id)
end
local seat_count = (#KEYS - 3) / 2
redis.call('SET', order, seat_count)
redis.call('INCRBY', sold_count, seat_count)
redis.call('DEL', cart)
return 1

-- Deletes the cart KEYS[1] if its `updated_at` field is before the Unix time ARGV[1]. The check and
-- the deletion are atomic, so a concurrent update keeps the cart.
local updated_at = tonumber(redis.call('HGET', KEYS[1], 'updated_at'))
if updated_at and updated_at < tonumber(ARGV[1]) then
  return redis.call('UNLINK', KEYS[1])
end
return 0

# Usage: ruby rails_cache_application.rb standalone|cluster PORT
# Prints the results of the operations of Rails' RedisCacheStore as JSON.

require "active_support"
require "active_support/cache"
require "json"
require "redis"

mode, port = ARGV
url = "redis://127.0.0.1:#{port}"
redis = Redis.new(mode == "cluster" ? {cluster: [url], timeout: 60} : {url: url, timeout: 60})
# By default, the store reports an error as a cache miss.
error_handler = ->(exception:, **) { raise exception }
# A cluster client needs all keys of a request in one slot.
namespace = mode == "cluster" ? "{shop}" : nil
cache = ActiveSupport::Cache::RedisCacheStore.new(
  redis: redis, namespace: namespace, error_handler: error_handler
)
prices = (0...50).to_h { |index| ["price:#{index}", index] }

cache.write_multi(prices)
results = {
  written: cache.read_multi(*prices.keys).values,
  added: [1, 2].map { |value| cache.write("new", value, unless_exist: true, expires_in: 600) },
  incremented: cache.increment("counter", 6, expires_in: 600)
}
cache.delete_multi(prices.keys.drop(10))
results[:after_delete] = cache.read_multi(*prices.keys).values
cache.delete_matched("price:[5-9]")
results[:after_delete_matched] = cache.read_multi(*prices.keys).values
cache.clear
results[:after_clear] = cache.read_multi(*prices.keys).values
puts JSON.generate(results)

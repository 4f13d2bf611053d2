// Loads the state that a RequestPipeline is about to need, so that the cache misses of several
// requests overlap. With many shards, each request uses other lines. See journal/proxy-cpu.md.

#include <ranges>

#include "proxy/request_pipeline.h"
#include "util/prefetch.h"

namespace slotkv {

// Each pass follows one pointer that the previous one has loaded.
void RequestPipeline::prefetch_routes(const RequestList& requests) const {
  boost::container::static_vector<const ShardLinks*, kMaxPrefetchCount> shards;
  for (const SlotKey& key : requests.get_all_keys() | std::views::take(kMaxPrefetchCount)) {
    const ShardIndex index = proxy_.routes.get_owner_index(key.get_slot());
    const ShardLinks* shard = proxy_.routes.find_owner(key.get_slot());
    if (shard != nullptr && index < shards_.size() && (shards.empty() || shards.back() != shard)) {
      prefetch_object(shards_[index]);
      prefetch_object(*shard);
      shards.push_back(shard);
    }
  }
  const bool prefers_replicas = uses_replicas(connection_.session);
  boost::container::static_vector<const NodeLink*, kMaxPrefetchCount> links;
  for (const ShardLinks* shard : shards) {
    if (const NodeLink* link = prefers_replicas && !shard->replicas.empty()
                                   ? shard->replicas.front().link
                                   : shard->primary) {
      link->prefetch_state();
      links.push_back(link);
    }
  }
  std::ranges::for_each(links, &NodeLink::prefetch_send_state);
}

void RequestPipeline::prefetch_shard_state(ShardIndex shard_index) const {
  prefetch_object(shards_[shard_index]);
}

// Requires a request.
void RequestPipeline::prefetch_later_replies() const {
  constexpr uint64_t kDistance = 4;
  if (const uint64_t number = first_request_->number + kDistance;
      number + kDistance <= last_request_number_) {
    prefetch_object(*dispatch_cache_.get_entry(number + kDistance).request);
    const std::string& reply = dispatch_cache_.get_entry(number).request->reply;
    for (size_t offset = 0; offset < std::min(reply.size(), 4 * kCacheLineBytes);
         offset += kCacheLineBytes) {
      prefetch_object(reply[offset]);
    }
  }
}

}  // namespace slotkv

// The order of one client's messages on several shards. See pubsub/message_order.h.
//
// A message is sent only once the client's earlier writes on other shards are answered, so their
// positions are known. Any writing script may have published, and so counts as a message. One that
// would need a PUBSUB FOLLOW is sent without it, as an unordered script, until one has published.

#include "proxy/request_pipeline.h"
#include "pubsub/message_order.h"
#include "util/serialization.h"

namespace slotkv {

bool RequestPipeline::has_message_on_other_shard(const ShardLinks& shard) const {
  return message_shard_count_ > (shards_[shard.index].message_position.value != 0 ? 1 : 0);
}

std::string RequestPipeline::encode_message_order(const ShardLinks& shard) const {
  MessagePredecessors predecessors;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (const ReadPosition position = shards_[index].message_position;
        position.value != 0 && index != shard.index) {
      predecessors.push_back({proxy_.routes.get_shard_at(index).id, position});
    }
  }
  return encode_command({"PUBSUB", "FOLLOW", encode_value(predecessors)});
}

void RequestPipeline::record_message(const PendingRequest& request, std::string_view reply) {
  if (request.shard == nullptr || reply.starts_with('-')) {
    return;
  }
  // Its PUBSUB FOLLOW has put the earlier messages before its position.
  if (request.route.may_publish && has_message_on_other_shard(*request.shard)) {
    for (ShardState& state : shards_) {
      state.message_position = {};
    }
    message_shard_count_ = 0;
  }
  ShardState& state = shards_[request.shard->index];
  if (state.message_position.value == 0 && state.position.value != 0) {
    ++message_shard_count_;
  }
  state.message_position = state.position;
}

}  // namespace slotkv

#pragma once

#include <map>

#include "pubsub/batch_dependencies.h"
#include "pubsub/peer_messages.h"

namespace slotkv {

// Acknowledges received batches, and rejects those that would repeat or reorder messages.
class BatchReceiver {
 public:
  explicit BatchReceiver(PubSubSender& sender) : sender_(sender) {}

  // Returns whether the messages of `batch`, from the process `run_id`, should be delivered.
  bool accept_batch(const Endpoint& peer, uint64_t run_id, const MessageBatch& batch,
                    MonotonicTime now);
  // Those of the last logged batch of that shard.
  SharedDependencies get_dependencies(ShardId shard_id) const;

 private:
  struct ShardDependencies {
    LogPosition position;  // Of the last batch that contained them.
    uint64_t digest = 0;
    SharedDependencies dependencies;
  };
  struct Source {
    uint64_t end_offset = 0;
    uint64_t acknowledged_offset = 0;
    MonotonicTime receive_time;
  };

  void store_dependencies(const Endpoint& peer, const MessageBatch& batch);

  PubSubSender& sender_;
  std::map<ShardId, ShardDependencies> shard_dependencies_;
  std::map<uint64_t, Source> sources_;
  std::map<ShardId, LogPosition>
      shard_positions_;  // The latest that each shard's primaries have named.
};

}  // namespace slotkv

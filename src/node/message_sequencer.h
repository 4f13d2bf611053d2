#pragma once

#include <deque>
#include <map>

#include "clients/message_dispatcher.h"
#include "pubsub/batch_dependencies.h"
#include "pubsub/pubsub_router.h"

namespace slotkv {

// Passes the messages of each shard to a node's subscribers in order, and after those of other
// shards on which they depend. If these arrive only after a timeout, it closes the subscribers.
//
// The publishers of a removed shard continue on others, so those wait until it has become silent.
class MessageSequencer {
 public:
  MessageSequencer(const ClusterMap& map, const MonotonicTime& now, MessageDispatcher& dispatcher)
      : map_(map), now_(now), dispatcher_(dispatcher) {}

  // Precedes the messages of one entry, or unlogged ones.
  void begin_batch(const MessageOrigin& origin, SharedDependencies dependencies);
  void deliver_message(const PublishedMessage& message);
  // No further message of that shard's log through `position` is expected.
  void record_progress(ShardId shard_id, LogPosition position);
  void record_removal(ShardId shard_id);
  void record_map_removals();

  bool has_held_batches() const { return held_bytes_ > 0; }
  // Delivers the held batches that may follow, and asks for the progress that the others await.
  // Returns the time for the next call.
  MonotonicTime release_batches(PubSubRouter& router, ShardId own_shard_id);

 private:
  struct Batch {
    MessageOrigin origin;
    SharedDependencies dependencies;
    MonotonicTime receive_time;
    ByteBuffer effects;
  };
  struct ShardStream {
    LogPosition received_position;
    LogPosition overtaken_position;            // Messages that depend on it were delivered.
    SharedDependencies admitted_dependencies;  // The overtaken positions include them.
    std::deque<Batch> held_batches;
    MonotonicTime request_time = MonotonicTime::min();
    bool is_removed = false;
    // `admitted_count_` after its removal or its last batch. Absent once a late one has arrived.
    std::optional<uint64_t> drain_count;
  };

  std::span<const MessageDependency> list_new_dependencies(const Batch& batch);
  bool is_satisfied(const MessageDependency& dependency);
  bool awaits_removed_shard(const ShardStream& stream) const {
    return now_ < drain_deadline_ && !stream.is_removed;
  }
  // Precedes the delivery of the messages of `batch`.
  void admit_batch(const Batch& batch);
  bool release_first_batch(ShardStream& stream, ShardId own_shard_id);

  const ClusterMap& map_;
  const MonotonicTime& now_;
  MessageDispatcher& dispatcher_;
  std::map<ShardId, ShardStream> streams_;
  size_t held_bytes_ = 0;
  uint64_t admitted_count_ = 0;
  size_t map_removal_count_ = 0;
  MonotonicTime drain_deadline_ = MonotonicTime::min();
  std::optional<Batch> next_batch_;  // From begin_batch until its first message.
  Batch* open_batch_ = nullptr;      // Null if the messages are delivered at once.
};

}  // namespace slotkv

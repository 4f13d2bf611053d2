#include "pubsub/batch_receiver.h"

#include "pubsub/message_forwarder.h"

namespace slotkv {
namespace {

// Several runs of each node of the largest cluster. A limit on the age would trust the clock.
constexpr size_t kMaxSourceCount = 16'384;

}  // namespace

bool BatchReceiver::accept_batch(const Endpoint& peer, uint64_t run_id, const MessageBatch& batch,
                                 MonotonicTime now) {
  if (sources_.size() >= kMaxSourceCount && !sources_.contains(run_id)) {
    sources_.erase(std::ranges::min_element(
        sources_, {}, [](const auto& entry) { return entry.second.receive_time; }));
  }
  Source& source = sources_[run_id];
  source.receive_time = now;
  const bool is_new = batch.end_offset > source.end_offset && !batch.effects.empty();
  if (batch.effects.empty() ||
      batch.end_offset >= source.acknowledged_offset + MessageForwarder::kAcknowledgementBytes) {
    source.acknowledged_offset = batch.end_offset;
    sender_.send_message(peer, BatchAcknowledgement{run_id, batch.end_offset});
  }
  if (!is_new) {
    return false;
  }
  source.end_offset = batch.end_offset;
  store_dependencies(peer, batch);
  LogPosition& position = shard_positions_[batch.origin.shard_id];
  const bool is_repeated = batch.origin.is_logged && batch.origin.position <= position;
  position = std::max(position, batch.origin.position);
  return !is_repeated;
}

void BatchReceiver::store_dependencies(const Endpoint& peer, const MessageBatch& batch) {
  const uint64_t digest = compute_dependency_digest(get_dependency_effect(batch.effects));
  if (digest == 0) {
    return;
  }
  ShardDependencies& stored = shard_dependencies_[batch.origin.shard_id];
  if (batch.origin.position < stored.position) {
    return;
  }
  stored.position = batch.origin.position;
  if (std::exchange(stored.digest, digest) != digest) {
    stored.dependencies = decode_dependency_effect(batch.effects);
  }
  sender_.send_message(peer, DependencyReceipt{batch.origin.shard_id, digest});
}

SharedDependencies BatchReceiver::get_dependencies(ShardId shard_id) const {
  const auto stored = shard_dependencies_.find(shard_id);
  return stored != shard_dependencies_.end() ? stored->second.dependencies : nullptr;
}

}  // namespace slotkv

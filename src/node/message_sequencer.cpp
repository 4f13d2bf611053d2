#include "node/message_sequencer.h"

#include "util/log.h"

namespace slotkv {
namespace {

// A broken link loses the messages of other shards, but only delays those of the node's own log.
constexpr Duration kOwnLogTimeout = 10s;
constexpr Duration kProgressRequestInterval = 50ms;
constexpr Duration kRemovedShardSilence = 250ms;
constexpr size_t kMaxHeldBytes = 32 * kMiB;

}  // namespace

void MessageSequencer::begin_batch(const MessageOrigin& origin, SharedDependencies dependencies) {
  next_batch_ = Batch{origin, std::move(dependencies), now_};
  open_batch_ = nullptr;
}

void MessageSequencer::deliver_message(const PublishedMessage& message) {
  if (next_batch_) {
    record_map_removals();
    ShardStream& stream = streams_[next_batch_->origin.shard_id];
    if (stream.drain_count) [[unlikely]] {
      drain_deadline_ = now_ + kRemovedShardSilence;
    }
    if (stream.held_batches.empty() && !awaits_removed_shard(stream) &&
        std::ranges::all_of(list_new_dependencies(*next_batch_),
                            std::bind_front(&MessageSequencer::is_satisfied, this))) [[likely]] {
      admit_batch(*next_batch_);
    } else {
      open_batch_ = &stream.held_batches.emplace_back(*std::move(next_batch_));
      held_bytes_ += sizeof(Batch);
    }
    next_batch_.reset();
  }
  if (open_batch_ == nullptr) [[likely]] {
    return dispatcher_.deliver_message(message);
  }
  held_bytes_ -= open_batch_->effects.size();
  encode_effect(make_message_effect(message), open_batch_->effects);
  held_bytes_ += open_batch_->effects.size();
}

void MessageSequencer::record_progress(ShardId shard_id, LogPosition position) {
  LogPosition& received_position = streams_[shard_id].received_position;
  received_position = std::max(received_position, position);
}

void MessageSequencer::record_removal(ShardId shard_id) {
  if (ShardStream& stream = streams_[shard_id]; !std::exchange(stream.is_removed, true)) {
    stream.drain_count = admitted_count_;
    drain_deadline_ = now_ + kRemovedShardSilence;
  }
}

void MessageSequencer::record_map_removals() {
  const auto& shard_ids = map_.get_removed_shard_ids();
  if (std::exchange(map_removal_count_, shard_ids.size()) != shard_ids.size()) [[unlikely]] {
    std::ranges::for_each(shard_ids, std::bind_front(&MessageSequencer::record_removal, this));
  }
}

std::span<const MessageDependency> MessageSequencer::list_new_dependencies(const Batch& batch) {
  if (!batch.dependencies ||
      batch.dependencies == streams_[batch.origin.shard_id].admitted_dependencies) {
    return {};
  }
  return *batch.dependencies;
}

bool MessageSequencer::is_satisfied(const MessageDependency& dependency) {
  const LogPosition position = get_source_position(dependency);
  const ShardStream& stream = streams_[dependency.source_id];
  if (position <= stream.overtaken_position) {
    return true;
  }
  // The first held batch of a stream is a logged one, except while a removed shard is awaited.
  if (!stream.held_batches.empty()) {
    return position < stream.held_batches.front().origin.position;
  }
  return position <= stream.received_position || map_.is_shard_removed(dependency.source_id);
}

void MessageSequencer::admit_batch(const Batch& batch) {
  const auto& [shard_id, position, is_logged] = batch.origin;
  ShardStream& source = streams_[shard_id];
  const bool is_late = source.drain_count && *source.drain_count != admitted_count_;
  ++admitted_count_;
  source.drain_count =
      source.drain_count && !is_late ? std::optional(admitted_count_) : std::nullopt;
  if (is_late || (is_logged && position <= source.overtaken_position)) [[unlikely]] {
    if (dispatcher_.has_subscribers()) {
      log_warning("closing all subscribers: later messages have overtaken entry {} of shard {}",
                  position.index.value, format_identifier(shard_id));
    }
    dispatcher_.close_subscribers();
    source.overtaken_position = {};
    for (auto& [id, stream] : streams_) {
      stream.admitted_dependencies.reset();
    }
  }
  for (const MessageDependency& dependency : list_new_dependencies(batch)) {
    LogPosition& overtaken_position = streams_[dependency.source_id].overtaken_position;
    overtaken_position = std::max(overtaken_position, get_source_position(dependency));
  }
  if (batch.dependencies) {
    streams_[shard_id].admitted_dependencies = batch.dependencies;
  }
}

bool MessageSequencer::release_first_batch(ShardStream& stream, ShardId own_shard_id) {
  const Batch& batch = stream.held_batches.front();
  const auto is_awaited = [&](const MessageDependency& dependency) {
    return !is_satisfied(dependency) &&
           now_ - batch.receive_time <
               (dependency.source_id == own_shard_id ? kOwnLogTimeout : kDependencyTimeout);
  };
  if (held_bytes_ <= kMaxHeldBytes &&
      ((awaits_removed_shard(stream) && now_ - batch.receive_time < kDependencyTimeout) ||
       std::ranges::any_of(list_new_dependencies(batch), is_awaited))) {
    return false;
  }
  admit_batch(batch);
  visit_notifications(batch.effects.get_view(), [this](const Effect& effect, std::string_view) {
    dispatcher_.deliver_message(get_effect_message(effect));
  });
  held_bytes_ -= sizeof(Batch) + batch.effects.size();
  stream.held_batches.pop_front();
  return true;
}

MonotonicTime MessageSequencer::release_batches(PubSubRouter& router, ShardId own_shard_id) {
  open_batch_ = nullptr;
  for (bool has_released = true; has_released && has_held_batches();) {
    has_released = false;
    for (auto& [shard_id, stream] : streams_) {
      while (!stream.held_batches.empty() && release_first_batch(stream, own_shard_id)) {
        has_released = true;
      }
    }
  }
  if (!has_held_batches()) {
    return MonotonicTime::max();
  }
  for (const auto& [shard_id, stream] : streams_) {
    if (stream.held_batches.empty()) {
      continue;
    }
    for (const MessageDependency& dependency : list_new_dependencies(stream.held_batches.front())) {
      MonotonicTime& request_time = streams_[dependency.source_id].request_time;
      if (dependency.source_id != own_shard_id && !is_satisfied(dependency) &&
          request_time <= now_ - kProgressRequestInterval) {
        request_time = now_;
        router.request_progress(dependency.source_id);
      }
    }
  }
  return now_ + kProgressRequestInterval / 5;
}

}  // namespace slotkv

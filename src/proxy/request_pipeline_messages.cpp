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
  for (const auto& [index, position] : followed_positions_) {
    if (const ShardLinks& source = proxy_.routes.get_shard_at(index);
        index != shard.index && shards_[index].message_position.value == 0 && !source.is_removed) {
      predecessors.push_back({source.id, position});
    }
  }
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
    for (size_t index = 0; index < shards_.size(); ++index) {
      if (const ReadPosition position = std::exchange(shards_[index].message_position, {});
          position.value != 0) {
        std::erase_if(followed_positions_, [&](const auto& entry) { return entry.first == index; });
        if (followed_positions_.size() == kMaxFollowedPositionCount) {
          followed_positions_.erase(followed_positions_.begin());
        }
        followed_positions_.emplace_back(static_cast<ShardIndex>(index), position);
      }
    }
    message_shard_count_ = 0;
  }
  record_message_position(*request.shard);
}

void RequestPipeline::record_message_position(const ShardLinks& shard) {
  ShardState& state = get_state(shard);
  if (state.message_position.value == 0 && state.position.value != 0) {
    ++message_shard_count_;
  }
  state.message_position = state.position;
}

void RequestPipeline::record_returned_messages(const CrossShardRequest& coordinator,
                                               std::string_view reply) {
  if (reply.ends_with("$0\r\n\r\n")) [[likely]] {
    return;
  }
  const std::vector<std::string_view> elements = split_array_reply(reply);
  std::optional<ReturnedMessages> returned =
      elements.empty() ? std::nullopt
                       : decode_value<ReturnedMessages>(get_bulk_text(elements.back()));
  if (!returned) {
    return;
  }
  for (ReturnedMessage& message : returned->messages) {
    for (const PartCircuit& part : coordinator.get_parts()) {
      if (part.get_shard().id == message.participant_id) {
        if (!message_probes_) {
          message_probes_ = std::make_unique<MessageProbes>();
        }
        message_probes_->emplace_back(part.get_shard(), std::move(message.channel), proxy_.now);
        defer_advance();
      }
    }
  }
}

// A read of the channel's name awaits its lock. A slot leaves only without locks, so from then on
// any read of the participant will do. Consumers await all messages of a removed shard anyway.
void RequestPipeline::advance_message_probes() {
  for (auto entry = message_probes_->begin(); entry != message_probes_->end();) {
    auto& [shard, channel, decision_time, probe] = *entry;
    const KeyProbe::State state = probe ? probe->get_state() : KeyProbe::State::kSent;
    const bool has_position =
        state == KeyProbe::State::kAnswered &&
        (!probe->get_reply().starts_with('-') || probe->get_reply().starts_with("-NOPERM"));
    if (has_position) {
      record_message_position(shard);
    } else if (state != KeyProbe::State::kSent) {
      probe.reset();  // The next call repeats it.
    } else if (!probe && shard.primary != nullptr && shard.primary->serves_shard(shard.id)) {
      probe.emplace(*this, proxy_.routes, shard,
                    proxy_.routes.find_owner(compute_slot(channel)) == &shard
                        ? encode_command({"ASSERT", channel, "ANY"})
                        : encode_command({"DBSIZE"}));
    }
    entry = has_position || shard.is_removed ? message_probes_->erase(entry) : std::next(entry);
  }
  if (message_probes_->empty()) {
    message_probes_.reset();
  }
}

// Once a probe is late, scripts are sent as unordered again. So only those that publish depend on
// the participant.
std::optional<bool> RequestPipeline::await_returned_messages(PendingRequest& request) {
  constexpr Duration kMaxScriptDelay = 100ms;
  advance_message_probes();
  if (!message_probes_) {
    return std::nullopt;
  }
  const MessageProbe& oldest = message_probes_->front();
  if (request.is_presumed_message && proxy_.now - oldest.decision_time >= kMaxScriptDelay &&
      request.retry->last_error.find(kUnorderedScriptError) == std::string::npos &&
      !has_watch_circuit()) {
    has_publishing_script_ = request.route.may_publish = request.is_presumed_message = false;
    return std::nullopt;
  }
  return wait_for_route(request, &oldest.shard);
}

}  // namespace slotkv

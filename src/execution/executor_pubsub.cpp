// Every message is an effect in the primary's log. A replica collects those of a request, and its
// PublishForwarder sends them there. See docs/guide/pubsub.md.

#include "execution/executor.h"
#include "execution/transaction_part.h"
#include "pubsub/event_demand.h"
#include "pubsub/feed_producer.h"
#include "pubsub/message_order.h"
#include "pubsub/subscription_replies.h"
#include "transfer/transfer_environment.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {

Error make_subscribed_mode_error(const CommandSpec& command) {
  return make_error(
      "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
      "allowed in this context",
      command.name);
}

// A shard channel is routed as a key, but every member serves it and no reply depends on its slot's
// data.
ExecutionResult Executor::execute_pubsub_request(const Request& request, Attempt& attempt) {
  if (std::ranges::count(kSubscribeNames, request.command->name) > 0) {
    if (request.keys.empty() &&
        !is_listed_member(node_.cluster_map, admission_state_.shard_id, node_.log.get_node_id(),
                          node_.settings.address)) {
      return refuse_before_admission(
          request, attempt,
          Error{"CLUSTERDOWN This node is not a member of a shard, so it receives no messages"});
    }
    if (const Status status = kCommittedFeedFeature.check_enabled(format_version_);
        !status && admission_state_.role != ServingRole::kUnconfigured) {
      return refuse_before_admission(request, attempt, status.get_error());
    }
  }
  Unit unit{request, {.keys = request.keys, .allows_replica_reads = true}};
  ExecutionResult result = execute_unit(unit, attempt);
  if (!unit.requirements.is_write && !result.is_refused) {
    result.reply_kind = ReplyKind::kLocal;
  }
  return result;
}

void Executor::run_publish(const Request& request, Unit& unit, Attempt& attempt,
                           ReplyWriter& reply) {
  if (std::get<Publication>(request.command->handler) == Publication::kMessageOrder) {
    return log_message_order(request.arguments[2], unit, attempt, reply);
  }
  const PublishedMessage message{
      request.arguments[1], request.arguments[2],
      std::get<Publication>(request.command->handler) == Publication::kSharded};
  // A proxy poses as one server, so its replies count the subscribers of the whole cluster.
  const std::array all_tables{&std::as_const(node_.control.get_subscriptions()),
                              &node_.feeds.get_subscriptions()};
  const auto tables = std::span(all_tables).first(attempt.session.is_proxied ? 2 : 1);
  for (const SubscriptionTable* table : tables) {
    if (const Status status = table->check_matching_cost(message); !status) {
      unit.outcome = {.refusal = status.get_error()};
      return;
    }
  }
  unit.outcome = admit_message(message, request, unit, attempt);
  if (!unit.outcome.is_granted()) {
    return;
  }
  if (writer_) {
    unit.requirements.is_write = true;
    keyspace_.record_notification(make_message_effect(message));
    if (node_.feeds.count_sessions() > 1) {
      node_.log.expedite_next_entry();
    }
  } else {
    encode_effect(make_message_effect(message), unlogged_notifications_);
  }
  size_t receiver_count = 0;
  bool has_matched_many_patterns = false;
  for (const SubscriptionTable* table : tables) {
    const uint64_t old_counting_bytes = table->get_counting_bytes();
    receiver_count += table->count_receivers(message);
    has_matched_many_patterns |= table->get_counting_bytes() != old_counting_bytes;
  }
  if (message.is_sharded && is_borrowed_key(unit, request.keys.front())) [[unlikely]] {
    receiver_count = unit.part->borrowed_keys->find_key(message.channel)->receiver_count;
  }
  reply.write_count(receiver_count);
  // A pipeline yields by this reading. A transaction's timeout counts from the previous one.
  if (has_matched_many_patterns && !unit.requirements.is_transaction) [[unlikely]] {
    start_timing();
  }
}

void Executor::log_message_order(std::string_view predecessors, Unit& unit, const Attempt& attempt,
                                 ReplyWriter& reply) {
  if (!attempt.session.is_proxied || !decode_value<MessagePredecessors>(predecessors)) {
    return reply.write_error("ERR PUBSUB FOLLOW takes only the requests of slotkv-proxy");
  }
  unit.outcome = admit_publication({}, attempt.progress);
  if (!unit.outcome.is_granted()) {
    return;
  }
  if (kMessageOrderFeature.is_enabled(format_version_)) {
    unit.requirements.is_write = true;
    keyspace_.record_notification({.kind = EffectKind::kMessageOrder, .value = predecessors});
  }
  reply.write_ok();
}

Admission Executor::admit_message(const PublishedMessage& message, const Request& request,
                                  const Unit& unit, const Attempt& attempt) const {
  const size_t unit_bytes = keyspace_.get_open_effects().size() - unit.savepoint.effect_bytes +
                            unlogged_notifications_.size();
  if (unit_bytes + message.channel.size() + message.payload.size() > kMaxUnitEffectBytes) {
    return {.refusal = make_effect_limit_error()};
  }
  if (const NodeAddress* primary = admission_state_.remote_primary;
      !writer_ && !attempt.session.is_proxied && primary != nullptr &&
      is_listed_member(node_.cluster_map, admission_state_.shard_id, node_.log.get_node_id(),
                       node_.settings.address)) {
    // A primary of the previous release takes no forwarded message.
    const bool can_forward = kCommittedFeedFeature.is_enabled(std::max(
        format_version_,
        node_.peers.find_peer_version(primary->get_peer_endpoint()).value_or(format_version_)));
    // Forwarded messages share one queue, so one that must await a handoff would delay all others.
    const bool awaits_handoff = std::ranges::any_of(request.keys, [this](const SlotKey& channel) {
      return keyspace_.get_slot_state(channel.get_slot()) != SlotState::kStable;
    });
    return can_forward && !awaits_handoff
               ? Admission{}
               : Admission{.refusal =
                               redirect_to_primary(admission_state_, get_first_slot(request.keys))};
  }
  // A unit that has written could be waiting for memory that only its own commit frees.
  if (Admission admission = admit_publication(request.keys, attempt.progress);
      !admission.is_granted() &&
      !(admission.wait_reason == WaitReason::kLog && unit.requirements.is_write)) {
    return admission;
  }
  // A transaction, such as a checkout, never waits for the subscribers of another node.
  const bool must_wait = attempt.session.forwarded_publication_count > 0 ||
                         (!unit.requirements.is_transaction && node_.feeds.is_congested(message));
  return {must_wait ? WaitReason::kLog : WaitReason::kNone};
}

Admission Executor::admit_publication(std::span<const SlotKey> shard_channels,
                                      const RequestProgress& progress) const {
  // Consumers expect no message of a shard after its removal.
  if (keyspace_.get_records().contains(kRetiredRecordName) ||
      node_.cluster_map.is_shard_removed(admission_state_.shard_id)) {
    return {.refusal =
                Error{"CLUSTERDOWN This node's shard is removed, so it publishes no messages",
                      ErrorCode::kUnavailable}};
  }
  if (!writer_ && !is_listed_member(node_.cluster_map, admission_state_.shard_id,
                                    node_.log.get_node_id(), node_.settings.address)) {
    return {.refusal = Error{
                "CLUSTERDOWN This node is not a member of a shard, so it publishes no messages",
                ErrorCode::kUnavailable}};
  }
  // Until another shard has sent the catalog, none may name this one to a new subscriber's process.
  if (is_serving_state(admission_state_.serving_state) && !admission_state_.is_catalog_complete)
      [[unlikely]] {
    return await_complete_catalog(admission_state_, progress);
  }
  return admit_request(admission_state_, {.keys = shard_channels, .is_write = true}, progress);
}

void Executor::adopt_event_setting() {
  keyspace_.set_event_classes(node_.event_demand.get_shard_classes() |
                              get_published_classes(node_.settings.keyspace_event_flags));
}

void Executor::record_misses(const Request& request) {
  // These need no value. A proxy sends them for a pop across shards.
  const std::string_view name = request.command->name;
  if (name == "awaitkey" ||
      (name == "assert" && (equals_ignoring_case(request.arguments[2], "absent") ||
                            equals_ignoring_case(request.arguments[2], "any")))) {
    return;
  }
  for (const SlotKey& key :
       request.command->keys.is_cursor ? request.keys.first(0) : request.keys) {
    if (get_reader().find_key(key) == nullptr &&
        unlogged_notifications_.size() < kMaxUnitEffectBytes) {
      encode_effect({.kind = EffectKind::kKeyEvent,
                     .key = key.get_name(),
                     .index = static_cast<uint64_t>(KeyEvent::kKeymiss)},
                    unlogged_notifications_);
    }
  }
}

}  // namespace slotkv

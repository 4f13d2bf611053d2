// A message is either *logged*, as an effect that is delivered when it commits, or *immediate*,
// and then delivered as soon as its request has succeeded. See docs/pubsub.md.

#include "execution/executor.h"
#include "pubsub/event_settings.h"
#include "pubsub/pubsub_router.h"
#include "pubsub/subscription_replies.h"
#include "transfer/transfer_environment.h"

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
  if (std::ranges::count(kSubscribeNames, request.command->name) > 0 && request.keys.empty() &&
      !is_message_recipient(node_.cluster_map, admission_state_.shard_id, node_.log.get_node_id(),
                            node_.settings.address)) {
    return refuse_before_admission(
        request, attempt,
        Error{"CLUSTERDOWN This node is not a member of a shard, so it receives no messages"});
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
  PublishedMessage message{
      request.arguments[1], request.arguments[2],
      std::get<Publication>(request.command->handler) == Publication::kSharded};
  // A message must not overtake the connection's earlier requests, whose replies are still held.
  const bool is_logged = writer_ && (unit.requirements.is_transaction || !attempt.output.empty());
  node_.pubsub.set_environment(
      {node_.now.monotonic, node_.log.get_node_id(), admission_state_.shard_id});
  MessageForwarder& forwarder = node_.pubsub.get_forwarder();
  forwarder.follow_recipients(message);
  const bool is_for_replicas = writer_ && forwarder.may_reach_own_shard(message);
  message.is_replica_copy = is_for_replicas && !is_logged;
  unit.outcome = admit_message(message, is_logged, unit, attempt.progress);
  if (!unit.outcome.is_granted()) {
    return;
  }
  unit.requirements.is_write |= is_logged;
  if (is_logged || message.is_replica_copy) {
    keyspace_.record_notification(make_message_effect(message));
  }
  if (is_for_replicas) {
    node_.log.expedite_next_entry();
  }
  if (!is_logged) {
    encode_effect(make_message_effect(message), immediate_notifications_);
  }
  const SubscriptionTable& subscriptions = node_.control.get_subscriptions();
  const uint64_t old_counting_bytes = subscriptions.get_counting_bytes();
  reply.write_count(subscriptions.count_receivers(message));
  // A pipeline yields by this reading. A transaction's timeout counts from the previous one.
  if (subscriptions.get_counting_bytes() != old_counting_bytes && !unit.requirements.is_transaction)
      [[unlikely]] {
    start_timing();
  }
}

Admission Executor::admit_message(const PublishedMessage& message, bool is_logged, const Unit& unit,
                                  const RequestProgress& progress) const {
  // Recipients expect no message of a shard after its removal.
  if (keyspace_.get_records().contains(kRetiredRecordName) ||
      node_.cluster_map.is_shard_removed(admission_state_.shard_id)) {
    return {.refusal =
                Error{"CLUSTERDOWN This node's shard is removed, so it publishes no messages",
                      ErrorCode::kUnavailable}};
  }
  // A proxy has no feed of a node that the map does not list.
  if (const ShardRecord* shard = node_.cluster_map.find_shard(admission_state_.shard_id);
      !writer_ && shard != nullptr && shard->find_node(node_.log.get_node_id()) == nullptr) {
    return {.refusal = Error{
                "CLUSTERDOWN This node is not a member of a shard, so it publishes no messages",
                ErrorCode::kUnavailable}};
  }
  if (const Status status = node_.control.get_subscriptions().check_matching_cost(message);
      !status) {
    return {.refusal = status.get_error()};
  }
  const size_t unit_bytes = keyspace_.get_open_effects().size() - unit.savepoint.effect_bytes +
                            immediate_notifications_.size();
  if (unit_bytes + message.channel.size() + message.payload.size() > kMaxUnitEffectBytes) {
    return {.refusal = make_effect_limit_error()};
  }
  if (is_logged && !unit.requirements.is_write) {
    if (Admission admission = admit_request(admission_state_, {.is_write = true}, progress);
        !admission.is_granted()) {
      return admission;
    }
  }
  // A transaction, such as a checkout, never waits for the subscribers of another node.
  const bool must_wait = (message.is_replica_copy && !admission_state_.has_proposal_capacity) ||
                         (!unit.requirements.is_transaction &&
                          (node_.pubsub.get_forwarder().is_congested() ||
                           node_.control.get_subscriptions().may_reach_congested_feed(message)));
  return {must_wait ? WaitReason::kLog : WaitReason::kNone};
}

void Executor::adopt_event_setting() {
  keyspace_.set_event_classes(node_.pubsub.get_shard_event_classes() |
                              get_published_classes(node_.settings.keyspace_event_flags));
}

void Executor::record_misses(const Request& request) {
  for (const SlotKey& key :
       request.command->keys.is_cursor ? request.keys.first(0) : request.keys) {
    if (get_reader().find_key(key) == nullptr &&
        immediate_notifications_.size() < kMaxUnitEffectBytes) {
      encode_effect({.kind = EffectKind::kKeyEvent,
                     .key = key.get_name(),
                     .index = static_cast<uint64_t>(KeyEvent::kKeymiss)},
                    immediate_notifications_);
    }
  }
}

}  // namespace slotkv

#include "node/notifier.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr uint64_t kEntriesPerConsumptionReport = 16;

}  // namespace

Notifier::Notifier(NodeServices& node, Keyspace& keyspace, FeedHistory& history,
                   const Executor& executor, ClientTable& clients, CommitPipeline& pipeline,
                   WaitQueue& wait_queue, PubSubSender& sender)
    : node_(node),
      keyspace_(keyspace),
      history_(history),
      executor_(executor),
      wait_queue_(wait_queue),
      subscriptions_(clients.get_subscriptions()),
      dispatcher_(clients, node.statistics.pubsub,
                  std::bind_front(&CommitPipeline::hold_push, &pipeline)),
      feeds_(node, clients, dispatcher_, sender),
      forwarder_(node, keyspace, clients, sender, pipeline),
      tracker_(node, clients, dispatcher_),
      lost_slots_(node, clients, history, feeds_.get_consumer(), dispatcher_) {}

void Notifier::log_notifications(std::string_view effects, ClientConnection& connection,
                                 size_t reply_bytes) {
  if (executor_.get_admission_state().role != ServingRole::kPrimary) {
    forwarder_.forward_effects(effects, connection, reply_bytes);
    next_wakeup_ = node_.now.monotonic;
  } else if (executor_.admit_publication({}, {}).is_granted()) {  // A read never waits for the log.
    visit_notifications(effects, [this](const Effect& effect, std::string_view /*encoded*/) {
      keyspace_.record_notification(effect);
    });
  }
}

void Notifier::handle_record_change(std::string_view name) {
  feeds_.handle_record_change(name);
  if (name == kImportTimesRecordName) {
    keyspace_.load_import_times();
  }
  if (name != kEventClassesRecordName) {
    return;
  }
  const auto record = keyspace_.get_records().find(name);
  node_.event_demand.set_stored_classes(
      record != keyspace_.get_records().end() ? record->second : std::string_view());
  next_wakeup_ = demand_wakeup_ = node_.now.monotonic;
}

void Notifier::add_effects() {
  if (const std::optional<std::string> value = node_.event_demand.take_record_update()) {
    keyspace_.set_record(kEventClassesRecordName, *value);
  }
  forwarder_.log_requests(executor_);
}

void Notifier::handle_peer_message(const Endpoint& sender, std::string_view message) {
  std::optional<PubSubPeerMessage> decoded = decode_value<PubSubPeerMessage>(message);
  if (!decoded || !decoded->cluster_id ||
      decoded->cluster_id != node_.cluster_map.get_cluster_id()) {
    return;
  }
  const MonotonicTime now = next_wakeup_ = node_.now.monotonic;
  PubSubPeerMessage::Body& body = decoded->body;
  if (auto* request = std::get_if<FeedRequest>(&body)) {
    node_.feeds.handle_request({.peer = sender}, std::move(*request), now);
  } else if (auto* response = std::get_if<FeedResponse>(&body)) {
    feeds_.get_consumer().handle_response(std::move(*response));
  } else if (auto* publication = std::get_if<PublishRequest>(&body)) {
    forwarder_.handle_request(sender, decoded->run_id, std::move(*publication));
  } else if (const auto* outcome = std::get_if<PublishResponse>(&body)) {
    forwarder_.handle_response(*outcome);
  } else if (const auto* event_request = std::get_if<EventRequest>(&body)) {
    node_.event_demand.handle_request(sender, *event_request, now);
    demand_wakeup_ = now;
  }
}

void Notifier::handle_peer_disconnect(const Endpoint& peer) {
  feeds_.get_consumer().handle_disconnect(peer);
  node_.event_demand.handle_disconnect(node_.now.monotonic);
  next_wakeup_ = demand_wakeup_ = node_.now.monotonic;
}

bool Notifier::are_expiry_subscribers_behind() {
  if ((node_.event_demand.get_shard_classes() & kExpiredEvents) == 0) [[likely]] {
    return false;
  }
  const auto is_behind = [this](ExpiryWindow& window, uint64_t deleted_count,
                                const ExpiryProgress& member, const ExpiryProgress& proxy) {
    window.record_deletions(deleted_count, node_.log.get_last_position().index,
                            node_.now.monotonic);
    return window.record_progress(std::max(member, proxy), history_.get_end_cursor().index,
                                  node_.now.monotonic);
  };
  const FastestExpiryProgress& members = node_.event_demand.get_member_progress();
  const FastestExpiryProgress& proxies = node_.feeds.get_proxy_progress();
  const bool are_keys_behind =
      is_behind(key_window_, node_.statistics.expired_key_count, members.keys, proxies.keys);
  return is_behind(field_window_, node_.statistics.expired_field_count, members.fields,
                   proxies.fields) ||
         are_keys_behind;
}

void Notifier::flush_output() {
  history_.stamp_entries(node_.settings.keyspace_event_flags);
  dispatcher_.begin_slice();
  const bool was_congested = node_.feeds.has_congested_consumer();
  if (feeds_.update_feeds() || (was_congested && !node_.feeds.has_congested_consumer())) {
    wait_queue_.handle_progress();
  }
  const MonotonicTime lost_slot_wakeup = end_lost_subscriptions();
  update_event_demand();
  next_wakeup_ = std::min(
      {feeds_.get_next_wakeup(), forwarder_.flush_output(), demand_wakeup_, lost_slot_wakeup});
}

void Notifier::update_event_demand() {
  event_flags_ = node_.settings.keyspace_event_flags;
  EventRequest request{
      static_cast<KeyEventFlags>(get_published_classes(event_flags_) & ~kMissEvents)};
  const LogIndex applied_index = history_.get_end_cursor().index;
  if ((request.classes & kExpiredEvents) != 0) {
    ExpiryConsumptions consumptions = event_request_.get_consumptions();
    if (std::exchange(table_version_, subscriptions_.get_version()) != table_version_ ||
        std::exchange(consumed_index_, applied_index) != applied_index ||
        consumptions.contains(ExpiryConsumption::kBehind) ||
        request.classes != event_request_.classes) {
      consumptions = dispatcher_.measure_expiry_consumption();
    }
    request.consumption = consumptions.keys;
    request.field_consumption = consumptions.fields;
  }
  if (request.get_consumptions().contains(ExpiryConsumption::kCurrent)) {
    request.consumed_index.value =
        applied_index.value - applied_index.value % kEntriesPerConsumptionReport;
  }
  if (std::exchange(event_request_, request) != request || node_.now.monotonic >= demand_wakeup_) {
    demand_wakeup_ = node_.event_demand.flush_output(
        {node_.now.monotonic, node_.log.get_node_id(), node_.log.get_shard_id()}, request);
  }
  const KeyEventFlags classes = node_.event_demand.get_shard_classes();
  keyspace_.set_event_classes(classes);
  has_events_ = classes != 0;
}

MonotonicTime Notifier::end_lost_subscriptions() {
  const ClusterMap& map = node_.cluster_map;
  const bool has_map_changed = std::exchange(map_version_, map.get_version()) != map.get_version();
  if (has_map_changed) {
    demand_wakeup_ =
        node_.now.monotonic;  // The stored event classes apply to the members in the map.
    is_removed_ = !is_listed_member(map, node_.log.get_shard_id(), node_.log.get_node_id(),
                                    node_.settings.address);
  }
  const MonotonicTime wakeup = lost_slots_.end_lost_subscriptions(has_map_changed);
  // The log of a removed node has ended, so its subscribers must connect to another.
  if (is_removed_) {
    dispatcher_.close_subscribers([](const Subscriber& /*subscriber*/) { return true; });
  }
  return wakeup;
}

}  // namespace slotkv

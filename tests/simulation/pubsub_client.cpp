#include "simulation/pubsub_client.h"

#include <sstream>

#include "replication/messages.h"
#include "topology/cluster_map.h"
#include "util/features.h"

namespace slotkv::simulation {
namespace {

constexpr std::string_view kAnnouncedHoldPrefix = "pubsub-hold:";
constexpr std::string_view kPublicationJournalName = "pubsub-journal";

}  // namespace

PubSubClient::PubSubClient(Cluster& cluster, Duration end_time, Slot slot)
    : Actor(cluster, end_time), slot_(slot) {
  cluster.get_network().set_message_filter(
      [this](const Endpoint& recipient, PeerChannel channel, std::string& bytes) {
        if (channel == PeerChannel::kSnapshot &&
            std::holds_alternative<SnapshotChunk>(decode_replication_message(bytes).value().body)) {
          record_snapshot_chunk(recipient);
        }
        return true;
      });
}

// The load alone can put a replica more than max_backlog_bytes behind. Its snapshot has no
// messages, so it must close the subscriber that is open meanwhile.
void PubSubClient::record_snapshot_chunk(const Endpoint& recipient) {
  for (const auto& [machine_index, connection] : connections_) {
    SubscriberHistory& subscriber = history_.subscribers[connection.history_index];
    subscriber.was_open_during_snapshot |=
        subscriber.machine_name == recipient.host && connection.socket->is_open();
  }
}

void PubSubClient::run_step() {
  schedule_step(80ms);
  const bool is_first_step = connections_.empty();
  connect_subscribers();
  Machine& machine = world_.draw_element(cluster_.get_machines());
  if (const auto entry = connections_.find(machine.get_index()); entry != connections_.end()) {
    entry->second.socket->send_bytes(format_text("SSUBSCRIBE {}\r\n", make_name("channel")), 0, {});
  }
  Machine* owner = cluster_.find_owner(slot_);
  if (is_first_step || random_.draw_boolean(0.3)) {
    send_plain_message(machine);
  } else {
    send_transaction(owner != nullptr && random_.draw_boolean(0.8) ? *owner : machine,
                     random_.draw_boolean(0.2));
  }
}

void PubSubClient::connect_subscribers() {
  for (Machine& machine : cluster_.get_machines()) {
    const auto entry = connections_.find(machine.get_index());
    // The shard of an unconfigured node is not known yet.
    if (!machine.is_running() || machine.has_role(ServingRole::kUnconfigured) ||
        (entry != connections_.end() && entry->second.socket->is_open())) {
      continue;
    }
    connections_[machine.get_index()] =
        connect_subscriber(machine, cluster_.get_shard_of(machine).id);
  }
  if (!proxy_connection_ || !proxy_connection_->socket->is_open()) {
    proxy_close_count_ += proxy_connection_ && was_upgraded_ ? 1 : 0;
    was_upgraded_ =
        was_upgraded_ || std::ranges::all_of(cluster_.get_shards(), [](const Shard& shard) {
          const Machine* primary = Cluster::find_primary(shard);
          return primary != nullptr &&
                 kCommittedFeedFeature.is_enabled(primary->get_services().log.get_format_version());
        });
    proxy_connection_ = connect_subscriber(proxy_, {});
    proxy_connection_->socket->send_bytes(format_text("SSUBSCRIBE {}\r\n", make_name("channel")), 0,
                                          {});
  }
}

PubSubClient::Connection PubSubClient::connect_subscriber(SocketServer& server, ShardId shard_id) {
  const Connection connection{Socket::connect_to(world_, server), history_.subscribers.size()};
  history_.subscribers.push_back({.machine_name = server.get_name(),
                                  .shard_id = shard_id,
                                  .subscribe_time = world_.get_elapsed()});
  connection.socket->set_push_handler(
      std::bind_front(&PubSubClient::record_push, this, connection.history_index));
  connection.socket->send_bytes("PSUBSCRIBE pla* __keyevent@*:expired\r\nSUBSCRIBE transaction\r\n",
                                0, {});
  return connection;
}

void PubSubClient::record_push(size_t history_index, const Reply& push) {
  if (push.text.ends_with("receives no messages") ||
      push.text.ends_with("finish the upgrade first")) {
    const Machine& machine =
        cluster_.get_machine_at(history_.subscribers[history_index].machine_name);
    return connections_.at(machine.get_index()).socket->close_socket();
  }
  if (push.is_error()) {
    return;  // The node does not serve the shard channel.
  }
  SubscriberHistory& subscriber = history_.subscribers[history_index];
  const std::string& kind = push.elements.front().text;
  const std::string& channel = push.elements.end()[-2].text;
  const std::string& payload = push.elements.back().text;
  const std::string hold_prefix = make_name(kAnnouncedHoldPrefix);
  delivery_count_ += kind.ends_with("message") ? 1 : 0;
  if (kind == "subscribe") {
    subscriber.first_number = next_number_;
  } else if (kind == "message") {
    subscriber.transaction_messages.push_back(std::stoull(payload));
  } else if (kind == "smessage") {
    subscriber.shard_messages.push_back(std::stoull(payload));
  } else if (channel == "plain") {
    subscriber.plain_messages.push_back(std::stoull(payload));
  } else if (payload.starts_with(hold_prefix)) {
    subscriber.expired_holds.push_back(std::stoull(payload.substr(hold_prefix.size())));
  }
}

void PubSubClient::send_plain_message(Machine& machine) {
  const uint64_t number = next_number_++;
  const AcknowledgedMessage message{
      .send_time = world_.get_elapsed(),
      .shard_id = machine.is_running() ? machine.get_services().log.get_shard_id() : ShardId{}};
  Socket::connect_to(world_, machine)
      ->send_with_timeout({{"PUBLISH", "plain", std::to_string(number)}, {"QUIT"}}, kClientTimeout,
                          std::bind_front(&PubSubClient::record_replies, this, number, message, 0));
}

void PubSubClient::record_replies(uint64_t number, AcknowledgedMessage message, size_t reply_index,
                                  const std::vector<Reply>& replies) {
  if (reply_index < replies.size() && !replies[reply_index].is_error()) {
    message.reply_time = world_.get_elapsed();
    history_.acknowledged_messages[number] = message;
  }
}

void PubSubClient::send_transaction(Machine& machine, bool is_rolled_back) {
  const uint64_t number = next_number_++;
  const std::string text = std::to_string(number);
  const std::string journal_key = make_name(kPublicationJournalName);
  const Duration lifetime = world_.draw_duration(20ms, 400ms);
  Socket::connect_to(world_, machine)
      ->send_with_timeout({{"MULTI"},
                           {"PUBLISH", "transaction", text},
                           {"APPEND", journal_key, " " + text},
                           {"SET", make_name(kAnnouncedHoldPrefix) + text, "cart", "PX",
                            std::to_string(lifetime / 1ms)},
                           {"SPUBLISH", make_name("channel"), text},
                           {is_rolled_back ? "INCR" : "STRLEN", journal_key},
                           {"EXEC"},
                           {"QUIT"}},
                          kClientTimeout,
                          std::bind_front(&PubSubClient::record_replies, this, number,
                                          AcknowledgedMessage{}, /*reply_index=*/6));
  if (random_.draw_boolean(0.5)) {
    schedule_before_end(lifetime + world_.draw_duration(-10ms, 5ms),
                        [=, this] { renew_hold(number); });
  }
}

void PubSubClient::renew_hold(uint64_t number) {
  if (Machine* owner = cluster_.find_owner(slot_)) {
    send_with_redirects(*owner,
                        {"PERSIST", make_name(kAnnouncedHoldPrefix) + std::to_string(number)},
                        [=, this](const Reply& reply) {
                          if (reply.integer == 1) {
                            history_.renewed_holds.insert(number);
                          }
                        });
  }
}

void PubSubClient::check_deliveries(bool has_had_faults) {
  // Within that time, each consumer has resumed the feeds that faults have interrupted.
  constexpr Duration kSettlingTime = 3500ms;
  world_.run_for(kSettlingTime);
  connect_subscribers();  // Including those on members that a late repair has added.
  world_.run_for(1100ms);
  history_.is_complete = !has_had_faults;
  Machine* owner = cluster_.find_owner(slot_);
  if (owner == nullptr) {
    return world_.report_violation("the slot of the shard channel has no owner");
  }
  send_transaction(*owner, /*is_rolled_back=*/false);
  world_.run_for(600ms);
  const auto mark_if_open = [this](const Connection& connection) {
    SubscriberHistory& subscriber = history_.subscribers[connection.history_index];
    subscriber.is_current = connection.socket->is_open();
    if (!subscriber.is_current && cluster_.is_upgraded()) {
      world_.report_violation(
          format_text("the healed cluster has closed a subscriber on {}", subscriber.machine_name));
    }
  };
  for (const NodeRecord& node : owner->get_services().cluster_map.list_members()) {
    mark_if_open(connections_.at(cluster_.get_machine_at(node.address.host).get_index()));
  }
  mark_if_open(*proxy_connection_);
  for (const SubscriberHistory& subscriber : history_.subscribers) {
    if (!has_had_faults && !subscriber.is_current && !subscriber.was_open_during_snapshot) {
      world_.report_violation(
          format_text("a subscriber on {} was closed without a fault: subscribe_time_ms={}",
                      subscriber.machine_name, subscriber.subscribe_time / 1ms));
    }
  }
  std::istringstream journal(
      cluster_.connect_to(*owner).run_command({"GET", make_name(kPublicationJournalName)}));
  for (uint64_t number = 0; journal >> number;) {
    history_.committed_transactions.push_back(number);
  }
  for (const std::string& violation : check_pubsub_history(history_)) {
    world_.report_violation(violation);
  }
}

}  // namespace slotkv::simulation

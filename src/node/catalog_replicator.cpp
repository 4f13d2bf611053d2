#include "node/catalog_replicator.h"

#include <algorithm>
#include <bit>

#include "topology/message_dependency.h"
#include "transfer/transfer_environment.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kPullInterval = 50ms;
// The number of shards, in the order of their IDs, that send the settings to the spares.
constexpr ptrdiff_t kSettingsSenderCount = 3;
// Senders repeat what is dropped beyond this.
constexpr size_t kMaxInboxMessageCount = 1024;

}  // namespace

uint64_t CatalogReplicator::hash_shard_ids(const std::vector<const ShardRecord*>& shards) {
  uint64_t digest = 0;
  for (const ShardRecord* shard : shards) {
    digest = std::rotl(digest, 1) ^ shard->id.value;
  }
  return digest;
}

void CatalogReplicator::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* payload = std::get_if<GossipMessage::CatalogPayload>(&body)) {
    if (auto message = decode_value<CatalogMessage::Body>(payload->bytes)) {
      receive_body({sender}, *std::move(message));
    }
  }
}

void CatalogReplicator::handle_record_change(std::string_view name) {
  if (name.starts_with(kCatalogRecordPrefix)) {
    const auto record = keyspace_.get_records().find(name);
    node_.scripts.update_catalog(name.substr(kCatalogRecordPrefix.size()),
                                 record != keyspace_.get_records().end()
                                     ? decode_value<CatalogEntry>(record->second)
                                     : std::nullopt,
                                 node_.now.monotonic);
    next_repair_time_ = std::min(next_repair_time_, node_.now.monotonic + kAnnouncementInterval);
    node_.statistics.script_flush_sequence = catalog_.get_flush_version(kScriptKeyPrefix).sequence;
    has_setting_change_ |= name.substr(kCatalogRecordPrefix.size()).starts_with(kSettingKeyPrefix);
  } else if (name == kIncompleteCatalogRecordName) {
    next_repair_time_ = node_.now.monotonic;
    has_progress_ = has_completeness_change_ = true;
  }
}

// The catalog of a node that is not serving may be partial, as while it receives a snapshot. A
// rollback can remove an entry, and a spare can change its cluster.
void CatalogReplicator::update_settings() {
  const ClusterId cluster_id = node_.cluster_map.get_cluster_id();
  if (std::exchange(settings_cluster_id_, cluster_id) != cluster_id) [[unlikely]] {
    cluster_settings_.replace_entries(list_setting_entries(catalog_));
  }
  if (std::exchange(has_setting_change_, false)) [[unlikely]] {
    cluster_settings_.merge_entries(list_setting_entries(catalog_));
    are_settings_replaced_ = false;
  }
  if (!are_settings_replaced_ && is_serving_state(node_.serving_state) && is_complete())
      [[unlikely]] {
    cluster_settings_.replace_entries(list_setting_entries(catalog_));
    are_settings_replaced_ = true;
  }
  if (std::exchange(has_completeness_change_, false)) [[unlikely]] {
    node_.is_catalog_complete = is_complete();
  }
  node_.has_catalog_copy =
      catalog_.get_items().empty() || copied_digest_ == catalog_.get_sequenced_digest();
}

MonotonicTime CatalogReplicator::get_next_wakeup() const {
  return std::min(next_poll_time_, next_repair_time_);
}

void CatalogReplicator::advance_work(bool is_primary, bool can_propose) {
  const MonotonicTime now = node_.now.monotonic;
  release_messages(is_primary);
  advance_rounds();
  if (!is_primary) {
    forward_pull_replies();
    inbox_.clear();
  }
  while (can_propose && !inbox_.empty()) {
    const auto message = std::move(inbox_.front());
    inbox_.pop_front();
    std::visit(
        [&]<typename Body>(const Body& body) {
          if constexpr (!std::is_same_v<Body, CatalogMessage::Confirmation> &&
                        !std::is_same_v<Body, CatalogMessage::SettingsUpdate> &&
                        !std::is_same_v<Body, CatalogMessage::RelayedMessage>) {
            handle_body(message.first, body);
          }
        },
        message.second);
  }
  if (now >= next_repair_time_) {
    probe_silent_shards();
    const bool is_idle = catalog_.get_items().empty() && silent_shard_ids_.empty();
    next_repair_time_ = !is_complete() ? now + kPullInterval
                        : is_idle      ? MonotonicTime::max()
                                       : now + kAnnouncementInterval;
    if (is_primary && can_propose) {
      repair_catalog();
      send_settings_to_spares();
    }
  }
  const bool has_work = !rounds_.empty() || !inbox_.empty() || !held_messages_.empty() ||
                        node_.scripts.get_refresh().is_requested();
  next_poll_time_ = has_work ? now + kPollInterval : MonotonicTime::max();
  if (!held_changes_.empty()) {
    next_poll_time_ = std::min(next_poll_time_, held_changes_.front().release_time);
  }
  advance_refresh();
}

void CatalogReplicator::handle_body(const Route& sender,
                                    const CatalogMessage::StoreRequest& request) {
  // An incomplete catalog would report too low a sequence.
  if (!is_complete()) {
    return;
  }
  bool has_failed_precondition = false;
  if (request.precondition && !request.entries.empty() &&
      !is_precondition_met(*request.precondition)) {
    // An earlier transmission, or another node with the same change, may have stored the entries.
    const auto has_entry = [this](const CatalogEntry& entry) {
      return catalog_.find_current_version(entry) == entry.version;
    };
    const auto is_superseded = [this](const CatalogEntry& entry) {
      return catalog_.find_current_version(entry).sequence > entry.version.sequence;
    };
    if (request.precondition->is_retransmission &&
        std::ranges::all_of(request.entries, is_superseded)) {
      return;  // The outcome is unknown.
    }
    has_failed_precondition = std::ranges::none_of(request.entries, has_entry);
  } else {
    merge_entries(request.entries);
  }
  const bool has_sequencer = kCatalogSequencerFeature.is_enabled(node_.log.get_format_version());
  hold_message(sender,
               CatalogMessage::Confirmation{
                   request.round_id, node_.log.get_shard_id(), catalog_.find_max_sequence(),
                   catalog_.get_digest(), hash_shard_ids(list_shards()), is_supported(),
                   has_sequencer ? std::optional(catalog_.get_sequenced_digest()) : std::nullopt,
                   has_failed_precondition});
}

// A retired shard has a successor as the sequencer.
bool CatalogReplicator::is_precondition_met(const CatalogPrecondition& precondition) const {
  return precondition.sequenced_digest == catalog_.get_sequenced_digest() &&
         precondition.shard_set_digest == hash_shard_ids(list_shards()) &&
         !keyspace_.get_records().contains(kRetiredRecordName);
}

void CatalogReplicator::handle_body(const Route& sender,
                                    const CatalogMessage::Announcement& announcement) {
  if (announcement.digest == catalog_.get_digest()) {
    copied_digest_ = catalog_.get_sequenced_digest();  // Only a complete catalog is announced.
  } else if (is_supported()) {
    send_pull_request(sender);
  }
}

void CatalogReplicator::handle_body(const Route& sender,
                                    const CatalogMessage::PullRequest& request) {
  // Each change that this shard confirms from now on must wait for the requester too.
  if (std::ranges::count(list_shards(), request.shard_id, &ShardRecord::id) == 0) {
    return;
  }
  std::map<std::string_view, CatalogVersion> known_versions;
  for (const CatalogEntry& entry : request.known_entries) {
    known_versions[entry.key] = entry.version;
  }
  CatalogMessage::PullReply reply{node_.log.get_shard_id(), {}, is_complete()};
  if (kMessageOrderFeature.is_enabled(node_.log.get_format_version())) {
    reply.witnesses = read_dependencies(keyspace_.get_records(), kWitnessRecordName);
    const auto first_removed = std::ranges::find_if(
        reply.witnesses, [this](ShardId id) { return node_.cluster_map.is_shard_removed(id); },
        &MessageDependency::source_id);
    reply.witnesses.erase(first_removed, reply.witnesses.end());
    reply.witnesses.insert(reply.witnesses.begin(), {reply.shard_id, node_.log.get_term().value});
  }
  for (const auto& [key, item] : catalog_.get_items()) {
    if (known_versions[key] < item.entry.version) {
      reply.entries.push_back(item.entry);
    }
  }
  hold_message(sender, std::move(reply));
}

void CatalogReplicator::handle_body(const Route& /*sender*/,
                                    const CatalogMessage::PullReply& reply) {
  merge_entries(reply.entries);
  if (!is_complete()) {
    pulled_shard_ids_.insert(reply.shard_id);
    if (reply.is_complete) {
      if (!reply.witnesses.empty()) {
        keyspace_.set_record(kWitnessRecordName, encode_value(reply.witnesses));
      }
      mark_complete();
    }
  }
}

void CatalogReplicator::mark_complete() {
  keyspace_.delete_record(kIncompleteCatalogRecordName);
  handle_record_change(kIncompleteCatalogRecordName);
}

void CatalogReplicator::merge_entries(const std::vector<CatalogEntry>& entries) {
  bool has_changed = false;
  for (const CatalogEntry& entry : entries) {
    if (is_supported() && catalog_.is_new_entry(entry)) {
      const std::string name = std::string(kCatalogRecordPrefix) + entry.key;
      keyspace_.set_record(name, encode_value(entry));
      handle_record_change(name);
      has_changed = true;
    }
  }
  if (!has_changed) {
    return;
  }
  for (const std::string& key : catalog_.list_obsolete_keys()) {
    const std::string name = std::string(kCatalogRecordPrefix) + key;
    keyspace_.delete_record(name);
    handle_record_change(name);
  }
  node_.log.expedite_next_entry();
}

// A message follows once all that it reports is committed, and this node is known to have led.
void CatalogReplicator::hold_message(const Route& recipient, CatalogMessage::Body body) {
  ReplicatedLog& log = node_.log;
  const uint64_t open_entry_count = keyspace_.get_open_effects().empty() ? 0 : 1;
  held_messages_.push_back({recipient, std::move(body), log.get_term(),
                            LogIndex{log.get_last_position().index.value + open_entry_count},
                            log.request_quorum_round()});
}

void CatalogReplicator::release_messages(bool is_primary) {
  const ReplicatedLog& log = node_.log;
  for (; !held_messages_.empty(); held_messages_.pop_front()) {
    HeldMessage& held = held_messages_.front();
    if (!is_primary || held.term != log.get_term()) {
      continue;
    }
    if (log.get_commit_index() < held.index || log.get_confirmed_round() < held.quorum_round) {
      return;
    }
    send_body(held.recipient, std::move(held.body));
  }
}

void CatalogReplicator::repair_catalog() {
  std::vector<const ShardRecord*> shards = list_shards();
  const ShardId own_id = node_.log.get_shard_id();
  std::ranges::rotate(shards, std::ranges::lower_bound(shards, own_id, {}, &ShardRecord::id));
  std::erase_if(shards, [own_id](const ShardRecord* shard) { return shard->id == own_id; });
  if (!is_complete()) {
    std::erase_if(
        shards, [this](const ShardRecord* shard) { return pulled_shard_ids_.contains(shard->id); });
    if (!shards.empty()) {
      const uint64_t count = repair_count_++;
      send_pull_request(select_route(*shards[count % shards.size()], count / shards.size()));
    } else if (node_.cluster_map.find_shard(own_id) != nullptr) {
      mark_complete();  // No shard has a complete one.
    }
  } else if (!shards.empty() && !catalog_.get_items().empty()) {
    const uint64_t count = repair_count_++;
    const uint64_t distance_count = std::bit_width(shards.size());
    const size_t distance = size_t{1} << (count % distance_count);
    send_body(select_route(*shards[distance - 1], count / distance_count),
              CatalogMessage::Announcement{catalog_.get_digest()});
  }
}

void CatalogReplicator::send_settings_to_spares() {
  const std::vector<const ShardRecord*> shards = list_shards();
  const auto own_shard = std::ranges::find(shards, node_.log.get_shard_id(), &ShardRecord::id);
  const CatalogMessage::SettingsUpdate update{list_setting_entries(catalog_)};
  if (update.entries.empty() || own_shard - shards.begin() >= kSettingsSenderCount) {
    return;
  }
  for (const auto& [id, spare] : node_.cluster_map.get_spares()) {
    hold_message({spare.node.address.get_peer_endpoint()}, update);
  }
}

void CatalogReplicator::send_pull_request(const Route& recipient) {
  CatalogMessage::PullRequest request{node_.log.get_shard_id()};
  for (const auto& [key, item] : catalog_.get_items()) {
    request.known_entries.push_back({key, item.entry.version});
  }
  send_body(recipient, std::move(request));
}

void CatalogReplicator::receive_body(const Route& sender, CatalogMessage::Body body) {
  if (const auto* confirmation = std::get_if<CatalogMessage::Confirmation>(&body)) {
    record_confirmation(*confirmation);
    record_refresh_answer(sender, *confirmation);
  } else if (const auto* update = std::get_if<CatalogMessage::SettingsUpdate>(&body)) {
    if (!node_.log.get_shard_id()) {
      update_settings();
      cluster_settings_.merge_entries(update->entries);
    }
  } else if (const auto* message = std::get_if<CatalogMessage::RelayedMessage>(&body)) {
    if (!sender.relay) {
      receive_relayed_message(sender.endpoint, *message);
    }
  } else if (inbox_.size() + held_messages_.size() < kMaxInboxMessageCount) {
    inbox_.emplace_back(sender, std::move(body));
  }
}

void CatalogReplicator::receive_relayed_message(const Endpoint& sender,
                                                const CatalogMessage::RelayedMessage& message) {
  if (message.destination == node_.settings.address.get_peer_endpoint()) {
    if (auto body = decode_value<CatalogMessage::Body>(message.bytes)) {
      receive_body({message.origin, sender}, *std::move(body));
    }
  } else if (sender == message.origin) {
    send_body({message.destination}, message);
  }
}

void CatalogReplicator::send_body(const Route& recipient, CatalogMessage::Body body) {
  const Endpoint own_endpoint = node_.settings.address.get_peer_endpoint();
  if (recipient.endpoint == own_endpoint) {
    return receive_body({own_endpoint}, std::move(body));
  }
  if (recipient.relay) {
    body = CatalogMessage::RelayedMessage{own_endpoint, recipient.endpoint, encode_value(body)};
  }
  const Endpoint next_hop = recipient.relay.value_or(recipient.endpoint);
  const GossipMessage::CatalogPayload payload{
      encode_value(body, peers_.find_peer_version(next_hop).value_or(kLatestFormatVersion))};
  peers_.send_message(next_hop, PeerChannel::kGossip,
                      encode_value(GossipMessage{node_.cluster_map.get_cluster_id(), payload}));
}

CatalogReplicator::Route CatalogReplicator::select_route(const ShardRecord& shard,
                                                         uint64_t attempt_index) const {
  std::vector<Route> routes{get_direct_route(shard)};
  for (const NodeRecord& node : shard.nodes) {
    if (node.id != shard.primary_id && !node.is_down &&
        kCatalogSequencerFeature.is_enabled(node_.log.get_format_version())) {
      routes.push_back({routes.front().endpoint, node.address.get_peer_endpoint()});
    }
  }
  return routes[attempt_index % routes.size()];
}

std::vector<const ShardRecord*> CatalogReplicator::list_shards() const {
  const std::set<ShardId> planned_ids = node_.cluster_map.list_planned_additions();
  std::vector<const ShardRecord*> shards;
  for (const auto& [id, shard] : node_.cluster_map.get_shards()) {
    if (!planned_ids.contains(id)) {
      shards.push_back(&shard);
    }
  }
  return shards;
}

// A node outside a shard has no version of its own.
bool CatalogReplicator::is_supported() const {
  return node_.log.get_shard_id() &&
         kScriptCatalogFeature.is_enabled(node_.log.get_format_version());
}

bool CatalogReplicator::is_complete() const {
  return !keyspace_.get_records().contains(kIncompleteCatalogRecordName);
}

}  // namespace slotkv

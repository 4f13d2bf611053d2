#include "node/catalog_replicator.h"

#include <algorithm>
#include <bit>

#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

using State = CatalogChange::State;

constexpr Duration kRoundTimeout = 3s;
// After this time, a change with skips_silent_shards needs only one confirmation.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kRetryIntervalPerByte = std::chrono::microseconds(1);
constexpr Duration kPollInterval = 10ms;
constexpr Duration kAnnouncementInterval = 500ms;
constexpr Duration kPullInterval = 50ms;
constexpr size_t kMaxSentBytesPerBatch = 4 * kMiB;
// Beyond this, a SCRIPT LOAD inside a transaction fills only the cache.
constexpr size_t kMaxUnawaitedRoundCount = 64;
// The number of shards, in the order of their IDs, that send the settings to the spares.
constexpr ptrdiff_t kSettingsSenderCount = 3;
// Senders repeat what is dropped beyond this.
constexpr size_t kMaxInboxMessageCount = 1024;

Endpoint get_primary_endpoint(const ShardRecord& shard) {
  return shard.get_primary().address.get_peer_endpoint();
}

uint64_t hash_shard_ids(const std::vector<const ShardRecord*>& shards) {
  uint64_t digest = 0;
  for (const ShardRecord* shard : shards) {
    digest = std::rotl(digest, 1) ^ shard->id.value;
  }
  return digest;
}

}  // namespace

void CatalogReplicator::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* payload = std::get_if<GossipMessage::CatalogPayload>(&body)) {
    if (auto message = decode_value<CatalogMessage::Body>(payload->bytes)) {
      receive_body(sender, *std::move(message));
    }
  }
}

void CatalogReplicator::handle_record_change(std::string_view name) {
  if (name.starts_with(kCatalogRecordPrefix)) {
    const auto record = keyspace_.get_records().find(name);
    node_.scripts.update_catalog(name.substr(kCatalogRecordPrefix.size()),
                                 record != keyspace_.get_records().end()
                                     ? decode_value<CatalogEntry>(record->second)
                                     : std::nullopt);
    next_repair_time_ = std::min(next_repair_time_, node_.now.monotonic + kAnnouncementInterval);
    has_setting_change_ |= name.substr(kCatalogRecordPrefix.size()).starts_with(kSettingKeyPrefix);
  } else if (name == kIncompleteCatalogRecordName) {
    next_repair_time_ = node_.now.monotonic;
    has_progress_ = true;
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
}

MonotonicTime CatalogReplicator::get_next_wakeup() const {
  return std::min(next_poll_time_, next_repair_time_);
}

void CatalogReplicator::advance_work(bool is_primary, bool can_propose) {
  const MonotonicTime now = node_.now.monotonic;
  release_messages(is_primary);
  for (auto& change : std::exchange(node_.scripts.get_submitted_changes(), {})) {
    if (change.use_count() > 1 || rounds_.size() < kMaxUnawaitedRoundCount) {
      rounds_.push_back(create_round(std::move(change), /*stores_entries=*/false));
    }
  }
  sent_bytes_ = 0;
  for (Round& round : rounds_) {
    round.change->state = advance_round(round);
  }
  has_progress_ |= rounds_.remove_if([](const Round& round) {
    return round.change->state != State::kPending;
  }) > 0;
  if (!is_primary) {
    inbox_.clear();
  }
  while (can_propose && !inbox_.empty()) {
    const auto message = std::move(inbox_.front());
    inbox_.pop_front();
    std::visit(
        [&]<typename Body>(const Body& body) {
          if constexpr (!std::is_same_v<Body, CatalogMessage::Confirmation> &&
                        !std::is_same_v<Body, CatalogMessage::SettingsUpdate>) {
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
  const bool has_work = !rounds_.empty() || !inbox_.empty() || !held_messages_.empty();
  next_poll_time_ = has_work ? now + kPollInterval : MonotonicTime::max();
}

CatalogReplicator::Round CatalogReplicator::create_round(std::shared_ptr<CatalogChange> change,
                                                         bool stores_entries) {
  return {std::move(change), next_round_id_++, stores_entries, node_.now.monotonic + kRoundTimeout};
}

State CatalogReplicator::advance_round(Round& round) {
  const MonotonicTime now = node_.now.monotonic;
  const std::vector<const ShardRecord*> shards = list_shards();
  // Until a member serves, its map and its format version may be those of an empty disk.
  if ((shards.empty() || !is_supported()) && node_.log.get_shard_id() &&
      !is_serving_state(node_.serving_state)) {
    return now < round.deadline ? State::kPending : State::kUnknown;
  }
  if (shards.empty() || !is_supported() || !send_requests(round, shards)) {
    return round.stores_entries ? State::kUnknown : State::kUnsupported;
  }
  const bool may_skip = round.change->skips_silent_shards;
  const bool is_late = now >= round.deadline - kRoundTimeout + kSilenceTimeout;
  const uint64_t shard_set_digest = hash_shard_ids(shards);
  bool has_confirmation = false;
  bool is_missing_shard = false;
  for (const ShardRecord* shard : shards) {
    std::optional<CatalogMessage::Confirmation>& confirmation = round.calls[shard->id].confirmation;
    // The sender may know a new shard that has pulled its catalog before this change.
    if (confirmation && confirmation->shard_set_digest != shard_set_digest &&
        !(may_skip && is_late)) {
      confirmation.reset();
    }
    if (!confirmation && is_late) {
      silent_shard_ids_.insert(shard->id);
      next_repair_time_ = std::min(next_repair_time_, now + kAnnouncementInterval);
    }
    has_confirmation |= confirmation.has_value();
    is_missing_shard |= !confirmation && !(may_skip && silent_shard_ids_.contains(shard->id));
  }
  if (has_confirmation && !is_missing_shard) {
    return finish_round(round);
  }
  return now < round.deadline ? State::kPending : State::kUnknown;
}

// Returns false if a shard has a member of an earlier version.
bool CatalogReplicator::send_requests(Round& round, const std::vector<const ShardRecord*>& shards) {
  const MonotonicTime now = node_.now.monotonic;
  const std::vector<CatalogEntry> no_entries;
  const std::vector<CatalogEntry>& entries =
      round.stores_entries ? round.change->entries : no_entries;
  size_t byte_count = 0;
  for (const CatalogEntry& entry : entries) {
    byte_count += entry.get_charged_bytes();
  }
  for (const ShardRecord* shard : shards) {
    ShardCall& call = round.calls[shard->id];
    const Endpoint endpoint = get_primary_endpoint(*shard);
    if (!kScriptCatalogFeature.is_enabled(
            peers_.find_peer_version(endpoint).value_or(kLatestFormatVersion)) ||
        (call.confirmation && !call.confirmation->is_supported)) {
      return false;
    }
    if (!call.confirmation && sent_bytes_ < kMaxSentBytesPerBatch &&
        (call.primary_id != shard->primary_id || now >= call.retry_time)) {
      call.primary_id = shard->primary_id;
      call.retry_time =
          now + kRetryInterval + kRetryIntervalPerByte * static_cast<int64_t>(byte_count);
      sent_bytes_ += byte_count;
      send_body(endpoint, CatalogMessage::StoreRequest{round.id, entries});
    }
  }
  return true;
}

State CatalogReplicator::finish_round(Round& round) {
  std::vector<CatalogEntry>& entries = round.change->entries;
  uint64_t max_sequence = catalog_.find_max_sequence();
  // An unchanged setting needs a new version too, which overrides each node's CONFIG SET.
  bool is_stored = std::ranges::all_of(entries, [this](const CatalogEntry& entry) {
    return entry.get_prefix() != kSettingKeyPrefix && catalog_.has_content(entry);
  });
  for (const auto& [shard_id, call] : round.calls) {
    if (call.confirmation) {
      max_sequence = std::max(max_sequence, call.confirmation->max_sequence);
      is_stored &= call.confirmation->digest == catalog_.get_digest();
    }
  }
  if (round.stores_entries || is_stored) {
    for (const CatalogEntry& entry : entries) {
      node_.scripts.get_catalog().mark_acknowledged(entry);
    }
    return State::kStored;
  }
  const CatalogVersion version{max_sequence + 1, KeyHasher(0).hash_bytes(encode_value(entries))};
  for (CatalogEntry& entry : entries) {
    entry.version = version;
  }
  round = create_round(round.change, /*stores_entries=*/true);
  return advance_round(round);
}

// The confirmation of a shard that has returned makes later changes wait for it again.
void CatalogReplicator::probe_silent_shards() {
  std::erase_if(silent_shard_ids_,
                [this](ShardId id) { return node_.cluster_map.find_shard(id) == nullptr; });
  for (const ShardId id : silent_shard_ids_) {
    send_body(get_primary_endpoint(*node_.cluster_map.find_shard(id)),
              CatalogMessage::StoreRequest{next_round_id_++, {}});
  }
}

void CatalogReplicator::record_confirmation(const CatalogMessage::Confirmation& confirmation) {
  silent_shard_ids_.erase(confirmation.shard_id);
  if (const auto round = std::ranges::find(rounds_, confirmation.round_id, &Round::id);
      round != rounds_.end()) {
    round->calls[confirmation.shard_id].confirmation = confirmation;
  }
}

void CatalogReplicator::handle_body(const Endpoint& sender,
                                    const CatalogMessage::StoreRequest& request) {
  // An incomplete catalog would report too low a sequence.
  if (!is_complete()) {
    return;
  }
  merge_entries(request.entries);
  hold_message(sender, CatalogMessage::Confirmation{
                           request.round_id, node_.log.get_shard_id(), catalog_.find_max_sequence(),
                           catalog_.get_digest(), hash_shard_ids(list_shards()), is_supported()});
}

void CatalogReplicator::handle_body(const Endpoint& sender,
                                    const CatalogMessage::Announcement& announcement) {
  if (announcement.digest != catalog_.get_digest() && is_supported()) {
    send_pull_request(sender);
  }
}

void CatalogReplicator::handle_body(const Endpoint& sender,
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
  for (const auto& [key, item] : catalog_.get_items()) {
    if (known_versions[key] < item.entry.version) {
      reply.entries.push_back(item.entry);
    }
  }
  hold_message(sender, std::move(reply));
}

void CatalogReplicator::handle_body(const Endpoint& /*sender*/,
                                    const CatalogMessage::PullReply& reply) {
  merge_entries(reply.entries);
  if (!is_complete()) {
    pulled_shard_ids_.insert(reply.shard_id);
    if (reply.is_complete) {
      keyspace_.delete_record(kIncompleteCatalogRecordName);
      has_progress_ = true;
    }
  }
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
void CatalogReplicator::hold_message(const Endpoint& recipient, CatalogMessage::Body body) {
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
      send_pull_request(get_primary_endpoint(*shards[repair_count_++ % shards.size()]));
    } else if (node_.cluster_map.find_shard(own_id) != nullptr) {
      keyspace_.delete_record(kIncompleteCatalogRecordName);  // No shard has a complete one.
    }
  } else if (!shards.empty() && !catalog_.get_items().empty()) {
    const size_t distance = size_t{1} << (repair_count_++ % std::bit_width(shards.size()));
    send_body(get_primary_endpoint(*shards[distance - 1]),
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
    hold_message(spare.node.address.get_peer_endpoint(), update);
  }
}

void CatalogReplicator::send_pull_request(const Endpoint& recipient) {
  CatalogMessage::PullRequest request{node_.log.get_shard_id()};
  for (const auto& [key, item] : catalog_.get_items()) {
    request.known_entries.push_back({key, item.entry.version});
  }
  send_body(recipient, std::move(request));
}

void CatalogReplicator::receive_body(const Endpoint& sender, CatalogMessage::Body body) {
  if (const auto* confirmation = std::get_if<CatalogMessage::Confirmation>(&body)) {
    record_confirmation(*confirmation);
  } else if (const auto* update = std::get_if<CatalogMessage::SettingsUpdate>(&body)) {
    if (!node_.log.get_shard_id()) {
      update_settings();
      cluster_settings_.merge_entries(update->entries);
    }
  } else if (inbox_.size() + held_messages_.size() < kMaxInboxMessageCount) {
    inbox_.emplace_back(sender, std::move(body));
  }
}

void CatalogReplicator::send_body(const Endpoint& recipient, CatalogMessage::Body body) {
  if (recipient == node_.settings.address.get_peer_endpoint()) {
    return receive_body(recipient, std::move(body));
  }
  const GossipMessage::CatalogPayload payload{encode_value(body)};
  peers_.send_message(recipient, PeerChannel::kGossip,
                      encode_value(GossipMessage{node_.cluster_map.get_cluster_id(), payload}));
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

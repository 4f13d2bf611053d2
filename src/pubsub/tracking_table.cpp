#include "pubsub/tracking_table.h"

namespace slotkv {
namespace {

// Beyond this, one invalidation of all keys replaces a client's pending ones.
constexpr size_t kMaxInvalidationBytes = kMiB;
// Likewise for all clients together, which bounds the time to encode them. It spares a few keys.
constexpr size_t kMaxPendingBytes = 8 * kMiB;
constexpr size_t kMinReplacedBytes = kKiB;
// With the allocator's overhead and the spare capacity of the hash tables.
constexpr size_t kKeyOverheadBytes = 224;
constexpr size_t kReadBytes = 96;

}  // namespace

TrackedClient::TrackedClient(TrackingTable& table, ClientId connection)
    : connection_id(connection), table_(table), id_(++table.last_client_id_) {
  table_.clients_.emplace(id_, this);
}

TrackedClient::~TrackedClient() {
  table_.remove_reads(*this);
  for (const std::string& prefix : prefixes_) {
    const auto entry = table_.prefixes_.find(prefix);
    entry->second.client_ids.erase(id_);
    ++table_.audience_version_;
    if (entry->second.client_ids.empty()) {
      table_.prefixes_.erase(entry);
    }
    if (--table_.prefix_size_counts_[prefix.size()] == 0) {
      table_.prefix_size_counts_.erase(prefix.size());
    }
    table_.prefix_bytes_ -= TrackingTable::compute_prefix_bytes(prefix);
  }
  table_.clients_.erase(id_);
  if (table_.clients_.empty()) {
    table_.own_effects_.clear();
    table_.keys_.rehash(0);
  }
}

const std::string* TrackedClient::find_prefix_of(std::string_view key) const {
  const auto next = prefixes_.upper_bound(key);
  return next != prefixes_.begin() && key.starts_with(*std::prev(next)) ? &*std::prev(next)
                                                                        : nullptr;
}

const std::string* TrackedClient::find_overlapping_prefix(std::string_view prefix) const {
  const auto next = prefixes_.lower_bound(prefix);
  return next != prefixes_.end() && next->starts_with(prefix) ? &*next : find_prefix_of(prefix);
}

void TrackedClient::add_prefix(std::string_view prefix) {
  if (prefixes_.emplace(prefix).second) {
    table_.prefixes_[std::string(prefix)].client_ids.insert(id_);
    ++table_.audience_version_;
    ++table_.prefix_size_counts_[prefix.size()];
    table_.prefix_bytes_ += TrackingTable::compute_prefix_bytes(prefix);
  }
}

void TrackedClient::schedule_delivery() {
  if (invalidations_.is_empty()) {
    table_.pending_ids_.push_back(id_);
  }
}

void TrackedClient::invalidate_key(std::string_view key) {
  std::vector<std::string>& keys = invalidations_.keys;
  if (invalidations_.covers_all_keys || (!keys.empty() && keys.back() == key)) {
    return;
  }
  const size_t byte_count = invalidation_charge_.get_bytes() + sizeof(std::string) + key.size();
  invalidation_charge_.set_bytes(table_.pending_bytes_, byte_count);
  if (byte_count >
      (table_.pending_bytes_ > kMaxPendingBytes ? kMinReplacedBytes : kMaxInvalidationBytes)) {
    return invalidate_all_keys();
  }
  schedule_delivery();
  keys.emplace_back(key);
}

void TrackedClient::invalidate_all_keys() {
  schedule_delivery();
  invalidations_ = {.covers_all_keys = true};
  invalidation_charge_.set_bytes(table_.pending_bytes_, 0);
}

Invalidations& TrackedClient::get_pending_invalidations() {
  table_.audience_version_ += invalidations_.covers_all_keys ? 1 : 0;
  return invalidations_;
}

Invalidations TrackedClient::take_invalidations() {
  if (invalidations_.covers_all_keys) {
    table_.remove_reads(*this);
    ++table_.audience_version_;
  }
  invalidation_charge_.set_bytes(table_.pending_bytes_, 0);
  return std::exchange(invalidations_, {});
}

TrackingChannel::TrackingChannel(TrackingTable& owner, uint64_t channel_id, ClientId connection)
    : table(owner), id(channel_id), connection_id(connection) {
  SLOTKV_CHECK(table.channels_.emplace(id, this).second);
}

TrackingChannel::~TrackingChannel() {
  while (!clients.empty()) {
    remove_client(clients.begin()->first);
  }
  table.channels_.erase(id);
}

const std::shared_ptr<TrackedClient>& TrackingChannel::get_client(uint64_t relayed_id) {
  std::shared_ptr<TrackedClient>& client = clients[relayed_id];
  if (client == nullptr) {
    client = std::make_shared<TrackedClient>(table, connection_id);
    client->relayed_id = relayed_id;
  }
  return client;
}

void TrackingChannel::remove_client(uint64_t relayed_id) {
  if (const auto node = clients.extract(relayed_id)) {
    node.mapped()->connection_id = {};
  }
}

TrackedClient* TrackingTable::find_client(uint64_t id) const {
  const auto entry = clients_.find(id);
  return entry != clients_.end() ? entry->second : nullptr;
}

TrackingChannel* TrackingTable::find_channel(uint64_t id) const {
  const auto entry = channels_.find(id);
  return entry != channels_.end() ? entry->second : nullptr;
}

size_t TrackingTable::get_memory_bytes() const {
  return keys_.size() * kKeyOverheadBytes + name_bytes_ + read_count_ * kReadBytes + prefix_bytes_;
}

void TrackingTable::record_read(TrackedClient& client, const SlotKey& key, EffectPosition position,
                                UnixTime deadline) {
  // A prefix covers every change but an expiry that is not reclaimed yet.
  if (client.options.is_broadcast &&
      (deadline == kNoDeadline || client.find_prefix_of(key.get_name()) == nullptr)) {
    return;
  }
  auto entry = keys_.find(key.get_name());
  if (entry == keys_.end()) {
    auto added = std::make_unique<TrackedKey>();
    added->name = key.get_name();
    name_bytes_ += added->name.size();
    keys_by_slot_.resize(kSlotCount);
    keys_by_slot_[key.get_slot().value].push_back(*added);
    const std::string_view name = added->name;
    entry = keys_.emplace(name, std::move(added)).first;
  }
  TrackedKey& tracked = *entry->second;
  tracked.recency_hook.unlink();
  keys_by_recency_.push_back(tracked);
  lower_deadline(tracked, deadline);
  const auto [read_entry, is_new] = client.reads_.try_emplace(&tracked, client, position);
  TrackedRead& read = read_entry->second;
  if (is_new) {
    tracked.reads.push_back(read);
    ++read_count_;
  }
  // A request that was rolled back runs again at an earlier position.
  read.first_position = std::min(read.first_position, position);
  read.last_position = std::max(read.last_position, position);
}

void TrackingTable::record_own_effects(const TrackedClient& client, EffectPosition start,
                                       size_t end_offset) {
  if (start.offset < end_offset) {
    own_effects_.push_back({start, {start.index, end_offset}, client.id_});
  }
}

void TrackingTable::lower_deadline(std::string_view key, UnixTime deadline) {
  if (const auto entry = keys_.find(key); entry != keys_.end()) {
    lower_deadline(*entry->second, deadline);
  }
}

void TrackingTable::lower_deadline(TrackedKey& key, UnixTime deadline) {
  if (deadline >= (key.deadline ? (*key.deadline)->first : kNoDeadline)) {
    return;
  }
  if (key.deadline) {
    deadlines_.erase(*key.deadline);
  }
  key.deadline = deadlines_.emplace(deadline, &key);
}

void TrackingTable::invalidate_changes(const LogEntry& entry) {
  const LogIndex index = entry.get_position().index;
  const bool has_audience = !keys_.empty() || !prefixes_.empty();
  const std::string_view payload =
      entry.get_header().type == LogEntryType::kEffects ? entry.get_payload() : std::string_view();
  Effect effect;
  for (ByteReader reader(payload); !reader.is_at_end();) {
    const EffectPosition position{index, payload.size() - reader.get_remaining().size()};
    SLOTKV_CHECK(decode_effect(reader, effect));
    if (!effect.has_key()) {
      handle_structural_change(effect);
    } else if (has_audience && !effect.staging_id) {
      handle_key_change(effect.key, position);
      if (effect.kind == EffectKind::kRenameKey) {
        handle_key_change(effect.name, position);
      }
    }
  }
  find_writer_id({index + 1});
}

uint64_t TrackingTable::find_writer_id(EffectPosition position) {
  while (!own_effects_.empty() && own_effects_.front().end <= position) {
    own_effects_.pop_front();
  }
  return !own_effects_.empty() && own_effects_.front().start <= position
             ? own_effects_.front().client_id
             : 0;
}

void TrackingTable::invalidate_audience(PrefixAudience& audience, std::string_view name,
                                        uint64_t writer_id) {
  if (std::exchange(audience.version, audience_version_) != audience_version_) {
    audience.receivers.clear();
    for (const uint64_t id : audience.client_ids) {
      audience.receivers.push_back(clients_.at(id));
    }
  }
  std::erase_if(audience.receivers,
                [](const TrackedClient* client) { return client->invalidations_.covers_all_keys; });
  for (TrackedClient* client : audience.receivers) {
    if (client->id_ != writer_id) {
      client->invalidate_key(name);
    }
  }
}

void TrackingTable::handle_key_change(std::string_view name, EffectPosition position) {
  const uint64_t writer_id = find_writer_id(position);
  for (auto size = prefix_size_counts_.begin();
       size != prefix_size_counts_.end() && size->first <= name.size(); ++size) {
    if (const auto entry = prefixes_.find(name.substr(0, size->first)); entry != prefixes_.end()) {
      invalidate_audience(entry->second, name, writer_id);
    }
  }
  const auto entry = keys_.find(name);
  if (entry == keys_.end()) {
    return;
  }
  TrackedKey& key = *entry->second;
  for (auto next = key.reads.begin(); next != key.reads.end();) {
    TrackedRead& read = *next++;
    if (position < read.first_position || read.client.id_ == writer_id) {
      continue;
    }
    read.client.invalidate_key(name);
    if (read.last_position <= position) {
      read.client.reads_.erase(&key);
      --read_count_;
    }
  }
  erase_key_if_unread(key);
}

void TrackingTable::handle_structural_change(const Effect& effect) {
  using enum EffectKind;
  if (effect.kind == kDeleteAllKeys) {
    for (const auto& [id, client] : clients_) {
      client->invalidate_all_keys();
    }
    return;
  }
  if (effect.kind != kPublishStagedSlot && effect.kind != kDropSlotTables &&
      (effect.kind != kSetSlotStatus || can_hold_keys(effect.status.state))) {
    return;
  }
  while (!keys_by_slot_.empty() && !keys_by_slot_[effect.slot.value].empty()) {
    invalidate_key(keys_by_slot_[effect.slot.value].front());
  }
  // The effect does not name its keys.
  for (auto entry = prefixes_.empty() ? clients_.end() : clients_.begin(); entry != clients_.end();
       ++entry) {
    if (entry->second->options.is_broadcast) {
      entry->second->invalidate_all_keys();
    }
  }
}

void TrackingTable::invalidate_all_clients() {
  own_effects_.clear();
  for (const auto& [id, client] : clients_) {
    client->invalidate_all_keys();
  }
}

void TrackingTable::invalidate_expired_keys(UnixTime now) {
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    invalidate_key(*deadlines_.begin()->second);
  }
}

void TrackingTable::enforce_limits(size_t max_key_count, size_t max_bytes) {
  while (!keys_.empty() &&
         ((max_key_count > 0 && keys_.size() > max_key_count) || get_memory_bytes() > max_bytes)) {
    invalidate_key(keys_by_recency_.front());
  }
}

void TrackingTable::invalidate_key(TrackedKey& key) {
  while (!key.reads.empty()) {
    TrackedClient& client = key.reads.front().client;
    client.invalidate_key(key.name);
    client.reads_.erase(&key);
    --read_count_;
  }
  erase_key_if_unread(key);
}

void TrackingTable::remove_reads(TrackedClient& client) {
  read_count_ -= client.reads_.size();
  for (auto& [key, read] : std::exchange(client.reads_, {})) {
    read.unlink();
    erase_key_if_unread(*key);
  }
}

void TrackingTable::erase_key_if_unread(TrackedKey& key) {
  if (!key.reads.empty()) {
    return;
  }
  if (key.deadline) {
    deadlines_.erase(*key.deadline);
  }
  name_bytes_ -= key.name.size();
  keys_.erase(keys_.find(key.name));
}

}  // namespace slotkv

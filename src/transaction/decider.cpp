#include "transaction/decider.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "storage/key_watch.h"
#include "storage/transaction_table.h"
#include "transaction/part_decoder.h"
#include "transaction/part_protocol.h"

namespace slotkv {
namespace {

// By the names of keys. A value is empty until an outcome has it.
using LaterValues = boost::container::flat_map<
    std::string_view, std::string_view, std::less<>,
    boost::container::small_vector<std::pair<std::string_view, std::string_view>, 4>>;

// Gives each key of `values` without a value its first consecutive `effects`. Returns their number.
size_t collect_key_effects(std::string_view effects, LaterValues& values) {
  size_t found_count = 0;
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end();) {
    const char* begin = reader.get_remaining().data();
    if (!decode_effect(reader, effect)) {
      break;
    }
    const char* end = reader.get_remaining().data();
    const auto value = effect.has_key() && effect.kind != EffectKind::kRenameKey
                           ? values.find(effect.key)
                           : values.end();
    if (value != values.end() && value->second.empty()) {
      value->second = {begin, end};
      ++found_count;
    } else if (value != values.end() && value->second.end() == begin) {
      value->second = {value->second.data(), end};
    }
  }
  return found_count;
}

// Returns the values that the latest outcomes after the base of `vote` give to its
// exports. It passes over each outcome once.
LaterValues find_later_values(const TransactionTable& table, const Vote& vote) {
  constexpr size_t kMaxSearchedNameCount = 4;  // For so few, a search is faster than decoding.
  const TransactionTable::Peer& peer = table.get_peer(vote.participant_id);
  LaterValues values;
  if (!vote.decider_id || vote.exports.empty() || peer.get_last_sequence() <= vote.base) {
    return values;
  }
  LaterValues::sequence_type names;
  for (const ExportedValue& value : vote.exports) {
    names.emplace_back(value.name, std::string_view());
  }
  values.adopt_sequence(std::move(names));
  size_t missing_count = values.size();
  for (auto outcome = peer.outbox.rbegin();
       outcome != peer.outbox.rend() && outcome->sequence > vote.base && missing_count > 0;
       ++outcome) {
    const auto may_be_changed = [&](const auto& value) {
      return value.second.empty() && outcome->effects.find(value.first) != std::string::npos;
    };
    if (values.size() > kMaxSearchedNameCount || std::ranges::any_of(values, may_be_changed)) {
      missing_count -= collect_key_effects(outcome->effects, values);
    }
  }
  return values;
}

// Returns whether the outbox holds an outcome of `id` after `base`.
bool has_outcome(const Keyspace& keyspace, ShardId participant_id, TransactionId id,
                 OutcomeSequence base) {
  const TransactionTable::Peer& peer = keyspace.get_transactions().get_peer(participant_id);
  return std::any_of(peer.find_outcome_after(base), peer.outbox.end(),
                     [id](const Outcome& outcome) { return outcome.id == id; });
}

template <typename Keys>
auto* find_by_name(Keys& keys, std::string_view name) {
  const auto key =
      std::ranges::lower_bound(keys, name, {}, [](const auto& other) { return other.value->name; });
  return key != keys.end() && key->value->name == name ? &*key : nullptr;
}

}  // namespace

std::string_view find_vote_defect(const Vote& vote, const Keyspace& keyspace,
                                  const ClusterMap& cluster_map, RecoveryEpoch epoch,
                                  UnixTime now) {
  if (now >= vote.dependency.earliest_live) {
    return kExpiredVoteRefusal.substr(kStaleVoteCode.size() + 1);
  }
  if (!vote.decider_id) {
    return {};
  }
  const ShardRecord* participant = cluster_map.find_shard(vote.participant_id);
  if (participant == nullptr) {
    return "the participant is unknown";
  }
  if (vote.decider_epoch != epoch ||
      vote.participant_epoch < get_recovery_epoch(participant->term)) {
    return "a shard has been recovered since the vote";
  }
  // An abort that has been deleted was later than the base.
  if (keyspace.get_transactions().get_peer(vote.participant_id).trimmed_sequence > vote.base ||
      has_outcome(keyspace, vote.participant_id, vote.id, vote.base)) {
    return "the prepare has timed out";
  }
  return {};
}

std::optional<Milliseconds> find_excessive_time_spread(std::span<const Vote> votes, UnixTime now,
                                                       Milliseconds own_max_spread) {
  UnixTime first_time = UnixTime::max();
  UnixTime last_time;
  Milliseconds max_spread{};
  const auto add_part = [&](UnixTime time, Milliseconds part_max_spread) {
    if (part_max_spread > 0ms) {
      first_time = std::min(first_time, time);
      last_time = std::max(last_time, time);
      max_spread = std::max(max_spread, part_max_spread);
    }
  };
  add_part(now, own_max_spread);
  for (const Vote& vote : votes) {
    if (vote.rules) {
      add_part(vote.rules->time, vote.rules->max_time_spread);
    }
  }
  return last_time - first_time > max_spread ? std::optional(last_time - first_time) : std::nullopt;
}

void append_outcome(Keyspace& keyspace, RecoveryEpoch epoch, ShardId participant_id,
                    Outcome outcome) {
  const TransactionTable::Peer& peer = keyspace.get_transactions().get_peer(participant_id);
  outcome.sequence = std::max(peer.get_last_sequence(), get_epoch_start(epoch)) + 1;
  keyspace.change_transactions({OutboxAppend{participant_id, std::move(outcome)}});
}

void trim_outbox(Keyspace& keyspace, ShardId participant_id,
                 OutcomeSequence acknowledged_sequence) {
  const TransactionTable::Peer& peer = keyspace.get_transactions().get_peer(participant_id);
  if (const auto end = peer.find_outcome_after(acknowledged_sequence); end != peer.outbox.begin()) {
    keyspace.change_transactions({OutboxTrim{participant_id, std::prev(end)->sequence}});
  }
}

bool BorrowedKeys::load_keys(UnixTime now) {
  for (const Vote& vote : votes_) {
    // Other holders of a shared lock may have committed since the participant read the key.
    const LaterValues later_values = find_later_values(keyspace_.get_transactions(), vote);
    for (const ExportedValue& value : vote.exports) {
      const SlotKey key = keyspace_.get_hasher().make_key(value.name);
      if (keyspace_.get_slot_status(key.get_slot()).state != SlotState::kAbsent) {
        return false;
      }
      keyspace_.set_slot_borrowed(key.get_slot(), true);
      keys_.push_back({&value, key, static_cast<size_t>(&vote - votes_.data())});
      const auto later = later_values.find(value.name);
      const std::string_view later_value =
          later != later_values.end() ? later->second : std::string_view();
      const std::string_view effects = later_value.empty() ? value.effects : later_value;
      if (!load_exported_value(keyspace_, key, effects)) {
        return false;
      }
      // Only the owner's clock may declare that a key has expired.
      if (KeyReader reader(keyspace_, now); !later_value.empty()) {
        KeyWatch::count_live_parts(reader, key);
        if (reader.get_expiry_dependency().latest_expired > vote.dependency.latest_expired) {
          return false;
        }
      }
    }
    if (vote.rules && !vote.exports.empty()) {
      owner_event_classes_ |= vote.rules->event_classes;
      has_write_refusal_ |=
          !vote.rules->write_refusal.empty() || !vote.rules->growth_refusal.empty();
    }
  }
  const auto get_name = [](const BorrowedKey& key) { return key.value->name; };
  std::ranges::sort(keys_, {}, get_name);
  if (std::ranges::adjacent_find(keys_, {}, get_name) != keys_.end()) {
    return false;
  }
  keyspace_.set_event_classes(own_event_classes_ | owner_event_classes_);
  loaded_effect_bytes_ = keyspace_.get_open_effects().size();
  loaded_key_bytes_ = measure_keys();
  return true;
}

std::vector<uint64_t> BorrowedKeys::measure_keys() const {
  std::vector<uint64_t> key_bytes(keys_.empty() ? 0 : votes_.size());
  boost::container::small_vector<std::pair<Slot, size_t>, 8> slots;
  for (const BorrowedKey& key : keys_) {
    slots.emplace_back(key.key.get_slot(), key.vote_index);
  }
  std::ranges::sort(slots);
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  for (const auto& [slot, vote_index] : slots) {
    key_bytes[vote_index] += keyspace_.get_slot_counters(slot).memory_bytes;
  }
  return key_bytes;
}

std::vector<uint64_t> BorrowedKeys::measure_growth(uint64_t exempt_bytes) const {
  std::vector<uint64_t> growth_bytes = measure_keys();
  for (size_t index = 0; index < growth_bytes.size(); ++index) {
    growth_bytes[index] =
        subtract_saturating(growth_bytes[index], loaded_key_bytes_[index] + exempt_bytes);
    const Vote& vote = votes_[index];
    if (growth_bytes[index] == 0 || vote.rules) {
      continue;
    }
    // Without a reservation, the vote does not account for the outcomes after its base.
    const TransactionTable::Peer& peer = keyspace_.get_transactions().get_peer(vote.participant_id);
    for (auto outcome = peer.find_outcome_after(vote.base); outcome != peer.outbox.end();
         ++outcome) {
      growth_bytes[index] += outcome->effects.size();
    }
  }
  return growth_bytes;
}

std::string_view BorrowedKeys::find_write_refusal(std::string_view effects,
                                                  bool grows_memory) const {
  Effect effect;
  for (ByteReader reader(effects);
       has_write_refusal_ && !reader.is_at_end() && decode_effect(reader, effect);) {
    const Vote* owner = effect.has_key() ? find_owner(effect.key) : nullptr;
    if (owner == nullptr || !owner->rules) {
      continue;
    }
    const bool is_removal = effect.kind == EffectKind::kDeleteKey ||
                            effect.kind == EffectKind::kDeleteElement ||
                            effect.kind == EffectKind::kEraseListItems;
    if (const std::string_view refusal = grows_memory && !is_removal ? owner->rules->growth_refusal
                                                                     : owner->rules->write_refusal;
        !refusal.empty()) {
      return refusal;
    }
  }
  return {};
}

const Vote* BorrowedKeys::find_owner(std::string_view name) const {
  const BorrowedKey* key = find_by_name(keys_, name);
  return key == nullptr ? nullptr : &votes_[key->vote_index];
}

bool BorrowedKeys::is_event_selected(const Effect& event, const BorrowedKey* key) const {
  const KeyEventFlags classes = key != nullptr && votes_[key->vote_index].rules
                                    ? votes_[key->vote_index].rules->event_classes
                                    : own_event_classes_;
  return (classes & get_event_spec(static_cast<KeyEvent>(event.index)).event_class) != 0;
}

const ExportedValue* BorrowedKeys::find_key(std::string_view name) const {
  const BorrowedKey* key = find_by_name(keys_, name);
  return key == nullptr ? nullptr : key->value;
}

bool BorrowedKeys::return_keys(size_t max_outcome_bytes, std::span<Outcome> outcomes) {
  if (keys_.empty()) {
    return true;
  }
  std::string own_effects;
  Effect effect;
  for (ByteReader reader(keyspace_.get_open_effects().substr(loaded_effect_bytes_));
       !reader.is_at_end();) {
    std::string_view bytes = reader.get_remaining();
    SLOTKV_CHECK(decode_effect(reader, effect));
    bytes.remove_suffix(reader.get_remaining().size());
    const bool is_event = effect.kind == EffectKind::kKeyEvent;
    BorrowedKey* key = effect.kind == EffectKind::kShardMessage ? find_by_name(keys_, effect.name)
                       : effect.has_key() || is_event           ? find_by_name(keys_, effect.key)
                                                                : nullptr;
    if (is_event && !is_event_selected(effect, key)) {
      continue;
    }
    if (key == nullptr) {
      own_effects += bytes;
    } else if (effect.is_notification()) {
      outcomes[key->vote_index].effects += bytes;
      if (!is_event) {
        returned_channels_.emplace(key->vote_index, key->value->name);
      }
    } else {
      key->is_written = true;
    }
  }
  std::vector<ByteBuffer> values(outcomes.size());
  bool is_within_limit = true;
  for (const BorrowedKey& key : keys_) {
    is_within_limit = is_within_limit &&
                      (!key.is_written ||
                       keyspace_.export_key(key.key, max_outcome_bytes, values[key.vote_index]));
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    outcomes[index].effects.insert(0, values[index].get_view());
    is_within_limit &= outcomes[index].effects.size() <= max_outcome_bytes;
  }
  roll_back();
  SLOTKV_CHECK(!is_within_limit || keyspace_.execute_effects(own_effects));
  return is_within_limit;
}

void BorrowedKeys::roll_back() {
  if (!keys_.empty()) {
    keyspace_.roll_back_to(start_);
    keyspace_.set_event_classes(own_event_classes_);
  }
  for (const BorrowedKey& key : std::exchange(keys_, {})) {
    keyspace_.set_slot_borrowed(key.key.get_slot(), false);
  }
}

}  // namespace slotkv

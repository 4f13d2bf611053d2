#include "transaction/part_decoder.h"

#include "storage/streams/stream_validation.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Whether `effects` replace only the key `name`, with time and memory proportional to their size.
bool has_exported_form(std::string_view effects, std::string_view name) {
  // A string has two effects for each piece of 64 KiB, and a capacity near its size.
  size_t free_string_effect_count = 4 + effects.size() / (16 * kKiB);
  const uint64_t max_string_bytes = 4 * effects.size();
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end();) {
    const bool is_first = reader.get_remaining().size() == effects.size();
    if (!decode_effect(reader, effect) || !effect.has_key() || effect.key != name ||
        effect.kind == EffectKind::kRenameKey || effect.kind == EffectKind::kSpliceString ||
        (is_first && !effect.has_trait(EffectSpec::kReplacesKey))) {
      return false;
    }
    if ((effect.kind == EffectKind::kWriteStringRange ||
         effect.kind == EffectKind::kReserveString) &&
        (free_string_effect_count-- == 0 || effect.index > max_string_bytes)) {
      return false;
    }
  }
  return !effects.empty();
}

}  // namespace

bool decode_part(std::string_view encoded_header, ShardId shard_id, PartHeader& header,
                 std::vector<Vote>& votes) {
  ByteReader reader(encoded_header);
  read_versioned_value(reader, header);
  const bool is_decision = header.kind == PartKind::kDecide;
  if (reader.has_failed() || !reader.is_at_end() || (is_decision && !header.exports.empty()) ||
      (!header.votes.empty() && !is_decision && header.kind != PartKind::kRead) ||
      header.votes.size() > kSlotCount ||
      (header.kind == PartKind::kPrepare && header.decider_id == shard_id)) {
    return false;
  }
  std::ranges::sort(header.exports, {}, &ExportedKey::name);
  votes.reserve(header.votes.size());
  for (const std::string_view encoded_vote : header.votes) {
    std::optional<Vote> vote = decode_value<Vote>(encoded_vote);
    if (!vote || vote->id != header.id || vote->participant_id == shard_id ||
        is_decision != static_cast<bool>(vote->decider_id)) {
      return false;
    }
    votes.push_back(*std::move(vote));
  }
  std::ranges::sort(votes, {}, &Vote::participant_id);
  return std::ranges::adjacent_find(votes, {}, &Vote::participant_id) == votes.end() &&
         std::ranges::none_of(
             header.exports, [](const ExportedKey& key) { return key.name.size() > kMaxKeyBytes; });
}

bool load_exported_value(Keyspace& keyspace, const SlotKey& key, std::string_view effects) {
  if (!has_exported_form(effects, key.get_name()) || !keyspace.execute_effects(effects)) {
    return false;
  }
  const Entry* entry = keyspace.find_stored_entry(key);
  return entry == nullptr || entry->get_type() != ValueType::kStream || is_valid_stream(*entry);
}

}  // namespace slotkv

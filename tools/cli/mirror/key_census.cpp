#include "cli/mirror/key_census.h"

#include <map>

#include "cli/import/rdb_handlers.h"
#include "rdb/entry_elements.h"
#include "rdb/stream_parts.h"

namespace slotkv::cli {
namespace {

uint64_t hash_with_seed(std::string_view bytes, uint64_t seed) {
  return KeyHasher(seed).hash_bytes(bytes);
}

uint64_t hash_number(uint64_t number, uint64_t seed) {
  std::array<char, sizeof(number)> bytes{};
  store_fixed(bytes.data(), number);
  return hash_with_seed({bytes.data(), bytes.size()}, seed);
}

// Sums the digests of the elements, because servers differ in their order.
class KeySummarizer final : public NullRdbHandler {
 public:
  Status begin_value(const RdbKey& key, ValueType type) override {
    type_ = type;
    key_second_ = compute_census_second(key.deadline);
    seed_ = hash_with_seed(key.name, static_cast<uint64_t>(type));
    return {};
  }

  Status add_element(const RdbElement& element) override {
    const uint32_t second = compute_census_second(element.field_deadline);
    if (second < key_second_) {
      field_digests_[second] += hash_element(element);
    } else {
      key_digest_ = key_digest_.value_or(0) + hash_element(element);
    }
    return {};
  }

  Status handle_unsupported(const RdbKey* key, std::string_view description) override {
    key_digest_ = hash_with_seed(description, key != nullptr ? hash_with_seed(key->name, 0) : 0);
    return {};
  }

  KeySummary build_summary() const {
    KeySummary summary;
    for (const auto& [second, digest] : field_digests_) {
      summary.push_back({second, digest});
    }
    if (key_digest_) {
      summary.push_back({key_second_, *key_digest_});
    }
    return summary;
  }

 private:
  uint64_t hash_element(const RdbElement& element) {
    constexpr size_t kHyperLogLogHeaderBytes = 16;
    std::string_view text = element.text;
    switch (type_) {
      case ValueType::kString:  // PFCOUNT passes the fence, and caches its result in the header.
        text.remove_prefix(text.starts_with("HYLL") ? std::min(text.size(), kHyperLogLogHeaderBytes)
                                                    : 0);
        break;
      case ValueType::kHash:
        return hash_with_seed(element.field_value, hash_with_seed(text, seed_));
      case ValueType::kSortedSet:  // The addition converts -0 to 0.
        return hash_with_seed(text,
                              hash_number(std::bit_cast<uint64_t>(element.score + 0.0), seed_));
      case ValueType::kList:
        return hash_with_seed(text, hash_number(item_index_++, seed_));
      case ValueType::kStream:  // A payload can have other counters than the stored stream.
        return hash_with_seed(omit_part_numbers(text), seed_);
      case ValueType::kSet:
        break;
    }
    return hash_with_seed(text, seed_);
  }

  ValueType type_ = ValueType::kString;
  uint32_t key_second_ = kPersistentSecond;
  uint64_t seed_ = 0;
  uint64_t item_index_ = 0;
  std::optional<uint64_t> key_digest_;  // Of the elements that expire with the key.
  std::map<uint32_t, uint64_t> field_digests_;
};

}  // namespace

uint32_t compute_census_second(UnixTime deadline) {
  return deadline == kNoDeadline
             ? kPersistentSecond
             : std::clamp<int64_t>(to_unix_ms(deadline) / 1000, 0, kPersistentSecond - 1);
}

void add_summary(CensusTotals& totals, const SlotSet& slots, const KeySummary& summary, int sign) {
  for (const CensusItem& item : summary) {
    const auto bucket = totals.try_emplace(make_bucket_id(slots, item.second)).first;
    bucket->second.item_count += sign;
    bucket->second.digest_sum += sign * item.digest;
    if (bucket->second == CensusTotal{}) {
      totals.erase(bucket);
    }
  }
}

KeySummary summarize_entry(const Entry& entry) {
  KeySummarizer summarizer;
  std::ignore = summarizer.begin_value(
      {.name = entry.get_key(), .deadline = entry.get_key_deadline()}, entry.get_type());
  visit_rdb_elements(
      entry, [&](const RdbElement& element) { std::ignore = summarizer.add_element(element); });
  return summarizer.build_summary();
}

Result<KeySummary> summarize_dump(std::string_view key, UnixTime deadline,
                                  std::string_view payload) {
  if (!has_valid_dump_footer(payload)) {
    return make_error("the DUMP payload of key '{}' has an unknown version or a wrong checksum",
                      sanitize_text(key));
  }
  KeySummarizer summarizer;
  SLOTKV_RETURN_IF_ERROR(
      read_dump_payload(payload, {.name = key, .deadline = deadline}, summarizer));
  return summarizer.build_summary();
}

CensusTracker::CensusTracker(std::vector<SlotSet> primary_slots)
    : primary_slots_(std::move(primary_slots)), primary_indexes_(kSlotCount) {
  for (size_t index = 0; index < primary_slots_.size(); ++index) {
    for (const Slot slot : primary_slots_[index].list_slots()) {
      primary_indexes_[slot.value] = index;
    }
  }
}

KeyChange CensusTracker::replace_key(const std::string& key, const Entry* entry,
                                     bool is_old_value_known) {
  auto& summaries = summaries_[compute_slot(key).value];
  const auto item = summaries.try_emplace(hash_with_seed(key, 0)).first;
  KeyChange change{key, KeySummary(item->second.begin(), item->second.end()),
                   entry != nullptr ? summarize_entry(*entry) : KeySummary(), is_old_value_known};
  if (entry == nullptr) {
    summaries.erase(item);
    return change;
  }
  item->second.assign(change.new_summary.begin(), change.new_summary.end());
  if (entry->is_expiring_hash()) {
    has_field_deadlines_ = true;
  }
  return change;
}

KeyCensus CensusTracker::finish_position(std::vector<KeyChange> changes) {
  for (const KeyChange& change : changes) {
    const SlotSet& slots = primary_slots_[primary_indexes_[compute_slot(change.key).value]];
    add_summary(totals_, slots, change.old_summary, -1);
    add_summary(totals_, slots, change.new_summary, 1);
    for (const KeySummary* summary : {&change.old_summary, &change.new_summary}) {
      for (const CensusItem& item : *summary) {
        changed_bucket_ids_.insert(make_bucket_id(slots, item.second));
      }
    }
  }
  KeyCensus census{.has_field_deadlines = has_field_deadlines_,
                   .has_base = has_base_,
                   .changes = std::move(changes)};
  for (const uint64_t id : changed_bucket_ids_) {
    const auto bucket = totals_.find(id);
    census.buckets.push_back({id, bucket != totals_.end() ? bucket->second : CensusTotal{}});
  }
  written_bucket_count_ += census.buckets.size();
  return census;
}

std::optional<std::vector<CensusBucket>> CensusTracker::take_new_base() {
  // The bases thus cost no more bytes than the positions, and an idle position has no bucket.
  constexpr size_t kMinWrittenBucketCount = 4096;
  if (written_bucket_count_ < std::max(kMinWrittenBucketCount, totals_.size())) {
    return std::nullopt;
  }
  written_bucket_count_ = 0;
  changed_bucket_ids_ = {};
  has_base_ = true;
  std::vector<CensusBucket> buckets;
  buckets.reserve(totals_.size());
  for (const auto& [id, total] : totals_) {
    buckets.push_back({id, total});
  }
  return buckets;
}

}  // namespace slotkv::cli

#pragma once

// A *census* has the counts and digests of the keys that a mirror has sent to a Redis target, by
// primary and by the second of their deadlines. It shows the keys that are missing although they
// are not due, and the writes of other clients. The field order of the structs is the disk format.

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "storage/table/entry.h"
#include "util/clock.h"
#include "util/result.h"
#include "util/slot_set.h"

namespace slotkv::cli {

inline constexpr uint32_t kPersistentSecond = UINT32_MAX;

// The elements of one key that expire in the same Unix second.
struct CensusItem {
  uint32_t second = kPersistentSecond;
  uint64_t digest = 0;

  friend bool operator==(const CensusItem&, const CensusItem&) = default;
};

using KeySummary = std::vector<CensusItem>;  // By ascending second. Empty for an absent key.

struct CensusTotal {
  uint64_t item_count = 0;
  uint64_t digest_sum = 0;

  friend bool operator==(const CensusTotal&, const CensusTotal&) = default;
};

struct CensusBucket {
  uint64_t id = 0;  // See make_bucket_id.
  CensusTotal total;
};

using CensusTotals = boost::unordered_flat_map<uint64_t, CensusTotal>;  // By bucket ID.

// A key that the position changes. The target has either value until it has applied the position.
struct KeyChange {
  std::string key;
  KeySummary old_summary;
  KeySummary new_summary;
  bool is_old_value_known = false;
};

// Until `offset`, the primary's replication stream has no other client's write, and it has all of
// the mirror's before the position.
struct CensusPrimary {
  SlotSet slots;
  std::string replication_id;
  int64_t offset = 0;
};

// Of one position.
struct KeyCensus {
  std::vector<CensusPrimary> primaries;
  bool has_field_deadlines = false;
  // `buckets` replace those of the *base*, a file that is written less often than the position.
  bool has_base = false;
  std::vector<CensusBucket> buckets;
  std::vector<KeyChange> changes;
};

// `slots` are those of the key's primary.
inline uint64_t make_bucket_id(const SlotSet& slots, uint32_t second) {
  return uint64_t{slots.ranges.front().first.value} << 32 | second;
}
inline uint32_t get_bucket_second(uint64_t bucket_id) { return static_cast<uint32_t>(bucket_id); }
uint32_t compute_census_second(UnixTime deadline);
// `sign` is 1 or -1.
void add_summary(CensusTotals& totals, const SlotSet& slots, const KeySummary& summary, int sign);

// Both return the same for equal values, whatever their encodings.
KeySummary summarize_entry(const Entry& entry);
Result<KeySummary> summarize_dump(std::string_view key, UnixTime deadline,
                                  std::string_view payload);

// Keeps the census of a running mirror.
class CensusTracker {
 public:
  explicit CensusTracker(std::vector<SlotSet> primary_slots);

  // A null `entry` is an absent key. Calls for different slots may be concurrent.
  KeyChange replace_key(const std::string& key, const Entry* entry, bool is_old_value_known);
  // `changes` are the results of replace_key since the previous call. Omits the primaries.
  KeyCensus finish_position(std::vector<KeyChange> changes);
  // Returns a new base once the positions have repeated as many buckets. It must be stored after
  // the last position, and before the next.
  std::optional<std::vector<CensusBucket>> take_new_base();

 private:
  using CompactSummary = boost::container::small_vector<CensusItem, 1>;

  const std::vector<SlotSet> primary_slots_;
  std::vector<uint16_t> primary_indexes_;  // By slot.
  // For each slot, by the hash of the key.
  std::vector<boost::unordered_flat_map<uint64_t, CompactSummary>> summaries_{kSlotCount};
  std::atomic<bool> has_field_deadlines_ = false;
  CensusTotals totals_;
  boost::unordered_flat_set<uint64_t> changed_bucket_ids_;  // Since the base.
  size_t written_bucket_count_ = 0;                         // By all positions since the base.
  bool has_base_ = false;
};

}  // namespace slotkv::cli

#pragma once

// The *witness* of a slot is the longest-lived key that a run has read in it. Until its deadline,
// only a deletion can remove it from the target. A server's present keys cannot show that, since
// any of them may be new or renewed. So a run stores its witnesses in its origin.

#include <map>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/slot_set.h"

namespace slotkv::cli {

struct SourceKey {
  std::string name;
  UnixTime deadline;  // When the key or the last of its fields expires.
};

// Each witness is stored as a code of 3 to 8 bytes, depending on their count. Five eighths of it
// are a hash of the name, and the rest is the logarithm of the TTL.
class SlotWitnesses {
 public:
  SlotWitnesses() = default;
  SlotWitnesses(const std::map<Slot, SourceKey>& keys, UnixTime base_time);

  // The result has at most 51 KiB.
  std::string encode_bytes() const;
  // Malformed `bytes` give no witnesses.
  static SlotWitnesses decode_bytes(std::string_view bytes);

  SlotWitnesses select_slots(const SlotSet& slots) const;
  // `other` must be empty or a selection from the same run's witnesses.
  void merge_witnesses(SlotWitnesses other);

  bool has_witness(Slot slot) const { return codes_.contains(slot); }
  // For these three, `slot` must have a witness.
  bool is_persistent(Slot slot) const {
    return (codes_.at(slot) & get_ttl_mask()) == get_ttl_mask();
  }
  bool matches_name(Slot slot, std::string_view name) const;
  // Exact if `source_key` is the unchanged witness. Otherwise it can be early by 4% of the TTL, and
  // is at most about a year after the run.
  UnixTime compute_deadline(Slot slot, const SourceKey& source_key) const;

 private:
  uint64_t get_ttl_mask() const { return (uint64_t{1} << (3 * code_bytes_)) - 1; }
  uint64_t compute_code(std::string_view name, UnixTime deadline) const;

  UnixTime base_time_;
  size_t code_bytes_ = 0;
  std::map<Slot, uint64_t> codes_;
};

// Partitions the slots into *bands*, whose jobs share one origin with only their witnesses. The
// first band has the first sixteenth of each of `loader_slots`, and each later one doubles the
// total. So an interrupted run stores few unused witnesses, and a run has five origins for any
// number of shards.
std::vector<SlotSet> plan_witness_bands(const std::vector<SlotSet>& loader_slots);

}  // namespace slotkv::cli

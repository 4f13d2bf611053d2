#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/slot_set.h"

namespace slotkv::cli {

// Lets a later run tell which keys of the source an earlier one has read.
struct SourceSummary {
  uint64_t digest = 0;           // Of the names and deadlines, in any order.
  int64_t last_deadline_ms = 0;  // Of the keys that have one.
};

// A sample of the unexpired keys that the source has in each slot. It prefers keys without a
// deadline. Thread-safe.
class SourceKeys {
 public:
  // `deadline` is when the key or the last of its fields expires.
  void add_key(Slot slot, std::string_view name, UnixTime deadline);
  // Like add_key, but leaves the sample unchanged.
  void add_to_summary(Slot slot, std::string_view name, UnixTime deadline);

  // Whether keys without a deadline have filled the sample.
  bool is_sample_final(Slot slot) const;
  std::vector<std::string> get_names(Slot slot) const;
  SourceSummary compute_summary() const;

  // An earlier run has published keys in `populated_slots`, and the target now has no sampled key
  // in `slots_without_keys`, and none at all in `empty_slots`. Returns the slots for which neither
  // expiry nor, if `can_source_change`, the source's writes since `earlier_summary` explain that.
  SlotSet find_slots_with_deletions(const SlotSet& populated_slots,
                                    const SlotSet& slots_without_keys, const SlotSet& empty_slots,
                                    bool can_source_change,
                                    const std::optional<SourceSummary>& earlier_summary) const;

 private:
  struct SampledKey {
    std::string name;
    UnixTime deadline;
  };

  struct SlotKeys {
    mutable std::mutex mutex;
    std::vector<SampledKey> sample;  // The keys without a deadline come first.
    size_t memory_bytes = 0;
    bool is_sample_final = false;
    SourceSummary summary;
  };

  std::vector<SlotKeys> slots_{kSlotCount};
};

}  // namespace slotkv::cli

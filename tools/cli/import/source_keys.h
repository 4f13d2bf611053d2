#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "cli/import/slot_witnesses.h"

namespace slotkv::cli {

// The longest-lived key that the source has in each slot, and a sample of its unexpired keys. The
// sample prefers keys without a deadline. Thread-safe.
class SourceKeys {
 public:
  // `deadline` is when the key or the last of its fields expires.
  void add_key(Slot slot, std::string_view name, UnixTime deadline);
  void clear_slot(Slot slot);

  // Whether keys without a deadline have filled the sample.
  bool is_sample_final(Slot slot) const;
  std::vector<std::string> get_names(Slot slot) const;

  SlotWitnesses make_witnesses(const SlotSet& slots) const;
  // Whether the source has an unexpired key in `slot`, and an earlier run's `witnesses` do not show
  // that all keys which it has published there have expired.
  bool expects_key(Slot slot, const SlotWitnesses& witnesses) const;

 private:
  struct SlotKeys {
    mutable std::mutex mutex;
    std::vector<SourceKey> sample;  // The keys without a deadline come first.
    size_t memory_bytes = 0;
    bool is_sample_final = false;
    std::optional<SourceKey> longest_lived_key;
  };

  std::vector<SlotKeys> slots_{kSlotCount};
};

}  // namespace slotkv::cli

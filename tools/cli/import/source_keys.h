#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "util/slot_set.h"

namespace slotkv::cli {

// The names of the first unexpired keys that the source has in each slot. Thread-safe.
class SourceKeys {
 public:
  void add_key(Slot slot, std::string_view name);
  std::vector<std::string> get_names(Slot slot) const;

 private:
  struct SlotKeys {
    mutable std::mutex mutex;
    std::vector<std::string> names;
    size_t memory_bytes = 0;
  };

  std::vector<SlotKeys> slots_{kSlotCount};
};

}  // namespace slotkv::cli

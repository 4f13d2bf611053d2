#include "cli/import/source_keys.h"

#include "util/byte_size.h"

namespace slotkv::cli {

void SourceKeys::add_key(Slot slot, std::string_view name) {
  constexpr size_t kMaxBytesPerSlot = kKiB;  // Only a slot's first name can exceed it.
  SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  const size_t memory_bytes = keys.memory_bytes + sizeof(std::string) + name.size();
  if (keys.names.empty() || memory_bytes <= kMaxBytesPerSlot) {
    keys.names.emplace_back(name);
    keys.memory_bytes = memory_bytes;
  }
}

std::vector<std::string> SourceKeys::get_names(Slot slot) const {
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  return keys.names;
}

}  // namespace slotkv::cli

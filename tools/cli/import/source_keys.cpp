#include "cli/import/source_keys.h"

#include <algorithm>

#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxBytesPerSlot = kKiB;  // Only a slot's first name can exceed it.
// The target's clock may be ahead, so a key that expires within this time proves nothing.
constexpr std::chrono::seconds kExpiryMargin{5};

size_t count_name_bytes(std::string_view name) { return sizeof(std::string) + name.size(); }

}  // namespace

void SourceKeys::add_key(Slot slot, std::string_view name, UnixTime deadline) {
  SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  if (!keys.longest_lived_key || deadline > keys.longest_lived_key->deadline) {
    keys.longest_lived_key = SourceKey{std::string(name), deadline};
  }
  const auto has_capacity = [&] {
    return keys.sample.empty() || keys.memory_bytes + count_name_bytes(name) <= kMaxBytesPerSlot;
  };
  const bool is_persistent = deadline == kNoDeadline;
  while (is_persistent && !has_capacity() && keys.sample.back().deadline != kNoDeadline) {
    keys.memory_bytes -= count_name_bytes(keys.sample.back().name);
    keys.sample.pop_back();
  }
  if (!has_capacity()) {
    keys.is_sample_final |= is_persistent;
  } else if (is_persistent || deadline > read_clocks().wall) {
    keys.sample.insert(is_persistent ? keys.sample.begin() : keys.sample.end(),
                       SourceKey{std::string(name), deadline});
    keys.memory_bytes += count_name_bytes(name);
  }
}

void SourceKeys::clear_slot(Slot slot) {
  SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  keys.sample.clear();
  keys.memory_bytes = 0;
  keys.is_sample_final = false;
  keys.longest_lived_key.reset();
}

bool SourceKeys::is_sample_final(Slot slot) const {
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  return keys.is_sample_final;
}

std::vector<std::string> SourceKeys::get_names(Slot slot) const {
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  std::vector<std::string> names;
  std::ranges::transform(keys.sample, std::back_inserter(names), &SourceKey::name);
  if (keys.longest_lived_key) {
    names.push_back(keys.longest_lived_key->name);
  }
  return names;
}

SlotWitnesses SourceKeys::make_witnesses(const SlotSet& slots) const {
  std::map<Slot, SourceKey> witness_keys;
  for (const Slot slot : slots.list_slots()) {
    const SlotKeys& keys = slots_[slot.value];
    const std::scoped_lock lock(keys.mutex);
    if (keys.longest_lived_key) {
      witness_keys[slot] = *keys.longest_lived_key;
    }
  }
  return {witness_keys, read_clocks().wall};
}

bool SourceKeys::expects_key(Slot slot, const SlotWitnesses& witnesses) const {
  const UnixTime min_deadline = read_clocks().wall + kExpiryMargin;
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  const std::optional<SourceKey>& key = keys.longest_lived_key;
  return key && key->deadline > min_deadline &&
         (!witnesses.has_witness(slot) || witnesses.compute_deadline(slot, *key) > min_deadline);
}

}  // namespace slotkv::cli

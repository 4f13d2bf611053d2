// Passes sampled requests to the LoadProfile.

#include <array>

#include "execution/executor.h"

namespace slotkv {

void Executor::record_load(const Unit& unit, const Attempt& attempt, size_t reply_offset,
                           Duration duration, bool is_sample) {
  size_t output_bytes = attempt.output.size() - reply_offset;
  if (attempt.shared_values != nullptr) {
    for (const SharedValue& value : *attempt.shared_values) {
      output_bytes += value.bytes->size();
    }
  }
  RequestCost cost{.request_count = 1,
                   .cpu_us = static_cast<double>(std::max(duration, Duration{}) / 1us),
                   .input_bytes = static_cast<double>(attempt.request_bytes),
                   .output_bytes = static_cast<double>(output_bytes)};
  for (size_t index = 0; unit.requirements.is_exec && index < transaction_requests_.size();
       ++index) {
    ++cost.request_count;
    for (const std::string_view argument : transaction_requests_.get_request(index).arguments) {
      cost.input_bytes += static_cast<double>(argument.size());
    }
  }
  const std::span<const SlotKey> keys = unit.requirements.keys;
  std::array<SampledKey, LoadProfile::kMaxRecordedKeyCount> sampled_keys;
  const size_t key_count = std::min(keys.size(), sampled_keys.size());
  for (size_t index = 0; index < key_count; ++index) {
    const SlotKey& key = keys[index * keys.size() / key_count];
    sampled_keys[index] = {key.get_name(), key.get_slot()};
  }
  load_profile_.record_request(cost, {sampled_keys.data(), key_count}, is_sample,
                               node_.now.monotonic);
}

void Executor::record_multi_slot_access(std::span<const SlotKey> keys, const Unit& unit,
                                        const Session& session) {
  // A proxy divides such a read among any number of shards.
  if (session.is_proxied && !unit.requirements.is_write && !unit.requirements.is_transaction) {
    return;
  }
  std::optional<Slot> first_slot = get_first_slot(unit.requirements.keys);
  const auto record_slot = [&](Slot slot) {
    if (!first_slot) {
      first_slot = slot;
    } else if (slot != *first_slot) {
      load_profile_.record_multi_slot_access(*first_slot);
      load_profile_.record_multi_slot_access(slot);
    }
  };
  for (const SlotKey& key : keys) {
    record_slot(key.get_slot());
  }
  if (unit.requirements.has_watches) {
    for (const KeyWatch& watch : session.transaction.get_watches()) {
      record_slot(watch.get_slot_key().get_slot());
    }
  }
}

}  // namespace slotkv

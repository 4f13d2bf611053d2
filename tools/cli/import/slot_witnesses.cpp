#include "cli/import/slot_witnesses.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "util/byte_codec.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

constexpr size_t kMinCodeBytes = 3;
constexpr size_t kMaxCodeBytes = sizeof(uint64_t);
constexpr size_t kPreferredTotalBytes = 16 * kKiB;
constexpr double kMaxTtlExponent = 25;  // Of seconds, to base 2.
constexpr size_t kBlockSlotCount = 64;
static_assert(kSlotCount / kBlockSlotCount == UINT8_MAX + 1);

}  // namespace

SlotWitnesses::SlotWitnesses(const std::map<Slot, SourceKey>& keys, UnixTime base_time)
    : base_time_(base_time),
      code_bytes_(std::clamp(kPreferredTotalBytes / std::max<size_t>(keys.size(), 1), kMinCodeBytes,
                             kMaxCodeBytes)) {
  for (const auto& [slot, key] : keys) {
    codes_[slot] = compute_code(key.name, key.deadline);
  }
}

SlotWitnesses SlotWitnesses::select_slots(const SlotSet& slots) const {
  SlotWitnesses selection = *this;
  std::erase_if(selection.codes_, [&](const auto& entry) { return !slots.contains(entry.first); });
  return selection;
}

void SlotWitnesses::merge_witnesses(SlotWitnesses other) {
  if (codes_.empty()) {
    *this = std::move(other);
  } else {
    codes_.merge(other.codes_);
  }
}

uint64_t SlotWitnesses::compute_code(std::string_view name, UnixTime deadline) const {
  uint64_t ttl_code = get_ttl_mask();
  if (deadline != kNoDeadline) {
    const FractionalSeconds ttl = std::max(deadline, base_time_) - base_time_;
    const double fraction = std::log2(1 + ttl.count()) / kMaxTtlExponent;
    ttl_code = std::min(static_cast<uint64_t>(fraction * static_cast<double>(get_ttl_mask())),
                        get_ttl_mask() - 1);
  }
  const uint64_t hash = XXH3_64bits(name.data(), name.size()) >> (64 - 8 * code_bytes_);
  return (hash & ~get_ttl_mask()) | ttl_code;
}

bool SlotWitnesses::matches_name(Slot slot, std::string_view name) const {
  return compute_code(name, kNoDeadline) == (codes_.at(slot) | get_ttl_mask());
}

UnixTime SlotWitnesses::compute_deadline(Slot slot, const SourceKey& source_key) const {
  const uint64_t code = codes_.at(slot);
  if (code == compute_code(source_key.name, source_key.deadline)) {
    return source_key.deadline;
  }
  if (is_persistent(slot)) {
    return kNoDeadline;
  }
  const uint64_t ttl_code = code & get_ttl_mask();
  const double fraction = static_cast<double>(ttl_code) / static_cast<double>(get_ttl_mask());
  const FractionalSeconds ttl(std::exp2(fraction * kMaxTtlExponent) - 1);
  return base_time_ + std::chrono::floor<Milliseconds>(ttl);
}

std::string SlotWitnesses::encode_bytes() const {
  std::map<uint8_t, uint64_t> bitmaps_by_block;
  for (const auto& [slot, code] : codes_) {
    const auto block_index = static_cast<uint8_t>(slot.value / kBlockSlotCount);
    bitmaps_by_block[block_index] |= uint64_t{1} << (slot.value % kBlockSlotCount);
  }
  ByteBuffer output;
  append_fixed(output, to_unix_ms(base_time_));
  append_fixed(output, static_cast<uint8_t>(code_bytes_));
  auto position = codes_.begin();
  for (const auto& [block_index, bitmap] : bitmaps_by_block) {
    append_fixed(output, block_index);
    append_fixed(output, bitmap);
    for (int count = std::popcount(bitmap); count > 0; --count, ++position) {
      store_fixed(output.prepare_append(kMaxCodeBytes), position->second);
      output.commit_append(code_bytes_);
    }
  }
  return std::string(output.get_view());
}

SlotWitnesses SlotWitnesses::decode_bytes(std::string_view bytes) {
  ByteReader reader(bytes);
  SlotWitnesses witnesses;
  witnesses.base_time_ = make_unix_time(reader.read_fixed<int64_t>());
  witnesses.code_bytes_ = reader.read_fixed<uint8_t>();
  if (witnesses.code_bytes_ < kMinCodeBytes || witnesses.code_bytes_ > kMaxCodeBytes) {
    return {};
  }
  while (!reader.is_at_end()) {
    const size_t first_index = reader.read_fixed<uint8_t>() * kBlockSlotCount;
    for (auto bitmap = reader.read_fixed<uint64_t>(); bitmap != 0; bitmap &= bitmap - 1) {
      std::string code(reader.read_bytes(witnesses.code_bytes_));
      code.resize(kMaxCodeBytes);
      witnesses.codes_[make_slot(first_index + std::countr_zero(bitmap))] =
          load_fixed<uint64_t>(code.data());
    }
  }
  return reader.has_failed() ? SlotWitnesses{} : witnesses;
}

std::vector<SlotSet> plan_witness_bands(const std::vector<SlotSet>& loader_slots) {
  constexpr size_t kBandCount = 5;
  std::vector<SlotSet> bands(kBandCount);
  for (const SlotSet& slots : loader_slots) {
    const std::vector<Slot> slot_list = slots.list_slots();
    for (size_t index = 0; index < slot_list.size(); ++index) {
      bands[std::bit_width((index << (kBandCount - 1)) / slot_list.size())].insert_slot(
          slot_list[index]);
    }
  }
  return bands;
}

}  // namespace slotkv::cli

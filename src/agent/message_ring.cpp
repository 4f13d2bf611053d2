#include "agent/message_ring.h"

#include <algorithm>

#include "util/byte_codec.h"
#include "util/byte_parts.h"

namespace slotkv {
namespace {

// A message is contiguous and follows its u32 size. In place of a size, kWrapMarker says that the
// message starts at the beginning of the ring.
constexpr uint32_t kWrapMarker = UINT32_MAX;
constexpr size_t kSizeBytes = sizeof(uint32_t);

uint64_t count_slot_bytes(uint64_t message_bytes) {
  return kSizeBytes + (message_bytes + kSizeBytes - 1) / kSizeBytes * kSizeBytes;
}

}  // namespace

bool RingWriter::write_message(std::span<const std::string_view> parts) {
  const size_t message_bytes = count_part_bytes(parts);
  const uint64_t slot_bytes = count_slot_bytes(message_bytes);
  const size_t tail_bytes = kRingBytes - offset_ % kRingBytes;
  const size_t skipped_bytes = slot_bytes > tail_bytes ? tail_bytes : 0;
  const uint64_t used_bytes = offset_ - memory_->read_offset.load(std::memory_order_acquire);
  if (used_bytes > kRingBytes || skipped_bytes + slot_bytes > kRingBytes - used_bytes) {
    return false;
  }
  if (skipped_bytes > 0) {
    store_fixed(&memory_->bytes[offset_ % kRingBytes], kWrapMarker);
    offset_ += skipped_bytes;
  }
  char* destination = &memory_->bytes[offset_ % kRingBytes];
  store_fixed(destination, static_cast<uint32_t>(message_bytes));
  destination += kSizeBytes;
  for (const std::string_view part : parts) {
    destination = std::copy_n(part.data(), part.size(), destination);
  }
  offset_ += slot_bytes;
  memory_->write_offset = offset_;
  return true;
}

std::optional<std::string_view> RingReader::take_message(uint64_t end_offset) {
  const uint64_t available_bytes = end_offset - offset_;
  size_t index = offset_ % kRingBytes;
  size_t skipped_bytes = 0;
  const auto read_size = [&] {
    return std::atomic_ref(*reinterpret_cast<uint32_t*>(&memory_->bytes[index]))
        .load(std::memory_order_relaxed);
  };
  uint32_t message_bytes = read_size();
  if (message_bytes == kWrapMarker) {
    skipped_bytes = kRingBytes - std::exchange(index, 0);
    message_bytes = read_size();
  }
  const uint64_t slot_bytes = count_slot_bytes(message_bytes);
  if (available_bytes > kRingBytes || skipped_bytes + slot_bytes > available_bytes ||
      index + slot_bytes > kRingBytes) {
    return std::nullopt;
  }
  offset_ += skipped_bytes + slot_bytes;
  return std::string_view(memory_->bytes.data() + index + kSizeBytes, message_bytes);
}

}  // namespace slotkv

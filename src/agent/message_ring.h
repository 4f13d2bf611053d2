#pragma once

// A queue of messages between two processes, with one writer and one reader. Each end keeps its own
// offset privately and checks the other's, so neither can make the other leave the ring's memory. A
// message becomes visible only when it is whole, so a writer may die at any point.

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string_view>

#include "util/byte_size.h"

namespace slotkv {

inline constexpr size_t kCacheLineBytes = 64;
inline constexpr size_t kRingBytes = 512 * kKiB;

struct RingMemory {
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_offset;
  alignas(kCacheLineBytes) std::atomic<uint64_t> read_offset;
  alignas(kCacheLineBytes) std::array<char, kRingBytes> bytes;
};

class RingWriter {
 public:
  explicit RingWriter(RingMemory& memory) : memory_(&memory) {}

  // Writes the concatenation of `parts`. Returns false if the ring has no room for it.
  bool write_message(std::span<const std::string_view> parts);
  bool has_unread_messages() const { return memory_->read_offset != offset_; }

 private:
  RingMemory* memory_;
  uint64_t offset_ = 0;
};

class RingReader {
 public:
  explicit RingReader(RingMemory& memory) : memory_(&memory) {}

  bool has_messages() const { return memory_->write_offset != offset_; }
  // Passes the messages that were written before the call to `handle_message`, until it returns
  // false. Returns false in that case, and if the ring is corrupt. A faulty writer can still change
  // a message.
  template <typename Handler>
  bool read_messages(Handler handle_message) {
    const uint64_t end_offset = memory_->write_offset;
    if (end_offset == offset_) {
      return true;
    }
    while (offset_ != end_offset) {
      const std::optional<std::string_view> message = take_message(end_offset);
      if (!message || !handle_message(*message)) {
        return false;
      }
    }
    memory_->read_offset.store(offset_, std::memory_order_release);
    return true;
  }

 private:
  std::optional<std::string_view> take_message(uint64_t end_offset);

  RingMemory* memory_;
  uint64_t offset_ = 0;
};

}  // namespace slotkv

#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "storage/table/entry.h"

namespace slotkv {

// A lower bound on the deadlines of some entries, in Unix milliseconds clamped to 48 bits.
using DeadlineBound = uint64_t;

inline constexpr DeadlineBound kMaxDeadlineBound = (uint64_t{1} << 48) - 1;

constexpr DeadlineBound make_deadline_bound(UnixTime deadline) {
  return std::clamp<int64_t>(to_unix_ms(deadline), 0, kMaxDeadlineBound);
}

// Returns whether an entry under `bound` may be expired at `now`, a time before the year 10889.
constexpr bool is_bound_due(DeadlineBound bound, UnixTime now) {
  return bound <= std::min(make_deadline_bound(now), kMaxDeadlineBound - 1);
}

// A set of cell indexes of one bucket, which is also its own iterator.
struct BucketCellMask {
  unsigned bits = 0;

  BucketCellMask begin() const { return *this; }
  static BucketCellMask end() { return {}; }
  unsigned operator*() const { return std::countr_zero(bits); }
  void operator++() { bits &= bits - 1; }
  friend bool operator==(BucketCellMask, BucketCellMask) = default;
};

// One cache line of a hash table: eight cells, each with a hash tag and a 48-bit entry address, and
// the leaf of the expiry index. A cell is *marked* once its entry is known to be expired.
class TableBucket {
 public:
  static constexpr unsigned kCellCount = 8;

  TableBucket() { set_deadline_bound(kMaxDeadlineBound); }

  BucketCellMask match_hash(uint64_t hash) const { return match_tag(make_tag(hash)); }
  BucketCellMask get_empty_cells() const { return match_tag(0); }
  BucketCellMask get_used_cells() const { return {get_empty_cells().bits ^ 0xff}; }
  BucketCellMask get_marked_cells() const { return {marked_cells_}; }
  BucketCellMask get_unmarked_cells() const { return {get_used_cells().bits ^ marked_cells_}; }

  Entry* get_entry(size_t cell) const {
    return std::bit_cast<Entry*>(load_field(kAddressesOffset + cell * kFieldBytes) &
                                 ~kLineCodeMask);
  }
  [[gnu::always_inline]] void set_entry(size_t cell, Entry* entry, uint64_t hash) {
    bytes_[cell] = static_cast<char>(make_tag(hash));
    const auto address = std::bit_cast<uintptr_t>(entry);
    // memcmp waits for the cache lines of a whole vector, even if the key is shorter.
    constexpr size_t kVectorBytes = 32;
    const size_t read_bytes =
        std::max(entry->get_size(),
                 std::bit_cast<uintptr_t>(entry->get_key().data()) - address + kVectorBytes);
    const uint64_t extra_line_count = (address % kLineBytes + read_bytes - 1) / kLineBytes;
    store_field(kAddressesOffset + cell * kFieldBytes,
                address | kLineCodes[std::min(extra_line_count, kLineCodes.size() - 1)]);
  }
  void clear_entry(size_t cell) { bytes_[cell] = 0; }

  // Starts loading up to eight cache lines of the entry, the first three without a branch.
  void prefetch_entry(size_t cell) const {
    const auto* bytes = reinterpret_cast<const char*>(get_entry(cell));
    const size_t last_line =
        kExtraLineCounts[load_field(kAddressesOffset + cell * kFieldBytes) & kLineCodeMask];
#pragma GCC unroll 3
    for (size_t line = 0; line < 3; ++line) {
      prefetch_line(bytes + std::min(line, last_line) * kLineBytes);
    }
    for (size_t line = 3; line <= last_line; ++line) {
      prefetch_line(bytes + line * kLineBytes);
    }
  }
  // Starts loading the entry that `hash` probably selects. Returns whether a tag matches.
  bool prefetch_match(uint64_t hash) const {
    const BucketCellMask cells = match_hash(hash);
    if (cells.bits != 0) {
      prefetch_entry(*cells);
    }
    return cells.bits != 0;
  }

  bool is_marked(size_t cell) const { return (marked_cells_ >> cell & 1) != 0; }
  void toggle_mark(size_t cell) { marked_cells_ ^= 1U << cell; }

  // Covers the unmarked cells.
  DeadlineBound get_deadline_bound() const { return load_field(kBoundOffset); }
  void set_deadline_bound(DeadlineBound bound) { store_field(kBoundOffset, bound); }

  // Counts the entries that probed past this bucket. A saturated count stays saturated.
  bool has_overflow() const { return overflow_count_ != 0; }
  void adjust_overflow_count(int delta) {
    if (overflow_count_ != UINT8_MAX) {
      overflow_count_ += delta;
    }
  }

 private:
  static constexpr size_t kLineBytes = 64;
  // The two alignment bits of an address encode the number of further cache lines that its entry
  // spans, rounded up.
  static constexpr uint64_t kLineCodeMask = alignof(Entry) - 1;
  static constexpr std::array<uint8_t, 4> kExtraLineCounts = {1, 2, 4, 7};  // Indexed by code.
  static constexpr std::array<uint8_t, 6> kLineCodes = {0, 0, 1, 2, 2, 3};  // Indexed by count.
  static constexpr size_t kFieldBytes = 6;
  static constexpr size_t kAddressesOffset = kCellCount;
  static constexpr size_t kBoundOffset = kAddressesOffset + kCellCount * kFieldBytes;

  static uint8_t make_tag(uint64_t hash) { return std::max<uint8_t>(hash & 0xff, 1); }

  BucketCellMask match_tag(uint8_t tag) const {
    constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
    const uint64_t difference = load_fixed<uint64_t>(bytes_.data()) ^ (tag * 0x0101010101010101U);
    const uint64_t zero_bytes = ~(((difference & kLowBits) + kLowBits) | difference | kLowBits);
    // The multiplication gathers the high bit of each byte in the top byte.
    return {static_cast<unsigned>(zero_bytes * 0x0002040810204081U >> 56)};
  }
  uint64_t load_field(size_t offset) const {
    return load_fixed<uint64_t>(&bytes_[offset - 2]) >> 16;
  }
  void store_field(size_t offset, uint64_t value) {
    std::memcpy(&bytes_[offset], &value, kFieldBytes);
  }

  std::array<char, kBoundOffset + kFieldBytes> bytes_{};  // Tags (zero if empty), addresses, bound.
  uint8_t marked_cells_ = 0;
  uint8_t overflow_count_ = 0;
};

static_assert(sizeof(TableBucket) == 64);

}  // namespace slotkv

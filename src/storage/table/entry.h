#pragma once

#include <cstdint>
#include <string_view>

#include "storage/collections/collection_view.h"
#include "storage/storage_context.h"
#include "util/byte_codec.h"
#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// Limits that callers of the storage primitives enforce. kMaxValueBytes also bounds each field
// name, member and list item.
inline constexpr size_t kMaxKeyBytes = 64 * kKiB - 1;
inline constexpr size_t kMaxValueBytes = 64 * kMiB;

// The values are part of the effect format.
enum class ValueType : uint8_t { kString, kHash, kSet, kSortedSet, kList, kStream };

// Returns whether `type` is stored as a sequence of items. See stream_records.h for a stream's.
constexpr bool is_item_sequence(ValueType type) { return type >= ValueType::kList; }

class LargeCollection;
class LargeString;

// A stored key with its value and deadline. Valid until the next mutation of the keyspace.
//
// One allocation holds a 4-byte header, the deadline if there is one, the key and the payload. The
// payload of an inline entry is a string or a packed collection, and never changes. That of a large
// entry points to a LargeString or LargeCollection. Large collections store elements as entries.
class Entry {
 public:
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;

  std::string_view get_key() const {
    if (get_layout() >= Layout::kWide) [[unlikely]] {
      return {get_bytes() + get_wide_key_offset(get_layout()),
              load_fixed<uint32_t>(get_bytes() + kWideKeySizeOffset)};
    }
    return {get_bytes() + get_key_offset(get_layout()), header_ >> kKeySizeShift};
  }
  ValueType get_type() const { return static_cast<ValueType>(header_ & kTypeMask); }
  // The instant at which the key expires, or kNoDeadline. A hash expires with its last field, if
  // that precedes get_key_deadline.
  UnixTime get_deadline() const {
    if (get_layout() == Layout::kExpiring) {  // The load starts in the header's last two bytes.
      return make_unix_time(load_fixed<int64_t>(get_bytes() + kDeadlineOffset - 2) >> 16);
    }
    return get_layout() == Layout::kPersistent
               ? kNoDeadline
               : make_unix_time(load_fixed<int64_t>(get_bytes() + kDeadlineOffset));
  }
  // The deadline that EXPIRE sets and TTL reports.
  UnixTime get_key_deadline() const {
    return is_expiring_hash()
               ? make_unix_time(load_fixed<int64_t>(get_bytes() + kKeyDeadlineOffset))
               : get_deadline();
  }
  // The instant at which the key expires, or earlier a field that is live at `now`.
  UnixTime get_next_deadline(UnixTime now = UnixTime::min()) const {
    if (is_expiring_hash()) [[unlikely]] {
      return find_next_hash_deadline(now);
    }
    return get_deadline();
  }
  // The one expiry predicate.
  bool is_expired(UnixTime now) const { return get_deadline() <= now; }
  size_t get_memory_bytes() const {
    return SlabAllocator::get_block_bytes(get_size()) + (is_large() ? get_large_value_bytes() : 0);
  }

  // Each requires the matching type.
  std::string_view get_string() const { return is_large() ? view_large_string() : get_payload(); }
  SetView get_set() const { return SetView(*this); }
  SortedSetView get_sorted_set() const { return SortedSetView(*this); }
  ListView get_list() const { return ListView(*this); }

  bool is_large() const { return (header_ & kLargeFlag) != 0; }
  // Whether this is a hash whose encoding has field deadlines. A large one keeps that encoding.
  bool is_expiring_hash() const { return get_layout() == Layout::kExpiringHash; }

  // The remaining functions are for the storage layer.

  static Entry* create_string(StorageContext& context, std::string_view key, std::string_view value,
                              UnixTime deadline);
  static Entry* create_inline(StorageContext& context, ValueType type, std::string_view key,
                              std::string_view payload, UnixTime deadline);
  static Entry* create_expiring_hash(StorageContext& context, std::string_view key,
                                     std::string_view payload, UnixTime key_deadline,
                                     bool is_large = false);
  // The value starts empty.
  static Entry* create_large(StorageContext& context, ValueType type, std::string_view key,
                             UnixTime deadline);
  // Shares the value of the large `source`, until one of the two gives up its ownership.
  static Entry* create_alias(StorageContext& context, std::string_view key, const Entry& source);
  // Returns an equal entry. That of a large `source` is an alias.
  static Entry* create_copy(StorageContext& context, const Entry& source);
  // A large collection must have been drained.
  static void destroy_entry(StorageContext& context, Entry* entry);

  std::string_view get_payload() const {
    const std::string_view key = get_key();
    return {key.data() + key.size(), header_ >> kPayloadSizeShift & kMaxSizeField};
  }
  // The size of the allocation.
  size_t get_size() const {
    const std::string_view payload = get_payload();
    return payload.data() + payload.size() - get_bytes();
  }
  CollectionElement get_element() const { return {get_key(), get_string()}; }
  HashField get_field() const { return {get_element(), get_deadline()}; }

  // Each requires a large entry.
  LargeString& get_large_string() { return *get_large_value<LargeString>(); }
  const LargeString& get_large_string() const { return *get_large_value<LargeString>(); }
  LargeCollection& get_large_collection() { return *get_large_value<LargeCollection>(); }
  const LargeCollection& get_large_collection() const {
    return *get_large_value<LargeCollection>();
  }
  void overwrite_deadline(UnixTime key_deadline);
  // Must follow each change of a large expiring hash.
  void update_hash_deadline();
  // An entry without ownership may only be destroyed, which keeps the value, or regain it.
  void release_value() { header_ &= ~kLargeFlag; }
  // Makes a former or present alias of the large `owner` share its value, which may have moved.
  void share_value(const Entry& owner) {
    header_ |= kLargeFlag;
    set_large_value(owner.get_large_value<void>());
  }
  // Moves the LargeString with its buffer, or the LargeCollection without its parts, if that helps
  // to empty a slab.
  void compact_large_value(SlabAllocator& allocator);

 private:
  // The fields between the header and the key.
  enum class Layout : uint8_t {
    kPersistent,  // None.
    kExpiring,    // A signed 48-bit deadline.
    // A 64-bit deadline and a 32-bit key size. For values that exceed the other layouts, and for
    // large entries, whose deadline changes in place.
    kWide,
    // The fields of kWide, and the 64-bit key deadline.
    kExpiringHash,
  };

  static constexpr uint32_t kTypeMask = 7;
  static constexpr uint32_t kLargeFlag = 8;
  static constexpr uint32_t kLayoutShift = 4;
  static constexpr uint32_t kPayloadSizeShift = 6;
  static constexpr uint32_t kKeySizeShift = 19;
  static constexpr uint32_t kMaxSizeField = UINT32_MAX >> kKeySizeShift;
  static constexpr size_t kDeadlineOffset = sizeof(uint32_t);
  static constexpr size_t kShortDeadlineBytes = 6;
  static constexpr size_t kWideKeySizeOffset = kDeadlineOffset + sizeof(int64_t);
  static constexpr size_t kKeyDeadlineOffset = kWideKeySizeOffset + sizeof(uint32_t);

  explicit Entry(uint32_t header) : header_(header) {}

  static constexpr size_t get_key_offset(Layout layout) {
    return kDeadlineOffset + static_cast<size_t>(layout) * kShortDeadlineBytes;
  }
  static constexpr size_t get_wide_key_offset(Layout layout) {
    return static_cast<size_t>(layout) * sizeof(int64_t);
  }
  // `flags` holds the type and kLargeFlag.
  static Layout choose_layout(uint32_t flags, size_t key_size, UnixTime deadline);
  static Entry* create_entry(StorageContext& context, uint32_t flags, std::string_view key,
                             std::string_view payload, UnixTime deadline);

  Layout get_layout() const { return static_cast<Layout>(header_ >> kLayoutShift & 3); }
  const char* get_bytes() const { return reinterpret_cast<const char*>(this); }
  template <typename Value>
  Value* get_large_value() const {
    return std::bit_cast<Value*>(load_fixed<uintptr_t>(get_payload().data()));
  }
  void set_large_value(void* value) {
    store_fixed(const_cast<char*>(get_payload().data()), std::bit_cast<uintptr_t>(value));
  }
  [[gnu::pure]] UnixTime find_next_hash_deadline(UnixTime now) const;
  size_t get_large_value_bytes() const;
  std::string_view view_large_string() const;

  // From bit 0: the type (3 bits), kLargeFlag, the layout (2), payload size (13) and key size (13).
  uint32_t header_;
};

// The empty statement keeps GCC from deleting calls to a function that only prefetches.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Starts loading the header, deadline and key of `entry`.
inline void prefetch_entry_key(const Entry* entry) {
  prefetch_line(entry);
  prefetch_line(reinterpret_cast<const char*>(entry) + 39);
}

}  // namespace slotkv

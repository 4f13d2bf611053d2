#include "storage/table/entry.h"

#include <array>

#include "storage/collections/expiring_hash.h"
#include "storage/collections/large_collection.h"
#include "storage/collections/large_string.h"
#include "storage/collections/packed_collection.h"
#include "util/check.h"

namespace slotkv {
namespace {

// With a typical key, an inline string fits the largest slab block.
constexpr size_t kMaxInlineStringBytes = 8000;

}  // namespace

Entry::Layout Entry::choose_layout(uint32_t flags, size_t key_size, UnixTime deadline) {
  if ((flags & kLargeFlag) != 0 || key_size > kMaxSizeField) [[unlikely]] {
    return Layout::kWide;
  }
  if (deadline == kNoDeadline) {
    return Layout::kPersistent;
  }
  const int64_t unix_ms = to_unix_ms(deadline);
  return unix_ms << 16 >> 16 == unix_ms ? Layout::kExpiring : Layout::kWide;
}

Entry* Entry::create_entry(StorageContext& context, uint32_t flags, std::string_view key,
                           std::string_view payload, UnixTime deadline) {
  static_assert(std::max(kMaxInlineStringBytes, PackedCollection::kMaxBytes) <= kMaxSizeField);
  static_assert(get_key_offset(Layout::kWide) == kWideKeySizeOffset + sizeof(uint32_t));
  const Layout layout = choose_layout(flags, key.size(), deadline);
  const size_t key_offset = get_key_offset(layout);
  char* block = static_cast<char*>(
      context.allocator.allocate_block(key_offset + key.size() + payload.size()));
  auto* entry =
      new (block) Entry(flags | static_cast<uint32_t>(layout) << kLayoutShift |
                        payload.size() << kPayloadSizeShift | key.size() << kKeySizeShift);
  if (layout == Layout::kExpiring) {
    const int64_t unix_ms = to_unix_ms(deadline);
    std::memcpy(block + kDeadlineOffset, &unix_ms, kShortDeadlineBytes);
  } else if (layout == Layout::kWide) [[unlikely]] {
    entry->overwrite_deadline(deadline);
    store_fixed<uint32_t>(block + kWideKeySizeOffset, key.size());
  }
  std::copy_n(payload.data(), payload.size(),
              std::copy_n(key.data(), key.size(), block + key_offset));
  return entry;
}

Entry* Entry::create_string(StorageContext& context, std::string_view key, std::string_view value,
                            UnixTime deadline) {
  if (value.size() <= kMaxInlineStringBytes) [[likely]] {
    return create_inline(context, ValueType::kString, key, value, deadline);
  }
  Entry* entry = create_large(context, ValueType::kString, key, deadline);
  entry->get_large_string().write_range(0, value);
  return entry;
}

Entry* Entry::create_inline(StorageContext& context, ValueType type, std::string_view key,
                            std::string_view payload, UnixTime deadline) {
  return create_entry(context, static_cast<uint32_t>(type), key, payload, deadline);
}

Entry* Entry::create_expiring_hash(StorageContext& context, std::string_view key,
                                   std::string_view payload, UnixTime key_deadline, bool is_large) {
  constexpr size_t kKeyOffset = get_wide_key_offset(Layout::kExpiringHash);
  static_assert(kKeyOffset == kKeyDeadlineOffset + sizeof(int64_t));
  static_assert(get_wide_key_offset(Layout::kWide) == get_key_offset(Layout::kWide));
  char* block = static_cast<char*>(
      context.allocator.allocate_block(kKeyOffset + key.size() + payload.size()));
  auto* entry =
      new (block) Entry(static_cast<uint32_t>(ValueType::kHash) | (is_large ? kLargeFlag : 0) |
                        static_cast<uint32_t>(Layout::kExpiringHash) << kLayoutShift |
                        payload.size() << kPayloadSizeShift);
  store_fixed<uint32_t>(block + kWideKeySizeOffset, key.size());
  store_fixed(block + kKeyDeadlineOffset, to_unix_ms(key_deadline));
  std::ranges::copy(payload, std::ranges::copy(key, block + kKeyOffset).out);
  entry->update_hash_deadline();
  return entry;
}

Entry* Entry::create_large(StorageContext& context, ValueType type, std::string_view key,
                           UnixTime deadline) {
  void* value = nullptr;
  if (type == ValueType::kString) {
    value = context.allocator.create_object<LargeString>(context.allocator);
  } else {
    value = context.allocator.create_object<LargeCollection>(context, type);
  }
  const auto payload = std::bit_cast<std::array<char, sizeof(value)>>(value);
  return create_entry(context, static_cast<uint32_t>(type) | kLargeFlag, key,
                      {payload.data(), payload.size()}, deadline);
}

Entry* Entry::create_alias(StorageContext& context, std::string_view key, const Entry& source) {
  if (source.is_expiring_hash()) {
    return create_expiring_hash(context, key, source.get_payload(), source.get_key_deadline(),
                                source.is_large());
  }
  return create_entry(context, source.header_ & (kTypeMask | kLargeFlag), key, source.get_payload(),
                      source.get_deadline());
}

Entry* Entry::create_copy(StorageContext& context, const Entry& source) {
  return create_alias(context, source.get_key(), source);
}

void Entry::compact_large_value(SlabAllocator& allocator) {
  if (get_type() == ValueType::kString) {
    set_large_value(allocator.compact_object(&get_large_string()));
    get_large_string().compact_buffer();
  } else {
    set_large_value(allocator.compact_object(&get_large_collection()));
  }
}

void Entry::destroy_entry(StorageContext& context, Entry* entry) {
  if (entry->is_large()) [[unlikely]] {
    if (entry->get_type() == ValueType::kString) {
      context.allocator.destroy_object(&entry->get_large_string());
    } else {
      context.allocator.destroy_object(&entry->get_large_collection());
    }
  }
  context.allocator.free_block(entry, entry->get_size());
}

void Entry::overwrite_deadline(UnixTime key_deadline) {
  SLOTKV_CHECK(get_layout() >= Layout::kWide);
  const size_t offset = is_expiring_hash() ? kKeyDeadlineOffset : kDeadlineOffset;
  store_fixed(reinterpret_cast<char*>(this) + offset, to_unix_ms(key_deadline));
}

void Entry::update_hash_deadline() {
  const UnixTime last_deadline = ExpiringHash(*this, UnixTime::min()).find_last_deadline();
  store_fixed(reinterpret_cast<char*>(this) + kDeadlineOffset,
              to_unix_ms(std::min(get_key_deadline(), last_deadline)));
}

UnixTime Entry::find_next_hash_deadline(UnixTime now) const {
  return std::min(get_deadline(), ExpiringHash(*this, now).find_adjacent_deadlines().earliest_live);
}

size_t Entry::get_large_value_bytes() const {
  return get_type() == ValueType::kString ? get_large_value<LargeString>()->get_memory_bytes()
                                          : get_large_collection().get_memory_bytes();
}

std::string_view Entry::view_large_string() const {
  return get_large_value<LargeString>()->get_view();
}

}  // namespace slotkv

#include "storage/entry.h"

#include "storage/large_collection.h"
#include "storage/large_string.h"
#include "util/check.h"

namespace slotkv {
namespace {

// With a typical key, an inline string fits the largest slab block.
constexpr size_t kMaxInlineStringBytes = 8000;

}  // namespace

Entry* Entry::create_entry(StorageContext& context, uint32_t flags, std::string_view key,
                           std::string_view payload, UnixTime deadline) {
  static_assert(kMaxValueBytes <= UINT32_MAX >> kKeySizeShift);
  const size_t key_offset = sizeof(Entry) + (flags & kDeadlineFlag);
  char* block = static_cast<char*>(
      context.allocator.allocate_block(key_offset + key.size() + payload.size()));
  auto* entry = new (block) Entry;
  store_fixed<uint32_t>(block, flags | key.size() << kKeySizeShift);
  store_fixed<uint16_t>(block + sizeof(uint32_t), payload.size());
  if ((flags & kDeadlineFlag) != 0) {
    entry->overwrite_deadline(deadline);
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
  const uint32_t flags =
      static_cast<uint32_t>(type) | (deadline == kNoDeadline ? 0 : kDeadlineFlag);
  return create_entry(context, flags, key, payload, deadline);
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
  return create_entry(context, static_cast<uint32_t>(type) | kDeadlineFlag | kLargeFlag, key,
                      {payload.data(), payload.size()}, deadline);
}

Entry* Entry::create_alias(StorageContext& context, std::string_view key, const Entry& source) {
  return create_entry(context, source.get_flags() % (1U << kKeySizeShift), key,
                      source.get_payload(), source.get_deadline());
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

void Entry::overwrite_deadline(UnixTime deadline) {
  store_fixed(reinterpret_cast<char*>(this) + sizeof(Entry), to_unix_ms(deadline));
}

size_t Entry::get_large_value_bytes() const {
  return get_type() == ValueType::kString ? get_large_value<LargeString>()->get_memory_bytes()
                                          : get_large_collection().get_memory_bytes();
}

std::string_view Entry::view_large_string() const {
  return get_large_value<LargeString>()->get_view();
}

}  // namespace slotkv

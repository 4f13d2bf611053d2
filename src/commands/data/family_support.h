#pragma once

// What every data family uses: typed lookups and the abbreviations of its table rows.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_context.h"
#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/data/size_limits.h"
#include "storage/collections/large_string.h"

namespace slotkv {

// Returns the live key, or null. Fails with WRONGTYPE if it has another type.
inline Result<const Entry*> find_typed_key(KeyReader& reader, const SlotKey& key, ValueType type) {
  const Entry* entry = reader.find_key(key);
  if (entry != nullptr && entry->get_type() != type) [[unlikely]] {
    return make_error(kWrongTypeError);
  }
  return entry;
}

inline KeyReader& get_reader(ReadContext& context) { return context.reader; }
inline KeyReader& get_reader(WriteContext& context) { return context.writer; }

// Each applies find_typed_key to one of the command's keys.
Result<const Entry*> find_string(auto& context, size_t key_index = 0) {
  return find_typed_key(get_reader(context), context.keys[key_index], ValueType::kString);
}
Result<const Entry*> find_hash(auto& context) {
  return find_typed_key(get_reader(context), context.keys[0], ValueType::kHash);
}
Result<const Entry*> find_set(auto& context, size_t key_index = 0) {
  return find_typed_key(get_reader(context), context.keys[key_index], ValueType::kSet);
}
Result<const Entry*> find_sorted_set(auto& context, size_t key_index = 0) {
  return find_typed_key(get_reader(context), context.keys[key_index], ValueType::kSortedSet);
}
Result<const Entry*> find_list(auto& context, size_t key_index = 0) {
  return find_typed_key(get_reader(context), context.keys[key_index], ValueType::kList);
}

// A reply refers to a string of at least this size instead of copying it.
inline constexpr size_t kMinSharedValueBytes = 16 * kKiB;

// `entry` is a string or null.
inline std::string_view get_string_or_empty(const Entry* entry) {
  return entry != nullptr ? entry->get_string() : std::string_view();
}
inline void write_string_or_null(const Entry* entry, ReplyWriter& reply) {
  if (entry == nullptr) {
    reply.write_null();
  } else if (entry->is_large() && entry->get_string().size() >= kMinSharedValueBytes) [[unlikely]] {
    reply.write_shared_bulk_string(entry->get_large_string().share_contents());
  } else {
    reply.write_bulk_string(entry->get_string());
  }
}

// The deadline that a command keeps when it changes `entry` or, if that is null, creates the key.
inline UnixTime get_kept_deadline(const Entry* entry) {
  return entry != nullptr ? entry->get_key_deadline() : kNoDeadline;
}

inline constexpr KeyPositions kOneKey{.first = 1, .last = 1};
inline constexpr KeyPositions kSubcommandKey{.first = 2, .last = 2};
inline constexpr KeyPositions kTwoKeys{.first = 1, .last = 2};
inline constexpr KeyPositions kAllKeys{.first = 1, .last = -1};
inline constexpr KeyPositions kCountedKeys{.first = 2, .count_index = 1};

inline constexpr CommandFlags kSlow{};
inline constexpr CommandFlags kFast{.is_fast = true};
inline constexpr CommandFlags kBounded{.is_size_bounded = true};
inline constexpr CommandFlags kBoundedGrowing{.is_size_bounded = true, .grows_memory = true};
inline constexpr CommandFlags kSlowGrowing{.grows_memory = true};
inline constexpr CommandFlags kFastGrowing{.is_fast = true, .grows_memory = true};

}  // namespace slotkv

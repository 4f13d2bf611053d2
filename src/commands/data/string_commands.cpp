// Reads of strings, and writes to parts of them.

#include <algorithm>

#include "commands/data/family_support.h"
#include "commands/data/string_updates.h"

namespace slotkv {
namespace {

// GET key
void execute_get(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  write_string_or_null(entry, reply);
}

// MGET key [key ...]
void execute_mget(ReadContext& context, ReplyWriter& reply) {
  reply.write_array_header(context.keys.size());
  for (const SlotKey& key : context.keys) {
    const Entry* entry = context.reader.find_key(key);
    const bool is_string = entry != nullptr && entry->get_type() == ValueType::kString;
    write_string_or_null(is_string ? entry : nullptr, reply);
  }
}

// STRLEN key
void execute_strlen(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  reply.write_count(get_string_or_empty(entry).size());
}

// Unlike in a list range, a `last` before the start of `value` selects the first byte.
std::string_view get_substring(std::string_view value, int64_t first, int64_t last) {
  if (first < 0 && last < first) {
    return {};
  }
  const int64_t size = std::ssize(value);
  first = std::max<int64_t>(first < 0 ? size + first : first, 0);
  last = std::min(std::max<int64_t>(last < 0 ? size + last : last, 0), size - 1);
  return first > last ? std::string_view() : value.substr(first, last - first + 1);
}

// GETRANGE key start end
void execute_getrange(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t first, parse_integer(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t last, parse_integer(context.arguments[3]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  reply.write_bulk_string(get_substring(get_string_or_empty(entry), first, last));
}

// Writes `bytes` at `offset` of `entry`, or of a new key if it is null, and replies with the size.
void overwrite_range(WriteContext& context, const Entry* entry, size_t offset,
                     std::string_view bytes, KeyEvent event, ReplyWriter& reply) {
  const size_t new_size = std::max(get_string_or_empty(entry).size(), offset + bytes.size());
  SLOTKV_REPLY_IF_ERROR(check_string_size(new_size), reply);
  if (entry == nullptr) {
    context.writer.set_string(context.keys[0], "", kNoDeadline);
  }
  context.writer.write_string_range(context.keys[0], offset, bytes);
  context.writer.record_event(event, context.keys[0]);
  reply.write_count(new_size);
}

// SETRANGE key offset value
void execute_setrange(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t offset, parse_integer(context.arguments[2]), reply);
  if (offset < 0) {
    return reply.write_error("ERR offset is out of range");
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  if (context.arguments[3].empty()) {
    return reply.write_count(get_string_or_empty(entry).size());
  }
  overwrite_range(context, entry, offset, context.arguments[3], KeyEvent::kSetrange, reply);
}

// APPEND key value
void execute_append(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  overwrite_range(context, entry, get_string_or_empty(entry).size(), context.arguments[2],
                  KeyEvent::kAppend, reply);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"append", 3, execute_append, kOneKey, kFastGrowing, "Appends to a string."},
    {"get", 2, execute_get, kOneKey, kFast, "Returns a string."},
    {"getrange", 4, execute_getrange, kOneKey, kSlow, "Returns a byte range of a string."},
    {"mget", -2, execute_mget, kAllKeys, kFast, "Returns several strings."},
    {"setrange", 4, execute_setrange, kOneKey, kSlowGrowing,
     "Overwrites a byte range of a string."},
    {"strlen", 2, execute_strlen, kOneKey, kFast, "Returns the length of a string."},
    {"substr", 4, execute_getrange, kOneKey, kSlow, "Same as GETRANGE."},
});

}  // namespace

std::span<const CommandSpec> get_string_commands() { return kCommands; }

}  // namespace slotkv

// The subcommands of OBJECT.

#include "commands/data/family_support.h"

namespace slotkv {
namespace {

// Returns Valkey's name for the encoding that is nearest to that of `entry`.
std::string_view get_encoding_name(const Entry& entry) {
  constexpr size_t kMaxEmbeddedStringBytes = 44;
  switch (entry.get_type()) {
    case ValueType::kString:
      return parse_int64(entry.get_string())                        ? "int"
             : entry.get_string().size() <= kMaxEmbeddedStringBytes ? "embstr"
                                                                    : "raw";
    case ValueType::kHash:
    case ValueType::kSet:
      return entry.is_large() ? "hashtable" : "listpack";
    case ValueType::kSortedSet:
      return entry.is_large() ? "skiplist" : "listpack";
    case ValueType::kStream:
      return "stream";
    case ValueType::kList:
      return entry.is_large() ? "quicklist" : "listpack";
    default:
      return "stream";
  }
}

// OBJECT ENCODING key
void execute_encoding(ReadContext& context, ReplyWriter& reply) {
  const Entry* entry = context.reader.find_key(context.keys[0]);
  entry != nullptr ? reply.write_bulk_string(get_encoding_name(*entry)) : reply.write_null();
}

// OBJECT REFCOUNT key
void execute_refcount(ReadContext& context, ReplyWriter& reply) {
  context.reader.find_key(context.keys[0]) != nullptr ? reply.write_integer(1) : reply.write_null();
}

// OBJECT FREQ key, OBJECT IDLETIME key
void execute_access_statistic(ReadContext& context, ReplyWriter& reply) {
  context.reader.find_key(context.keys[0]) != nullptr
      ? reply.write_error("ERR Keys are never evicted, so their accesses are not tracked")
      : reply.write_null();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"object|encoding", 3, execute_encoding, kSubcommandKey, kFast,
     "Returns the nearest of Valkey's encodings."},
    {"object|freq", 3, execute_access_statistic, kSubcommandKey, kFast,
     "Fails for an existing key, since accesses are not tracked."},
    {"object|idletime", 3, execute_access_statistic, kSubcommandKey, kFast, "Same as OBJECT FREQ."},
    {"object|refcount", 3, execute_refcount, kSubcommandKey, kFast,
     "Returns 1 for an existing key."},
});

}  // namespace

std::span<const CommandSpec> get_object_commands() { return kCommands; }

}  // namespace slotkv

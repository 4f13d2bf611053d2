// Commands on named keys of any type.

#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"
#include "commands/data/type_names.h"
#include "storage/collections/large_collection.h"

namespace slotkv {
namespace {

// DEL key [key ...], UNLINK key [key ...]
void execute_del(WriteContext& context, ReplyWriter& reply) {
  size_t deleted_count = 0;
  for (const SlotKey& key : context.keys) {
    deleted_count += delete_key_with_event(context.writer, key);
  }
  reply.write_count(deleted_count);
}

// EXISTS key [key ...], TOUCH key [key ...]
void execute_exists(ReadContext& context, ReplyWriter& reply) {
  size_t live_count = 0;
  for (const SlotKey& key : context.keys) {
    live_count += context.reader.find_key(key) != nullptr;
  }
  reply.write_count(live_count);
}

// TYPE key
void execute_type(ReadContext& context, ReplyWriter& reply) {
  const Entry* entry = context.reader.find_key(context.keys[0]);
  reply.write_simple_string(entry != nullptr ? get_type_name(entry->get_type()) : "none");
}

bool has_equal_keys(const CommandContext& context) {
  return context.keys[0].get_name() == context.keys[1].get_name();
}

// The destination of RENAME or COPY is `new` even if it replaces a live key.
void record_replaced_destination(WriteContext& context) {
  if (context.writer.find_key(context.keys[1]) != nullptr) {
    context.writer.record_event(KeyEvent::kNew, context.keys[1]);
  }
}

void rename_key(WriteContext& context) {
  record_replaced_destination(context);
  context.writer.rename_key(context.keys[0], context.keys[1]);
  context.writer.record_event(KeyEvent::kRenameFrom, context.keys[0]);
  context.writer.record_event(KeyEvent::kRenameTo, context.keys[1]);
}

// RENAME key newkey
void execute_rename(WriteContext& context, ReplyWriter& reply) {
  if (context.writer.find_key(context.keys[0]) == nullptr) {
    return reply.write_error(kNoSuchKeyError);
  }
  if (!has_equal_keys(context)) {
    rename_key(context);
  }
  reply.write_ok();
}

// RENAMENX key newkey
void execute_renamenx(WriteContext& context, ReplyWriter& reply) {
  if (context.writer.find_key(context.keys[0]) == nullptr) {
    return reply.write_error(kNoSuchKeyError);
  }
  if (context.writer.find_key(context.keys[1]) != nullptr) {
    return reply.write_integer(0);
  }
  rename_key(context);
  reply.write_integer(1);
}

// COPY source destination [DB 0] [REPLACE]
void execute_copy(WriteContext& context, ReplyWriter& reply) {
  bool replaces_destination = false;
  for (OptionReader reader(context.arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("replace")) {
      replaces_destination = true;
    } else if (reader.consume_keyword("db", 1)) {
      SLOTKV_REPLY_IF_ERROR(check_database_index(reader.consume_argument()), reply);
    } else {
      return reply.write_error(kSyntaxError);
    }
  }
  if (has_equal_keys(context)) {
    return reply.write_error("ERR source and destination objects are the same");
  }
  if (context.writer.find_key(context.keys[0]) == nullptr ||
      (!replaces_destination && context.writer.find_key(context.keys[1]) != nullptr)) {
    return reply.write_integer(0);
  }
  record_replaced_destination(context);
  context.writer.copy_key(context.keys[0], context.keys[1]);
  context.writer.record_event(KeyEvent::kCopyTo, context.keys[1]);
  reply.write_integer(1);
}

// MEMORY USAGE key [SAMPLES count]. Sizes are tracked exactly, so `count` is only validated.
void execute_memory_usage(ReadContext& context, ReplyWriter& reply) {
  for (OptionReader reader(context.arguments, 3); reader.has_more();) {
    if (!reader.consume_keyword("samples", 1)) {
      return reply.write_error(kSyntaxError);
    }
    SLOTKV_ASSIGN_OR_REPLY(const int64_t count, parse_integer(reader.consume_argument()), reply);
    if (count < 0) {
      return reply.write_error(kSyntaxError);
    }
  }
  const Entry* entry = context.reader.find_key(context.keys[0]);
  entry != nullptr ? reply.write_count(entry->get_memory_bytes()) : reply.write_null();
}

// Returns whether waiters that were notified have reserved all elements of `entry`.
bool is_fully_reserved(const Keyspace& keyspace, const SlotKey& key, const Entry& entry) {
  const KeyWaitQueues::Queue* queue = keyspace.get_wait_queues().find_queue(key);
  return queue != nullptr && queue->reserved_count >= count_collection_elements(entry);
}

// AWAITKEY LIST | ZSET ALL | UNRESERVED key [key ...]
// Replies with the index of the first existing key. Otherwise it waits like a blocking pop.
void execute_awaitkey(ReadContext& context, ReplyWriter& reply) {
  const auto has_keyword = [&context](size_t index, std::string_view keyword) {
    return equals_ignoring_case(context.arguments[index], keyword);
  };
  const bool skips_reserved_keys = has_keyword(2, "unreserved");
  if (!(has_keyword(1, "list") || has_keyword(1, "zset")) ||
      !(skips_reserved_keys || has_keyword(2, "all"))) {
    return reply.write_error(kSyntaxError);
  }
  const ValueType type = has_keyword(1, "list") ? ValueType::kList : ValueType::kSortedSet;
  for (size_t index = 0; index < context.keys.size(); ++index) {
    const SlotKey& key = context.keys[index];
    const Entry* entry = context.reader.find_key(key);
    if (entry != nullptr && !(skips_reserved_keys && entry->get_type() == type &&
                              is_fully_reserved(context.reader.get_keyspace(), key, *entry))) {
      return reply.write_count(index);
    }
  }
  context.block_on_keys({.popped_type = type});
  reply.write_null_array();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"awaitkey",
     -4,
     execute_awaitkey,
     {.first = 3, .last = -1},
     {.is_blocking = true},
     "For slotkv-proxy: waits for one shard's keys of a blocking pop across shards."},
    {"copy", -3, execute_copy, kTwoKeys, kSlowGrowing, "Copies a key with its deadline."},
    {"del", -2, execute_del, kAllKeys, kBounded, "Deletes keys."},
    {"exists", -2, execute_exists, kAllKeys, kFast, "Counts the given keys that exist."},
    {"memory|usage", -3, execute_memory_usage, kSubcommandKey, kSlow,
     "Returns the bytes that a key occupies."},
    {"rename", 3, execute_rename, kTwoKeys, kSlow, "Renames a key, replacing the destination."},
    {"renamenx", 3, execute_renamenx, kTwoKeys, kFast,
     "Renames a key if the destination is absent."},
    {"touch", -2, execute_exists, kAllKeys, kFast, "Same as EXISTS."},
    {"type", 2, execute_type, kOneKey, kFast, "Returns the type of a key."},
    {"unlink", -2, execute_del, kAllKeys, kFast, "Same as DEL."},
});

}  // namespace

std::span<const CommandSpec> get_key_commands() { return kCommands; }

}  // namespace slotkv

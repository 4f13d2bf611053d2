// Commands over all live keys of the slots that the node owns.

#include <algorithm>
#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/scan_options.h"
#include "commands/stream_records.h"
#include "transfer/slot_imports.h"
#include "util/features.h"
#include "util/serialization.h"
#include "util/slot_set.h"

namespace slotkv {
namespace {

void write_key_names(std::span<const Entry* const> entries, ReplyWriter& reply) {
  for (const Entry* entry : entries) {
    reply.write_bulk_string(entry->get_key());
  }
}

// SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]
void execute_scan(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const uint64_t cursor, parse_scan_cursor(context.arguments[1]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const ScanOptions options,
                         parse_scan_options(context.arguments, 2, std::nullopt), reply);
  std::vector<const Entry*> entries;
  uint64_t position = decode_key_cursor(context, cursor);
  // Only a cursor within a table has a fingerprint, and no such position is the table's start.
  if (cursor >= kKeyCursorCodec.end_position && position % kEndTablePosition == 0 &&
      defer_key_cursor(context, make_slot(position / kEndTablePosition), options.count))
      [[unlikely]] {
    context.reader.scan_keys(kKeyCursorCodec.end_position, 1, {},
                             entries);  // Sets the ListingScope.
    return write_scan_header(cursor, 0, reply);
  }
  position = context.reader.scan_keys(position, options.count, options.filter, entries);
  if (const uint64_t table_cursor = position % kEndTablePosition; table_cursor != 0) {
    const uint64_t next_table_cursor = scan_to_encodable_position(
        context, make_slot(position / kEndTablePosition), table_cursor, options.filter, entries);
    position += (next_table_cursor == 0 ? kEndTablePosition : next_table_cursor) - table_cursor;
    position %= kKeyCursorCodec.end_position;
  }
  write_scan_header(encode_key_cursor(context, position), entries.size(), reply);
  write_key_names(entries, reply);
}

// KEYS pattern
void execute_keys(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const std::string_view pattern, parse_pattern(context.arguments[1]),
                         reply);
  const std::vector<const Entry*> entries = context.reader.list_keys(pattern);
  reply.write_array_header(entries.size());
  write_key_names(entries, reply);
}

// RANDOMKEY [MATCH pattern]
void execute_randomkey(ReadContext& context, ReplyWriter& reply) {
  KeyFilter filter;
  OptionReader reader(context.arguments, 1);
  if (reader.consume_keyword("match", 1)) {
    SLOTKV_ASSIGN_OR_REPLY(filter.pattern, parse_pattern(reader.consume_argument()), reply);
  }
  if (reader.has_more()) {
    return reply.write_error(kSyntaxError);
  }
  const Entry* entry = context.reader.sample_key(filter, context.random);
  entry != nullptr ? reply.write_bulk_string(entry->get_key()) : reply.write_null();
}

// DBSIZE
void execute_dbsize(ReadContext& context, ReplyWriter& reply) {
  reply.write_count(context.reader.count_keys());
}

// Precedes the deletions of a flush, which a continuous backup must tell from those of DEL.
void record_flush(WriteContext& context, uint64_t command_id, bool deletes_single_keys) {
  Keyspace& keyspace = context.writer.get_mutable_keyspace();
  if (kResumableBackupFeature.is_enabled(context.format_version)) {
    keyspace.set_record(kFlushRecordName,
                        encode_value(FlushRecord{command_id, context.now,
                                                 context.writer.get_unit_effect_offset()}));
  } else if (deletes_single_keys) {
    keyspace.set_record(kFlushRecordName, "");
    keyspace.delete_record(kFlushRecordName);
  }
}

// FLUSHALL [ASYNC | SYNC], FLUSHDB [ASYNC | SYNC]. Memory is freed in the background either way.
void execute_flushall(WriteContext& context, ReplyWriter& reply) {
  OptionReader reader(context.arguments, 1);
  if (!reader.consume_keyword("async")) {
    reader.consume_keyword("sync");
  }
  if (reader.has_more()) {
    return reply.write_error(kSyntaxError);
  }
  record_flush(context, /*command_id=*/0, /*deletes_single_keys=*/false);
  context.writer.delete_all_keys();
  reply.write_ok();
}

// CLUSTER COUNTKEYSINSLOT slot
void execute_countkeysinslot(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(parse_integer(context.arguments[2]), reply);
  const std::optional<Slot> slot = parse_slot(context.arguments[2]);
  if (!slot) {
    return reply.write_error("ERR Invalid slot");
  }
  reply.write_count(context.reader.count_keys_in_slot(*slot));
}

// CLUSTER GETKEYSINSLOT slot count
void execute_getkeysinslot(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(parse_integer(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t count, parse_integer(context.arguments[3]), reply);
  const std::optional<Slot> slot = parse_slot(context.arguments[2]);
  if (!slot || count < 0) {
    return reply.write_error("ERR Invalid slot or number of keys");
  }
  // Expired keys count as examined, so one call may return fewer keys than it was asked for.
  std::vector<const Entry*> entries;
  for (uint64_t cursor = 0; std::ssize(entries) < count;) {
    cursor = context.reader.scan_slot(*slot, cursor, count - entries.size(), {}, entries);
    if (cursor == 0) {
      break;
    }
  }
  entries.resize(std::min<size_t>(entries.size(), count));
  reply.write_array_header(entries.size());
  write_key_names(entries, reply);
}

SlotSet list_owned_slots(const Keyspace& keyspace) {
  SlotSet slots;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const size_t first_index = index;
    while (index < kSlotCount && keyspace.get_slot_state(make_slot(index)) != SlotState::kAbsent) {
      ++index;
    }
    if (index > first_index) {
      slots.ranges.push_back({make_slot(first_index), make_slot(index - 1)});
    }
  }
  return slots;
}

// CLUSTER MYSLOTS
void execute_myslots(ReadContext& context, ReplyWriter& reply) {
  reply.write_bulk_string(format_slot_set(list_owned_slots(context.reader.get_keyspace())));
}

// CLUSTER EMPTYSLOTS slots [command-id]. It skips the slots of other shards.
void execute_emptyslots(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 4) {
    return reply.write_error(kSyntaxError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t command_id,
                         parse_integer(context.arguments.size() == 4 ? context.arguments[3] : "0"),
                         reply);
  const Result<SlotSet> requested_slots = parse_slot_set(context.arguments[2]);
  if (!requested_slots) {
    return reply.write_error(make_error("ERR {}", requested_slots.get_error().message));
  }
  KeyWriter& writer = context.writer;
  SlotSet flushed_slots = list_owned_slots(writer.get_keyspace());
  SlotSet kept_slots = flushed_slots;
  kept_slots.erase_set(*requested_slots);
  flushed_slots.erase_set(kept_slots);
  if (flushed_slots.is_empty()) {
    return reply.write_ok();
  }
  const bool keeps_keys = std::ranges::any_of(
      kept_slots.list_slots(), [&](Slot slot) { return writer.count_keys_in_slot(slot) > 0; });
  record_flush(context, command_id, /*deletes_single_keys=*/keeps_keys);
  if (!keeps_keys) {
    writer.delete_all_keys();
    return reply.write_ok();
  }
  clear_slot_imports(writer.get_mutable_keyspace(), flushed_slots);
  std::vector<const Entry*> entries;
  for (const Slot slot : flushed_slots.list_slots()) {
    writer.scan_slot(slot, 0, SIZE_MAX, {}, entries);
    std::vector<std::string> names;
    for (const Entry* entry : std::exchange(entries, {})) {
      names.emplace_back(entry->get_key());
    }
    for (const std::string& name : names) {
      writer.delete_key(writer.get_keyspace().get_hasher().make_key(name));
    }
  }
  reply.write_ok();
}

constexpr KeyPositions kNoKeys;
constexpr CommandFlags kWide{.is_keyspace_wide = true};
constexpr CommandFlags kWideNoScript{.is_keyspace_wide = true, .forbids_script = true};
constexpr CommandFlags kOneSlot{.is_keyspace_wide = true, .has_slot_argument = true};
constexpr CommandFlags kFullScan{.is_keyspace_wide = true, .reads_all_keys = true};
constexpr CommandFlags kFullCount{
    .is_fast = true, .is_keyspace_wide = true, .reads_all_keys = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|countkeysinslot", 3, execute_countkeysinslot, kNoKeys, kOneSlot,
     "Counts the live keys of a slot."},
    {"cluster|emptyslots", -3, execute_emptyslots, kNoKeys, kWideNoScript,
     "For slotkv-proxy: deletes the keys of those listed slots that the shard owns."},
    {"cluster|getkeysinslot", 4, execute_getkeysinslot, kNoKeys, kOneSlot,
     "Returns live keys of a slot."},
    {"cluster|myslots", 2, execute_myslots, kNoKeys, kWide,
     "Returns the slots that the node's keyspace-wide commands cover."},
    {"dbsize", 1, execute_dbsize, kNoKeys, kFullCount, "Counts the node's live keys."},
    {"flushall", -1, execute_flushall, kNoKeys, kWide, "Deletes all keys of the shard."},
    {"flushdb", -1, execute_flushall, kNoKeys, kWide, "Same as FLUSHALL."},
    {"keys", 2, execute_keys, kNoKeys, kFullScan, "Returns the node's keys that match a pattern."},
    {"randomkey", -1, execute_randomkey, kNoKeys, kWide,
     "Returns a uniformly drawn key, optionally among those that match a pattern."},
    {"scan", -2, execute_scan, kNoKeys, kWide, "Iterates over the node's keys."},
});

}  // namespace

std::span<const CommandSpec> get_keyspace_commands() { return kCommands; }

}  // namespace slotkv

// CLUSTERSCAN iterates over the slots in ascending order, on whichever nodes own them.
//
// A cursor has the form "<fingerprint>-{<hash tag>}-<table cursor>". The hash tag routes it like a
// key of its slot. A table cursor is valid for one hash seed only, which the fingerprint
// identifies. With another seed, the current slot is scanned again from its start.

#include <algorithm>
#include <array>

#include "commands/data/family_support.h"
#include "commands/data/scan_cursor.h"
#include "commands/data/scan_options.h"
#include "util/glob.h"
#include "util/slot_tags.h"

namespace slotkv {
namespace {

constexpr std::string_view kBoundaryCursor = "0";  // Starts and ends an iteration.

struct ScanPosition {
  size_t slot_index = 0;
  uint64_t table_cursor = 0;
  bool is_foreign = false;  // The client's table cursor was of another seed.
};

struct ClusterScanOptions {
  ScanOptions scan;
  std::optional<Slot> slot;
};

std::string format_fingerprint(const KeyReader& reader) {
  return format_text("{:012x}", compute_seed_fingerprint(reader));
}

std::string format_cursor(const KeyReader& reader, ScanPosition position) {
  return format_text("{}-{{{}}}-{}", position.table_cursor == 0 ? "0" : format_fingerprint(reader),
                     get_slot_hash_tag(make_slot(position.slot_index)), position.table_cursor);
}

Result<ScanPosition> parse_cursor(const ReadContext& context) {
  const std::string_view text = context.arguments[1];
  const size_t tag_begin = text.find("-{");
  const size_t tag_end = text.find("}-", tag_begin);
  const Result<uint64_t> table_cursor =
      parse_scan_cursor(tag_end == std::string_view::npos ? "" : text.substr(tag_end + 2));
  if (!table_cursor) {
    return make_error("ERR Invalid cursor");
  }
  const bool has_same_seed = text.substr(0, tag_begin) == format_fingerprint(context.reader);
  return ScanPosition{context.keys[0].get_slot().value, has_same_seed ? *table_cursor : 0,
                      !has_same_seed && *table_cursor != 0};
}

// Every option has one value, so the options other than SLOT can be passed on in pairs.
Result<ClusterScanOptions> parse_options(Arguments arguments) {
  ClusterScanOptions options;
  std::vector<std::string_view> scan_arguments;
  for (OptionReader reader(arguments, 2); reader.has_more();) {
    if (scan_arguments.size() % 2 != 0 || !reader.consume_keyword("slot", 1)) {
      scan_arguments.push_back(reader.consume_argument());
    } else if (options.slot) {
      return make_error("ERR SLOT option can only be specified once");
    } else if (options.slot = parse_slot(reader.consume_argument()); !options.slot) {
      return make_error("ERR Invalid or out of range slot");
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(options.scan, parse_scan_options(scan_arguments, 0, std::nullopt));
  return options;
}

// Examines about `options.count` keys. Stops at `end_index` or at a slot of another shard.
ScanPosition scan_owned_slots(ReadContext& context, ScanPosition position, size_t end_index,
                              const ScanOptions& options, std::vector<const Entry*>& entries) {
  const Keyspace& keyspace = context.reader.get_keyspace();
  for (uint64_t budget = options.count; budget > 0 && position.slot_index < end_index;) {
    const Slot slot = make_slot(position.slot_index);
    if (keyspace.get_slot_status(slot).state == SlotState::kAbsent) {
      break;
    }
    position.table_cursor =
        context.reader.scan_slot(slot, position.table_cursor, budget, options.filter, entries);
    if (position.table_cursor != 0) {
      break;
    }
    budget -= std::min(budget, keyspace.get_slot_counters(slot).key_count);
    ++position.slot_index;
  }
  return position;
}

// CLUSTERSCAN cursor [MATCH pattern] [COUNT count] [TYPE type] [SLOT slot]
void execute_clusterscan(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const ClusterScanOptions options, parse_options(context.arguments), reply);
  const std::optional<Slot> only_slot =
      options.slot ? options.slot
                   : find_pattern_slot(options.scan.filter.pattern.value_or("").get_text());
  const size_t end_index = only_slot ? only_slot->value + size_t{1} : kSlotCount;

  // Any node answers the first call, so that call returns no keys.
  ScanPosition position{.slot_index = only_slot.value_or(Slot{0}).value};
  std::vector<const Entry*> entries;
  if (context.arguments[1] != kBoundaryCursor) {
    SLOTKV_ASSIGN_OR_REPLY(position, parse_cursor(context), reply);
    if (options.slot && options.slot->value != position.slot_index) {
      return reply.write_error("ERR Cursor slot mismatch with SLOT argument");
    }
    if (position.is_foreign && defer_key_cursor(context, make_slot(position.slot_index),
                                                options.scan.count)) [[unlikely]] {
      reply.write_array_header(2);
      reply.write_bulk_string(context.arguments[1]);
      return reply.write_array_header(0);
    }
    position = scan_owned_slots(context, position, end_index, options.scan, entries);
  }
  reply.write_array_header(2);
  reply.write_bulk_string(position.slot_index < end_index ? format_cursor(context.reader, position)
                                                          : std::string(kBoundaryCursor));
  reply.write_array_header(entries.size());
  for (const Entry* entry : entries) {
    reply.write_bulk_string(entry->get_key());
  }
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"clusterscan", -2, execute_clusterscan, {.first = 1, .last = 1, .is_cursor = true},
     {.is_keyspace_wide = true}, "Iterates over the keys of the whole cluster."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_scan_commands() { return kCommands; }

}  // namespace slotkv

// The subcommands of XINFO.

#include "commands/data/stream_support.h"
#include "commands/reply_fields.h"

namespace slotkv {
namespace {

Result<StreamView> find_existing_stream(ReadContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_stream(context));
  return entry != nullptr ? Result<StreamView>(StreamView(*entry)) : make_error(kNoSuchKeyError);
}

void write_id_field(ReplyWriter& reply, std::string_view name, StreamId id) {
  write_field(reply, name, StreamIdText(id).get_view());
}

void write_integer_field(ReplyWriter& reply, std::string_view name, std::optional<int64_t> value) {
  reply.write_bulk_string(name);
  value ? reply.write_integer(*value) : reply.write_null();
}

// Writes three fields.
void write_group_progress(const StreamView& stream, const GroupState& group, ReplyWriter& reply) {
  write_id_field(reply, "last-delivered-id", group.last_delivered_id);
  write_integer_field(
      reply, "entries-read",
      group.read_count == kUnknownReadCount ? std::nullopt : std::optional(group.read_count));
  write_integer_field(reply, "lag", stream.get_summary().compute_lag(group));
}

// XINFO GROUPS key
void execute_groups(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const StreamView stream, find_existing_stream(context), reply);
  const std::vector<StreamGroup> groups = stream.list_groups();
  reply.write_array_header(groups.size());
  for (const StreamGroup& group : groups) {
    reply.write_map_header(6);
    write_field(reply, "name", group.name);
    write_field(reply, "consumers", stream.count_consumers(group));
    write_field(reply, "pending", stream.count_pending_entries(group));
    write_group_progress(stream, group, reply);
  }
}

// XINFO CONSUMERS key group
void execute_consumers(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const StreamView stream, find_existing_stream(context), reply);
  const std::optional<StreamGroup> group = stream.find_group(context.arguments[3]);
  if (!group) {
    return reply.write_error(make_missing_group_error(context.arguments));
  }
  context.uses_now = true;
  const int64_t now_ms = to_unix_ms(context.now);
  const std::vector<StreamConsumer> consumers = stream.list_consumers(*group);
  reply.write_array_header(consumers.size());
  for (const StreamConsumer& consumer : consumers) {
    reply.write_map_header(4);
    write_field(reply, "name", consumer.name);
    write_field(reply, "pending", stream.count_pending_entries(*group, &consumer));
    write_integer_field(reply, "idle", compute_idle_ms(consumer.seen_time_ms, now_ms));
    write_integer_field(reply, "inactive",
                        consumer.active_time_ms == ConsumerState::kNeverActive
                            ? ConsumerState::kNeverActive
                            : compute_idle_ms(consumer.active_time_ms, now_ms));
  }
}

// Writes two fields about the pending entries of `group`, or of `consumer` unless it is null.
void write_pending_fields(const StreamView& stream, const GroupState& group,
                          const ConsumerState* consumer, size_t max_count, ReplyWriter& reply) {
  const size_t count = stream.count_pending_entries(group, consumer);
  size_t remaining_count = std::min(count, max_count);
  write_field(reply, "pel-count", count);
  reply.write_bulk_string("pending");
  reply.write_array_header(remaining_count);
  stream.visit_pending_entries(group, consumer, {}, [&](const PendingEntry& entry) {
    reply.write_array_header(consumer == nullptr ? 4 : 3);
    write_stream_id(entry.id, reply);
    if (consumer == nullptr) {
      reply.write_bulk_string(stream.get_consumer_name(group, entry.consumer_number));
    }
    reply.write_integer(entry.time_ms);
    reply.write_count(entry.count);
    return --remaining_count > 0 && !reply.has_overflowed();
  });
}

void write_full_group(const StreamView& stream, const StreamGroup& group, size_t max_count,
                      ReplyWriter& reply) {
  reply.write_map_header(7);
  write_field(reply, "name", group.name);
  write_group_progress(stream, group, reply);
  write_pending_fields(stream, group, nullptr, max_count, reply);
  const std::vector<StreamConsumer> consumers = stream.list_consumers(group);
  reply.write_bulk_string("consumers");
  reply.write_array_header(consumers.size());
  for (const StreamConsumer& consumer : consumers) {
    reply.write_map_header(5);
    write_field(reply, "name", consumer.name);
    write_integer_field(reply, "seen-time", consumer.seen_time_ms);
    write_integer_field(reply, "active-time", consumer.active_time_ms);
    write_pending_fields(stream, group, &consumer, max_count, reply);
  }
}

// Writes seven fields. slotkv has no radix tree, so two estimate what Valkey would report.
void write_counter_fields(const StreamSummary& summary, ReplyWriter& reply) {
  constexpr size_t kEntriesPerNode = 100;
  const size_t node_count = (summary.length + kEntriesPerNode - 1) / kEntriesPerNode;
  write_field(reply, "length", summary.length);
  write_field(reply, "radix-tree-keys", node_count);
  write_field(reply, "radix-tree-nodes", node_count + 1);
  write_id_field(reply, "last-generated-id", summary.last_id);
  write_id_field(reply, "max-deleted-entry-id", summary.max_deleted_id);
  write_field(reply, "entries-added", summary.added_count);
  write_id_field(reply, "recorded-first-entry-id", summary.first_id);
}

void write_entry_field(const StreamView& stream, std::string_view name, StreamId id,
                       ReplyWriter& reply) {
  reply.write_bulk_string(name);
  const std::optional<StreamEntry> entry = stream.find_entry(id);
  entry ? write_stream_entry(*entry, reply) : reply.write_null();
}

// Parses FULL [COUNT count], and returns the maximum length of each list.
Result<size_t> parse_full_options(Arguments arguments) {
  constexpr size_t kDefaultCount = 10;
  OptionReader reader(arguments, 3);
  const bool is_full = reader.consume_keyword("full");
  if (is_full && !reader.has_more()) {
    return kDefaultCount;
  }
  if (!is_full || arguments.size() != 6 || !reader.consume_keyword("count", 1)) {
    return make_subcommand_syntax_error(arguments);
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(reader.consume_argument()));
  return count < 0 ? kDefaultCount : convert_zero_to_unlimited(count);
}

// XINFO STREAM key [FULL [COUNT count]]
void execute_stream(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const StreamView stream, find_existing_stream(context), reply);
  const StreamSummary summary = stream.get_summary();
  const std::vector<StreamGroup> groups = stream.list_groups();
  if (context.arguments.size() == 3) {
    reply.write_map_header(10);
    write_counter_fields(summary, reply);
    write_field(reply, "groups", groups.size());
    write_entry_field(stream, "first-entry", summary.first_id, reply);
    return write_entry_field(stream, "last-entry", stream.get_top_id(), reply);
  }
  SLOTKV_ASSIGN_OR_REPLY(const size_t max_count, parse_full_options(context.arguments), reply);
  reply.write_map_header(9);
  write_counter_fields(summary, reply);
  reply.write_bulk_string("entries");
  write_stream_entries(stream, {0, std::min(max_count, summary.length)}, VisitOrder::kAscending,
                       reply);
  reply.write_bulk_string("groups");
  reply.write_array_header(groups.size());
  for (const StreamGroup& group : groups) {
    write_full_group(stream, group, max_count, reply);
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"xinfo|consumers", 4, execute_consumers, kSubcommandKey, kSlow,
     "Describes the consumers of a group."},
    {"xinfo|groups", 3, execute_groups, kSubcommandKey, kSlow, "Describes the consumer groups."},
    {"xinfo|stream", -3, execute_stream, kSubcommandKey, kSlow, "Describes a stream."},
});

}  // namespace

std::span<const CommandSpec> get_stream_info_commands() { return kCommands; }

}  // namespace slotkv

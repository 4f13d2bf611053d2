// The subcommands of SLOWLOG and LATENCY.

#include <algorithm>
#include <array>
#include <set>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"

namespace slotkv {
namespace {

void write_entry(const SlowLogEntry& entry, bool shows_values, ReplyWriter& reply) {
  reply.write_array_header(6);
  reply.write_count(entry.id);
  reply.write_integer(entry.time.time_since_epoch() / 1s);
  reply.write_integer(entry.duration / 1us);
  reply.write_array_header(entry.arguments.size());
  for (const SlowLogArgument& argument : entry.arguments) {
    reply.write_bulk_string(argument.may_be_value && !shows_values ? kRedactedArgument
                                                                   : argument.text);
  }
  reply.write_bulk_string(entry.client_address);
  reply.write_bulk_string(entry.client_name);
}

// SLOWLOG GET [count]
void execute_slowlog_get(ServerContext& context, ReplyWriter& reply) {
  constexpr int64_t kDefaultCount = 10;
  const Arguments arguments = context.arguments;
  if (arguments.size() > 3) {
    return reply.write_error(make_error(
        "ERR unknown subcommand or wrong number of arguments for '{}'. Try SLOWLOG HELP.",
        arguments[1]));
  }
  const std::optional<int64_t> count =
      arguments.size() == 3 ? parse_int64(arguments[2]) : kDefaultCount;
  if (!count || *count < -1) {
    return reply.write_error("ERR count should be greater than or equal to -1");
  }
  const auto& entries = context.node.slow_log.get_entries();
  const size_t entry_count = *count < 0 ? entries.size() : std::min<size_t>(*count, entries.size());
  reply.write_array_header(entry_count);
  for (size_t index = 0; index < entry_count; ++index) {
    write_entry(entries[index], context.session.permissions.contains(Permission::kRead), reply);
  }
}

// SLOWLOG LEN
void execute_slowlog_len(ServerContext& context, ReplyWriter& reply) {
  reply.write_count(context.node.slow_log.get_entries().size());
}

// SLOWLOG RESET
void execute_slowlog_reset(ServerContext& context, ReplyWriter& reply) {
  context.node.slow_log.clear_entries();
  reply.write_ok();
}

// LATENCY LATEST. The only event is "command", which summarizes the slow log.
void execute_latency_latest(ServerContext& context, ReplyWriter& reply) {
  const auto& entries = context.node.slow_log.get_entries();
  if (entries.empty()) {
    return reply.write_array_header(0);
  }
  Duration max_duration{};
  Duration total_duration{};
  for (const SlowLogEntry& entry : entries) {
    max_duration = std::max(max_duration, entry.duration);
    total_duration += entry.duration;
  }
  reply.write_array_header(1);
  reply.write_array_header(6);
  reply.write_bulk_string("command");
  reply.write_integer(entries.front().time.time_since_epoch() / 1s);
  for (const Duration duration : {entries.front().duration, max_duration, total_duration}) {
    reply.write_integer(duration / 1ms);
  }
  reply.write_count(entries.size());
}

// Writes the cumulative count at each bound whose bucket is not empty.
void write_histogram(const DurationHistogram& histogram, ReplyWriter& reply) {
  std::vector<std::pair<Duration, uint64_t>> buckets;
  for (size_t index = 0; index <= DurationHistogram::kBoundCount; ++index) {
    const uint64_t count = histogram.count_through_bound(index);
    if (count > (buckets.empty() ? 0 : buckets.back().second)) {
      buckets.emplace_back(DurationHistogram::get_bound(index), count);
    }
  }
  reply.write_map_header(2);
  write_field(reply, "calls", histogram.count_events());
  reply.write_bulk_string("histogram_usec");
  reply.write_map_header(buckets.size());
  for (const auto& [bound, count] : buckets) {
    reply.write_integer(bound / 1us);
    reply.write_count(count);
  }
}

// LATENCY HISTOGRAM [command ...]
void execute_latency_histogram(ServerContext& context, ReplyWriter& reply) {
  std::set<std::string, std::less<>> names;
  for (const std::string_view name : context.arguments.subspan(2)) {
    names.insert(to_lower_case(name));
  }
  const std::span<const CommandSpec> table = get_command_table();
  const std::vector<CommandStatistics>& statistics = context.node.statistics.commands;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < table.size(); ++index) {
    const bool is_selected = names.empty() || names.contains(table[index].name) ||
                             names.contains(table[index].get_top_level_name());
    if (is_selected && statistics[index].durations.count_events() > 0) {
      indexes.push_back(index);
    }
  }
  reply.write_map_header(indexes.size());
  for (const size_t index : indexes) {
    reply.write_bulk_string(table[index].name);
    write_histogram(statistics[index].durations, reply);
  }
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"latency|histogram", -2, execute_latency_histogram, {}, kAdminQuery,
     "Returns the distribution of each command's execution time."},
    {"latency|latest", 2, execute_latency_latest, {}, kAdminQuery,
     "Returns the latest and the longest duration in the slow log."},
    {"slowlog|get", -2, execute_slowlog_get, {}, kAdminQuery, "Returns the latest slow requests."},
    {"slowlog|len", 2, execute_slowlog_len, {}, kAdminQuery, "Counts the slow log's entries."},
    {"slowlog|reset", 2, execute_slowlog_reset, {}, kAdminAction, "Empties the slow log."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_latency_commands() { return kCommands; }

}  // namespace slotkv

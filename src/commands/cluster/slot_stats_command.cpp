#include <algorithm>
#include <array>

#include "commands/command_errors.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/server_context.h"
#include "metrics/load_profile.h"
#include "replication/replicated_log.h"
#include "storage/key_reader.h"

namespace slotkv {
namespace {

constexpr auto kMetricNames =
    std::to_array<std::string_view>({"key-count", "memory-bytes", "read-count", "write-count",
                                     "cpu-usec", "network-bytes-in", "network-bytes-out"});

struct SlotMetrics {
  Slot slot;
  std::array<uint64_t, kMetricNames.size()> values;
};

struct SlotQuery {
  SlotRange slots{Slot{0}, make_slot(kSlotCount - 1)};
  std::optional<size_t> sort_metric_index;
  std::optional<size_t> limit;
  std::optional<bool> is_ascending;
};

Result<SlotQuery> parse_range_query(std::string_view first_text, std::string_view last_text) {
  const std::optional<Slot> first = parse_slot(first_text);
  const std::optional<Slot> last = parse_slot(last_text);
  if (!first || !last) {
    return make_error("ERR Invalid or out of range slot");
  }
  if (*first > *last) {
    return make_error("ERR Start slot number {} is greater than end slot number {}", first->value,
                      last->value);
  }
  return SlotQuery{.slots = {*first, *last}};
}

Result<SlotQuery> parse_order_query(std::string_view metric_name, Arguments options) {
  const auto* metric = std::ranges::find(kMetricNames, to_lower_case(metric_name));
  if (metric == kMetricNames.end()) {
    return make_error("ERR Unrecognized sort metric for ORDERBY.");
  }
  SlotQuery query{.sort_metric_index = metric - kMetricNames.begin()};
  for (size_t index = 0; index < options.size(); ++index) {
    const std::string option = to_lower_case(options[index]);
    bool is_repeated = false;
    if (option == "asc" || option == "desc") {
      is_repeated = std::exchange(query.is_ascending, option == "asc").has_value();
    } else if (option == "limit" && index + 1 < options.size()) {
      const int64_t limit = parse_int64(options[++index]).value_or(0);
      if (limit < 1 || std::cmp_greater(limit, kSlotCount)) {
        return make_error("ERR Limit has to lie in between 1 and {} (maximum number of slots).",
                          kSlotCount);
      }
      is_repeated = std::exchange(query.limit, limit).has_value();
    } else {
      return Error{std::string(kSyntaxError)};
    }
    if (is_repeated) {
      return make_error("ERR Multiple filters of the same type are disallowed.");
    }
  }
  return query;
}

Result<SlotQuery> parse_query(Arguments arguments) {
  if (equals_ignoring_case(arguments[2], "slotsrange") && arguments.size() == 5) {
    return parse_range_query(arguments[3], arguments[4]);
  }
  if (equals_ignoring_case(arguments[2], "orderby")) {
    return parse_order_query(arguments[3], arguments.subspan(4));
  }
  return make_error(
      "ERR unknown subcommand or wrong number of arguments for '{}'. Try CLUSTER HELP.",
      arguments[1]);
}

std::vector<SlotMetrics> collect_metrics(const NodeServices& node, SlotRange slots) {
  KeyReader reader(node.keyspace, node.log.get_shard_time());
  std::vector<SlotMetrics> rows;
  for (size_t index = slots.first.value; index <= slots.last.value; ++index) {
    const Slot slot = make_slot(index);
    const SlotState state = node.keyspace.get_slot_status(slot).state;
    if (state == SlotState::kStable || state == SlotState::kMigrating) {
      const SlotStatistics& accesses = node.statistics.slots[index];
      const RequestCost cost = node.load_profile->get_slot_cost(slot);
      rows.push_back(
          {slot,
           {reader.count_keys_in_slot(slot), node.keyspace.get_slot_counters(slot).memory_bytes,
            accesses.read_count, accesses.write_count, round_count(cost.cpu_us),
            round_count(cost.input_bytes), round_count(cost.output_bytes)}});
    }
  }
  return rows;
}

// CLUSTER SLOT-STATS SLOTSRANGE first last | ORDERBY metric [LIMIT count] [ASC | DESC]
void execute_slot_stats(ServerContext& context, ReplyWriter& reply) {
  const Result<SlotQuery> query = parse_query(context.arguments);
  if (!query) {
    return reply.write_error(query.get_error());
  }
  std::vector<SlotMetrics> rows = collect_metrics(context.node, query->slots);
  if (query->sort_metric_index) {
    std::ranges::sort(rows, {}, [&](const SlotMetrics& row) {
      const uint64_t value = row.values[*query->sort_metric_index];
      return std::pair(query->is_ascending.value_or(false) ? value : UINT64_MAX - value, row.slot);
    });
  }
  rows.resize(std::min(rows.size(), query->limit.value_or(kSlotCount)));
  reply.write_array_header(rows.size());
  for (const SlotMetrics& row : rows) {
    reply.write_array_header(2);
    reply.write_integer(row.slot.value);
    reply.write_map_header(kMetricNames.size());
    for (size_t index = 0; index < kMetricNames.size(); ++index) {
      write_field(reply, kMetricNames[index], row.values[index]);
    }
  }
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|slot-stats", -4, execute_slot_stats, {}, {.is_keyspace_wide = true},
     "Returns the key count, memory, accesses, CPU time and bytes of this node's slots."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_slot_stats_commands() { return kCommands; }

}  // namespace slotkv

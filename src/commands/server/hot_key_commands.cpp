// The subcommands of HOTKEYS.

#include <array>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"
#include "metrics/load_profile.h"

namespace slotkv {
namespace {

constexpr int64_t kMaxDurationSeconds = 1'000'000;

Result<int64_t> parse_option_value(OptionReader& options, std::string_view name, int64_t max) {
  const std::optional<int64_t> value = parse_int64(options.consume_argument());
  if (!value || *value < 1 || *value > max) {
    return make_error("ERR {} must be an integer from 1 to {}", name, max);
  }
  return *value;
}

Status parse_metrics(OptionReader& options, HotKeySession& session) {
  if (!options.consume_keyword("metrics", 1)) {
    return Error{"ERR HOTKEYS START needs METRICS count [CPU] [NET] first"};
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_option_value(options, "the METRICS count", 2));
  for (int64_t index = 0; index < count; ++index) {
    if (!session.reports_cpu_time && options.consume_keyword("cpu")) {
      session.reports_cpu_time = true;
    } else if (!session.reports_network_bytes && options.consume_keyword("net")) {
      session.reports_network_bytes = true;
    } else {
      return make_error("ERR METRICS {0} must be followed by {0} of CPU and NET", count);
    }
  }
  return {};
}

Status parse_slots(OptionReader& options, SlotSet& slots) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count,
                          parse_option_value(options, "the SLOTS count", kSlotCount));
  for (int64_t index = 0; index < count; ++index) {
    const std::optional<Slot> slot =
        options.has_more() ? parse_slot(options.consume_argument()) : std::nullopt;
    if (!slot) {
      return make_error("ERR SLOTS {0} must be followed by {0} slots from 0 to {1}", count,
                        kSlotCount - 1);
    }
    slots.insert_slot(*slot);
  }
  return {};
}

Result<HotKeySession> parse_session(Arguments arguments, ClockReading now) {
  HotKeySession session{.wall_start_time = now.wall, .start_time = now.monotonic};
  OptionReader options(arguments, 2);
  SLOTKV_RETURN_IF_ERROR(parse_metrics(options, session));
  while (options.has_more()) {
    if (options.consume_keyword("count", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(session.key_count,
                              parse_option_value(options, "COUNT", HotKeySession::kMaxKeyCount));
    } else if (options.consume_keyword("duration", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t seconds,
                              parse_option_value(options, "DURATION", kMaxDurationSeconds));
      session.end_time = now.monotonic + seconds * 1s;
    } else if (options.consume_keyword("sample", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t ratio,
                              parse_option_value(options, "SAMPLE", INT32_MAX));
      session.sample_ratio = static_cast<uint32_t>(ratio);
    } else if (options.consume_keyword("slots", 1)) {
      SLOTKV_RETURN_IF_ERROR(parse_slots(options, session.slots));
    } else {
      return Error{std::string(kSyntaxError)};
    }
  }
  return session;
}

Status check_no_active_session(const NodeServices& node) {
  if (const auto& session = node.load_profile->get_session();
      session && session->is_active(node.now.monotonic)) {
    return Error{"ERR a hotkey tracking session is in progress; run HOTKEYS STOP first"};
  }
  return {};
}

// Writes names and weights alternately. Omits the weights that round to zero.
void write_ranking(ReplyWriter& reply, std::string_view field_name, const KeyRanking& ranking,
                   size_t max_count, double factor = 1) {
  std::vector<RankedKey> keys = ranking.list_heaviest_keys(max_count);
  std::erase_if(keys, [&](const RankedKey& key) { return round_count(factor * key.weight) == 0; });
  reply.write_bulk_string(field_name);
  reply.write_array_header(2 * keys.size());
  for (const RankedKey& key : keys) {
    write_field(reply, key.name, round_count(factor * key.weight));
  }
}

// HOTKEYS START METRICS count [CPU] [NET] [COUNT k] [DURATION seconds] [SAMPLE ratio]
//               [SLOTS count slot ...]
void execute_start(ServerContext& context, ReplyWriter& reply) {
  Result<HotKeySession> session = parse_session(context.arguments, context.node.now);
  if (const Status status = session ? check_no_active_session(context.node) : session.get_error();
      !status) {
    return reply.write_error(status.get_error());
  }
  context.node.load_profile->set_session(*std::move(session));
  reply.write_ok();
}

// HOTKEYS STOP
void execute_stop(ServerContext& context, ReplyWriter& reply) {
  context.node.load_profile->stop_session(context.node.now.monotonic) ? reply.write_ok()
                                                                      : reply.write_null();
}

// HOTKEYS RESET
void execute_reset(ServerContext& context, ReplyWriter& reply) {
  if (const Status status = check_no_active_session(context.node); !status) {
    return reply.write_error(status.get_error());
  }
  context.node.load_profile->set_session(std::nullopt);
  reply.write_ok();
}

std::vector<std::pair<std::string_view, uint64_t>> list_counters(const HotKeySession& session,
                                                                 MonotonicTime now) {
  const uint64_t selected_bytes = round_count(session.selected_cost.get_network_bytes());
  std::vector<std::pair<std::string_view, uint64_t>> counters = {
      {"tracking-active", session.is_active(now) ? 1 : 0},
      {"sample-ratio", session.sample_ratio},
      {"all-commands-all-slots-us", round_count(session.total_cost.cpu_us)},
      {"net-bytes-all-commands-all-slots", round_count(session.total_cost.get_network_bytes())},
      {"collection-start-time-unix-ms", session.wall_start_time.time_since_epoch() / 1ms},
      {"collection-duration-ms", (std::min(now, session.end_time) - session.start_time) / 1ms}};
  if (!session.slots.is_empty()) {
    counters.emplace_back("all-commands-selected-slots-us",
                          round_count(session.selected_cost.cpu_us));
    counters.emplace_back("net-bytes-all-commands-selected-slots", selected_bytes);
  }
  if (session.reports_network_bytes) {
    counters.emplace_back("total-net-bytes", selected_bytes);
  }
  return counters;
}

// HOTKEYS GET. As in Redis, the map is the only element of an array.
void execute_get(ServerContext& context, ReplyWriter& reply) {
  const std::optional<HotKeySession>& session = context.node.load_profile->get_session();
  if (!session) {
    return reply.write_null();
  }
  const auto counters = list_counters(*session, context.node.now.monotonic);
  reply.write_array_header(1);
  reply.write_map_header(counters.size() + 1 + (session->reports_cpu_time ? 1 : 0) +
                         (session->reports_network_bytes ? 1 : 0));
  for (const auto& [name, value] : counters) {
    write_field(reply, name, value);
  }
  reply.write_bulk_string("selected-slots");
  reply.write_array_header(session->slots.ranges.size());
  for (const SlotRange range : session->slots.ranges) {
    reply.write_array_header(2);
    reply.write_integer(range.first.value);
    reply.write_integer(range.last.value);
  }
  if (session->reports_cpu_time) {
    write_ranking(reply, "by-cpu-time-us", session->keys.by_cpu_us, session->key_count);
  }
  if (session->reports_network_bytes) {
    write_ranking(reply, "by-net-bytes", session->keys.by_network_bytes, session->key_count);
  }
}

// HOTKEYS RECENT
void execute_recent(ServerContext& context, ReplyWriter& reply) {
  constexpr size_t kKeyCount = 16;
  const LoadProfile& profile = *context.node.load_profile;
  const std::chrono::duration<double> duration =
      std::max<Duration>(profile.get_recent_duration(context.node.now.monotonic), 1ms);
  const HotKeys& keys = profile.get_recent_keys();
  reply.write_map_header(2);
  write_ranking(reply, "by-cpu-time-us", keys.by_cpu_us, kKeyCount, 1s / duration);
  write_ranking(reply, "by-net-bytes", keys.by_network_bytes, kKeyCount, 1s / duration);
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"hotkeys|get", 2, execute_get, {}, kAdminQuery,
     "Returns the keys with the most CPU time and bytes in the tracking session."},
    {"hotkeys|recent", 2, execute_recent, {}, kAdminQuery,
     "Returns the keys with the most CPU time and bytes per second, without a session."},
    {"hotkeys|reset", 2, execute_reset, {}, kAdminAction, "Discards a stopped tracking session."},
    {"hotkeys|start", -5, execute_start, {}, kAdminAction, "Starts a session that tracks hot keys."},
    {"hotkeys|stop", 2, execute_stop, {}, kAdminAction, "Stops the session, and keeps its results."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_hot_key_commands() { return kCommands; }

}  // namespace slotkv

#include "cli/import/source_clock.h"

#include <sstream>

#include "cli/import/source_replicas.h"
#include "cli/retry.h"
#include "cli/time_reply.h"
#include "transfer/transfer_context.h"
#include "util/text.h"

namespace slotkv::cli {
namespace {

using std::chrono::microseconds;

Result<microseconds> fetch_target_time(TargetCluster& target, Slot slot, Duration timeout) {
  microseconds time{};
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const auto owners, target.group_by_owner({{{slot, slot}}}));
    SLOTKV_ASSIGN_OR_RETURN(
        time, parse_time_reply(target.run_on_primary(owners.begin()->first, {"TIME"})));
    return {};
  }));
  return time;
}

// A line is "db0:keys=2,expires=1,avg_ttl=0", in newer versions with a count of hashes whose
// fields expire.
bool has_deadlines(const std::string& info) {
  std::istringstream lines(info);
  for (std::string line; std::getline(lines, line, '\n');) {
    if (line.starts_with("db")) {
      auto counts = parse_named_values(line.substr(0, line.find('\r')), ',');
      for (const char* name : {"expires", "subexpiry", "keys_with_volatile_items"}) {
        if (parse_int64(counts[name]).value_or(0) > 0) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace

Status check_source_clocks(std::span<const SourceShard> shards,
                           const client::ConnectionOptions& options, TargetCluster& target,
                           const SlotSet& slots, Duration timeout) {
  const Slot slot = slots.ranges.front().first;
  for (const SourceShard& shard : shards) {
    SLOTKV_ASSIGN_OR_RETURN(const microseconds start_time,
                            fetch_target_time(target, slot, timeout));
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info,
                            SourceNode(shard.endpoint, options).run_checked_command({"INFO"}));
    const std::optional<int64_t> source_us =
        parse_int64(client::find_info_field(info.text, "server_time_usec").value_or(""));
    if (!source_us || !has_deadlines(info.text)) {
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const microseconds end_time, fetch_target_time(target, slot, timeout));
    const microseconds lag = start_time - microseconds(*source_us);
    const microseconds lead = microseconds(*source_us) - end_time;
    if (std::max(lag, lead) > kMaxClockSkew) {
      return make_error(
          "the clock of {} is {} ms {} the target's, so its keys would expire that much {} there. "
          "Correct the clock to within {} ms, and repeat the import",
          format_endpoint(shard.endpoint), std::max(lag, lead) / 1ms,
          lag > lead ? "behind" : "ahead of", lag > lead ? "earlier" : "later",
          kMaxClockSkew.count());
    }
  }
  return {};
}

}  // namespace slotkv::cli

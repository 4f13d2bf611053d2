#pragma once

// The text that `cluster status` and `cluster check` print. Unless `is_verbose`, each function
// shortens its lists to what a large cluster's operator reads first.

#include <string>
#include <vector>

#include "cli/cluster/health.h"

namespace slotkv::cli {

inline constexpr size_t kMaxListedCount = 20;

using ReportLines = std::vector<std::string>;

// The totals, the stopped shards, the zones, the hosts and the repairs.
ReportLines format_summary(const ClusterSnapshot& snapshot, bool is_verbose);
// Any warning, and then the problems or a line that says there are none.
ReportLines format_health(const ClusterSnapshot& snapshot, std::vector<std::string> problems,
                          bool is_verbose);
void print_lines(const ReportLines& lines);

std::string summarize_slots(const SlotSet& slots);
std::string_view describe_role(const NodeState* state);

}  // namespace slotkv::cli

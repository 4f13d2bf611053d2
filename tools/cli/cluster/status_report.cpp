#include "cli/cluster/status_report.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "cli/cluster/cluster_summary.h"
#include "cli/cluster/placement.h"
#include "cli/console.h"
#include "cli/top/text_table.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxLineWidth = 1000;

void append_list(std::span<const std::string> entries, std::string_view prefix, bool is_verbose,
                 ReportLines& lines) {
  const size_t count = is_verbose ? entries.size() : std::min(entries.size(), kMaxListedCount);
  for (const std::string& entry : entries.first(count)) {
    lines.push_back(std::string(prefix) + entry);
  }
  if (count < entries.size()) {
    lines.push_back(format_text("{}{} more; --verbose lists all", prefix, entries.size() - count));
  }
}

ReportLines describe_stopped_shards(const ClusterSnapshot& snapshot,
                                    const ClusterSummary& summary) {
  std::map<ShardId, SlotSet> slots_by_owner = snapshot.map.group_slots_by_owner();
  ReportLines lines;
  for (const ShardId id : summary.stopped_shard_ids) {
    std::string& line = lines.emplace_back(
        format_text("shard {} with {}", abbreviate_id(id), summarize_slots(slots_by_owner[id])));
    for (const NodeRecord& node : snapshot.map.find_shard(id)->nodes) {
      line += format_text(", {} {}", format_address(node.address),
                          describe_role(snapshot.find_state(node.id)));
    }
  }
  return lines;
}

bool is_disk_space_problem(const std::string& problem) {
  return problem.find("min-free-disk-space") != std::string::npos ||
         problem.ends_with(std::generic_category().message(ENOSPC));
}

// One line for each host, because the problems that a full disk causes can exceed the listed count.
ReportLines describe_full_disks(const ClusterSnapshot& snapshot) {
  std::map<std::string, ReportLines> problems_by_host;
  for (const NodeRecord& node : snapshot.map.list_members()) {
    if (const NodeState* state = snapshot.find_state(node.id)) {
      if (const auto problem = std::ranges::find_if(state->problems, is_disk_space_problem);
          problem != state->problems.end()) {
        problems_by_host[std::string(node.get_host())].push_back(format_text(
            "{}: {}", format_address(node.address), sanitize_text(*problem, kMaxLineWidth)));
      }
    }
  }
  ReportLines lines;
  for (const auto& [host, problems] : problems_by_host) {
    lines.push_back(format_text("host {} lacks disk space for {} of its nodes, such as {}", host,
                                problems.size(), problems.front()));
  }
  return lines;
}

StyledLine make_row(const std::string& name, const std::string& detail, const NodeCounts& counts) {
  return {{name},
          {detail.empty() ? "-" : detail},
          {std::to_string(counts.node_count)},
          {std::to_string(counts.in_sync_count)},
          {std::to_string(counts.primary_count)},
          {std::to_string(counts.spare_count)},
          {counts.describe_state()}};
}

void append_table(TableColumn name, TableColumn detail, const std::vector<StyledLine>& rows,
                  bool is_verbose, ReportLines& lines) {
  if (rows.empty()) {
    return;
  }
  ReportLines table;
  for (const StyledLine& line : lay_out_table(
           {name, detail, {"NODES"}, {"IN SYNC"}, {"PRIMARIES"}, {"SPARES"}, {"STATE", false}},
           rows, kMaxLineWidth)) {
    std::string& text = table.emplace_back(render_line(line, kMaxLineWidth, /*uses_styles=*/false));
    text.erase(text.find_last_not_of(' ') + 1);
  }
  lines.insert(lines.end(), {"", table.front()});
  append_list(std::span(table).subspan(1), "", is_verbose, lines);
}

void append_zones(const ClusterSummary& summary, bool is_verbose, ReportLines& lines) {
  std::map<std::string_view, size_t> host_counts;
  for (const auto& [location, counts] : summary.hosts) {
    ++host_counts[location.zone];
  }
  std::vector<StyledLine> rows;
  rows.reserve(summary.zones.size());
  for (const auto& [zone, counts] : summary.zones) {
    rows.push_back(make_row(zone.empty() ? "-" : zone, std::to_string(host_counts[zone]), counts));
  }
  append_table({"ZONE", false}, {"HOSTS"}, rows, is_verbose, lines);
}

// The hosts that need attention come first. A large cluster's other hosts take one line.
void append_hosts(const ClusterSummary& summary, bool is_verbose, ReportLines& lines) {
  std::vector<StyledLine> rows;
  std::vector<StyledLine> healthy_rows;
  std::set<size_t> healthy_primary_counts;
  for (const auto& [location, counts] : summary.hosts) {
    const bool is_healthy = counts.describe_state() == "ok";
    (is_healthy ? healthy_rows : rows).push_back(make_row(location.host, location.zone, counts));
    if (is_healthy) {
      healthy_primary_counts.insert(counts.primary_count);
    }
  }
  const bool lists_all = is_verbose || summary.hosts.size() <= kMaxListedCount;
  if (lists_all) {
    rows.insert(rows.end(), healthy_rows.begin(), healthy_rows.end());
  }
  append_table({"HOST", false}, {"ZONE", false}, rows, is_verbose, lines);
  if (!lists_all && !healthy_rows.empty()) {
    lines.push_back(format_text("{} hosts are ok, with {} to {} primaries each.",
                                healthy_rows.size(), *healthy_primary_counts.begin(),
                                *healthy_primary_counts.rbegin()));
  }
}

ReportLines describe_repairs(const ClusterSummary& summary) {
  ReportLines lines;
  for (const RepairProgress& repair : summary.repairs) {
    lines.push_back(
        format_text("shard {} is being copied to {}: {} of {}", abbreviate_id(repair.shard_id),
                    format_endpoint(repair.new_endpoint), format_byte_size(repair.copied_bytes),
                    format_byte_size(repair.total_bytes)));
  }
  return lines;
}

ReportLines list_warnings(const ClusterSnapshot& snapshot) {
  ReportLines warnings = inspect_placement(snapshot.map).warnings;
  for (const auto& [location, counts] : summarize_cluster(snapshot).hosts) {
    if (counts.draining_count > 0) {
      warnings.push_back(format_text(
          "host {} is draining; 'slotkv cluster undrain' lets it serve again", location.host));
    }
  }
  std::ranges::move(find_warnings(snapshot), std::back_inserter(warnings));
  for (std::string& warning : warnings) {
    warning += '.';
  }
  return warnings;
}

}  // namespace

ReportLines format_summary(const ClusterSnapshot& snapshot, bool is_verbose) {
  const ClusterSummary summary = summarize_cluster(snapshot);
  ReportLines lines{format_text(
      "{} shards: {} stopped, {} degraded, {} in repair. {} nodes and {} spares on {} hosts.",
      snapshot.map.get_shards().size(), summary.stopped_shard_ids.size(),
      summary.degraded_shard_ids.size(), summary.repairs.size(), summary.totals.node_count,
      summary.totals.spare_count, summary.hosts.size())};
  append_list(describe_stopped_shards(snapshot, summary), "STOPPED: ", is_verbose, lines);
  append_zones(summary, is_verbose, lines);
  append_hosts(summary, is_verbose, lines);
  lines.emplace_back();
  append_list(describe_repairs(summary), "Repair: ", is_verbose, lines);
  return lines;
}

ReportLines format_health(const ClusterSnapshot& snapshot, std::vector<std::string> problems,
                          bool is_verbose) {
  ReportLines lines;
  append_list(list_warnings(snapshot), "Warning: ", is_verbose, lines);
  append_list(describe_full_disks(snapshot), "DISK FULL: ", is_verbose, lines);
  if (!is_verbose && snapshot.map.get_shards().size() > kMaxListedCount) {
    problems = merge_host_problems(snapshot, std::move(problems));
  }
  append_list(problems, "Problem: ", is_verbose, lines);
  if (problems.empty()) {
    lines.push_back(format_text(
        "OK: all {} slots have one owner, and all {} nodes are in sync and agree on the map.",
        kSlotCount, snapshot.states.size()));
  }
  return lines;
}

void print_lines(const ReportLines& lines) {
  for (const std::string& line : lines) {
    print_line("{}", line);
  }
}

std::string summarize_slots(const SlotSet& slots) {
  constexpr size_t kMaxListedRangeCount = 6;
  if (slots.is_empty()) {
    return "no slots";
  }
  return format_text("{} slots ({})", slots.count_slots(),
                     slots.ranges.size() > kMaxListedRangeCount
                         ? format_text("{} ranges", slots.ranges.size())
                         : format_slot_set(slots));
}

std::string_view describe_role(const NodeState* state) {
  return state == nullptr ? "unreachable" : get_role_name(state->role);
}

}  // namespace slotkv::cli

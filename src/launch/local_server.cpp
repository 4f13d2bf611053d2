#include "launch/local_server.h"

#include <algorithm>
#include <fstream>

#include "util/config_file.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kServerDirectoryPrefix = "server-";
constexpr std::string_view kServerCountName = "servers";
// Indexed by NodePhase.
constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"loading", "serving", "stopping", "stopped", "failed", "incompatible"});

std::optional<uint16_t> parse_uint16(std::string_view text) {
  const std::optional<int64_t> number = parse_int64(text);
  return number && *number >= 0 && *number <= UINT16_MAX
             ? std::optional(static_cast<uint16_t>(*number))
             : std::nullopt;
}

}  // namespace

Result<Assignment> read_assignment(const LocalAgent& agent) {
  const std::string path = agent.get_assignment_path();
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ConfigLine> lines, read_config_file(path));
  Assignment assignment;
  for (const ConfigLine& line : lines) {
    const std::optional<uint16_t> port = parse_uint16(line.name);
    const std::optional<uint16_t> number = parse_uint16(line.value);
    if (!number || (!port && line.name != kServerCountName)) {
      return make_error("{}:{}: expected 'PORT = SERVER' or '{} = COUNT'", path, line.line_number,
                        kServerCountName);
    }
    if (port) {
      assignment.servers_by_port[*port] = *number;
    } else {
      assignment.requested_server_count = *number;
    }
  }
  return assignment;
}

Status write_assignment(const LocalAgent& agent, const Assignment& assignment) {
  std::string text = format_text(
      "# The server of each port. 0 is a dedicated server. Written by slotkv-agent.\n{} = {}\n",
      kServerCountName, assignment.requested_server_count);
  for (const auto& [port, index] : assignment.servers_by_port) {
    text += format_text("{} = {}\n", port, index);
  }
  return replace_text_file(agent.get_assignment_path(), text);
}

fs::path LocalServer::get_directory() const {
  return agent.directory / format_text("{}{}", kServerDirectoryPrefix, index);
}

fs::path LocalServer::get_primary_request_path(uint16_t port) const {
  return get_directory() / format_text("primary-request-{}", port);
}

Result<LocalServer> parse_server_directory(const fs::path& cluster_directory,
                                           const fs::path& server_directory) {
  SLOTKV_ASSIGN_OR_RETURN(const fs::path nodes_directory, resolve_directory(cluster_directory));
  const std::string name = server_directory.filename();
  const std::optional<uint16_t> index =
      name.starts_with(kServerDirectoryPrefix)
          ? parse_uint16(name.substr(kServerDirectoryPrefix.size()))
          : std::nullopt;
  if (index.value_or(kDedicatedServer) == kDedicatedServer) {
    return make_error("{} {} is not of the form AGENT_DIR/{}NUMBER", kServerDirectoryFlag,
                      server_directory.native(), kServerDirectoryPrefix);
  }
  SLOTKV_ASSIGN_OR_RETURN(const fs::path agent_directory,
                          resolve_directory(server_directory.parent_path()));
  return LocalServer{{nodes_directory, agent_directory}, *index};
}

Status write_server_report(const LocalServer& server, const ServerReport& report) {
  std::string text = format_text("{}\n", ::getpid());
  for (const auto& [port, node] : report) {
    text += format_text("{} {} {} {:d} {:d} {} {:d} {:d}\n", port,
                        kPhaseNames[static_cast<size_t>(node.phase)], node.shard_id.value,
                        node.can_stop, node.is_primary, node.load_percent, node.has_move_lease,
                        node.must_stay);
  }
  return replace_process_file(server.get_report_path(), text);
}

ServerReport read_server_report(const LocalServer& server, pid_t process_id) {
  std::ifstream file(server.get_report_path());
  pid_t writer_id = 0;
  file >> writer_id;
  ServerReport report;
  uint16_t port = 0;
  std::string phase_name;
  for (NodeReport node; writer_id == process_id && file >> port >> phase_name >>
                                                       node.shard_id.value >> node.can_stop >>
                                                       node.is_primary >> node.load_percent >>
                                                       node.has_move_lease >> node.must_stay;) {
    if (const auto* name = std::ranges::find(kPhaseNames, phase_name); name != kPhaseNames.end()) {
      node.phase = static_cast<NodePhase>(name - kPhaseNames.begin());
      report[port] = node;
    }
  }
  return report;
}

}  // namespace slotkv

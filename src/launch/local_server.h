#pragma once

// The files through which an agent and its shared servers communicate. The agent writes the
// assignment, each server writes its report, and both poll. So neither waits for the other, and a
// new process finds the complete state.

#include <map>

#include "launch/local_node.h"
#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// The period at which agents and shared servers read each other's files.
inline constexpr Duration kSupervisionInterval = 100ms;

inline constexpr std::string_view kServerDirectoryFlag = "--server-dir";
inline constexpr std::string_view kNodesDirectoryFlag = "--nodes-dir";

// Shared servers are numbered from 1 within their agent.
using ServerIndex = uint16_t;
// The node runs alone, as `slotkv-server --config PORT/slotkv.conf`.
inline constexpr ServerIndex kDedicatedServer = 0;

struct Assignment {
  size_t requested_server_count = 0;  // The agent's --servers, or zero.
  std::map<uint16_t, ServerIndex> servers_by_port;

  friend bool operator==(const Assignment&, const Assignment&) = default;
};

Result<Assignment> read_assignment(const LocalAgent& agent);
Status write_assignment(const LocalAgent& agent, const Assignment& assignment);

// The files of a shared server, besides its write-ahead log.
struct LocalServer {
  LocalAgent agent;
  ServerIndex index = 0;

  std::filesystem::path get_directory() const;
  std::filesystem::path get_pid_path() const { return get_directory() / "server.pid"; }
  std::filesystem::path get_log_path() const { return get_directory() / "server.log"; }
  std::filesystem::path get_report_path() const { return get_directory() / "report"; }
  // While this file exists, the node on `port` requests to become the primary of its shard.
  std::filesystem::path get_primary_request_path(uint16_t port) const;
};

// The inverse of LocalServer::get_directory.
Result<LocalServer> parse_server_directory(const std::filesystem::path& cluster_directory,
                                           const std::filesystem::path& server_directory);

enum class NodePhase : uint8_t {
  kLoading,
  kServing,
  kStopping,
  kStopped,
  kFailed,        // Its last start has failed, and its log says why.
  kIncompatible,  // One of its process-wide settings differs from the server's.
};

struct NodeReport {
  NodePhase phase = NodePhase::kStopped;
  ShardId shard_id;       // Zero unless the cluster map lists the node as a member.
  bool can_stop = false;  // Its shard stays available without it.
  bool is_primary = false;
  // See MoveAdvice.
  size_t load_percent = 0;
  bool has_move_lease = false;
  bool must_stay = false;

  friend bool operator==(const NodeReport&, const NodeReport&) = default;
};
using ServerReport = std::map<uint16_t, NodeReport>;  // By port.

Status write_server_report(const LocalServer& server, const ServerReport& report);
// Returns an empty report unless `process_id` has written one.
ServerReport read_server_report(const LocalServer& server, pid_t process_id);

}  // namespace slotkv

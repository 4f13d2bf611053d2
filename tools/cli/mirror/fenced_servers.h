#pragma once

// The servers of a Redis target to which a mirror has given its token. One that is unreachable
// keeps the token when the fence is lifted. Nothing else lists a disconnected standalone server.

#include <map>

#include "cli/import/source_node.h"
#include "cli/mirror/target_identity.h"

namespace slotkv::cli {

// Each `info` is the server's reply to INFO.
class FencedServers {
 public:
  using PrimaryInfos = std::map<Endpoint, std::string>;

  FencedServers(client::ConnectionOptions options, int64_t token)
      : options_(std::move(options)), token_(token) {}

  const std::vector<FencedServer>& get_servers() const { return servers_; }
  void set_servers(std::vector<FencedServer> servers) { servers_ = std::move(servers); }
  void record_server(const Endpoint& endpoint, std::string_view info);
  // Removes the records of all other servers.
  void retain_servers(const std::vector<Endpoint>& endpoints);

  // `primary` has the token. Returns false if the fence was lifted on another server, whose writes
  // `primary` may have replicated. Fails while that is unknown.
  Result<bool> verify_primary(SourceNode& primary, std::string_view info) const;
  // Fails if another server has been promoted, of which a deposed primary knows nothing. Ignores
  // the unreachable ones. Unless `asks_all_servers`, it also omits the connected replicas, and
  // those that were recently unreachable.
  Status check_not_replaced(const PrimaryInfos& primaries, bool asks_all_servers);
  // Waits until each reachable replica has the offset that its primary has reported.
  Status wait_for_replicas(const PrimaryInfos& primaries, Duration timeout) const;
  // Lifts the fence of each standalone server other than the primary that still has the token.
  // Fails for an unreachable replica, unless `skips_unreachable`.
  Status unfence_servers(bool skips_unreachable) const;

 private:
  // Whether `primary` is a recorded primary, and has replicated from no server since then.
  Result<bool> has_recorded_history(SourceNode& primary, std::string_view info) const;
  // Whether `primary` has the marker of its own replication ID or of the previous one.
  bool has_marked_history(SourceNode& primary, std::string_view info) const;

  const client::ConnectionOptions options_;
  const int64_t token_;
  std::vector<FencedServer> servers_;  // The latest primary of a standalone target is first.
  // What each primary had received as a replica, by run ID. While it is unchanged, so are its
  // writers, unless the server has ever run CONFIG RESETSTAT.
  std::map<std::string, std::string> replicated_bytes_;
  std::map<Endpoint, MonotonicTime> retry_times_;  // Of check_not_replaced.
};

}  // namespace slotkv::cli

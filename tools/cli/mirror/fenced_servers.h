#pragma once

// The servers of a Redis target to which a mirror has given its token. One that is unreachable
// keeps the token when the fence is lifted. Nothing else lists a disconnected standalone server.

#include <map>
#include <set>

#include "cli/import/source_replicas.h"
#include "cli/mirror/target_identity.h"

namespace slotkv::cli {

// What the configuration of the servers proves about the data of a primary that has the token.
enum class PrimaryHistory : uint8_t {
  kFenced,     // No server has lifted the fence.
  kUnfenced,   // A server has, and the primary may have replicated its writes.
  kRestarted,  // The primary's previous process may have lifted it with CONFIG SET.
  kUnproven,   // A process of another server may have.
};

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

  // `primary` has the token. Fails while it may have replicated from a server that `promote` or
  // `unfence` has unfenced.
  Result<PrimaryHistory> verify_primary(SourceNode& primary, const PrimaryInfos& primaries) const;
  // Fails if another server is a primary too, of which a deposed one knows nothing. `members` are
  // those that the cluster or a Sentinel lists. Ignores the unreachable servers. Unless
  // `asks_all_servers`, it also omits the connected replicas, and those that were recently
  // unreachable.
  Status check_not_replaced(const PrimaryInfos& primaries, const std::set<Endpoint>& members,
                            bool asks_all_servers);
  // Follows check_not_replaced. Fails if the Sentinel's primary has not answered there, and may be
  // another server.
  Status check_sentinel_primary(const PrimaryInfos& primaries,
                                const SentinelServers& members) const;
  // Follows check_not_replaced. Waits until each replica that has answered there has the offset
  // that its primary has reported.
  Status wait_for_replicas(const PrimaryInfos& primaries, Duration timeout) const;
  // Lifts the fence of each standalone server other than the primary that still has the token, and
  // of the unrecorded `members`. Fails for an unreachable replica, unless `skips_unreachable`.
  Status unfence_servers(const SentinelServers& members, bool skips_unreachable) const;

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
  // Of the servers that did not answer the last request of check_not_replaced.
  std::map<Endpoint, MonotonicTime> retry_times_;
};

}  // namespace slotkv::cli

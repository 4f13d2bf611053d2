#pragma once

// The servers of a standalone Redis target to which a mirror has given its token. Nothing else
// lists one that is disconnected, and such a server keeps the token when the fence is lifted.

#include "cli/import/source_node.h"
#include "cli/mirror/target_identity.h"

namespace slotkv::cli {

// Each `info` is the server's reply to INFO.
class FencedServers {
 public:
  FencedServers(client::ConnectionOptions options, int64_t token)
      : options_(std::move(options)), token_(token) {}

  const std::vector<FencedServer>& get_servers() const { return servers_; }
  void set_servers(std::vector<FencedServer> servers) { servers_ = std::move(servers); }
  void record_server(const Endpoint& endpoint, std::string_view info);

  // `primary` has the token. Returns false if the fence was lifted on another server, whose writes
  // `primary` may have replicated. Fails while that is unknown.
  Result<bool> verify_primary(const Endpoint& primary, std::string_view info) const;
  // Lifts the fence of each server other than the primary that still has the token. Fails for an
  // unreachable replica, unless `skips_unreachable`.
  Status unfence_servers(bool skips_unreachable) const;

 private:
  const client::ConnectionOptions options_;
  const int64_t token_;
  std::vector<FencedServer> servers_;  // The latest primary is first.
  // What that primary had received as a replica. While it is unchanged, so are its writers,
  // unless the server has ever run CONFIG RESETSTAT.
  std::string replicated_bytes_ = "0";
};

}  // namespace slotkv::cli

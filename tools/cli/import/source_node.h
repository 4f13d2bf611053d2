#pragma once

#include <optional>

#include "client/connection.h"
#include "util/slot_set.h"

namespace slotkv::cli {

inline constexpr Duration kReplicaReplyTimeout = 5s;

struct SourceShard {
  Endpoint endpoint;  // Of its primary.
  SlotSet slots;
  std::string primary_id;  // Empty for a standalone server.
};

// A line of CLUSTER NODES.
struct SourceClusterNode {
  bool may_replicate(const SourceShard& shard) const {
    return primary_id == shard.primary_id || (is_replica && primary_id.empty());
  }

  std::string id;
  Endpoint endpoint;
  std::string primary_id;      // Empty for a primary.
  std::string migrating_slot;  // One that it moves key by key, if it is the node that was asked.
  SlotSet slots;
  Endpoint ip_endpoint;     // `endpoint` may have a host name instead.
  bool is_replica = false;  // `primary_id` is empty until the replica itself reports it.
};

// What one node of the source reports.
struct SourceTopology {
  Status check_no_migration() const;
  // Fails if a slot of `expected_shards` has another primary.
  Status check_owners(const std::vector<SourceShard>& expected_shards) const;

  std::vector<SourceShard> shards;       // A standalone server is one shard with every slot.
  std::vector<SourceClusterNode> nodes;  // The node itself comes first. Empty unless in a cluster.
  std::string info;                      // The reply to INFO.
};

using SourceVersion = std::pair<int, int>;  // Major and minor. Valkey reports 7.2.
// From this version, a claim of a deleted stream entry removes its pending entry.
inline constexpr SourceVersion kMinClaimCleanupVersion{7, 0};
std::optional<SourceVersion> parse_source_version(std::string_view text);

// A Redis or Valkey server. Opens a new connection after a failure. Not thread-safe.
class SourceNode {
 public:
  SourceNode(Endpoint endpoint, client::ConnectionOptions options, uint64_t database_index = 0)
      : endpoint_(std::move(endpoint)),
        options_(std::move(options)),
        database_index_(database_index) {}

  // Does not connect. `credential_options` take precedence over the credentials in `url`.
  static Result<SourceNode> parse_url(std::string_view url,
                                      client::CredentialOptions credential_options);

  const Endpoint& get_endpoint() const { return endpoint_; }
  const client::ConnectionOptions& get_options() const { return options_; }
  bool is_connected() const { return connection_ && connection_->is_open(); }
  Result<client::Connection*> get_connection();
  // `command` must be idempotent: it is repeated once if the connection fails.
  Result<client::Reply> run_command(const client::Command& command);
  // Also fails for an error reply.
  Result<client::Reply> run_checked_command(const client::Command& command);

  // Fails if this node has a slot in the migrating or importing state, or has restarted since the
  // last call, which may have emptied it.
  Result<SourceTopology> fetch_topology();
  Result<SourceTopology> fetch_unchecked_topology();
  // The node itself comes first. Omits the nodes that are in their handshake, and the stale entries
  // that have neither an address nor slots.
  Result<std::vector<SourceClusterNode>> fetch_cluster_nodes();
  // Whether this cluster node sends or receives slots in a way that CLUSTER NODES does not show.
  Result<bool> detect_atomic_migration();
  Result<SourceVersion> fetch_version();
  // Returns this node's plain and TLS endpoints if `endpoint` is one of them, which it is not
  // behind a port mapping. Returns none if the node forbids CONFIG.
  std::vector<Endpoint> fetch_listening_endpoints(const Endpoint& endpoint);

  // Starts or extends a pause. A server never shortens one.
  Status pause_writes(std::chrono::milliseconds duration);
  Status resume_writes();

 private:
  Endpoint endpoint_;
  client::ConnectionOptions options_;
  uint64_t database_index_;
  std::optional<client::Connection> connection_;
  std::optional<std::string> run_id_;
};

}  // namespace slotkv::cli

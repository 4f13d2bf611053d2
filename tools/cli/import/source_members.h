#pragma once

#include <map>
#include <set>

#include "cli/import/import_context.h"
#include "cli/import/replica_records.h"

namespace slotkv::cli {

// All servers of a followed source: the nodes of its cluster, or the direct and chained replicas of
// a standalone server. A primary that is cut off does not know that it has been replaced, so each
// of them has to confirm the topology. A member stays one when it is no longer listed, also for a
// later run. Not thread-safe.
class SourceMembers {
 public:
  // `topology` is that of the start of the import.
  SourceMembers(const ImportContext& context, const SourceTopology& topology,
                client::ConnectionOptions options, TargetCluster& target);

  // Finds new members. Fails if one reports another owner of a followed slot, a migration, or its
  // own promotion. Also fails if one cannot be asked, unless the options allow that.
  Status verify_topology();
  // Follows verify_topology. Fails if a server of a standalone source may have had a replica that
  // is no member, unless the options allow that.
  Status check_no_unknown_replica() const;
  // Adds the present direct and chained replicas of a standalone server, which lists none after its
  // promotion.
  Status discover_replicas();
  // Fences the verified members that own the followed slots or can come to own them.
  Status fence_members();

 private:
  struct Member {
    std::string id;     // In a cluster, if known.
    Endpoint upstream;  // The node that listed it as a connected replica.
    bool is_followed = false;
    bool is_former_replica = false;  // Only an earlier run has seen it connected.
    bool is_ignored = false;         // It could not be asked, and the options allow that.
    bool hides_migrations = false;   // The same, for its atomic migrations only.
    bool needs_fence = false;
    std::string fence_warning;  // Already printed.
  };
  struct Inspection {
    SourceTopology topology;
    Result<bool> has_atomic_migration;
  };

  Result<Inspection> inspect_member(const Endpoint& endpoint) const;
  Status verify_member(const Endpoint& endpoint, const Result<Inspection>& inspection);
  // Fails if the server at the member's address may be an unrelated one.
  Status check_membership(const Member& member, const SourceTopology& topology) const;
  Status check_reported_topology(const Member& member, const Inspection& inspection) const;
  Status check_synchronization_count(const Endpoint& upstream) const;
  bool has_left_primary(std::string_view info) const;
  bool is_followed_primary(std::string_view id) const;
  void add_cluster_nodes(const std::vector<SourceClusterNode>& nodes);
  Status add_connected_replicas(const Endpoint& upstream, std::string_view info);
  Status report_member_failure(const Endpoint& endpoint, std::string_view action,
                               const Error& cause) const;

  const ImportContext& context_;
  client::ConnectionOptions options_;
  bool is_cluster_;
  ReplicaRecords replica_records_;
  bool follows_all_shards_ = true;
  std::vector<SourceShard> followed_shards_;
  std::map<Endpoint, Member> members_;
  std::set<std::string> node_ids_;  // Of the members, in a cluster.
  std::string primary_info_;        // Of a standalone source.
};

}  // namespace slotkv::cli

#pragma once

#include <map>
#include <set>

#include "cli/import/import_context.h"
#include "cli/import/source_node.h"

namespace slotkv::cli {

// All servers of a followed source: the nodes of its cluster, or the direct and chained replicas of
// a standalone server. A primary that is cut off does not know that it has been replaced, so each
// of them has to confirm the topology. A member stays one when it is no longer listed. Not
// thread-safe.
class SourceMembers {
 public:
  // `topology` is that of the start of the import.
  SourceMembers(ImportContext& context, const SourceTopology& topology,
                client::ConnectionOptions options);

  // Adds the servers that Sentinel knows, and runs verify_topology. Also fails if a restart would
  // end the fence of a member, unless the options allow that. It can take seconds.
  Status prepare_cutover();
  // Finds new members. Fails if one reports another owner of a followed slot, a migration, or its
  // own promotion. Unless the options allow that, it also fails if one cannot be asked, or may have
  // had a replica that is no member.
  Status verify_topology();
  // Adds the present direct and chained replicas of a standalone server, which lists none after its
  // promotion.
  void discover_replicas();
  // Fences the members that own the followed slots or can come to own them, or only pauses them if
  // the options ask for that. Then runs verify_topology, and repeats both if that finds more. After
  // a success, no member has been promoted before it began to refuse writes.
  Status fence_members();
  // Ends the pauses that the fence makes unnecessary. The members then refuse the held writes.
  void resume_fenced_members();
  // The members that fence_members covers, separated by commas.
  std::string format_fenced_members() const;

 private:
  struct Member {
    std::string id;      // In a cluster, if known.
    Endpoint upstream;   // The node that listed it as a connected replica.
    std::string run_id;  // Of a standalone server, once it has answered. Its aliases share it.
    bool is_followed = false;
    bool has_synchronized = false;  // With `upstream`, which has therefore counted it.
    bool is_listed_by_sentinel = false;
    bool is_listed_by_operator = false;
    bool is_ignored = false;        // It could not be asked, and the options allow that.
    bool hides_migrations = false;  // The same, for its atomic migrations only.
    bool needs_fence = false;
    bool holds_pause = false;
    bool has_volatile_fence = false;  // The warning is printed.
    bool has_former_replica = false;  // The warning is printed.
  };
  struct Inspection {
    SourceTopology topology;
    Result<bool> has_atomic_migration;
    std::vector<Endpoint> listening_endpoints;  // Of a cluster node.
    int64_t client_id = 0;  // Of the connection to a standalone server, if it permits CLIENT ID.
  };

  // Returns the members that verify_topology inspects concurrently in its next round.
  std::vector<Endpoint> list_next_members(const std::set<Endpoint>& visited_endpoints) const;
  Result<Inspection> inspect_member(const Endpoint& endpoint) const;
  Status verify_member(const Endpoint& endpoint, const Result<Inspection>& inspection);
  // Counts the distinct servers that are known to have synchronized with the one of `run_id`.
  int64_t count_known_replicas(std::string_view run_id) const;
  // Fails if the server at the member's address may be an unrelated one.
  Status check_membership(const Member& member, const SourceTopology& topology) const;
  Status check_reported_topology(const Member& member, const Inspection& inspection) const;
  // For a standalone member, whose `inspection` has the reply to INFO ALL.
  Status check_no_former_replica(const Endpoint& endpoint, const Inspection& inspection);
  bool has_left_primary(std::string_view info) const;
  bool is_followed_primary(std::string_view id) const;
  void add_cluster_nodes(const std::vector<SourceClusterNode>& nodes);
  void add_connected_replicas(const Endpoint& upstream, const SourceTopology& topology);
  Status add_sentinel_servers();
  std::vector<Endpoint> list_fenced_members() const;
  Status fence_endpoints(const std::vector<Endpoint>& endpoints);
  // Does nothing if `cause` is empty.
  Status report_volatile_fence(const Endpoint& endpoint, std::string_view cause);
  // Fails with `message` unless the operator has confirmed the primary of a standalone source.
  Status report_unverified_replica(const std::string& message) const;
  Status report_member_failure(const Endpoint& endpoint, std::string_view action,
                               const Error& cause) const;

  ImportContext& context_;
  client::ConnectionOptions options_;
  bool is_cluster_;
  bool follows_all_shards_ = true;
  std::vector<SourceShard> followed_shards_;
  std::map<Endpoint, Member> members_;
  std::set<std::string> node_ids_;          // Of the members, in a cluster.
  std::set<Endpoint> listening_endpoints_;  // Plain and TLS, of the verified cluster nodes.
  bool has_sentinel_ = false;               // A Sentinel has listed its servers.
  bool has_sentinel_failure_ = false;       // It is reported.
  // The primary's synchronizations beyond its replicas at the start, which its Sentinel explains.
  std::optional<int64_t> explained_synchronization_count_;
  std::string primary_info_;  // Of a standalone source.
};

}  // namespace slotkv::cli

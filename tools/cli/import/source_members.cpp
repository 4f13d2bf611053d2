#include "cli/import/source_members.h"

#include "cli/console.h"
#include "cli/import/replication_link.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"

namespace slotkv::cli {
namespace {

// Bounds the time for which a member that has stopped extends the pause.
constexpr Duration kMemberReplyTimeout = 10s;

// Calls `function` concurrently. The results are parallel to `endpoints`.
template <typename Value, typename Function>
std::vector<Result<Value>> run_on_endpoints(const std::vector<Endpoint>& endpoints,
                                            const Function& function) {
  std::vector<Result<Value>> results(endpoints.size(), Error{});
  TaskGroup tasks;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    tasks.start_task([&, index] {
      results[index] = function(endpoints[index]);
      return Status{};
    });
  }
  std::ignore = tasks.join_tasks();
  return results;
}

}  // namespace

SourceMembers::SourceMembers(const ImportContext& context, const SourceTopology& topology,
                             client::ConnectionOptions options, TargetCluster& target)
    : context_(context),
      options_(std::move(options)),
      is_cluster_(!topology.nodes.empty()),
      replica_records_(context, target, topology) {
  options_.reply_timeout = kMemberReplyTimeout;
  for (const SourceShard& shard : topology.shards) {
    const bool is_followed = shard.slots.overlaps(context.options.slots);
    members_[shard.endpoint] = {.id = shard.primary_id, .is_followed = is_followed};
    node_ids_.insert(shard.primary_id);
    follows_all_shards_ &= is_followed;
    if (is_followed) {
      followed_shards_.push_back(shard);
    }
  }
  if (!is_cluster_) {
    for (const Endpoint& endpoint : replica_records_.list_replicas()) {
      members_.try_emplace(endpoint, Member{.upstream = topology.shards.front().endpoint,
                                            .is_former_replica = true});
    }
  }
}

Status SourceMembers::verify_topology() {
  // The followed primaries come first, and each round finds the members of the next.
  for (std::set<Endpoint> visited_endpoints;;) {
    std::vector<Endpoint> endpoints;
    for (const auto& [endpoint, member] : members_) {
      if (!member.is_ignored && !visited_endpoints.contains(endpoint) &&
          (member.is_followed || !visited_endpoints.empty())) {
        endpoints.push_back(endpoint);
      }
    }
    if (endpoints.empty()) {
      return {};
    }
    visited_endpoints.insert(endpoints.begin(), endpoints.end());
    const auto inspections = run_on_endpoints<Inspection>(
        endpoints, [this](const Endpoint& endpoint) { return inspect_member(endpoint); });
    for (size_t index = 0; index < endpoints.size(); ++index) {
      SLOTKV_RETURN_IF_ERROR(verify_member(endpoints[index], inspections[index]));
    }
  }
}

Result<SourceMembers::Inspection> SourceMembers::inspect_member(const Endpoint& endpoint) const {
  SourceNode node(endpoint, options_);
  SLOTKV_ASSIGN_OR_RETURN(SourceTopology topology, node.fetch_unchecked_topology());
  const bool is_cluster_node = !topology.nodes.empty();
  return Inspection{std::move(topology), is_cluster_node ? node.detect_atomic_migration() : false};
}

Status SourceMembers::verify_member(const Endpoint& endpoint,
                                    const Result<Inspection>& inspection) {
  Member& member = members_[endpoint];
  // The source's address may have moved to a promoted replica.
  if (member.is_former_replica && inspection &&
      client::find_info_field(inspection->topology.info, "run_id") ==
          client::find_info_field(primary_info_, "run_id")) {
    member.is_ignored = true;
    return {};
  }
  const Status identity =
      inspection ? check_membership(member, inspection->topology) : inspection.get_error();
  if (!identity) {
    member.is_ignored = context_.options.allows_incomplete_files && !member.is_followed;
    return report_member_failure(endpoint, "verify", identity.get_error());
  }
  const SourceTopology& topology = inspection->topology;
  if (const Status status = check_reported_topology(member, *inspection); !status) {
    return make_error("{}: {}", sanitize_text(format_endpoint(endpoint)),
                      status.get_error().message);
  }
  if (!inspection->has_atomic_migration && !std::exchange(member.hides_migrations, true)) {
    SLOTKV_RETURN_IF_ERROR(context_.report_incomplete(
        format_text("cannot verify that {} moves no slots: {}", format_endpoint(endpoint),
                    inspection->has_atomic_migration.get_error().message)));
  }
  member.needs_fence = follows_all_shards_ || is_followed_primary(topology.nodes.front().id) ||
                       is_followed_primary(topology.nodes.front().primary_id);
  if (is_cluster_) {
    member.id = topology.nodes.front().id;
    add_cluster_nodes(topology.nodes);
  } else if (member.is_followed) {
    primary_info_ = topology.info;
  }
  return add_connected_replicas(endpoint, topology.info);
}

// A cluster node may not have heard of the others yet. A promoted replica remembers the replication
// ID of its former primary.
Status SourceMembers::check_membership(const Member& member, const SourceTopology& topology) const {
  if (is_cluster_) {
    const auto is_known = [&](const SourceClusterNode& node) {
      return node.id == member.id || is_followed_primary(node.id);
    };
    return std::ranges::any_of(topology.nodes, is_known)
               ? Status{}
               : Error{"the server at that address is not a node of the source's cluster"};
  }
  if (member.is_followed || is_replica_of(topology.info, member.upstream, primary_info_) ||
      has_left_primary(topology.info)) {
    return {};
  }
  return Error{"the server at that address does not replicate the source"};
}

bool SourceMembers::has_left_primary(std::string_view info) const {
  return client::find_info_field(info, "master_replid2") ==
         client::find_info_field(primary_info_, "master_replid");
}

Status SourceMembers::check_reported_topology(const Member& member,
                                              const Inspection& inspection) const {
  const SourceTopology& topology = inspection.topology;
  if (!is_cluster_) {
    return member.is_followed || is_replica_of(topology.info, member.upstream, primary_info_)
               ? Status{}
               : Error{
                     "the source has failed over during the import: this replica has been "
                     "promoted, or replicates a promoted one"};
  }
  SLOTKV_RETURN_IF_ERROR(topology.check_no_migration());
  if (inspection.has_atomic_migration && *inspection.has_atomic_migration) {
    return Error{"the source is moving slots atomically. Finish its resharding first"};
  }
  return topology.check_owners(followed_shards_);
}

bool SourceMembers::is_followed_primary(std::string_view id) const {
  return std::ranges::count(followed_shards_, id, &SourceShard::primary_id) > 0;
}

void SourceMembers::add_cluster_nodes(const std::vector<SourceClusterNode>& nodes) {
  for (const SourceClusterNode& node : nodes) {
    if (node_ids_.insert(node.id).second) {
      members_.try_emplace(node.endpoint, Member{.id = node.id});
    }
  }
}

// In a cluster, CLUSTER NODES lists a new replica only after gossip.
Status SourceMembers::add_connected_replicas(const Endpoint& upstream, std::string_view info) {
  for (const Endpoint& endpoint : parse_connected_replicas(info)) {
    const auto [position, is_new] = members_.try_emplace(endpoint, Member{.upstream = upstream});
    Member& member = position->second;
    const bool has_reconnected = std::exchange(member.is_former_replica, false);
    if (has_reconnected) {
      member = {.upstream = upstream};
    }
    if (!is_cluster_ && (is_new || has_reconnected)) {
      SLOTKV_RETURN_IF_ERROR(replica_records_.record_replica(endpoint));
    }
  }
  return {};
}

Status SourceMembers::check_no_unknown_replica() const {
  if (is_cluster_ || context_.options.is_primary_confirmed) {
    return {};
  }
  for (const auto& [endpoint, member] : members_) {
    if (!member.is_ignored) {
      SLOTKV_RETURN_IF_ERROR(check_synchronization_count(endpoint));
    }
  }
  return {};
}

Status SourceMembers::check_synchronization_count(const Endpoint& upstream) const {
  const Result<client::Reply> info =
      SourceNode(upstream, options_).run_checked_command({"INFO", "ALL"});
  if (!info) {
    return report_member_failure(upstream, "verify", info.get_error());
  }
  std::set<Endpoint> replicas = parse_connected_replicas(info->text);
  for (const auto& [endpoint, member] : members_) {
    if (member.upstream == upstream) {
      replicas.insert(endpoint);
    }
  }
  const int64_t synchronization_count = count_replica_synchronizations(info->text);
  if (synchronization_count <= std::ssize(replicas)) {
    return {};
  }
  return context_.report_incomplete(format_text(
      "{} has served {} synchronizations, but only {} replicas are known, so a former one may "
      "have been promoted. If {} is the only server that accepts writes, add --confirm-primary",
      sanitize_text(format_endpoint(upstream)), synchronization_count, replicas.size(),
      format_endpoint(followed_shards_.front().endpoint)));
}

Status SourceMembers::discover_replicas() {
  if (is_cluster_) {
    return {};
  }
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, member] : members_) {
    if (!member.is_ignored) {
      endpoints.push_back(endpoint);
    }
  }
  const auto inspections = run_on_endpoints<Inspection>(
      endpoints, [this](const Endpoint& endpoint) { return inspect_member(endpoint); });
  for (size_t index = 0; index < endpoints.size(); ++index) {
    // verify_topology and the follower of the stream report a member that has failed.
    if (const Result<Inspection>& inspection = inspections[index];
        inspection && check_membership(members_[endpoints[index]], inspection->topology)) {
      SLOTKV_RETURN_IF_ERROR(add_connected_replicas(endpoints[index], inspection->topology.info));
    }
  }
  return {};
}

Status SourceMembers::fence_members() {
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, member] : members_) {
    if (member.needs_fence && !member.is_ignored) {
      endpoints.push_back(endpoint);
    }
  }
  const auto warnings = run_on_endpoints<std::string>(endpoints, [this](const Endpoint& endpoint) {
    SourceNode node(endpoint, options_);
    return fence_node(node);
  });
  for (size_t index = 0; index < endpoints.size(); ++index) {
    const Result<std::string>& warning = warnings[index];
    if (!warning) {
      SLOTKV_RETURN_IF_ERROR(report_member_failure(endpoints[index], "fence", warning.get_error()));
    } else if (std::exchange(members_[endpoints[index]].fence_warning, *warning) != *warning &&
               !warning->empty()) {
      print_warning("{}", *warning);
    }
  }
  return {};
}

Status SourceMembers::report_member_failure(const Endpoint& endpoint, std::string_view action,
                                            const Error& cause) const {
  const std::string message = format_text("cannot {} the source's node {} ({})", action,
                                          sanitize_text(format_endpoint(endpoint)), cause.message);
  if (members_.at(endpoint).is_followed) {
    return Error{message};
  }
  if (!is_cluster_) {
    return context_.report_incomplete(
        message +
        ", which this or an earlier run has seen as a replica, and which accepts writes if it is "
        "promoted. Make it replicate the source, or confirm that it has accepted none and stop it");
  }
  return context_.report_incomplete(
      message +
      ", which accepts writes if it is promoted. Repair it, or stop it and remove it from the "
      "source");
}

}  // namespace slotkv::cli

#include "cli/import/source_members.h"

#include <ranges>

#include "cli/console.h"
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

SourceMembers::SourceMembers(ImportContext& context, const SourceTopology& topology,
                             client::ConnectionOptions options)
    : context_(context), options_(std::move(options)), is_cluster_(!topology.nodes.empty()) {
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
    for (const Endpoint& endpoint : context.options.source_replicas) {
      members_.try_emplace(endpoint, Member{.upstream = topology.shards.front().endpoint,
                                            .is_listed_by_operator = true});
    }
  }
}

Status SourceMembers::prepare_cutover() {
  SLOTKV_RETURN_IF_ERROR(add_sentinel_servers());
  SLOTKV_RETURN_IF_ERROR(verify_topology());
  if (context_.options.skips_fence) {
    return {};
  }
  const std::vector<Endpoint> endpoints = list_fenced_members();
  const auto causes = run_on_endpoints<std::string>(endpoints, [this](const Endpoint& endpoint) {
    SourceNode node(endpoint, options_);
    return predict_volatility_cause(node, /*may_rewrite=*/!context_.options.is_dry_run);
  });
  for (size_t index = 0; index < endpoints.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(causes[index] ? report_volatile_fence(endpoints[index], *causes[index])
                                         : report_member_failure(endpoints[index], "verify",
                                                                 causes[index].get_error()));
  }
  return {};
}

Status SourceMembers::add_sentinel_servers() {
  if (is_cluster_ || has_sentinel_failure_) {
    return {};
  }
  SourceNode primary(followed_shards_.front().endpoint, options_);
  SLOTKV_RETURN_IF_ERROR(wait_for_sentinel_reconnection(primary));
  const Result<std::set<Endpoint>> servers = fetch_sentinel_servers(primary);
  if (!servers) {
    has_sentinel_failure_ = true;
    return report_unverified_replica(
        format_text("cannot ask the source's Sentinel ({}), which may know a disconnected replica",
                    servers.get_error().message));
  }
  has_sentinel_ |= !servers->empty();
  for (const Endpoint& endpoint : *servers) {
    members_.try_emplace(endpoint,
                         Member{.upstream = primary.get_endpoint(), .is_listed_by_sentinel = true});
  }
  return {};
}

int64_t SourceMembers::count_known_replicas(std::string_view run_id) const {
  std::set<std::string> replica_ids;
  for (const auto& [endpoint, member] : members_) {
    if (member.has_synchronized && members_.at(member.upstream).run_id == run_id) {
      replica_ids.insert(member.run_id.empty() ? format_endpoint(endpoint) : member.run_id);
    }
  }
  return std::ssize(replica_ids);
}

Status SourceMembers::check_no_former_replica(const Endpoint& endpoint,
                                              const Inspection& inspection) {
  const std::string_view info = inspection.topology.info;
  Member& member = members_[endpoint];
  const int64_t synchronization_count = count_replica_synchronizations(info);
  const int64_t replica_count = count_known_replicas(member.run_id);
  int64_t excess_count = synchronization_count - replica_count;
  std::string cause;
  if (member.is_followed && has_sentinel_) {
    explained_synchronization_count_ = explained_synchronization_count_.value_or(excess_count);
    excess_count -= *explained_synchronization_count_;
  } else if (const std::string_view gap = find_statistics_gap(info, inspection.client_id);
             member.is_followed && !gap.empty()) {
    cause = format_text("{}, and does not know its earlier replicas", gap);
  } else if (member.is_followed && context_.options.source_replicas.empty() &&
             may_hide_aof_load(info)) {
    cause =
        "may have loaded an append-only file, and does not know its earlier replicas, which "
        "--source-replicas can list";
  }
  if (excess_count > 0) {
    cause = format_text("has served {} synchronizations, but only {} replicas are known",
                        synchronization_count, replica_count);
  }
  if (cause.empty() || std::exchange(member.has_former_replica, true)) {
    return {};
  }
  return report_unverified_replica(format_text("{} {}, so a former one may have been promoted",
                                               sanitize_text(format_endpoint(endpoint)), cause));
}

// The followed primaries come first, and each round finds the members of the next. A replica that
// only INFO lists comes last, since its endpoint may be the other port of a cluster node.
std::vector<Endpoint> SourceMembers::list_next_members(
    const std::set<Endpoint>& visited_endpoints) const {
  std::map<int, std::vector<Endpoint>> endpoints_by_rank;
  for (const auto& [endpoint, member] : members_) {
    const bool is_alias = member.id.empty() && listening_endpoints_.contains(endpoint);
    if (!member.is_ignored && !is_alias && !visited_endpoints.contains(endpoint)) {
      const int rank = member.id.empty() ? 2 : 1;
      endpoints_by_rank[member.is_followed ? 0 : rank].push_back(endpoint);
    }
  }
  return endpoints_by_rank.empty() ? std::vector<Endpoint>{} : endpoints_by_rank.begin()->second;
}

Status SourceMembers::verify_topology() {
  // The first endpoint and the inspection of each standalone server, by its run ID.
  std::map<std::string, std::pair<Endpoint, Inspection>> servers;
  for (std::set<Endpoint> visited_endpoints;;) {
    const std::vector<Endpoint> endpoints = list_next_members(visited_endpoints);
    if (endpoints.empty()) {
      break;
    }
    visited_endpoints.insert(endpoints.begin(), endpoints.end());
    const auto inspections = run_on_endpoints<Inspection>(
        endpoints, [this](const Endpoint& endpoint) { return inspect_member(endpoint); });
    for (size_t index = 0; index < endpoints.size(); ++index) {
      SLOTKV_RETURN_IF_ERROR(verify_member(endpoints[index], inspections[index]));
      if (Member& member = members_.at(endpoints[index]); !is_cluster_ && !member.is_ignored) {
        // A server with several addresses is fenced through one.
        member.needs_fence &=
            servers.try_emplace(member.run_id, endpoints[index], *inspections[index]).second;
      }
    }
  }
  // Only now is it known which members are aliases.
  for (const auto& [endpoint, inspection] : std::views::values(servers)) {
    SLOTKV_RETURN_IF_ERROR(check_no_former_replica(endpoint, inspection));
  }
  return {};
}

Result<SourceMembers::Inspection> SourceMembers::inspect_member(const Endpoint& endpoint) const {
  SourceNode node(endpoint, options_);
  SLOTKV_ASSIGN_OR_RETURN(SourceTopology topology, node.fetch_unchecked_topology());
  if (topology.nodes.empty()) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply client_id, node.run_command({"CLIENT", "ID"}));
    const std::shared_lock lock(context_.synchronization_mutex);
    SLOTKV_ASSIGN_OR_RETURN(client::Reply info, node.run_checked_command({"INFO", "ALL"}));
    topology.info = std::move(info.text);
    return Inspection{std::move(topology), false, {}, client_id.integer};
  }
  const Endpoint ip_endpoint = topology.nodes.front().ip_endpoint;
  return Inspection{std::move(topology), node.detect_atomic_migration(),
                    node.fetch_listening_endpoints(ip_endpoint)};
}

Status SourceMembers::verify_member(const Endpoint& endpoint,
                                    const Result<Inspection>& inspection) {
  Member& member = members_[endpoint];
  // Sentinel or the operator may know the primary by another address.
  if ((member.is_listed_by_sentinel || member.is_listed_by_operator) && inspection &&
      client::find_info_field(inspection->topology.info, "run_id") ==
          client::find_info_field(primary_info_, "run_id")) {
    member.is_ignored = true;
    return {};
  }
  const Status identity =
      inspection ? check_membership(member, inspection->topology) : inspection.get_error();
  if (!identity) {
    SLOTKV_RETURN_IF_ERROR(report_member_failure(endpoint, "verify", identity.get_error()));
    member.is_ignored = true;
    return {};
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
    listening_endpoints_.insert(inspection->listening_endpoints.begin(),
                                inspection->listening_endpoints.end());
  } else if (member.is_followed) {
    primary_info_ = topology.info;
  } else if (parse_upstream(topology.info) == member.upstream) {
    member.has_synchronized |= client::find_info_field(topology.info, "master_replid") ==
                               client::find_info_field(primary_info_, "master_replid");
  }
  member.run_id = client::find_info_field(topology.info, "run_id").value_or("");
  add_connected_replicas(endpoint, topology);
  return {};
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

void SourceMembers::add_connected_replicas(const Endpoint& upstream,
                                           const SourceTopology& topology) {
  for (const Endpoint& endpoint : list_unlisted_replicas(topology)) {
    Member& member = members_.try_emplace(endpoint, Member{.upstream = upstream}).first->second;
    if (member.is_listed_by_operator) {
      member.upstream = upstream;  // It may be a chained replica.
    }
    member.has_synchronized |= member.upstream == upstream;
  }
}

void SourceMembers::discover_replicas() {
  if (is_cluster_) {
    return;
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
      add_connected_replicas(endpoints[index], inspection->topology);
    }
  }
}

std::vector<Endpoint> SourceMembers::list_fenced_members() const {
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, member] : members_) {
    if (member.needs_fence && !member.is_ignored) {
      endpoints.push_back(endpoint);
    }
  }
  return endpoints;
}

std::string SourceMembers::format_fenced_members() const {
  std::string text;
  for (const Endpoint& endpoint : list_fenced_members()) {
    text += (text.empty() ? "" : ", ") + sanitize_text(format_endpoint(endpoint));
  }
  return text;
}

Status SourceMembers::fence_members() {
  for (std::vector<Endpoint> endpoints; endpoints != list_fenced_members();) {
    endpoints = list_fenced_members();
    SLOTKV_RETURN_IF_ERROR(fence_endpoints(endpoints));
    SLOTKV_RETURN_IF_ERROR(verify_topology());
  }
  return {};
}

Status SourceMembers::fence_endpoints(const std::vector<Endpoint>& endpoints) {
  const ImportOptions& options = context_.options;
  const auto fences =
      run_on_endpoints<NodeFence>(endpoints, [&](const Endpoint& endpoint) -> Result<NodeFence> {
        SourceNode node(endpoint, options_);
        if (!options.skips_fence) {
          return fence_node(node, /*may_hold_pause=*/options.allows_volatile_fence);
        }
        SLOTKV_RETURN_IF_ERROR(node.pause_writes(options.pause_seconds * 1s));
        return NodeFence{.holds_pause = true};
      });
  for (size_t index = 0; index < endpoints.size(); ++index) {
    Member& member = members_[endpoints[index]];
    if (const Result<NodeFence>& fence = fences[index]) {
      member.holds_pause = fence->holds_pause;
      SLOTKV_RETURN_IF_ERROR(report_volatile_fence(endpoints[index], fence->volatility_cause));
    } else {
      SLOTKV_RETURN_IF_ERROR(report_member_failure(endpoints[index], "fence", fence.get_error()));
      member.is_ignored = true;
    }
  }
  return {};
}

// If this fails for a member, the short pause of the cut-over ends by itself.
void SourceMembers::resume_fenced_members() {
  run_on_endpoints<bool>(list_fenced_members(), [this](const Endpoint& endpoint) {
    return !members_.at(endpoint).holds_pause && SourceNode(endpoint, options_).resume_writes();
  });
}

Status SourceMembers::report_volatile_fence(const Endpoint& endpoint, std::string_view cause) {
  if (cause.empty()) {
    return {};
  }
  const std::string message = format_text("a restart of {} ends its fence: {}",
                                          sanitize_text(format_endpoint(endpoint)), cause);
  if (!context_.options.allows_volatile_fence) {
    return make_error(
        "{}. Add --allow-volatile-fence if the node will not restart before its clients have moved",
        message);
  }
  if (!std::exchange(members_[endpoint].has_volatile_fence, true)) {
    print_warning("{}", message);
  }
  return {};
}

Status SourceMembers::report_unverified_replica(const std::string& message) const {
  return context_.report_unconfirmed_primary(message, followed_shards_.front().endpoint);
}

Status SourceMembers::report_member_failure(const Endpoint& endpoint, std::string_view action,
                                            const Error& cause) const {
  const std::string message = format_text("cannot {} the source's node {} ({})", action,
                                          sanitize_text(format_endpoint(endpoint)), cause.message);
  if (members_.at(endpoint).is_followed) {
    return Error{message};
  }
  if (!is_cluster_) {
    return report_unverified_replica(message + ", which accepts writes if it is promoted");
  }
  return context_.report_incomplete(
      message +
      ", which accepts writes if it is promoted. Repair it, or stop it and remove it from the "
      "source");
}

}  // namespace slotkv::cli

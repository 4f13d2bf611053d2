#include <deque>
#include <thread>

#include "cli/console.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

constexpr Duration kReconnectTimeout = 3s;
constexpr Duration kReconnectPollInterval = 20ms;

// Returns the node IDs of a cluster, or the replication IDs of a standalone server. Servers of one
// source share one.
std::set<std::string> list_source_ids(const SourceTopology& topology) {
  std::set<std::string> ids;
  for (const SourceClusterNode& node : topology.nodes) {
    ids.insert(node.id);
  }
  for (const char* name : {"master_replid", "master_replid2"}) {
    const std::string_view id = client::find_info_field(topology.info, name).value_or("");
    if (id.find_first_not_of('0') != std::string_view::npos) {
      ids.emplace(id);
    }
  }
  return ids;
}

// A new replication ID makes each replica synchronize again, which an import would take for a
// former replica. So this sends one marker for each replica in `old_topology` that `node` lists
// again under another ID by `deadline`.
Status mark_resynchronizations(SourceNode& node, const SourceTopology& old_topology,
                               MonotonicTime deadline) {
  const std::set<Endpoint> replicas = list_unlisted_replicas(old_topology);
  int64_t marker_count = 0;
  for (; std::cmp_less(marker_count, replicas.size()) && read_monotonic_clock() < deadline;
       std::this_thread::sleep_for(kReconnectPollInterval)) {
    SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, node.run_checked_command({"INFO", "ALL"}));
    const SourceTopology topology{.info = std::move(reply.text)};
    const auto has_changed = [&](const char* name) {
      return client::find_info_field(topology.info, name) !=
             client::find_info_field(old_topology.info, name);
    };
    if (has_changed("master_replid") && !has_changed("run_id")) {
      marker_count = std::min<int64_t>(std::ranges::count_if(list_unlisted_replicas(topology),
                                                             [&](const Endpoint& replica) {
                                                               return replicas.contains(replica);
                                                             }),
                                       count_replica_synchronizations(topology.info) -
                                           count_replica_synchronizations(old_topology.info));
    }
  }
  for (; marker_count > 0; --marker_count) {
    SLOTKV_RETURN_IF_ERROR(node.run_command(make_sync_marker()));
  }
  return {};
}

// Traverses the source from any of its nodes, since the primary may have changed since the fence.
class SourceUnfencer {
 public:
  SourceUnfencer(client::ConnectionOptions options, bool revokes_token)
      : options_(std::move(options)), revokes_token_(revokes_token) {}

  Status unfence_source(const Endpoint& seed) {
    add_node(seed, /*is_known_member=*/true);
    unfence_pending_nodes();
    // A pause holds Sentinel's announcements, so this follows its end.
    if (!standalone_servers_.empty()) {
      SourceNode node(standalone_servers_.front().endpoint, options_);
      add_sentinel_servers(node);
    }
    has_asked_sentinel_ = true;
    std::ranges::copy(unconfirmed_endpoints_, std::back_inserter(pending_endpoints_));
    unfence_pending_nodes();
    if (has_revoked_token_) {
      const MonotonicTime deadline = read_monotonic_clock() + kReconnectTimeout;
      for (const auto& [endpoint, topology] : standalone_servers_) {
        SourceNode node(endpoint, options_);
        // Without a marker, an import only needs --confirm-primary.
        std::ignore = mark_resynchronizations(node, topology, deadline);
      }
    }
    return has_failed_ ? Error{"some nodes may still be fenced. Run the command again"} : Status{};
  }

 private:
  struct VisitedNode {
    Endpoint endpoint;
    SourceTopology topology;
  };

  void unfence_pending_nodes() {
    for (; !pending_endpoints_.empty(); pending_endpoints_.pop_front()) {
      report_status(pending_endpoints_.front(), visit_node(pending_endpoints_.front()));
      // revoke_fence_token disconnects direct and chained replicas, so it follows the traversal.
      if (!visited_nodes_.empty() && !may_revoke_token(visited_nodes_.front())) {
        unfence_visited_nodes();
      }
    }
    unfence_visited_nodes();
  }

  bool may_revoke_token(const VisitedNode& node) const {
    return revokes_token_ && node.topology.nodes.empty();
  }

  void unfence_visited_nodes() {
    for (VisitedNode& node : std::exchange(visited_nodes_, {})) {
      const Status status = lift_fence(node);
      report_status(node.endpoint, status);
      if (status && node.topology.nodes.empty()) {
        standalone_servers_.push_back(std::move(node));
      }
    }
  }

  void add_node(const Endpoint& endpoint, bool is_known_member = false) {
    if (is_known_member_.try_emplace(endpoint, is_known_member).second) {
      pending_endpoints_.push_back(endpoint);
    }
  }

  void report_status(const Endpoint& endpoint, const Status& status) {
    if (!status) {
      print_warning("node {}: {}", sanitize_text(format_endpoint(endpoint)),
                    status.get_error().message);
      has_failed_ = true;
    }
  }

  Status visit_node(const Endpoint& endpoint) {
    SourceNode node(endpoint, options_);
    SLOTKV_ASSIGN_OR_RETURN(const SourceTopology topology, node.fetch_unchecked_topology());
    const std::set<std::string> ids = list_source_ids(topology);
    const std::optional<Endpoint> upstream = parse_upstream(topology.info);
    if (!is_known_member_.at(endpoint) && !(upstream && is_known_member_.contains(*upstream)) &&
        std::ranges::none_of(ids, [this](const auto& id) { return source_ids_.contains(id); })) {
      if (has_asked_sentinel_) {
        return Error{"the server at that address does not replicate the source"};
      }
      unconfirmed_endpoints_.push_back(endpoint);
      return {};
    }
    source_ids_.insert(ids.begin(), ids.end());
    if (!run_ids_.emplace(client::find_info_field(topology.info, "run_id").value_or("")).second) {
      return {};  // The node has another address too.
    }
    for (const SourceClusterNode& member : topology.nodes) {
      if (listed_node_ids_.insert(member.id).second && &member != &topology.nodes.front()) {
        add_node(member.endpoint);
      }
    }
    for (const Endpoint& replica : list_unlisted_replicas(topology)) {
      add_node(replica);
    }
    if (upstream && topology.nodes.empty()) {
      add_node(*upstream);
    }
    VisitedNode& visited_node = visited_nodes_.emplace_back(VisitedNode{endpoint, topology});
    if (may_revoke_token(visited_node)) {
      SLOTKV_ASSIGN_OR_RETURN(client::Reply info, node.run_checked_command({"INFO", "ALL"}));
      visited_node.topology.info = std::move(info.text);
    }
    return {};
  }

  Status lift_fence(const VisitedNode& visited_node) {
    SourceNode node(visited_node.endpoint, options_);
    if (may_revoke_token(visited_node)) {
      SLOTKV_ASSIGN_OR_RETURN(const bool is_revoked, revoke_fence_token(node));
      has_revoked_token_ |= is_revoked;
    }
    SLOTKV_RETURN_IF_ERROR(unfence_node(node));
    print_line("Unfenced {}", sanitize_text(format_endpoint(visited_node.endpoint)));
    return {};
  }

  void add_sentinel_servers(SourceNode& node) {
    const Result<std::set<Endpoint>> servers = fetch_sentinel_servers(node);
    if (!servers) {
      print_warning("a disconnected replica may stay fenced, since Sentinel cannot be asked: {}",
                    servers.get_error().message);
      return;
    }
    for (const Endpoint& server : *servers) {
      add_node(server);
      is_known_member_[server] = true;
    }
  }

  client::ConnectionOptions options_;
  bool revokes_token_;  // A promotion need not, because it ends the mirror's directory.
  bool has_revoked_token_ = false;
  bool has_asked_sentinel_ = false;
  std::deque<Endpoint> pending_endpoints_;
  std::vector<Endpoint> unconfirmed_endpoints_;  // Only Sentinel can show that they are members.
  std::vector<VisitedNode> visited_nodes_;       // Until they are unfenced.
  std::vector<VisitedNode> standalone_servers_;  // Those that are unfenced.
  std::map<Endpoint, bool> is_known_member_;     // Otherwise the server's own report decides.
  std::set<std::string> source_ids_;
  std::set<std::string> listed_node_ids_;
  std::set<std::string> run_ids_;  // Of the visited nodes.
  bool has_failed_ = false;
};

}  // namespace

Status run_unfence(const std::string& url, const client::CredentialOptions& credential_options) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceNode seed, SourceNode::parse_url(url, credential_options));
  return SourceUnfencer(seed.get_options(), /*revokes_token=*/true)
      .unfence_source(seed.get_endpoint());
}

Status unfence_source(const SourceNode& seed) {
  return SourceUnfencer(seed.get_options(), /*revokes_token=*/false)
      .unfence_source(seed.get_endpoint());
}

}  // namespace slotkv::cli

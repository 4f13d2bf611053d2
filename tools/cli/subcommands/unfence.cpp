#include <deque>

#include "cli/console.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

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

// Traverses the source from any of its nodes, since the primary may have changed since the fence.
class SourceUnfencer {
 public:
  SourceUnfencer(client::ConnectionOptions options, bool is_promotion)
      : options_(std::move(options)), is_promotion_(is_promotion) {}

  Status unfence_source(const Endpoint& seed) {
    add_node(seed, /*is_known_member=*/true);
    for (; !pending_endpoints_.empty(); pending_endpoints_.pop_front()) {
      report_status(pending_endpoints_.front(), visit_node(pending_endpoints_.front()));
    }
    return has_failed_ ? Error{"some nodes may still be fenced. Run the command again"} : Status{};
  }

 private:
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
      return Error{"the server at that address does not replicate the source"};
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
    SLOTKV_RETURN_IF_ERROR(unfence_node(node, /*may_have_mirror=*/!is_promotion_));
    print_line("Unfenced {}", sanitize_text(format_endpoint(endpoint)));
    if (!is_promotion_ && topology.nodes.empty() && run_ids_.size() == 1) {
      add_sentinel_servers(node);
    }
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
  bool is_promotion_;  // It has ended its mirror, and covers the disconnected servers itself.
  std::deque<Endpoint> pending_endpoints_;
  std::map<Endpoint, bool> is_known_member_;  // Otherwise the server's own report decides.
  std::set<std::string> source_ids_;
  std::set<std::string> listed_node_ids_;
  std::set<std::string> run_ids_;  // Of the visited nodes.
  bool has_failed_ = false;
};

}  // namespace

Status run_unfence(const std::string& url, const client::CredentialOptions& credential_options) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceNode seed, SourceNode::parse_url(url, credential_options));
  return SourceUnfencer(seed.get_options(), /*is_promotion=*/false)
      .unfence_source(seed.get_endpoint());
}

Status unfence_source(const SourceNode& seed) {
  return SourceUnfencer(seed.get_options(), /*is_promotion=*/true)
      .unfence_source(seed.get_endpoint());
}

}  // namespace slotkv::cli

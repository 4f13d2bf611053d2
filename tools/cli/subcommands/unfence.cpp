#include "cli/console.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {

Status run_unfence(const std::string& url, const client::CredentialOptions& credential_options) {
  SLOTKV_ASSIGN_OR_RETURN(SourceNode seed, SourceNode::parse_url(url, credential_options));
  SLOTKV_ASSIGN_OR_RETURN(const SourceTopology topology, seed.fetch_unchecked_topology());
  std::vector<SourceShard> shards = topology.shards;
  for (const SourceClusterNode& node : topology.nodes) {
    if (node.primary_id.empty() &&
        std::ranges::count(shards, node.id, &SourceShard::primary_id) == 0) {
      shards.push_back({.endpoint = node.endpoint, .primary_id = node.id});
    }
  }
  const auto unfence_and_report = [](SourceNode& node) -> Status {
    SLOTKV_RETURN_IF_ERROR(unfence_node(node));
    print_line("Unfenced {}", format_endpoint(node.get_endpoint()));
    return {};
  };
  bool has_failed = false;
  for (const SourceShard& shard : shards) {
    SourceNode primary(shard.endpoint, seed.get_options());
    for (const Status& status :
         {visit_replicas(primary, unfence_and_report), unfence_and_report(primary)}) {
      if (!status) {
        print_warning("shard {}: {}", format_endpoint(shard.endpoint), status.get_error().message);
        has_failed = true;
      }
    }
  }
  return has_failed ? Error{"some nodes may still be fenced. Run the command again"} : Status{};
}

}  // namespace slotkv::cli

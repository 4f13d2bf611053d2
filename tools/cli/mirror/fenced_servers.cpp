#include "cli/mirror/fenced_servers.h"

#include <algorithm>

#include "cli/console.h"
#include "cli/import/source_fence.h"

namespace slotkv::cli {
namespace {

constexpr const char* kReplicatedBytesField = "total_net_repl_input_bytes";

std::string get_info_text(std::string_view info, const char* name) {
  return std::string(client::find_info_field(info, name).value_or(""));
}

}  // namespace

void FencedServers::record_server(const Endpoint& endpoint, std::string_view info) {
  const bool is_primary = get_info_text(info, "role") == "master";
  FencedServer server{endpoint, get_info_text(info, "run_id"),
                      is_primary ? get_info_text(info, "master_replid") : ""};
  std::erase_if(servers_, [&](const FencedServer& other) {
    return other.endpoint == endpoint || other.run_id == server.run_id;
  });
  if (is_primary) {
    replicated_bytes_ = get_info_text(info, kReplicatedBytesField);
  }
  servers_.insert(is_primary ? servers_.begin() : servers_.end(), std::move(server));
}

Result<bool> FencedServers::verify_primary(const Endpoint& primary, std::string_view info) const {
  const std::string run_id = get_info_text(info, "run_id");
  if (servers_.empty()) {
    return true;
  }
  if (servers_.front().run_id == run_id) {
    if (servers_.front().replication_id == get_info_text(info, "master_replid")) {
      return true;
    }
    if (replicated_bytes_ == get_info_text(info, kReplicatedBytesField)) {
      // This request follows `info`, so it reports any reset that has preceded that.
      SLOTKV_ASSIGN_OR_RETURN(
          const client::Reply statistics,
          SourceNode(primary, options_).run_checked_command({"INFO", "commandstats"}));
      if (!client::find_info_field(statistics.text, "cmdstat_config|resetstat")) {
        return true;
      }
    }
  }
  // It is the last recorded primary, or has replaced that one without a restart, and neither
  // another primary nor revoke_fence_token came in between. A server forgets its previous ID with
  // its backlog.
  const bool is_direct_successor =
      get_info_text(info, "master_replid2") == servers_.front().replication_id &&
      (servers_.front().endpoint == primary ||
       std::ranges::count(servers_, run_id, &FencedServer::run_id) > 0);
  Result<bool> verdict = true;
  for (const FencedServer& server : servers_) {
    if (server.endpoint == primary) {
      continue;
    }
    SourceNode node(server.endpoint, options_);
    const Result<SourceTopology> topology = node.fetch_unchecked_topology();
    const Result<int64_t> token = topology ? fetch_fence_token(node) : topology.get_error();
    if (token && *token == token_) {
      continue;
    }
    if (token && get_info_text(topology->info, "run_id") == server.run_id) {
      return false;
    }
    if (!is_direct_successor) {
      verdict = make_error(
          "the primary {} may have replicated newer writes from {}, which does not confirm this "
          "mirror's fence. A mirror with a new --dir and --replace overwrites them",
          sanitize_text(format_endpoint(primary)), sanitize_text(format_endpoint(server.endpoint)));
    }
  }
  return verdict;
}

Status FencedServers::unfence_servers(bool skips_unreachable) const {
  Status result;
  for (size_t index = 1; index < servers_.size(); ++index) {
    const FencedServer& server = servers_[index];
    SourceNode node(server.endpoint, options_);
    const auto unfence_server = [&]() -> Status {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t token, fetch_fence_token(node));
      return token == token_ ? unfence_node(node) : Status{};
    };
    if (const Status status = unfence_server(); !status) {
      print_warning("{} stays fenced until it gets `slotkv unfence`: {}",
                    sanitize_text(format_endpoint(server.endpoint)), status.get_error().message);
      // A failover has already removed a former primary from the target.
      if (!skips_unreachable && server.replication_id.empty()) {
        result = Error{
            "a replica is still fenced. Run the command again once it answers, or with "
            "--source-fenced and --skip-refused if it was removed"};
      }
    }
  }
  return result;
}

}  // namespace slotkv::cli

#include "cli/import/source_replicas.h"

#include <map>
#include <sstream>

#include "util/text.h"

namespace slotkv::cli {
namespace {

Status visit_replica(const SourceNode& primary, std::string_view primary_info,
                     const Endpoint& endpoint, const std::function<Status(SourceNode&)>& action) {
  SourceNode replica(endpoint, primary.get_options());
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, replica.run_checked_command({"INFO"}));
  if (!is_replica_of(info.text, primary.get_endpoint(), primary_info)) {
    return Error{"the server at that address does not replicate the source"};
  }
  SLOTKV_RETURN_IF_ERROR(action(replica));
  return visit_replicas(replica, action);
}

}  // namespace

// A field is "ip=HOST,port=PORT,...". A reader such as this program has port 0.
std::set<Endpoint> parse_connected_replicas(std::string_view info) {
  std::set<Endpoint> endpoints;
  size_t index = 0;
  while (const auto field = client::find_info_field(info, format_text("slave{}", index++))) {
    std::istringstream pairs{std::string(*field)};
    std::map<std::string, std::string> values;
    for (std::string name; std::getline(pairs, name, '=');) {
      std::getline(pairs, values[name], ',');
    }
    if (const auto port = static_cast<uint16_t>(parse_int64(values["port"]).value_or(0))) {
      endpoints.insert({values["ip"], port});
    }
  }
  return endpoints;
}

bool is_replica_of(std::string_view info, const Endpoint& primary, std::string_view primary_info) {
  using client::find_info_field;
  const auto equals_primary_field = [&](std::string_view name) {
    return find_info_field(info, name) == find_info_field(primary_info, name);
  };
  const bool names_primary = find_info_field(info, "master_host") == primary.host &&
                             find_info_field(info, "master_port") == std::to_string(primary.port);
  return find_info_field(info, "role") == "slave" && !equals_primary_field("run_id") &&
         (names_primary || equals_primary_field("master_replid"));
}

Status visit_replicas(SourceNode& primary, const std::function<Status(SourceNode&)>& action) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, primary.run_checked_command({"INFO"}));
  std::set<Endpoint> endpoints = parse_connected_replicas(info.text);
  // CLUSTER NODES also lists disconnected replicas, but a new one only after gossip.
  if (client::find_info_field(info.text, "cluster_enabled") == "1") {
    SLOTKV_ASSIGN_OR_RETURN(const auto nodes, primary.fetch_cluster_nodes());
    for (const SourceClusterNode& node : nodes) {
      if (node.primary_id == nodes.front().id) {
        endpoints.insert(node.endpoint);
      }
    }
  }
  std::string errors;
  for (const Endpoint& endpoint : endpoints) {
    if (const Status status = visit_replica(primary, info.text, endpoint, action); !status) {
      errors += format_text("{}replica {}: {}", errors.empty() ? "" : "; ",
                            sanitize_text(format_endpoint(endpoint)), status.get_error().message);
    }
  }
  return errors.empty() ? Status{} : Error{errors};
}

}  // namespace slotkv::cli

#include "cli/import/source_fence.h"

#include <map>
#include <set>
#include <sstream>

#include "cli/console.h"

namespace slotkv::cli {
namespace {

// A node refuses writes while it has fewer replicas than the first setting, unless the second is
// zero. The fence adds kFenceOffset to both, so the node itself stores the values to restore.
constexpr std::array kFenceSettings{"min-replicas-to-write", "min-replicas-max-lag"};
constexpr int64_t kFenceOffset = 1'000'000'000;
constexpr std::chrono::milliseconds kIndefinitePause = std::chrono::years(10);

Result<int64_t> fetch_setting(SourceNode& node, const char* name) {
  SLOTKV_ASSIGN_OR_RETURN(const auto reply, node.run_checked_command({"CONFIG", "GET", name}));
  if (const std::optional<int64_t> value = parse_int64(reply.get_field(name).text)) {
    return *value;
  }
  return make_error("CONFIG GET does not return {}", name);
}

Status set_fence_offset(SourceNode& node, int64_t offset) {
  for (const char* name : kFenceSettings) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, name));
    SLOTKV_RETURN_IF_ERROR(node.run_checked_command(
        {"CONFIG", "SET", name, std::to_string(value % kFenceOffset + offset)}));
  }
  return {};
}

Status hold_pause(SourceNode& node, std::string_view reason) {
  SLOTKV_RETURN_IF_ERROR(node.pause_writes(kIndefinitePause));
  print_warning(
      "cannot fence {} by its configuration ({}). Holding the pause of its writes instead, until "
      "it restarts or `slotkv unfence` runs",
      format_endpoint(node.get_endpoint()), reason);
  return {};
}

// CLUSTER NODES also lists disconnected replicas, but a new one only after gossip. A line starts
// with: ID HOST:PORT@BUS_PORT FLAGS PRIMARY_ID
Result<std::vector<std::string>> fetch_cluster_replicas(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto reply, node.run_checked_command({"CLUSTER", "NODES"}));
  std::map<std::string, std::vector<std::string>> addresses_by_primary;
  std::string own_id;
  std::istringstream lines(reply.text);
  for (std::string id, address, flags, primary_id, rest;
       std::getline(lines >> id >> address >> flags >> primary_id, rest);) {
    own_id = flags.starts_with("myself") ? id : own_id;
    addresses_by_primary[primary_id].push_back(address.substr(0, address.find('@')));
  }
  return addresses_by_primary[own_id];
}

// A field is "ip=HOST,port=PORT,...". A reader such as this program has port 0.
std::set<std::string> parse_connected_replicas(std::string_view info) {
  std::set<std::string> addresses;
  size_t index = 0;
  while (const auto field = client::find_info_field(info, format_text("slave{}", index++))) {
    std::istringstream pairs{std::string(*field)};
    std::map<std::string, std::string> values;
    for (std::string name; std::getline(pairs, name, '=');) {
      std::getline(pairs, values[name], ',');
    }
    if (values["port"] != "0") {
      addresses.insert(format_text("{}:{}", values["ip"], values["port"]));
    }
  }
  return addresses;
}

// Behind address translation, a replica's announced address can be that of an unrelated server.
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

// `address` is HOST:PORT, without brackets around an IPv6 address.
Status visit_replica(const SourceNode& primary, std::string_view primary_info,
                     const std::string& address, const std::function<Status(SourceNode&)>& action) {
  const size_t colon_index = address.rfind(':');
  const auto port = static_cast<uint16_t>(parse_int64(address.substr(colon_index + 1)).value_or(0));
  SourceNode replica({address.substr(0, colon_index), port}, primary.get_options());
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, replica.run_checked_command({"INFO"}));
  if (!is_replica_of(info.text, primary.get_endpoint(), primary_info)) {
    return Error{"the server at that address does not replicate the source"};
  }
  SLOTKV_RETURN_IF_ERROR(action(replica));
  return visit_replicas(replica, action);
}

}  // namespace

Status fence_node(SourceNode& node) {
  if (const Status status = set_fence_offset(node, kFenceOffset); !status) {
    return hold_pause(node, status.get_error().message);
  }
  if (const auto reply = node.run_checked_command({"CONFIG", "REWRITE"}); !reply) {
    print_warning("a restart of {} ends its fence, which CONFIG REWRITE did not save: {}",
                  format_endpoint(node.get_endpoint()), reply.get_error().message);
  }
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node.fetch_version());
  return version < SourceVersion{7, 0}
             ? hold_pause(node, "scripts ignore min-replicas-to-write before version 7.0")
             : Status{};
}

bool is_node_fenced(SourceNode& node) {
  return std::ranges::any_of(kFenceSettings, [&](const char* name) {
    const Result<int64_t> value = fetch_setting(node, name);
    return value && *value >= kFenceOffset;
  });
}

Status unfence_node(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO"}));
  // INFO has this field only while both settings are nonzero. A node that forbids CONFIG, and was
  // therefore only paused, needs no access to them.
  const Result<int64_t> readable_value =
      client::find_info_field(info.text, "min_slaves_good_slaves")
          ? fetch_setting(node, kFenceSettings.front())
          : Result<int64_t>(0);
  if (!readable_value) {
    print_warning("{} may still be fenced by {}: {}", format_endpoint(node.get_endpoint()),
                  kFenceSettings.front(), readable_value.get_error().message);
  } else if (is_node_fenced(node)) {
    SLOTKV_RETURN_IF_ERROR(set_fence_offset(node, 0));
    const auto reply = node.run_checked_command({"CONFIG", "REWRITE"});
    if (!reply && !client::find_info_field(info.text, "config_file").value_or("").empty()) {
      print_warning("the configuration file of {} may still have the fence: {}",
                    format_endpoint(node.get_endpoint()), reply.get_error().message);
    }
  }
  return node.resume_writes();
}

Status visit_replicas(SourceNode& primary, const std::function<Status(SourceNode&)>& action) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, primary.run_checked_command({"INFO"}));
  std::set<std::string> addresses = parse_connected_replicas(info.text);
  if (client::find_info_field(info.text, "cluster_enabled") == "1") {
    SLOTKV_ASSIGN_OR_RETURN(const auto known_addresses, fetch_cluster_replicas(primary));
    addresses.insert(known_addresses.begin(), known_addresses.end());
  }
  std::string errors;
  for (const std::string& address : addresses) {
    if (const Status status = visit_replica(primary, info.text, address, action); !status) {
      errors += format_text("{}replica {}: {}", errors.empty() ? "" : "; ", sanitize_text(address),
                            status.get_error().message);
    }
  }
  return errors.empty() ? Status{} : Error{errors};
}

}  // namespace slotkv::cli

#include "cli/import/source_node.h"

#include <arpa/inet.h>

#include <filesystem>
#include <map>
#include <sstream>

#include "cli/import/source_commands.h"
#include "cli/import/source_url.h"

namespace slotkv::cli {
namespace {

bool is_host_name(const std::string& host) {
  in_addr address{};
  return host.find(':') == std::string::npos && ::inet_pton(AF_INET, host.c_str(), &address) != 1;
}

// Returns the endpoints by node ID that `ranges`, the reply to CLUSTER SLOTS, recommends to
// clients. A range is [first, last, node...], and a node is [host, port, id, ...].
std::map<std::string, Endpoint> parse_preferred_endpoints(const client::Reply& ranges) {
  std::map<std::string, Endpoint> endpoints;
  for (const client::Reply& range : ranges.elements) {
    for (const client::Reply& node : range.elements) {
      const std::vector<client::Reply>& fields = node.elements;
      if (fields.size() > 2 && !is_one_of(fields[0].text, {"", "?"}) && fields[1].integer > 0) {
        endpoints[fields[2].text] = {fields[0].text, static_cast<uint16_t>(fields[1].integer)};
      }
    }
  }
  return endpoints;
}

// `text` is: PING_TIME PONG_TIME EPOCH LINK_STATE SLOTS... [SLOT->-ID]... [SLOT-<-ID]...
Status parse_node_slots(const std::string& text, SourceClusterNode& node) {
  std::istringstream words(text);
  std::string word;
  for (words >> word >> word >> word >> word; words >> word;) {
    if (word.starts_with('[')) {
      node.migrating_slot = word.substr(1, word.find('-') - 1);
      break;
    }
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(word));
    node.slots.insert_set(slots);
  }
  return {};
}

}  // namespace

std::optional<SourceVersion> parse_source_version(std::string_view text) {
  std::istringstream stream{std::string(text)};
  SourceVersion version;
  char separator = 0;
  return stream >> version.first >> separator >> version.second ? std::optional(version)
                                                                : std::nullopt;
}

Status SourceTopology::check_no_migration() const {
  if (!nodes.empty() && !nodes.front().migrating_slot.empty()) {
    return make_error("the source is moving slot {}. Finish its resharding first",
                      sanitize_text(nodes.front().migrating_slot));
  }
  return {};
}

Status SourceTopology::check_owners(const std::vector<SourceShard>& expected_shards) const {
  for (const SourceShard& expected : expected_shards) {
    for (const SourceShard& shard : shards) {
      if (shard.primary_id != expected.primary_id && shard.slots.overlaps(expected.slots)) {
        return make_error(
            "the source has failed over or moved slots during the import: {} owns slots of {}",
            sanitize_text(format_endpoint(shard.endpoint)), format_endpoint(expected.endpoint));
      }
    }
  }
  return {};
}

Result<SourceNode> SourceNode::parse_url(std::string_view url,
                                         client::CredentialOptions credential_options) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceUrl parsed_url, parse_source_url(url));
  credential_options.uses_tls |= parsed_url.uses_tls;
  client::ConnectionOptions options{.reply_timeout = 30s};
  client::Credentials& credentials = options.credentials;
  SLOTKV_ASSIGN_OR_RETURN(credentials, client::load_credentials(credential_options));
  if (credentials.username.empty()) {
    credentials.username = parsed_url.username;
  }
  if (credentials.password.empty()) {
    credentials.password = parsed_url.password;
  }
  // Nodes list each other by IP address, which a certificate often lacks.
  if (credentials.tls.is_enabled() && is_host_name(parsed_url.endpoint.host)) {
    options.alternative_tls_name = parsed_url.endpoint.host;
  }
  return SourceNode(parsed_url.endpoint, options);
}

Result<client::Connection*> SourceNode::get_connection() {
  if (!connection_ || !connection_->is_open()) {
    SLOTKV_ASSIGN_OR_RETURN(connection_, client::Connection::open(endpoint_, options_));
    const std::string index = std::to_string(database_index_);
    if (const auto reply = database_index_ == 0
                               ? client::Reply{}
                               : connection_->run_checked_command({"SELECT", index});
        !reply) {
      connection_.reset();
      return make_error("cannot select database {}: {}", index, reply.get_error().message);
    }
  }
  return &*connection_;
}

Result<client::Reply> SourceNode::run_command(const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection * connection, get_connection());
  if (Result<client::Reply> reply = connection->run_command(command)) {
    return reply;
  }
  SLOTKV_ASSIGN_OR_RETURN(connection, get_connection());
  return connection->run_command(command);
}

Result<client::Reply> SourceNode::run_checked_command(const client::Command& command) {
  Result<client::Reply> reply = run_command(command);
  if (reply && reply->is_error()) {
    return make_error("the source refused {}: {}", command.front(), sanitize_text(reply->text));
  }
  return reply;
}

Result<SourceTopology> SourceNode::fetch_topology() {
  SLOTKV_ASSIGN_OR_RETURN(SourceTopology topology, fetch_unchecked_topology());
  const std::string run_id(client::find_info_field(topology.info, "run_id").value_or(""));
  run_id_ = run_id_.value_or(run_id);
  if (run_id_ != run_id) {
    return Error{"the source has restarted during the import"};
  }
  SLOTKV_RETURN_IF_ERROR(topology.check_no_migration());
  return topology;
}

Result<SourceTopology> SourceNode::fetch_unchecked_topology() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_checked_command({"INFO"}));
  if (client::find_info_field(info.text, "sentinel_masters")) {
    return Error{"the server is a Sentinel. Give --from the address of a server that it monitors"};
  }
  SourceTopology topology{.info = info.text};
  if (client::find_info_field(info.text, "cluster_enabled") != "1") {
    topology.shards = {{endpoint_, {{kAllSlots}}}};
    return topology;
  }
  SLOTKV_ASSIGN_OR_RETURN(topology.nodes, fetch_cluster_nodes());
  for (const SourceClusterNode& node : topology.nodes) {
    if (!node.slots.is_empty()) {
      topology.shards.push_back({node.endpoint, node.slots, node.id});
    }
  }
  return topology;
}

// A line is: ID IP:PORT@BUS_PORT[,HOST_NAME[,...]] FLAGS PRIMARY_ID ...
Result<std::vector<SourceClusterNode>> SourceNode::fetch_cluster_nodes() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, run_checked_command({"CLUSTER", "NODES"}));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply ranges, run_checked_command({"CLUSTER", "SLOTS"}));
  const std::map<std::string, Endpoint> preferred_endpoints = parse_preferred_endpoints(ranges);
  std::vector<SourceClusterNode> nodes;
  bool has_own_line = false;
  std::istringstream lines(reply.text);
  for (std::string id, address, flags, primary_id, rest;
       std::getline(lines >> id >> address >> flags >> primary_id, rest);) {
    SourceClusterNode node{.id = id, .primary_id = primary_id == "-" ? "" : primary_id};
    node.is_replica = flags.find("slave") != std::string::npos;
    SLOTKV_RETURN_IF_ERROR(parse_node_slots(rest, node));
    std::istringstream address_parts(address);
    std::string host_name;
    std::getline(std::getline(address_parts, address, ','), host_name, ',');
    const bool is_own_line = flags.starts_with("myself");
    const Result<Endpoint> endpoint = parse_endpoint(address.substr(0, address.find('@')));
    const bool has_address =
        endpoint && !endpoint->host.empty() && flags.find("noaddr") == std::string::npos;
    node.ip_endpoint = has_address ? *endpoint : Endpoint{};
    if (!has_address) {
      node.endpoint = is_own_line ? endpoint_ : Endpoint{id};  // Port 0 accepts no connection.
    } else if (!host_name.empty() && !options_.alternative_tls_name.empty()) {
      node.endpoint = {host_name, endpoint->port};
    } else {
      node.endpoint = preferred_endpoints.contains(id) ? preferred_endpoints.at(id) : *endpoint;
    }
    if (is_own_line) {
      has_own_line = true;
      nodes.insert(nodes.begin(), std::move(node));
    } else if (flags.find("handshake") == std::string::npos &&
               (has_address || !node.slots.is_empty())) {
      nodes.push_back(std::move(node));
    }
  }
  if (!has_own_line) {
    return Error{"the reply to CLUSTER NODES does not list the node itself"};
  }
  return nodes;
}

// Redis has such migrations from version 8.4, and Valkey from 9.0.
Result<bool> SourceNode::detect_atomic_migration() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply state, run_checked_command({"CLUSTER", "INFO"}));
  if (const auto task_count =
          client::find_info_field(state.text, "cluster_slot_migration_active_tasks")) {
    return task_count != "0";
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_checked_command({"INFO", "server"}));
  const std::string_view version =
      client::find_info_field(info.text, "valkey_version").value_or("");
  if (parse_source_version(version) < SourceVersion{9, 0}) {
    return false;
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply jobs,
                          run_checked_command({"CLUSTER", "GETSLOTMIGRATIONS"}));
  return std::ranges::any_of(jobs.elements, [](const client::Reply& job) {
    return !is_one_of(job.get_field("state").text, {"success", "failed", "cancelled"});
  });
}

Result<SourceVersion> SourceNode::fetch_version() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_checked_command({"INFO", "server"}));
  if (const auto version =
          parse_source_version(client::find_info_field(info.text, "redis_version").value_or(""))) {
    return *version;
  }
  return Error{"the reply to INFO has no valid redis_version"};
}

std::vector<Endpoint> SourceNode::fetch_listening_endpoints(const Endpoint& endpoint) {
  const Result<client::Reply> settings = run_checked_command({"CONFIG", "GET", "*port"});
  if (!settings) {
    return {};
  }
  std::vector<Endpoint> endpoints;
  for (const char* name : {"port", "tls-port"}) {
    const int64_t port = parse_int64(settings->get_field(name).text).value_or(0);
    endpoints.push_back({endpoint.host, static_cast<uint16_t>(port)});
  }
  return std::ranges::count(endpoints, endpoint) > 0 ? endpoints : std::vector<Endpoint>{};
}

Status SourceNode::pause_writes(std::chrono::milliseconds duration) {
  SLOTKV_RETURN_IF_ERROR(
      run_checked_command({"CLIENT", "PAUSE", std::to_string(duration.count()), "WRITE"}));
  return {};
}

Status SourceNode::resume_writes() {
  SLOTKV_RETURN_IF_ERROR(run_checked_command({"CLIENT", "UNPAUSE"}));
  return {};
}

}  // namespace slotkv::cli

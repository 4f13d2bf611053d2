#include "cli/import/source_node.h"

#include <sstream>

#include "cli/import/source_url.h"
#include "client/slot_map.h"

namespace slotkv::cli {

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
  return SourceNode(parsed_url.endpoint, options);
}

Result<client::Connection*> SourceNode::get_connection() {
  if (!connection_ || !connection_->is_open()) {
    SLOTKV_ASSIGN_OR_RETURN(connection_, client::Connection::open(endpoint_, options_));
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
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_checked_command({"INFO"}));
  const std::string run_id(client::find_info_field(info.text, "run_id").value_or(""));
  run_id_ = run_id_.value_or(run_id);
  if (run_id_ != run_id) {
    return Error{"the source has restarted during the import"};
  }
  if (client::find_info_field(info.text, "cluster_enabled") != "1") {
    return SourceTopology{{{endpoint_, {{kAllSlots}}}},
                          run_id.empty() ? format_endpoint(endpoint_) : run_id};
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply nodes, run_checked_command({"CLUSTER", "NODES"}));
  if (const size_t offset = nodes.text.find(" ["); offset != std::string::npos) {
    const size_t slot_size = nodes.text.find('-', offset) - offset - 2;
    return make_error("the source is moving slot {}. Finish its resharding first",
                      sanitize_text(nodes.text.substr(offset + 2, slot_size)));
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::SlotMap map, client::fetch_slot_map(*connection_));
  SourceTopology topology;
  for (const client::MappedShard& shard : map.get_shards()) {
    topology.shards.push_back({shard.primary.endpoint, shard.slots});
    for (const client::MappedNode& node : shard.list_members()) {
      topology.identity = std::max(topology.identity, node.id);
    }
  }
  return topology;
}

Result<SourceVersion> SourceNode::fetch_version() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_checked_command({"INFO", "server"}));
  std::istringstream text{
      std::string(client::find_info_field(info.text, "redis_version").value_or(""))};
  SourceVersion version;
  if (char separator = 0; !(text >> version.first >> separator >> version.second)) {
    return Error{"the reply to INFO has no valid redis_version"};
  }
  return version;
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

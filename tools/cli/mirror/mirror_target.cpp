#include "cli/mirror/mirror_target.h"

#include <sstream>

#include "cli/concurrency.h"
#include "cli/import/source_replicas.h"
#include "cli/import/source_url.h"
#include "rdb/function_payload.h"
#include "util/mirror_names.h"

namespace slotkv::cli {
namespace {

client::ConnectionOptions limit_reply_timeout(client::ConnectionOptions options) {
  options.reply_timeout = 10s;
  return options;
}

}  // namespace

MirrorTarget::MirrorTarget(client::ConnectionOptions options, uint64_t mirror_id)
    : options_(limit_reply_timeout(std::move(options))),
      client_name_(format_text("{}{:016x}", kMirrorClientPrefix, mirror_id)) {}

Result<std::unique_ptr<MirrorTarget>> MirrorTarget::open_target(const MirrorOptions& options,
                                                                uint64_t mirror_id,
                                                                Duration timeout) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceUrl url, parse_source_url(options.target_url));
  SLOTKV_ASSIGN_OR_RETURN(SourceNode seed,
                          SourceNode::parse_url(options.target_url, options.target_credentials));
  SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, seed.get_connection());
  SLOTKV_ASSIGN_OR_RETURN(const auto info, connection->run_checked_command({"INFO", "server"}));
  const uint64_t database_index = url.database_index.value_or(0);
  if (!client::find_info_field(info.text, "slotkv_version")) {
    return make_redis_target(seed, database_index, mirror_id);
  }
  if (database_index != 0) {
    return make_error("--to names database {}, but slotkv has only database 0", database_index);
  }
  return open_slotkv_target(seed, mirror_id, timeout);
}

void MirrorTarget::set_primaries(const std::vector<SourceShard>& shards) {
  std::map<Endpoint, Primary> old_primaries = std::exchange(primaries_, {});
  primaries_by_slot_.assign(kSlotCount, nullptr);
  for (const SourceShard& shard : shards) {
    const auto [primary, is_new] = primaries_.try_emplace(shard.endpoint);
    if (is_new) {
      primary->second.connection = std::move(old_primaries[shard.endpoint].connection);
    }
    primary->second.slots.insert_set(shard.slots);
    for (const Slot slot : shard.slots.list_slots()) {
      primaries_by_slot_[slot.value] = &primary->first;
    }
  }
}

Result<client::Connection*> MirrorTarget::get_connection(const Endpoint& primary) {
  std::optional<client::Connection>& connection = primaries_.at(primary).connection;
  if (!connection || !connection->is_open()) {
    SLOTKV_ASSIGN_OR_RETURN(auto new_connection, client::Connection::open(primary, options_));
    SLOTKV_RETURN_IF_ERROR(prepare_connection(new_connection));
    SLOTKV_RETURN_IF_ERROR(close_earlier_connections(new_connection));
    SLOTKV_RETURN_IF_ERROR(new_connection.run_checked_command({"CLIENT", "SETNAME", client_name_}));
    connection = std::move(new_connection);
  }
  return &*connection;
}

// Their unread commands would overwrite later values. Each was named before it sent any.
Status MirrorTarget::close_earlier_connections(client::Connection& connection) const {
  SLOTKV_ASSIGN_OR_RETURN(const auto clients, connection.run_checked_command({"CLIENT", "LIST"}));
  std::istringstream lines(clients.text);
  for (std::string line; std::getline(lines, line);) {
    auto fields = parse_named_values(line, ' ');
    if (fields["name"] == client_name_) {
      SLOTKV_RETURN_IF_ERROR(
          connection.run_checked_command({"CLIENT", "KILL", "ID", fields["id"]}));
    } else if (fields["name"].starts_with(kMirrorClientPrefix)) {
      return make_error("a mirror with another --dir writes to {}, from {}",
                        format_endpoint(connection.get_endpoint()), sanitize_text(fields["addr"]));
    }
  }
  return {};
}

Result<std::vector<std::string>> MirrorTarget::list_keys() {
  std::vector<std::string> keys;
  for (const auto& [endpoint, primary] : primaries_) {
    SLOTKV_RETURN_IF_ERROR(get_connection(endpoint));
  }
  SLOTKV_RETURN_IF_ERROR(scan_keys(keys));
  return keys;
}

Status MirrorTarget::scan_with_cursor(
    const std::string& command_name,
    const std::function<Endpoint(const std::string& cursor)>& select_primary,
    std::vector<std::string>& keys) {
  std::string cursor = "0";
  do {
    SLOTKV_ASSIGN_OR_RETURN(auto* const connection, get_connection(select_primary(cursor)));
    SLOTKV_ASSIGN_OR_RETURN(
        auto reply, connection->run_checked_command({command_name, cursor, "COUNT", "10000"}));
    if (reply.elements.size() != 2) {
      return make_error("the reply to {} is malformed", command_name);
    }
    cursor = reply.elements[0].text;
    for (client::Reply& key : reply.elements[1].elements) {
      keys.push_back(std::move(key.text));
    }
  } while (cursor != "0");
  return {};
}

Status MirrorTarget::apply_commands(const std::vector<client::Command>& commands,
                                    SlotSet& pending_slots) {
  struct Task {
    CommandsBySlot commands;
    SlotSet failed_slots;
    Status status;
  };
  std::map<Endpoint, Task> tasks;
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, primary] : primaries_) {
    tasks[endpoints.emplace_back(endpoint)] = {};
  }
  for (const client::Command& command : commands) {
    if (const Slot slot = compute_slot(command.at(1)); pending_slots.contains(slot)) {
      tasks.at(*primaries_by_slot_[slot.value]).commands.emplace_back(slot, &command);
    }
  }
  run_concurrently(endpoints.size(), [&](size_t index) {
    Task& task = tasks.at(endpoints[index]);
    std::ranges::stable_sort(task.commands, {}, [](const auto& item) { return item.first; });
    const Result<client::Connection*> connection = get_connection(endpoints[index]);
    task.status = connection ? send_commands(**connection, task.commands, task.failed_slots)
                             : connection.get_error();
    if (!connection || !(*connection)->is_open()) {
      task.failed_slots = primaries_.at(endpoints[index]).slots;
    }
  });
  Status status;
  pending_slots = {};
  for (const auto& [endpoint, task] : tasks) {
    pending_slots.insert_set(task.failed_slots);
    status = status ? task.status : status;
  }
  return status;
}

Status MirrorTarget::replace_libraries(const std::vector<std::string>& libraries) {
  const std::string payload(encode_function_payload(libraries).get_view());
  for (const auto& [endpoint, primary] : primaries_) {
    SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(endpoint, options_));
    SLOTKV_RETURN_IF_ERROR(
        connection.run_checked_command({"FUNCTION", "RESTORE", payload, "FLUSH"}));
    if (get_cluster_id()) {
      break;  // slotkv stores them on every shard.
    }
  }
  return {};
}

}  // namespace slotkv::cli

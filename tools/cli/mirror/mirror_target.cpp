#include "cli/mirror/mirror_target.h"

#include <sstream>

#include "cli/concurrency.h"
#include "cli/import/source_replicas.h"
#include "cli/import/source_url.h"
#include "cli/mirror/position_transaction.h"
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
      owner_id_(format_text("{:016x}", mirror_id)) {}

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

void MirrorTarget::apply_argument_limit(const client::Reply& reply, TargetLimits& limits) {
  if (const auto byte_count = parse_int64(reply.get_field(kArgumentLimitSetting).text)) {
    limits.max_argument_bytes = std::min<size_t>(limits.max_argument_bytes, *byte_count);
  }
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
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t term, prepare_connection(new_connection));
    SLOTKV_RETURN_IF_ERROR(close_earlier_connections(new_connection));
    SLOTKV_RETURN_IF_ERROR(new_connection.run_checked_command(
        {"CLIENT", "SETNAME", format_text("{}{}-{}", kMirrorOwnerClientPrefix, owner_id_, term)}));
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
    if (!fields["name"].starts_with(kMirrorClientPrefix)) {
      continue;
    }
    if (fields["name"].find(owner_id_) == std::string::npos) {
      return make_error("a mirror with another --dir writes to {}, from {}",
                        format_endpoint(connection.get_endpoint()), sanitize_text(fields["addr"]));
    }
    SLOTKV_RETURN_IF_ERROR(connection.run_checked_command({"CLIENT", "KILL", "ID", fields["id"]}));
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
    std::vector<std::string>& keys, size_t page_key_count) {
  std::string cursor = "0";
  do {
    SLOTKV_ASSIGN_OR_RETURN(auto* const connection, get_connection(select_primary(cursor)));
    SLOTKV_ASSIGN_OR_RETURN(auto reply,
                            connection->run_checked_command(
                                {command_name, cursor, "COUNT", std::to_string(page_key_count)}));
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

Status MirrorTarget::apply_commands(MirrorState& state, std::vector<RefusedKey>& refused_keys) {
  const auto find_position = [&](ShardId shard_id) {
    return std::ranges::find(state.shard_positions, shard_id, &ShardPosition::shard_id);
  };
  std::map<Endpoint, PrimaryTask> tasks;
  std::vector<Endpoint> endpoints;
  for (const auto& [endpoint, primary] : primaries_) {
    const auto position = find_position(primary.shard_id);
    tasks[endpoints.emplace_back(endpoint)].position =
        position != state.shard_positions.end() ? *position : ShardPosition{primary.shard_id};
  }
  for (const client::Command& command : state.commands) {
    const Slot slot = compute_slot(command.at(1));
    tasks.at(*primaries_by_slot_[slot.value]).commands.push_back({slot, &command});
  }
  bool is_applied = false;
  if (state.refused_keys.empty() && accepts_position_transaction()) {
    SLOTKV_ASSIGN_OR_RETURN(is_applied, apply_atomically(tasks));
  }
  SLOTKV_RETURN_IF_ERROR(is_applied ? Status{} : set_incomplete(true));
  run_concurrently(endpoints.size(), [&](size_t index) {
    PrimaryTask& task = tasks.at(endpoints[index]);
    Status status = is_applied ? Status{} : run_primary_task(endpoints[index], task);
    status = status ? store_shard_position(endpoints[index], state.position_number, task) : status;
    if (!status) {
      task.status = std::move(status);
      task.failed_groups = {task.commands};
      task.refused_keys.clear();
      close_connection(endpoints[index]);
    }
  });
  Status status;
  std::vector<client::Command> failed_commands;
  for (auto& [endpoint, task] : tasks) {
    for (const SlotCommand& item : task.failed_groups | std::views::join) {
      failed_commands.push_back(std::move(state.commands[item.command - state.commands.data()]));
    }
    std::ranges::move(task.refused_keys, std::back_inserter(refused_keys));
    if (const auto position = find_position(task.position.shard_id);
        position != state.shard_positions.end()) {
      *position = task.position;
    } else if (task.position.shard_id) {
      state.shard_positions.push_back(task.position);
    }
    status = status ? task.status : status;
  }
  state.commands = std::move(failed_commands);
  return status && state.commands.empty() && state.refused_keys.empty() ? set_incomplete(false)
                                                                        : status;
}

Result<bool> MirrorTarget::apply_atomically(const std::map<Endpoint, PrimaryTask>& tasks) {
  std::vector<PositionPart> parts;
  for (const auto& [endpoint, task] : tasks) {
    if (measure_group_bytes(task.commands) > kMaxPositionPartBytes) {
      return false;
    }
    // A new connection ends the earlier ones, on which a decision could still be unread.
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(endpoint));
    if (!task.commands.empty()) {
      parts.push_back({task.position.shard_id, connection, task.commands});
    }
  }
  Result<bool> is_applied = parts.empty() ? true : run_position_transaction(std::move(parts));
  if (!is_applied) {
    for (const Endpoint& endpoint : std::views::keys(tasks)) {
      close_connection(endpoint);
    }
  }
  return is_applied;
}

Status MirrorTarget::run_primary_task(const Endpoint& primary, PrimaryTask& task) {
  std::ranges::stable_sort(task.commands, {}, &SlotCommand::slot);
  SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(primary));
  std::vector<CommandGroup> groups;
  GroupLimits limits = primaries_.at(primary).group_limits;
  // If readers see pieces anyway, small ones stall the node least.
  if (measure_group_bytes(task.commands) > limits.max_shard_bytes) {
    limits.max_shard_bytes = limits.max_slot_bytes / (kMaxSlotGroupBytes / kMaxShardGroupBytes);
  }
  split_commands(task.commands, get_widest_scope(), groups, limits);
  for (GroupScope scope = get_widest_scope(); !groups.empty();) {
    SLOTKV_ASSIGN_OR_RETURN(const auto errors, send_groups(*connection, groups));
    const GroupScope next_scope =
        scope == GroupScope::kShard ? GroupScope::kSlot : GroupScope::kKey;
    std::vector<CommandGroup> next_groups;
    for (size_t index = 0; index < groups.size(); ++index) {
      if (errors[index].empty()) {
        continue;
      }
      if (is_transient_error(errors[index])) {
        task.status = Error{errors[index]};
        task.failed_groups.push_back(groups[index]);
      } else if (scope == GroupScope::kKey) {
        task.refused_keys.push_back({groups[index].front().get_key(), errors[index]});
        task.failed_groups.push_back(groups[index]);
      } else {
        split_commands(groups[index], next_scope, next_groups, limits);
      }
    }
    groups = std::move(next_groups);
    scope = next_scope;
  }
  return {};
}

Status MirrorTarget::store_shard_position(const Endpoint& primary, uint64_t position_number,
                                          PrimaryTask& task) {
  if (task.position.shard_id && !task.commands.empty()) {
    // A new connection could reach a later term, which may lack the commands.
    client::Connection* const connection = &primaries_.at(primary).connection.value();
    const uint64_t value =
        std::max(position_number << ShardPosition::kAttemptBitCount, task.position.value + 1);
    SLOTKV_RETURN_IF_ERROR(connection->run_checked_command({"CLUSTER", "SETMIRRORPOSITION",
                                                            std::to_string(task.position.value),
                                                            std::to_string(value)}));
    task.position.value = value;
  }
  return {};
}

Result<std::vector<std::string>> MirrorTarget::send_groups(client::Connection& connection,
                                                           std::span<const CommandGroup> groups) {
  constexpr size_t kMaxPipelinedBytes = 4 * kMiB;
  std::vector<std::string> errors;
  while (!groups.empty()) {
    size_t group_count = 0;
    for (size_t byte_count = 0; group_count < groups.size() && byte_count < kMaxPipelinedBytes;) {
      byte_count += measure_group_bytes(groups[group_count++]);
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<size_t> reply_counts,
                            queue_groups(connection, groups.first(group_count)));
    for (const size_t reply_count : reply_counts) {
      std::string& error = errors.emplace_back();
      for (size_t index = 0; index < reply_count; ++index) {
        SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, connection.read_reply());
        const auto element = std::ranges::find_if(reply.elements, &client::Reply::is_error);
        if (error.empty() && (reply.is_error() || element != reply.elements.end())) {
          error = sanitize_text(reply.is_error() ? reply.text : element->text);
        }
      }
    }
    groups = groups.subspan(group_count);
  }
  return errors;
}

std::vector<Endpoint> MirrorTarget::list_library_nodes() const {
  const auto endpoints = std::views::keys(primaries_);
  return {endpoints.begin(), endpoints.end()};
}

Result<client::Reply> MirrorTarget::run_library_command(const Endpoint& primary,
                                                        const client::Command& command,
                                                        bool passes_fence) {
  if (passes_fence) {
    return run_behind_fence(primary, command);
  }
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary, options_));
  return connection.run_command(command);
}

}  // namespace slotkv::cli

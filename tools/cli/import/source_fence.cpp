#include "cli/import/source_fence.h"

#include <sstream>

#include "cli/console.h"
#include "cli/import/script_permissions.h"
#include "cli/import/source_replicas.h"
#include "cli/mirror/fence_marker.h"
#include "util/mirror_names.h"

namespace slotkv::cli {
namespace {

// A node refuses writes while it has fewer replicas than the first setting, unless the second is
// zero. The fence adds kFenceOffset to both, so the node itself stores the values to restore.
constexpr std::array kFenceSettings{"min-replicas-to-write", "min-replicas-max-lag"};
// With a token, the first setting is kTokenOffset + token * kTokenFactor + the value to restore.
constexpr int64_t kTokenOffset = 2 * kFenceOffset;
constexpr int64_t kTokenFactor = 100;
constexpr std::chrono::milliseconds kIndefinitePause = std::chrono::years(10);
constexpr SourceVersion kMinScriptFenceVersion{7, 0};
constexpr const char* kUnfencedScriptsCause =
    "scripts ignore min-replicas-to-write before version 7.0";
// INFO has this field only while both settings are nonzero.
constexpr const char* kGoodReplicasField = "min_slaves_good_slaves";

Result<int64_t> fetch_setting(SourceNode& node, const char* name) {
  SLOTKV_ASSIGN_OR_RETURN(const auto reply, node.run_checked_command({"CONFIG", "GET", name}));
  if (const std::optional<int64_t> value = parse_int64(reply.get_field(name).text)) {
    return *value;
  }
  return make_error("CONFIG GET does not return {}", name);
}

int64_t get_unfenced_value(int64_t value) {
  return value % (value >= kTokenOffset ? kTokenFactor : kFenceOffset);
}

Status set_fence_offset(SourceNode& node, int64_t offset) {
  for (const char* name : kFenceSettings) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, name));
    const bool keeps_token = offset != 0 && value >= kTokenOffset;
    SLOTKV_RETURN_IF_ERROR(node.run_checked_command(
        {"CONFIG", "SET", name,
         std::to_string(keeps_token ? value : get_unfenced_value(value) + offset)}));
  }
  return {};
}

size_t count_fenced_settings(SourceNode& node) {
  return std::ranges::count_if(kFenceSettings, [&](const char* name) {
    const Result<int64_t> value = fetch_setting(node, name);
    return value && *value >= kFenceOffset;
  });
}

// Returns the cause of a failure, or an empty text.
std::string rewrite_configuration(SourceNode& node) {
  const Result<client::Reply> reply = node.run_checked_command({"CONFIG", "REWRITE"});
  return reply ? "" : reply.get_error().message;
}

// The node examines the held commands again, and refuses those that the fence's settings cover.
Status restart_pause(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, node.get_connection());
  const std::vector<client::Command> transaction{
      {"MULTI"},
      {"CLIENT", "UNPAUSE"},
      {"CLIENT", "PAUSE", std::to_string(kIndefinitePause.count()), "WRITE"},
      {"EXEC"}};
  SLOTKV_RETURN_IF_ERROR(connection->run_pipeline(transaction));
  return {};
}

using ClientFields = std::map<std::string, std::string>;  // A line of CLIENT LIST.

Status disconnect_clients(SourceNode& node, bool (*is_selected)(ClientFields&)) {
  SLOTKV_ASSIGN_OR_RETURN(const auto clients, node.run_checked_command({"CLIENT", "LIST"}));
  std::istringstream lines(clients.text);
  for (std::string line; std::getline(lines, line);) {
    if (ClientFields fields = parse_named_values(line, ' '); is_selected(fields)) {
      SLOTKV_RETURN_IF_ERROR(node.run_checked_command({"CLIENT", "KILL", "ID", fields["id"]}));
    }
  }
  return {};
}

bool is_client_blocked(ClientFields& fields) {
  return fields["flags"].find('b') != std::string::npos &&
         fields["flags"].find('M') == std::string::npos;
}

bool has_command_prefix(ClientFields& fields, std::initializer_list<const char*> prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](const char* prefix) { return fields["cmd"].starts_with(prefix); });
}

// A write that a pause has held since the cut-over must not run when the pause ends: its client may
// have repeated it on the target. CLIENT LIST gives such a client the flag of a blocking command.
// Nor may the unread writes of a mirror, which would also restore the fence.
Status disconnect_held_clients(SourceNode& node) {
  return disconnect_clients(node, [](ClientFields& fields) {
    return fields["name"].starts_with(kMirrorClientPrefix) ||
           (is_client_blocked(fields) &&
            !has_command_prefix(fields, {"bl", "br", "bz", "xread", "wait"}));
  });
}

// `value` is that of the fence's first setting. A mirror checks the token before it sends a batch,
// so its connections must be closed once the token is gone, and before other writers are admitted.
Status end_mirror_ownership(SourceNode& node, int64_t value, bool may_have_mirror) {
  if (const Status status = delete_fence_marker(node); !status) {
    return make_error("cannot delete the function library {}, so the fence stays: {}",
                      kFenceMarkerName, status.get_error().message);
  }
  if (may_have_mirror) {
    SLOTKV_RETURN_IF_ERROR(
        node.run_checked_command({"CONFIG", "SET", kFenceSettings.front(),
                                  std::to_string(get_unfenced_value(value) + kFenceOffset)}));
    SLOTKV_RETURN_IF_ERROR(disconnect_held_clients(node));
  }
  return {};
}

}  // namespace

Result<std::string> predict_volatility_cause(SourceNode& node, bool may_rewrite) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node.fetch_version());
  if (version < kMinScriptFenceVersion) {
    return std::string(kUnfencedScriptsCause);
  }
  if (const Result<int64_t> value = fetch_setting(node, kFenceSettings.front()); !value) {
    return value.get_error().message;
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO", "server"}));
  if (client::find_info_field(info.text, "config_file").value_or("").empty()) {
    return std::string("it has no configuration file");
  }
  // The invalid value changes nothing, and the node checks permissions first.
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          node.run_command({"CONFIG", "SET", kFenceSettings.front(), "invalid"}));
  if (reply.has_error_code("NOPERM")) {
    return sanitize_text(reply.text);
  }
  return may_rewrite ? rewrite_configuration(node) : "";
}

Status disconnect_blocked_writers(SourceNode& node) {
  return disconnect_clients(node, [](ClientFields& fields) {
    return is_client_blocked(fields) &&
           has_command_prefix(fields, {"bl", "br", "bz", "xreadgroup"});
  });
}

Result<NodeFence> fence_node(SourceNode& node, bool may_hold_pause) {
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node.fetch_version());
  const bool fences_scripts = version >= kMinScriptFenceVersion;
  const Status status = set_fence_offset(node, kFenceOffset);
  const Status revocation =
      status && !fences_scripts && may_hold_pause ? revoke_script_permissions(node) : Status{};
  const std::string cause = status ? rewrite_configuration(node) : status.get_error().message;
  if (const Status disconnection = status ? disconnect_blocked_writers(node) : Status{};
      !disconnection) {
    print_warning("blocked clients may stay on {}: {}", format_endpoint(node.get_endpoint()),
                  disconnection.get_error().message);
  }
  if (status && fences_scripts) {
    return NodeFence{.volatility_cause = cause};
  }
  const NodeFence fence{.holds_pause = true,
                        .volatility_cause = status ? kUnfencedScriptsCause : cause};
  if (!may_hold_pause) {
    return Error{fence.volatility_cause};
  }
  if (!status || !revocation) {
    print_warning("a failover of {} also ends its fence, which is only a pause: {}",
                  format_endpoint(node.get_endpoint()),
                  status ? revocation.get_error().message : cause);
  }
  SLOTKV_RETURN_IF_ERROR(node.pause_writes(kIndefinitePause));
  SLOTKV_RETURN_IF_ERROR(status ? restart_pause(node) : Status{});
  return fence;
}

Result<bool> fetch_fence_state(SourceNode& node) {
  for (const char* name : kFenceSettings) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, name));
    if (value < kFenceOffset) {
      return false;
    }
  }
  return true;
}

Status store_fence_token(SourceNode& node, int64_t token) {
  const char* const name = kFenceSettings.front();
  SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, name));
  const int64_t unfenced_value = get_unfenced_value(value);
  if (unfenced_value >= kTokenFactor) {
    return make_error("{} is {} without the fence, but a mirror needs a value below {}", name,
                      unfenced_value, kTokenFactor);
  }
  SLOTKV_RETURN_IF_ERROR(node.run_checked_command(
      {"CONFIG", "SET", name,
       std::to_string(kTokenOffset + token * kTokenFactor + unfenced_value)}));
  if (const std::string cause = rewrite_configuration(node); !cause.empty()) {
    print_warning("a restart of {} ends its fence: {}", format_endpoint(node.get_endpoint()),
                  cause);
  }
  return {};
}

int64_t decode_fence_token(int64_t value) {
  return value >= kTokenOffset ? (value - kTokenOffset) / kTokenFactor : 0;
}

Result<int64_t> fetch_fence_token(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t value, fetch_setting(node, kFenceSettings.front()));
  return decode_fence_token(value);
}

bool is_node_fenced(SourceNode& node) {
  const Result<bool> is_fenced = fetch_fence_state(node);
  return is_fenced && *is_fenced;
}

Status unfence_node(SourceNode& node, bool may_have_mirror) {
  const std::string address = format_endpoint(node.get_endpoint());
  if (const Status status = disconnect_held_clients(node); !status) {
    print_warning("{} may run writes that its pause has held: {}", address,
                  status.get_error().message);
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node.run_checked_command({"INFO"}));
  // A node that forbids CONFIG, and was therefore only paused, needs no access to the settings.
  const Result<int64_t> readable_value = client::find_info_field(info.text, kGoodReplicasField)
                                             ? fetch_setting(node, kFenceSettings.front())
                                             : Result<int64_t>(0);
  if (!readable_value) {
    print_warning("{} may still be fenced by {}: {}", address, kFenceSettings.front(),
                  readable_value.get_error().message);
  } else if (count_fenced_settings(node) > 0) {
    SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node.fetch_version());
    if (const Status status =
            version < kMinScriptFenceVersion ? restore_script_permissions(node) : Status{};
        !status) {
      print_warning("the users of {} may still lack EVAL and EVALSHA: {}", address,
                    status.get_error().message);
    }
    if (decode_fence_token(*readable_value) != 0) {
      SLOTKV_RETURN_IF_ERROR(end_mirror_ownership(node, *readable_value, may_have_mirror));
    }
    SLOTKV_RETURN_IF_ERROR(set_fence_offset(node, 0));
    if (const std::string cause = rewrite_configuration(node);
        !cause.empty() && !client::find_info_field(info.text, "config_file").value_or("").empty()) {
      print_warning("the configuration file of {} may still have the fence: {}", address, cause);
    }
  }
  SLOTKV_RETURN_IF_ERROR(node.resume_writes());
  // A server that was unfenced as a replica can have a marker, which no mirror accepts any more.
  std::ignore = delete_fence_marker(node);
  return {};
}

Status check_real_replica_count(SourceNode& node, std::string_view info) {
  const int64_t good_count =
      parse_int64(client::find_info_field(info, kGoodReplicasField).value_or("")).value_or(0);
  if (good_count == 0) {
    return {};
  }
  // If the node forbids CONFIG, this assumes the lowest requirement and the default lag.
  const Result<int64_t> setting = fetch_setting(node, kFenceSettings.front());
  const Result<int64_t> max_lag_seconds = fetch_setting(node, kFenceSettings.back());
  const int64_t required_count = setting ? *setting : 1;
  const int64_t real_count = count_good_replicas(info, max_lag_seconds ? *max_lag_seconds : 10);
  if (real_count < required_count && required_count <= good_count) {
    return make_error(
        "the source has {} good replicas and min-replicas-to-write {}, so it accepts writes only "
        "because it counts this import as a replica. Repair its replicas, or lower that setting",
        real_count, required_count);
  }
  return {};
}

}  // namespace slotkv::cli

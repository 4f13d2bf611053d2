// The subcommands of CONFIG. They affect one node, until it restarts.

#include <algorithm>
#include <array>
#include <map>

#include "commands/argument_parsing.h"
#include "commands/command_families.h"
#include "commands/server/server_flags.h"
#include "commands/server_context.h"
#include "config/settings_table.h"
#include "metrics/load_profile.h"
#include "util/glob.h"

namespace slotkv {
namespace {

struct FixedSetting {
  std::string_view name;
  std::string_view value;
};

// Valkey settings that tools query, with the values that describe this server.
constexpr auto kFixedSettings = std::to_array<FixedSetting>({
    {"appendonly", "yes"},
    {"cluster-databases", "1"},
    {"cluster-enabled", "yes"},
    {"cluster-require-full-coverage", "no"},
    {"databases", "1"},
    {"maxmemory-policy", "noeviction"},
    {"save", ""},
});

// CONFIG GET pattern [pattern ...]
void execute_get(ServerContext& context, ReplyWriter& reply) {
  std::map<std::string_view, std::string> values;
  for (const std::string_view argument : context.arguments.subspan(2)) {
    SLOTKV_REPLY_IF_ERROR(parse_pattern(argument), reply);
    const std::string pattern = to_lower_case(argument);
    const size_t setting_count = get_settings_table().size();
    context.work_limiter->add_steps(setting_count, setting_count * pattern.size());
    for (const SettingSpec& setting : get_settings_table()) {
      if (matches_glob(pattern, setting.name) && !values.contains(setting.name)) {
        values.emplace(setting.name, setting.format_value(context.node.settings));
      }
    }
    for (const FixedSetting& setting : kFixedSettings) {
      if (matches_glob(pattern, setting.name)) {
        values.try_emplace(setting.name, setting.value);
      }
    }
  }
  reply.write_map_header(values.size());
  for (const auto& [name, value] : values) {
    reply.write_bulk_string(name);
    reply.write_bulk_string(value);
  }
}

Error make_setting_error(std::string_view name, std::string_view reason) {
  return make_error("ERR CONFIG SET failed (possibly related to argument '{}') - {}", name, reason);
}

Result<const SettingSpec*> find_mutable_setting(std::string_view name) {
  const SettingSpec* setting = find_setting(name);
  if (setting == nullptr &&
      std::ranges::count(kFixedSettings, to_lower_case(name), &FixedSetting::name) == 0) {
    return make_error("ERR Unknown option or number of arguments for CONFIG SET - '{}'",
                      sanitize_text(name));
  }
  if (setting == nullptr || setting->mutability == Mutability::kStartup) {
    return make_setting_error(name, "can't set immutable config");
  }
  if (const Status status = check_node_may_assign(*setting); !status) {
    return make_setting_error(name, status.get_error().message);
  }
  return setting;
}

// Returns `settings` after the assignments in `pairs`, which alternates names and values.
Result<NodeSettings> assign_settings(NodeSettings settings, Arguments pairs) {
  std::vector<const SettingSpec*> assigned_settings;
  for (size_t index = 0; index < pairs.size(); index += 2) {
    SLOTKV_ASSIGN_OR_RETURN(const SettingSpec* setting, find_mutable_setting(pairs[index]));
    if (std::ranges::count(assigned_settings, setting) != 0) {
      return make_setting_error(pairs[index], "duplicate parameter");
    }
    assigned_settings.push_back(setting);
    if (const Status status = setting->assign_value(settings, pairs[index + 1]); !status) {
      return make_setting_error(setting->name, status.get_error().message);
    }
  }
  if (const Status status = validate_settings(settings); !status) {
    return make_error("ERR CONFIG SET failed - {}", status.get_error().message);
  }
  return settings;
}

// CONFIG SET name value [name value ...]. Changes all of the settings or none.
void execute_set(ServerContext& context, ReplyWriter& reply) {
  if (context.arguments.size() % 2 != 0) {
    return reply.write_error(kSyntaxError);
  }
  NodeSettings& settings = context.node.settings;
  SLOTKV_ASSIGN_OR_REPLY(settings, assign_settings(settings, context.arguments.subspan(2)), reply);
  reply.write_ok();
}

// CONFIG RESETSTAT
void execute_resetstat(ServerContext& context, ReplyWriter& reply) {
  NodeStatistics& statistics = context.node.statistics;
  NodeStatistics cleared{.start_time = statistics.start_time, .run_id = statistics.run_id};
  cleared.commands.resize(statistics.commands.size());
  cleared.call_count_samples.fill({context.node.now.monotonic});
  // A copy, not a move, so that references to this command's own counters stay valid.
  cleared.script_flush_sequence = statistics.script_flush_sequence;
  statistics = cleared;
  context.node.load_profile->clear_slot_costs();
  reply.write_ok();
}

// Tools made for Valkey send passwords with CONFIG SET.
constexpr CommandFlags kSetFlags{
    .is_admin = true, .forbids_transaction = true, .has_secret_arguments = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"config|get", -3, execute_get, {}, kAdminQuery, "Returns the settings that match patterns."},
    {"config|resetstat", 2, execute_resetstat, {}, kAdminAction, "Clears the node's counters."},
    {"config|set", -4, execute_set, {}, kSetFlags, "Changes settings until the node restarts."},
});

}  // namespace

std::span<const CommandSpec> get_config_commands() { return kCommands; }

}  // namespace slotkv

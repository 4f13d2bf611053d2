// The CLUSTER subcommands behind `slotkv config`.

#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/cluster/cluster_settings.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/scripts/script_support.h"
#include "commands/server/server_flags.h"
#include "config/settings_table.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "util/features.h"
#include "util/mirror_names.h"

namespace slotkv {
namespace {

enum class SettingChange : uint8_t { kSet, kUnset };

Result<const SettingSpec*> find_cluster_setting(std::string_view name) {
  const SettingSpec* setting = find_setting(name);
  if (setting == nullptr) {
    return make_error("ERR unknown setting '{}'", sanitize_text(name));
  }
  if (setting->mutability == Mutability::kStartup) {
    return make_error("ERR {} is read only at startup; change each node's flag or file",
                      setting->name);
  }
  if (!setting->can_be_cluster_setting()) {
    return make_error("ERR {} is specific to each node; use its flag, its file or CONFIG SET",
                      setting->name);
  }
  return setting;
}

// Returns `text` in the format of CONFIG GET.
Result<std::string> normalize_value(const SettingSpec& setting, std::string_view text) {
  NodeSettings settings;
  if (const Status status = setting.assign_value(settings, text); !status) {
    return make_error("ERR {}: {}", setting.name, status.get_error().message);
  }
  return setting.format_value(settings);
}

Status check_zone_has_member(const ClusterMap& map, std::string_view zone) {
  if (!zone.empty() && std::ranges::count(map.list_members(), zone, &NodeRecord::get_zone) == 0) {
    return make_error("ERR primary-zone: no member has availability-zone '{}'", zone);
  }
  return {};
}

// A mirror's claim ends with the fence, so that it cannot overwrite the writes that follow.
Status update_mirror_owner(std::vector<CatalogEntry>& entries, FormatVersion format_version) {
  const auto has_entry = [&](std::string_view name) {
    return std::ranges::count(entries, name, &CatalogEntry::get_name) > 0;
  };
  if (has_entry(kMirrorOwnerSetting)) {
    return kMirrorOwnersFeature.check_enabled(format_version);
  }
  const auto fence = std::ranges::find(entries, "read-only", &CatalogEntry::get_name);
  if (fence != entries.end() && get_setting_value(*fence) != "yes" &&
      kMirrorOwnersFeature.is_enabled(format_version)) {
    entries.push_back(make_setting_entry(kMirrorOwnerSetting, std::nullopt));
    if (!has_entry(kMirrorIncompleteSetting)) {
      entries.push_back(make_setting_entry(kMirrorIncompleteSetting, std::nullopt));
    }
  }
  return {};
}

Result<std::vector<CatalogEntry>> parse_entries(OptionReader& options, SettingChange change,
                                                const NodeServices& node) {
  std::vector<CatalogEntry> entries;
  while (options.has_more()) {
    SLOTKV_ASSIGN_OR_RETURN(const SettingSpec* setting,
                            find_cluster_setting(options.consume_argument()));
    if (std::ranges::count(entries, setting->name, &CatalogEntry::get_name) > 0) {
      return make_error("ERR {} is given twice", setting->name);
    }
    std::optional<std::string> value;
    if (change == SettingChange::kSet) {
      if (!options.has_more()) {
        return make_error("ERR {} has no value", setting->name);
      }
      SLOTKV_ASSIGN_OR_RETURN(value, normalize_value(*setting, options.consume_argument()));
      if (setting->name == "primary-zone") {
        SLOTKV_RETURN_IF_ERROR(check_zone_has_member(node.cluster_map, *value));
      }
    }
    entries.push_back(make_setting_entry(setting->name, value));
  }
  if (const Status status = node.cluster_settings->check_entries(entries); !status) {
    return make_error("ERR {}", status.get_error().message);
  }
  return entries;
}

// CLUSTER SETCONFIG [DRYRUN] name value [name value ...]
// CLUSTER UNSETCONFIG [DRYRUN] name [name ...]
// Both need a primary, except with DRYRUN, which only validates the change for this node.
template <SettingChange kChange>
Status execute_change(ScriptContext& context, ReplyWriter& reply) {
  if (!context.session.catalog_change) {
    OptionReader options(context.arguments, 2);
    const bool is_dry_run = options.consume_keyword("dryrun", 1);
    SLOTKV_ASSIGN_OR_RETURN(auto entries, parse_entries(options, kChange, context.node));
    if (is_dry_run) {
      reply.write_ok();
      return {};
    }
    if (!context.host.admit_writes(/*grows_memory=*/false)) {
      return {};
    }
    SLOTKV_RETURN_IF_ERROR(update_mirror_owner(entries, context.node.log.get_format_version()));
    start_catalog_change({.entries = std::move(entries)}, context);
  }
  if (const std::shared_ptr<CatalogChange> change = await_catalog_change(context)) {
    SLOTKV_RETURN_IF_ERROR(check_change_stored(*change));
    reply.write_ok();
  }
  return {};
}

// CLUSTER GETCONFIG. Answers in every role, so it may be out of date. An unset value is null.
void execute_getconfig(ServerContext& context, ReplyWriter& reply) {
  const ClusterSettings::EntryMap& entries = context.node.cluster_settings->get_entries();
  reply.write_array_header(entries.size());
  for (const auto& [name, entry] : entries) {
    reply.write_map_header(3);
    write_field(reply, "name", name);
    write_field(reply, "sequence", entry.version.sequence);
    reply.write_bulk_string("value");
    reply.write_optional_string(get_setting_value(entry));
  }
}

// An operator may try to set a password, as with Valkey's requirepass.
constexpr CommandFlags kChangeFlags{.is_admin = true,
                                    .forbids_transaction = true,
                                    .changes_catalog = true,
                                    .has_secret_arguments = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|getconfig", 2, execute_getconfig, {}, kAdminQuery,
     "Returns the cluster settings that this node has received."},
    {"cluster|setconfig", -4, execute_change<SettingChange::kSet>, {}, kChangeFlags,
     "Stores settings for all nodes."},
    {"cluster|unsetconfig", -3, execute_change<SettingChange::kUnset>, {}, kChangeFlags,
     "Returns settings to each node's startup values."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_settings_commands() { return kCommands; }

}  // namespace slotkv

#include "commands/cluster/cluster_settings.h"

#include "config/settings_table.h"
#include "util/log.h"

namespace slotkv {
namespace {

// Precedes the value in CatalogEntry::source, to distinguish an empty value from none.
constexpr std::string_view kValueMarker = "=";

}  // namespace

CatalogEntry make_setting_entry(std::string_view name, std::optional<std::string_view> value) {
  return {.key = std::string(kSettingKeyPrefix).append(name),
          .source = value ? std::string(kValueMarker).append(*value) : ""};
}

std::optional<std::string_view> get_setting_value(const CatalogEntry& entry) {
  if (entry.source.empty()) {
    return std::nullopt;
  }
  return std::string_view(entry.source).substr(kValueMarker.size());
}

std::vector<CatalogEntry> list_setting_entries(const ScriptCatalog& catalog) {
  std::vector<CatalogEntry> entries;
  const ScriptCatalog::ItemMap& items = catalog.get_items();
  for (auto item = items.lower_bound(kSettingKeyPrefix);
       item != items.end() && item->first.starts_with(kSettingKeyPrefix); ++item) {
    entries.push_back(item->second.entry);
  }
  return entries;
}

bool is_cluster_read_only(const ScriptCatalog& catalog) {
  const ScriptCatalog::Item* item = catalog.find_item(kSettingKeyPrefix, "read-only");
  return item != nullptr && get_setting_value(item->entry) == "yes";
}

ClusterSettings::ClusterSettings(NodeSettings& settings)
    : settings_(settings), startup_settings_(settings) {}

void ClusterSettings::merge_entries(const std::vector<CatalogEntry>& entries) {
  EntryMap merged_entries = entries_;
  for (const CatalogEntry& entry : entries) {
    CatalogEntry& merged_entry = merged_entries[std::string(entry.get_name())];
    if (merged_entry.version <= entry.version) {
      merged_entry = entry;
    }
  }
  update_entries(std::move(merged_entries));
}

void ClusterSettings::replace_entries(const std::vector<CatalogEntry>& entries) {
  EntryMap new_entries;
  for (const CatalogEntry& entry : entries) {
    new_entries.emplace(entry.get_name(), entry);
  }
  update_entries(std::move(new_entries));
}

Status ClusterSettings::check_entries(const std::vector<CatalogEntry>& entries) const {
  SLOTKV_RETURN_IF_ERROR(compute_settings(entries));
  return {};
}

void ClusterSettings::update_entries(EntryMap entries) {
  std::set<std::string> changed_names;
  for (const auto& [name, entry] : entries) {
    if (const auto previous = entries_.extract(name);
        !previous || previous.mapped().version != entry.version) {
      changed_names.insert(name);
    }
  }
  for (const auto& [name, removed_entry] : std::exchange(entries_, std::move(entries))) {
    changed_names.insert(name);
  }
  if (changed_names.empty()) {
    return;
  }
  changed_names.merge(std::exchange(rejected_names_, {}));
  std::vector<CatalogEntry> changes;
  for (const std::string& name : changed_names) {
    const auto entry = entries_.find(name);
    changes.push_back(entry != entries_.end() ? entry->second
                                              : make_setting_entry(name, std::nullopt));
  }
  if (Result<NodeSettings> settings = compute_settings(changes)) {
    settings_ = *std::move(settings);
    changes.clear();
  }
  // One conflict must not block the other changes.
  for (const CatalogEntry& change : changes) {
    if (Result<NodeSettings> settings = compute_settings({change})) {
      settings_ = *std::move(settings);
    } else {
      log_warning("cannot apply the cluster setting {}: {}", change.get_name(),
                  settings.get_error().message);
      rejected_names_.emplace(change.get_name());
    }
  }
  const auto memory_entry = entries_.find("maxmemory");
  has_memory_limit_ = memory_entry != entries_.end() && get_setting_value(memory_entry->second) &&
                      !settings_.ignores_cluster_settings;
}

Result<NodeSettings> ClusterSettings::compute_settings(
    const std::vector<CatalogEntry>& changes) const {
  NodeSettings settings = settings_;
  for (const CatalogEntry& change : changes) {
    const SettingSpec* setting = find_setting(change.get_name());
    if (setting == nullptr || !setting->can_be_cluster_setting()) {
      return make_error("'{}' is not a cluster setting", sanitize_text(change.get_name()));
    }
    if (settings.ignores_cluster_settings && setting->mutability != Mutability::kClusterOnly) {
      continue;
    }
    if (const std::optional<std::string_view> value = get_setting_value(change)) {
      SLOTKV_RETURN_IF_ERROR(setting->assign_value(settings, *value));
    } else {
      copy_setting(*setting, startup_settings_, settings);
    }
  }
  SLOTKV_RETURN_IF_ERROR(validate_settings(settings));
  return settings;
}

}  // namespace slotkv

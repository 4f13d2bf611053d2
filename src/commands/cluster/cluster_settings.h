#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "commands/scripts/script_catalog.h"
#include "config/node_settings.h"

namespace slotkv {

// Returns the catalog entry that sets `name` to `value`, or unsets it.
CatalogEntry make_setting_entry(std::string_view name, std::optional<std::string_view> value);
std::optional<std::string_view> get_setting_value(const CatalogEntry& entry);
std::vector<CatalogEntry> list_setting_entries(const ScriptCatalog& catalog);
bool is_cluster_read_only(const ScriptCatalog& catalog);

// Applies the setting entries of the catalog to a node. Each version of an entry is assigned once,
// so it overrides the flags and every earlier CONFIG SET. See journal/cluster-settings.md.
class ClusterSettings {
 public:
  using EntryMap = std::map<std::string, CatalogEntry, std::less<>>;  // By the setting's name.

  explicit ClusterSettings(NodeSettings& settings);

  // Adopts the `entries` that are newer than the present ones.
  void merge_entries(const std::vector<CatalogEntry>& entries);
  // Also reverts to older `entries`, and to the startup value of each setting that has none.
  void replace_entries(const std::vector<CatalogEntry>& entries);
  // Fails if the node's settings would be invalid with `entries`.
  Status check_entries(const std::vector<CatalogEntry>& entries) const;

  const EntryMap& get_entries() const { return entries_; }
  // Whether maxmemory is a cluster setting.
  bool has_memory_limit() const { return has_memory_limit_; }

 private:
  void update_entries(EntryMap entries);
  Result<NodeSettings> compute_settings(const std::vector<CatalogEntry>& changes) const;

  NodeSettings& settings_;
  NodeSettings startup_settings_;
  EntryMap entries_;
  // They conflict with this node's other settings, and are retried at the next change.
  std::set<std::string> rejected_names_;
  bool has_memory_limit_ = false;
};

}  // namespace slotkv

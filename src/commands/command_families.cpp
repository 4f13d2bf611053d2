#include "commands/command_families.h"

namespace slotkv {

std::vector<CommandSpec> collect_family_commands() {
  // clang-format off
  const std::initializer_list<std::span<const CommandSpec>> families = {
      // data/
      get_string_commands(),
      get_string_assignment_commands(),
      get_counter_commands(),
      get_subsequence_commands(),
      get_hash_commands(),
      get_list_commands(),
      get_set_commands(),
      get_sorted_set_commands(),
      get_sorted_set_range_commands(),
      get_set_algebra_commands(),
      get_sorted_set_algebra_commands(),
      get_key_commands(),
      get_expiry_commands(),
      get_keyspace_commands(),
      get_assertion_commands(),

      // server/
      get_connection_commands(),
      get_client_commands(),
      get_introspection_commands(),
      get_config_commands(),
      get_info_commands(),
      get_replication_commands(),

      // cluster/
      get_cluster_admin_commands(),
      get_cluster_discovery_commands(),
      get_cluster_inspection_commands(),
      get_cluster_legacy_commands(),
      get_cluster_scan_commands(),
      get_slot_stats_commands(),

      // transfer/
      get_import_commands(),
      get_migration_commands(),

      // Transactions.
      get_transaction_commands(),
  };
  // clang-format on
  std::vector<CommandSpec> rows;
  for (const std::span<const CommandSpec> family : families) {
    rows.insert(rows.end(), family.begin(), family.end());
  }
  return rows;
}

}  // namespace slotkv

#include "commands/command_families.h"

namespace slotkv {

std::vector<CommandSpec> collect_family_commands() {
  struct Family {
    std::string_view group;  // As Valkey names it.
    std::span<const CommandSpec> rows;
  };
  const std::initializer_list<Family> families = {
      // data/
      {"string", get_string_commands()},
      {"string", get_string_assignment_commands()},
      {"string", get_counter_commands()},
      {"string", get_subsequence_commands()},
      {"bitmap", get_bitmap_commands()},
      {"bitmap", get_bit_field_commands()},
      {"hyperloglog", get_hyperloglog_commands()},
      {"hash", get_hash_commands()},
      {"hash", get_field_expiry_commands()},
      {"list", get_list_commands()},
      {"set", get_set_commands()},
      {"sorted-set", get_sorted_set_commands()},
      {"sorted-set", get_sorted_set_range_commands()},
      {"set", get_set_algebra_commands()},
      {"sorted-set", get_sorted_set_algebra_commands()},
      {"geo", get_geo_commands()},
      {"geo", get_geo_search_commands()},
      {"stream", get_stream_commands()},
      {"stream", get_stream_read_commands()},
      {"stream", get_stream_group_commands()},
      {"stream", get_stream_pending_commands()},
      {"stream", get_stream_info_commands()},
      {"generic", get_key_commands()},
      {"generic", get_expiry_commands()},
      {"generic", get_keyspace_commands()},
      {"generic", get_serialization_commands()},
      {"generic", get_sort_commands()},
      {"generic", get_object_commands()},
      {"transactions", get_assertion_commands()},

      // server/
      {"connection", get_connection_commands()},
      {"connection", get_client_commands()},
      {"connection", get_pause_commands()},
      {"connection", get_tracking_commands()},
      {"server", get_acl_commands()},
      {"server", get_latency_commands()},
      {"server", get_hot_key_commands()},
      {"server", get_introspection_commands()},
      {"server", get_config_commands()},
      {"server", get_info_commands()},
      {"server", get_replication_commands()},
      {"server", get_backup_commands()},
      {"pubsub", get_pubsub_commands()},

      // cluster/
      {"cluster", get_cluster_admin_commands()},
      {"cluster", get_cluster_discovery_commands()},
      {"cluster", get_cluster_inspection_commands()},
      {"cluster", get_cluster_legacy_commands()},
      {"cluster", get_cluster_maintenance_commands()},
      {"cluster", get_cluster_recovery_commands()},
      {"cluster", get_cluster_scan_commands()},
      {"cluster", get_cluster_settings_commands()},
      {"cluster", get_slot_stats_commands()},
      {"cluster", get_transaction_report_commands()},

      // transfer/
      {"cluster", get_import_commands()},
      {"cluster", get_mirror_commands()},
      {"cluster", get_migration_commands()},

      // scripting/
      {"scripting", get_script_commands()},
      {"scripting", get_function_commands()},

      // Transactions.
      {"transactions", get_transaction_commands()},
  };
  std::vector<CommandSpec> rows;
  for (const Family& family : families) {
    for (const CommandSpec& row : family.rows) {
      rows.emplace_back(row).group = family.group;
    }
  }
  return rows;
}

}  // namespace slotkv

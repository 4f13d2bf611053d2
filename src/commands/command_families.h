#pragma once

#include <span>
#include <vector>

#include "commands/command_spec.h"

namespace slotkv {

// Returns the rows of all families.
std::vector<CommandSpec> collect_family_commands();

// A family is one source file that ends with its rows. To add one, declare its function here and
// list it in command_families.cpp.

// data/
std::span<const CommandSpec> get_string_commands();
std::span<const CommandSpec> get_string_assignment_commands();
std::span<const CommandSpec> get_counter_commands();
std::span<const CommandSpec> get_subsequence_commands();
std::span<const CommandSpec> get_bitmap_commands();
std::span<const CommandSpec> get_bit_field_commands();
std::span<const CommandSpec> get_hyperloglog_commands();
std::span<const CommandSpec> get_hash_commands();
std::span<const CommandSpec> get_field_expiry_commands();
std::span<const CommandSpec> get_list_commands();
std::span<const CommandSpec> get_set_commands();
std::span<const CommandSpec> get_sorted_set_commands();
std::span<const CommandSpec> get_sorted_set_range_commands();
std::span<const CommandSpec> get_set_algebra_commands();
std::span<const CommandSpec> get_sorted_set_algebra_commands();
std::span<const CommandSpec> get_geo_commands();
std::span<const CommandSpec> get_geo_search_commands();
std::span<const CommandSpec> get_stream_commands();
std::span<const CommandSpec> get_stream_read_commands();
std::span<const CommandSpec> get_stream_group_commands();
std::span<const CommandSpec> get_stream_pending_commands();
std::span<const CommandSpec> get_stream_info_commands();
std::span<const CommandSpec> get_key_commands();
std::span<const CommandSpec> get_expiry_commands();
std::span<const CommandSpec> get_keyspace_commands();
std::span<const CommandSpec> get_serialization_commands();
std::span<const CommandSpec> get_sort_commands();
std::span<const CommandSpec> get_object_commands();
std::span<const CommandSpec> get_assertion_commands();

// server/
std::span<const CommandSpec> get_connection_commands();
std::span<const CommandSpec> get_client_commands();
std::span<const CommandSpec> get_pause_commands();
std::span<const CommandSpec> get_acl_commands();
std::span<const CommandSpec> get_latency_commands();
std::span<const CommandSpec> get_hot_key_commands();
std::span<const CommandSpec> get_introspection_commands();
std::span<const CommandSpec> get_config_commands();
std::span<const CommandSpec> get_info_commands();
std::span<const CommandSpec> get_replication_commands();
std::span<const CommandSpec> get_backup_commands();
std::span<const CommandSpec> get_pubsub_commands();
std::span<const CommandSpec> get_tracking_commands();

// cluster/
std::span<const CommandSpec> get_cluster_admin_commands();
std::span<const CommandSpec> get_cluster_discovery_commands();
std::span<const CommandSpec> get_cluster_inspection_commands();
std::span<const CommandSpec> get_cluster_legacy_commands();
std::span<const CommandSpec> get_cluster_maintenance_commands();
std::span<const CommandSpec> get_cluster_recovery_commands();
std::span<const CommandSpec> get_cluster_scan_commands();
std::span<const CommandSpec> get_cluster_settings_commands();
std::span<const CommandSpec> get_slot_stats_commands();
std::span<const CommandSpec> get_transaction_report_commands();

// transfer/
std::span<const CommandSpec> get_import_commands();
std::span<const CommandSpec> get_migration_commands();
std::span<const CommandSpec> get_mirror_commands();

// scripting/
std::span<const CommandSpec> get_script_commands();
std::span<const CommandSpec> get_function_commands();

// Transactions.
std::span<const CommandSpec> get_transaction_commands();

}  // namespace slotkv

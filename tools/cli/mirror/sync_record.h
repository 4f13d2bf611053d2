#pragma once

// A standalone server keeps no address of a replica that has left, but counts its synchronization.
// A mirror assigns each synchronization to a replication link that it sees, and fences that
// replica. Any other may have been that of a server that was promoted since.

#include <string>
#include <vector>

namespace slotkv::cli {

// The field order is the disk format.
struct SyncRecord {
  std::string run_id;         // Of the primary.
  int64_t total_count = 0;    // Includes those of imports, so only a reset lowers it.
  int64_t replica_count = 0;  // See count_replica_synchronizations.
  int64_t unassigned_count = 0;
  std::vector<std::string> assigned_client_ids;  // Of the connected links.

  // `info` is a reply to INFO with commandstats, and `links` that to a later CLIENT LIST TYPE
  // replica.
  void update_counts(std::string_view info, const std::string& links);
};

}  // namespace slotkv::cli

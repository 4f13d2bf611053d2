#pragma once

// A standalone server keeps no address of a replica that has left, but counts its synchronization.
// A mirror assigns each synchronization to the replication link of a replica that it has fenced.
// Any other may have been that of a server that was promoted since.

#include <set>
#include <string>
#include <vector>

#include "util/endpoint.h"

namespace slotkv::cli {

// The field order of the structs is the disk format.
struct FullSyncCount {
  std::string run_id;
  int64_t count = 0;

  friend bool operator==(const FullSyncCount&, const FullSyncCount&) = default;
};

struct SyncRecord {
  std::string run_id;         // Of the primary.
  int64_t total_count = 0;    // Includes those of imports, so only a reset lowers it.
  int64_t replica_count = 0;  // See count_replica_synchronizations.
  int64_t unassigned_count = 0;
  std::vector<std::string> assigned_client_ids;  // Of the connected links.
  std::vector<FullSyncCount> full_sync_counts;   // Of the servers that can become the primary.

  // `info` is a reply to INFO with commandstats, and `links` that to a later CLIENT LIST TYPE
  // replica. With `ignores_closed_links`, no more synchronizations count than there are new links.
  void update_counts(std::string_view info, const std::string& links,
                     const std::set<Endpoint>& fenced_replicas, bool ignores_closed_links);
  // Returns the increase since the previous call for the server of `info`, or zero for the first.
  int64_t update_full_sync_count(std::string_view info);

  friend bool operator==(const SyncRecord&, const SyncRecord&) = default;
};

}  // namespace slotkv::cli

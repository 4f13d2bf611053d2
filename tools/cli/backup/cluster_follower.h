#pragma once

#include "cli/backup/backup_options.h"
#include "cli/cluster/cluster_client.h"
#include "wal/file_system.h"

namespace slotkv::cli {

// Keeps the archive in `directory` current, until a stop signal or an error of that directory.
Status follow_cluster(ClusterClient& cluster, FileSystem& directory, const BackupOptions& options);

}  // namespace slotkv::cli

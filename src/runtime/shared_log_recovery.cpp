#include "runtime/shared_log_recovery.h"

#include <thread>

#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr Duration kTimeout = 30s;
constexpr Duration kRetryInterval = 20ms;

using RecoveredPartition = Result<std::optional<SharedPartition>>;

// An agent that still runs can overwrite the files while they are read, but not without having
// advanced the marker for an earlier batch. A partition that is found is complete nevertheless.
RecoveredPartition read_partition(const std::string& agent_directory,
                                  const std::string& marker_directory, SharedPartitionId id) {
  SLOTKV_ASSIGN_OR_RETURN(const std::shared_ptr<FileSystem> file_system,
                          open_posix_directory(agent_directory, DirectoryAccess::kUnlocked));
  if (!file_system) {
    return {std::nullopt};
  }
  // An agent has no fixed address, so its directory identifies it.
  SLOTKV_ASSIGN_OR_RETURN(const std::string path, resolve_directory_path(agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<MarkerStore> marker_store,
                          open_marker_store(marker_directory, path, {.host = path}));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> old_marker, marker_store->read_marker());
  SLOTKV_ASSIGN_OR_RETURN(SharedLogContents contents, load_shared_log(*file_system, old_marker));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> new_marker, marker_store->read_marker());
  std::optional<SharedPartition> partition = contents.partitions.take_partition(id);
  if (!partition && new_marker != old_marker) {
    return make_error("an agent of an earlier release is writing it");
  }
  return partition;
}

}  // namespace

RecoveredPartition recover_shared_partition(const std::string& agent_directory,
                                            const std::string& marker_directory,
                                            SharedPartitionId id) {
  if (agent_directory.empty()) {
    return {std::nullopt};
  }
  for (const MonotonicTime deadline = read_monotonic_clock() + kTimeout;;
       std::this_thread::sleep_for(kRetryInterval)) {
    RecoveredPartition partition = read_partition(agent_directory, marker_directory, id);
    if (partition) {
      return partition;
    }
    if (read_monotonic_clock() >= deadline) {
      return make_error("its latest entries are in the shared log of {}: {}", agent_directory,
                        partition.get_error().message);
    }
  }
}

}  // namespace slotkv

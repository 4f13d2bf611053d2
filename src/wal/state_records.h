#pragma once

// The contents of the state files of a data directory and of a common log.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "wal/checkpoint_file.h"
#include "wal/disk_request.h"
#include "wal/segment_format.h"

namespace slotkv {

// Names the writes of one run of one node in a common log. Drawn at random.
using PartitionId = Identifier<struct PartitionIdTag>;
// Tells a data directory from an earlier or later one at the same path.
using DirectoryId = Identifier<struct DirectoryIdTag>;

// A node numbers its log writes from 0, across all its runs.
struct PartitionReference {
  PartitionId id;
  std::optional<uint64_t> end_write;  // Absent if no later run has loaded the partition.
};

// Entries that were exported from a common log. Each chunk has consecutive ones.
struct EntryFile {
  CheckpointReference reference;  // Its index is the highest one in the file.
  uint64_t byte_count = 0;
};

// The root of a data directory: the hard state, and where the checkpoint and the entries are.
struct DirectoryState {
  static constexpr FileKind kFileKind = kStateFile;
  static constexpr std::array kDependentKinds = {kCheckpointFile, kEntryFile, kLogStateFile,
                                                 kSegmentFile, kLegacySegmentFile};

  uint64_t generation = 0;  // Counts the writes of this record.
  uint64_t run_id = 0;      // Drawn at each start.
  // The run ID in the marker that verified this start, or 0. The marker keeps it if the process
  // dies between writing this record and updating the marker.
  uint64_t verified_run_id = 0;
  bool is_damaged = false;  // Preserves DiskTrust::kDamaged until the next hard state is written.
  HardState hard_state;

  std::optional<CheckpointReference> checkpoint;
  // The number of writes when the checkpoint was activated. A shorter log may contradict it.
  uint64_t checkpoint_write_count = 0;

  // Versions 1 to 3 have segments in each data directory. See CommonLogState for their meaning.
  LogCursor legacy_start;  // Its segment number is 0 if there are none.
  uint64_t legacy_inherited_batch_count = 0;
  static constexpr size_t kVersion1FieldCount = 9;
  SharedPartitionId legacy_partition_id;  // Unless it is 0, they continue in an agent's shared log.
  static constexpr size_t kVersion3FieldCount = 10;

  // The entries are those of these files, and then those of the writes from `first_write` on.
  std::vector<EntryFile> entry_files;
  uint64_t first_write = 0;
  std::vector<PartitionReference> partitions;  // Each continues where its predecessor ends.
  std::string log_path;      // Of the common log that has them, relative to this directory.
  DirectoryId directory_id;  // The ID of its first partition.
};

struct PartitionDescriptor {
  PartitionId id;
  uint64_t tag = 0;        // The short name that its records have.
  std::string owner_path;  // Of the node's data directory, relative to the log's.
  // No later batch has a record of it. Absent while the node may write.
  std::optional<uint64_t> end_batch_count;
  DirectoryId owner_id;
};

// The root of a common log.
struct CommonLogState {
  static constexpr FileKind kFileKind = kLogStateFile;
  static constexpr std::array kDependentKinds = {kSegmentFile};

  uint64_t generation = 0;
  uint64_t run_id = 0;
  LogCursor start;  // Its segment number is 0 until the first segment exists.
  // The batches that this run found at its start. They are synced, and all later ones have run_id.
  uint64_t inherited_batch_count = 0;
  uint64_t last_tag = 0;
  std::vector<PartitionDescriptor> partitions;
};

}  // namespace slotkv

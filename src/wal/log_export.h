#pragma once

#include <optional>
#include <vector>

#include "wal/common_log.h"

namespace slotkv {

// A copy of the end of a node's log to a new entry file.
struct LogExport {
  // All entry files at first, and then the last ones, which the new one replaces. Merging them
  // keeps their number logarithmic.
  std::vector<EntryFile> merged_files;
  std::vector<PartitionReference> partitions;
  uint64_t first_write = 0;
  uint64_t end_write = 0;

  uint64_t file_number = 0;
  uint32_t salt = 0;
  uint64_t activation_count = 0;  // A later activation of a checkpoint cancels the export.

  std::optional<EntryFile> file;  // The result.
};

// Sets `log_export.file`. Removes the file after a failure.
Status write_export_file(FileSystem& file_system, CommonLog& log, LogExport& log_export);
// Appends the writes of `log_export` to the log again, so that they no longer pin old segments. It
// needs no write to the node's directory. They must be all of its writes, until this returns.
Status relocate_writes(CommonLog& log, const LogExport& log_export);

}  // namespace slotkv

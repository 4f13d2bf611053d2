#pragma once

#include <cstdint>
#include <vector>

#include "wal/state_store.h"
#include "wal/stored_state.h"

namespace slotkv {

// The part of the log that one segment holds.
struct SegmentExtent {
  LogCursor start;
  LogIndex max_index;  // Replaced entries included.
};

// Where the log is on disk.
struct LogLayout {
  std::vector<SegmentExtent> extents;  // Never empty. The last one contains `end`.
  LogCursor end;
  LogIndex last_index;  // At least the checkpoint's index.
};

struct LoadedLog {
  LogLayout layout;
  uint64_t last_segment_salt = 0;
  LogPosition last_position;
};

// Passes the entries after the checkpoint of `state` to `loader`, and leaves them synced. The log
// ends before the first invalid batch. That is corruption if a later batch or `state` shows that
// the batch was synced, and otherwise a torn write.
Result<LoadedLog> load_log(FileSystem& file_system, const DirectoryState& state, bool reads_ahead,
                           StoredStateLoader& loader);

}  // namespace slotkv

#pragma once

#include <cstdint>
#include <vector>

#include "wal/file_system.h"
#include "wal/segment_format.h"

namespace slotkv {

struct ScanRequest {
  FileKind kind;
  // See CommonLogState.
  LogCursor start;
  uint64_t run_id = 0;
  uint64_t inherited_batch_count = 0;
  // What follows that many batches is not examined, so another process may be writing it.
  uint64_t max_batch_count = UINT64_MAX;
  bool reads_ahead = false;
};

class BatchVisitor {
 public:
  virtual ~BatchVisitor() = default;

  virtual bool is_body_intact(std::string_view body, const BatchHeader& header,
                              uint64_t previous_digest) = 0;
  // Follows each is_body_intact that returned true. The batch starts at `cursor`.
  virtual Status visit_batch(std::string_view body, const LogCursor& cursor) = 0;
};

struct ScannedLog {
  std::vector<LogCursor> segment_starts;  // Never empty. The last segment contains `end`.
  LogCursor end;
  uint64_t last_segment_salt = 0;
};

// Visits the batches of a log, and leaves them synced. The log ends before the first invalid batch.
// That is corruption if a later batch or `request` shows that the batch was synced, and otherwise a
// torn write.
Result<ScannedLog> scan_segments(FileSystem& file_system, const ScanRequest& request,
                                 BatchVisitor& visitor);

}  // namespace slotkv

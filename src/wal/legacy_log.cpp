#include "wal/legacy_log.h"

#include <xxhash.h>

#include "wal/segment_scanner.h"

namespace slotkv {
namespace {

class LegacyBatchVisitor final : public BatchVisitor {
 public:
  explicit LegacyBatchVisitor(EntrySequencer& sequencer) : sequencer_(sequencer) {}

  bool is_body_intact(std::string_view body, const BatchHeader& header,
                      uint64_t previous_digest) override {
    if (!decode_entries(body, entries_)) {
      return false;
    }
    uint64_t digest = XXH64(&header.run_id, sizeof(header.run_id), previous_digest);
    for (const LogEntry& entry : entries_) {
      const uint32_t checksum = entry.get_checksum();
      digest = XXH64(&checksum, sizeof(checksum), digest);
    }
    return digest == header.digest;
  }

  Status visit_batch(std::string_view /*body*/, const LogCursor& cursor) override {
    return sequencer_.add_write(entries_, cursor.batch_count + 1);
  }

 private:
  EntrySequencer& sequencer_;
  std::vector<LogEntry> entries_;
};

}  // namespace

Result<LegacyLog> load_legacy_log(FileSystem& file_system, const DirectoryState& state,
                                  const SharedPartitionReader& read_partition, bool reads_ahead,
                                  EntrySequencer& sequencer) {
  LegacyBatchVisitor visitor(sequencer);
  const ScanRequest request{.kind = kLegacySegmentFile,
                            .start = state.legacy_start,
                            .run_id = state.run_id,
                            .inherited_batch_count = state.legacy_inherited_batch_count,
                            .reads_ahead = reads_ahead};
  SLOTKV_ASSIGN_OR_RETURN(const ScannedLog segments, scan_segments(file_system, request, visitor));
  LegacyLog log{segments.end.batch_count};
  SLOTKV_RETURN_IF_ERROR(sequencer.finish_log(log.batch_count));
  if (state.legacy_partition_id && read_partition) {
    SLOTKV_ASSIGN_OR_RETURN(log.partition, read_partition(state.legacy_partition_id));
  }
  if (log.partition) {
    for (LogEntry& entry : read_partition_continuation(log.partition->bytes.get_view(),
                                                       sequencer.get_last_position())) {
      SLOTKV_RETURN_IF_ERROR(sequencer.deliver_entry(std::move(entry)));
    }
  }
  return log;
}

}  // namespace slotkv

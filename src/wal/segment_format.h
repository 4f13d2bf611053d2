#pragma once

// A log segment is a header followed by batches, one for each group commit. A batch is a header
// followed by a body. After the last batch come zeros or the stale contents of a recycled file.

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "wal/file_format.h"

namespace slotkv {

inline constexpr size_t kSegmentHeaderBytes = kFileHeaderBytes + kRecordHeaderBytes + 16;
inline constexpr size_t kBatchHeaderBytes = 44;

struct BatchHeader {
  // The segment's random salt. Neither stale contents nor a client's value can contain it.
  uint64_t salt = 0;
  uint64_t run_id = 0;
  // The batches that had been synced when this one was written. If fewer can be read, the log is
  // corrupt rather than torn.
  uint64_t synced_batch_count = 0;
  uint64_t body_bytes = 0;
  // Chains the batch to its predecessor, so that an abandoned batch cannot follow a newer one.
  uint64_t digest = 0;
};

// A location between two batches.
struct LogCursor {
  uint64_t segment_number = 0;
  uint64_t offset = kSegmentHeaderBytes;
  uint64_t batch_count = 0;  // The batches before it since the log was created.
  uint64_t digest = 0;       // Of the preceding batch.

  void advance_past(const BatchHeader& header) {
    offset += kBatchHeaderBytes + header.body_bytes;
    ++batch_count;
    digest = header.digest;
  }
  LogCursor move_to_segment(uint64_t number) const {
    return {.segment_number = number, .batch_count = batch_count, .digest = digest};
  }
};

ByteBuffer encode_segment_header(uint64_t segment_number, uint64_t salt);
// Validates the header at the start of `contents`.
Result<uint64_t> read_segment_salt(const FileKind& kind, std::string_view contents,
                                   uint64_t segment_number);

void append_batch_header(ByteBuffer& output, const BatchHeader& header);
// Returns nullopt unless `bytes` starts with an intact header that has `salt`.
std::optional<BatchHeader> decode_batch_header(std::string_view bytes, uint64_t salt);

// `body_parts` may be divided anywhere.
uint64_t compute_batch_digest(uint64_t previous_digest, uint64_t run_id,
                              std::span<const std::string_view> body_parts);

}  // namespace slotkv

#include "wal/segment_scanner.h"

#include <algorithm>
#include <deque>

#include "util/byte_size.h"
#include "util/heap.h"
#include "wal/read_ahead.h"

namespace slotkv {
namespace {

constexpr size_t kReadAheadSegmentCount = 3;
constexpr uint64_t kMinReleasedBytes = 4 * kMiB;

class SegmentScanner {
 public:
  SegmentScanner(FileSystem& file_system, const ScanRequest& request, BatchVisitor& visitor)
      : file_system_(file_system),
        request_(request),
        visitor_(visitor),
        log_{.end = request.start},
        synced_batch_count_(request.inherited_batch_count) {}

  Result<ScannedLog> scan_log(std::span<const uint64_t> numbers) {
    std::vector<ByteBuffer> buffers(request_.reads_ahead ? kReadAheadSegmentCount : 1);
    std::deque<std::future<Status>> reads;
    for (size_t index = 0; index < numbers.size(); ++index) {
      for (size_t next = index + reads.size();
           next < std::min(index + buffers.size(), numbers.size()); ++next) {
        reads.push_back(start_read(request_.reads_ahead, [&, next] {
          return read_durable_file(file_system_, format_file_name(request_.kind, numbers[next]),
                                   buffers[next % buffers.size()]);
        }));
      }
      SLOTKV_RETURN_IF_ERROR(reads.front().get());
      reads.pop_front();
      SLOTKV_RETURN_IF_ERROR(
          scan_segment(numbers[index], buffers[index % buffers.size()].get_view()));
      if (log_.end.batch_count >= request_.max_batch_count) {
        return std::move(log_);
      }
    }
    if (log_.end.batch_count < synced_batch_count_) {
      return make_error_at(log_.end, format_text("the log ends after batch {}, but {} were synced",
                                                 log_.end.batch_count, synced_batch_count_));
    }
    return std::move(log_);
  }

  uint64_t get_scanned_bytes() const { return scanned_bytes_; }

 private:
  Error make_error_at(const LogCursor& cursor, std::string_view reason) const {
    return make_corruption_error(format_file_name(request_.kind, cursor.segment_number),
                                 cursor.offset, reason);
  }

  Status scan_segment(uint64_t number, std::string_view contents) {
    scanned_bytes_ += contents.size();
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t salt,
                            read_segment_salt(request_.kind, contents, number));
    const LogCursor start =
        number == request_.start.segment_number ? log_.end : log_.end.move_to_segment(number);
    if (start.offset > contents.size()) {
      return make_error_at(start, "the file ends before the start of the log");
    }
    LogCursor cursor = start;
    while (cursor.batch_count < request_.max_batch_count) {
      const std::string_view bytes = contents.substr(cursor.offset);
      const std::optional<BatchHeader> header = decode_batch_header(bytes, salt);
      if (!header || !is_batch_intact(*header, bytes.substr(kBatchHeaderBytes), cursor)) {
        scan_unreachable_headers(bytes, salt);
        break;
      }
      const Status status =
          visitor_.visit_batch(bytes.substr(kBatchHeaderBytes, header->body_bytes), cursor);
      if (!status) {
        return status.get_error().code == ErrorCode::kCorruption
                   ? make_error_at(cursor, status.get_error().message)
                   : status;
      }
      cursor.advance_past(*header);
      log_.end = cursor;
    }
    if (log_.end.segment_number == number) {
      log_.segment_starts.push_back(start);
      log_.last_segment_salt = salt;
    }
    return {};
  }

  bool is_batch_intact(const BatchHeader& header, std::string_view following_bytes,
                       const LogCursor& cursor) {
    return header.body_bytes <= following_bytes.size() &&
           (cursor.batch_count < request_.inherited_batch_count ||
            header.run_id == request_.run_id) &&
           visitor_.is_body_intact(following_bytes.substr(0, header.body_bytes), header,
                                   cursor.digest);
  }

  // Even an abandoned batch states truthfully how many batches had been synced before it.
  void scan_unreachable_headers(std::string_view bytes, uint64_t salt) {
    const std::string_view pattern(reinterpret_cast<const char*>(&salt), sizeof(salt));
    for (size_t offset = bytes.find(pattern); offset != std::string_view::npos;
         offset = bytes.find(pattern, offset + 1)) {
      if (const auto header = decode_batch_header(bytes.substr(offset), salt)) {
        synced_batch_count_ = std::max(synced_batch_count_, header->synced_batch_count);
      }
    }
  }

  FileSystem& file_system_;
  const ScanRequest& request_;
  BatchVisitor& visitor_;
  ScannedLog log_;
  uint64_t synced_batch_count_;
  uint64_t scanned_bytes_ = 0;
};

}  // namespace

Result<ScannedLog> scan_segments(FileSystem& file_system, const ScanRequest& request,
                                 BatchVisitor& visitor) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  const uint64_t first_number = request.start.segment_number;
  std::vector<uint64_t> numbers = find_file_numbers(request.kind, names);
  std::erase_if(numbers, [&](uint64_t number) { return number < first_number; });
  SLOTKV_RETURN_IF_ERROR(require_file(request.kind, first_number, names));
  SegmentScanner scanner(file_system, request, visitor);
  Result<ScannedLog> log = scanner.scan_log(numbers);
  // The keyspace that is loaded next maps its own pages, and so cannot reuse those of the buffers.
  if (scanner.get_scanned_bytes() >= kMinReleasedBytes) {
    release_free_heap_pages();
  }
  return log;
}

}  // namespace slotkv

#include "wal/partition.h"

#include <utility>

#include "util/byte_size.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Copying a gap of this size from the page cache costs about as much as another system call.
constexpr uint64_t kMaxReadGapBytes = 4 * kKiB;
constexpr uint64_t kMaxReadBytes = kMiB;
// From this many records on, one sequential read of a segment is faster than a read for each.
constexpr size_t kMinPrefetchRecordCount = 256;

WriteHeader read_write_header(ByteReader& reader) {
  WriteHeader header;
  read_value(reader, header, kFormatVersion4);
  return header;
}

class IndexingVisitor final : public BatchVisitor {
 public:
  explicit IndexingVisitor(IndexedLog& log) : log_(log) {}

  bool is_body_intact(std::string_view body, const BatchHeader& header,
                      uint64_t previous_digest) override {
    return header.digest == compute_batch_digest(previous_digest, header.run_id, {&body, 1});
  }

  Status visit_batch(std::string_view body, const LogCursor& cursor) override {
    log_.record_bytes_by_segment[cursor.segment_number] += body.size();
    for (ByteReader reader(body); !reader.is_at_end();) {
      const size_t remaining_bytes = reader.get_remaining().size();
      const WriteHeader header = read_write_header(reader);
      reader.read_bytes(header.entry_bytes);
      if (reader.has_failed()) {
        return make_error("a record extends beyond its batch").with_code(ErrorCode::kCorruption);
      }
      if (const auto found = log_.partitions.find(header.get_partition_tag());
          found != log_.partitions.end()) {
        found->second.add_record(header, cursor.segment_number,
                                 cursor.offset + kBatchHeaderBytes + body.size() - remaining_bytes,
                                 remaining_bytes - reader.get_remaining().size());
      }
    }
    return {};
  }

 private:
  IndexedLog& log_;
};

struct RecordLocation {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
};

void append_location(auto& extents, uint64_t write_number, uint64_t segment_number, uint64_t offset,
                     uint64_t record_bytes) {
  if (extents.empty() || extents.back().segment_number != segment_number) {
    extents.push_back({segment_number});
  }
  PartitionExtent& extent = extents.back();
  static thread_local ByteBuffer location;
  location.clear();
  append_varint(location, offset - extent.end_offset);
  append_varint(location, record_bytes);
  extent.locations += location.get_view();
  extent.end_write = write_number + 1;
  extent.end_offset = offset + record_bytes;
  extent.byte_count += record_bytes;
}

std::vector<RecordLocation> decode_locations(const PartitionExtent& extent) {
  std::vector<RecordLocation> locations;
  uint64_t end_offset = 0;
  for (ByteReader reader(extent.locations); !reader.is_at_end();) {
    const uint64_t offset = end_offset + reader.read_varint();
    end_offset = offset + reader.read_varint();
    locations.push_back({offset, end_offset});
  }
  return locations;
}

// Returns how many of the leading `locations` one read should cover.
size_t count_adjacent_records(std::span<const RecordLocation> locations) {
  size_t count = 1;
  while (count < locations.size() &&
         locations[count].offset - locations[count - 1].end_offset <= kMaxReadGapBytes &&
         locations[count].end_offset - locations.front().offset <= kMaxReadBytes) {
    ++count;
  }
  return count;
}

class PartitionReader {
 public:
  PartitionReader(uint64_t tag, uint64_t first_write, const PartitionWriteHandler& handle_write)
      : tag_(tag), first_write_(first_write), handle_write_(handle_write) {}

  // Returns whether to continue, as the other functions do.
  Result<bool> read_extent(FileSystem& file_system, const PartitionExtent& extent) {
    SLOTKV_ASSIGN_OR_RETURN(
        const std::unique_ptr<File> file,
        file_system.open_file(format_file_name(kSegmentFile, extent.segment_number), {}));
    const std::vector<RecordLocation> locations = decode_locations(extent);
    if (locations.size() >= kMinPrefetchRecordCount) {
      file->prefetch_range(locations.front().offset, extent.end_offset - locations.front().offset);
    }
    for (std::span<const RecordLocation> unread = locations; !unread.empty();) {
      const size_t count = count_adjacent_records(unread);
      if (Result<bool> result = read_records(*file, unread.first(count)); !result || !*result) {
        return result;
      }
      unread = unread.subspan(count);
    }
    return true;
  }

 private:
  Result<bool> read_records(File& file, std::span<const RecordLocation> locations) {
    const uint64_t offset = locations.front().offset;
    const size_t byte_count = locations.back().end_offset - offset;
    char* bytes = buffer_.prepare_append(byte_count);
    SLOTKV_RETURN_IF_ERROR(file.read_at(offset, {bytes, byte_count}));
    for (const RecordLocation& location : locations) {
      Result<bool> result =
          read_record({bytes + (location.offset - offset), location.end_offset - location.offset});
      if (!result || !*result) {
        return result;
      }
    }
    return true;
  }

  Result<bool> read_record(std::string_view record) {
    ByteReader reader(record);
    const WriteHeader header = read_write_header(reader);
    if (header.write_number < first_write_) {
      return true;
    }
    if (header.get_partition_tag() != tag_ || header.write_number != next_write_++ ||
        !decode_entries(reader.get_remaining(), entries_)) {
      return false;
    }
    return handle_write_(header, entries_);
  }

  uint64_t tag_;
  uint64_t first_write_;
  uint64_t next_write_ = first_write_;
  const PartitionWriteHandler& handle_write_;
  ByteBuffer buffer_;
  std::vector<LogEntry> entries_;
};

}  // namespace

void append_write_header(ByteBuffer& output, const WriteHeader& header) {
  append_value(output, header, kFormatVersion4);
}

void Partition::add_record(const WriteHeader& header, uint64_t segment_number, uint64_t offset,
                           uint64_t record_bytes) {
  const uint64_t write_number = header.write_number;
  if (!staged_extents.empty() && staged_extents.back().end_write != write_number) [[unlikely]] {
    staged_extents.clear();  // That relocation has failed.
  }
  if ((header.tag & kStagedTagBit) != 0) [[unlikely]] {
    return append_location(staged_extents, write_number, segment_number, offset, record_bytes);
  }
  if (!staged_extents.empty() || (!extents.empty() && write_number < extents.back().end_write))
      [[unlikely]] {
    std::vector<PartitionExtent> relocated_extents = std::exchange(staged_extents, {});
    release_writes_before(UINT64_MAX);
    for (PartitionExtent& extent : relocated_extents) {
      byte_count += extent.byte_count;
      extents.push_back(std::move(extent));
    }
  }
  append_location(extents, write_number, segment_number, offset, record_bytes);
  byte_count += record_bytes;
}

void Partition::release_writes_before(uint64_t write_number) {
  const uint64_t old_byte_count = byte_count;
  for (; !extents.empty() && extents.front().end_write <= write_number; extents.pop_front()) {
    byte_count -= extents.front().byte_count;
    byte_count_at_release = old_byte_count;
  }
  std::erase_if(staged_extents,
                [&](const PartitionExtent& extent) { return extent.end_write <= write_number; });
}

Result<IndexedLog> index_log(FileSystem& file_system, const CommonLogState& state,
                             uint64_t max_batch_count, bool reads_ahead) {
  IndexedLog log;
  for (const PartitionDescriptor& descriptor : state.partitions) {
    log.partitions[descriptor.tag].descriptor = descriptor;
  }
  IndexingVisitor visitor(log);
  const ScanRequest request{.kind = kSegmentFile,
                            .start = state.start,
                            .run_id = state.run_id,
                            .inherited_batch_count = state.inherited_batch_count,
                            .max_batch_count = max_batch_count,
                            .reads_ahead = reads_ahead};
  SLOTKV_ASSIGN_OR_RETURN(log.segments, scan_segments(file_system, request, visitor));
  return log;
}

Status read_partition_writes(FileSystem& file_system, const Partition& partition,
                             uint64_t first_write, const PartitionWriteHandler& handle_write) {
  PartitionReader reader(partition.descriptor.tag, first_write, handle_write);
  for (const PartitionExtent& extent : partition.extents) {
    if (extent.end_write > first_write) {
      SLOTKV_ASSIGN_OR_RETURN(const bool should_continue, reader.read_extent(file_system, extent));
      if (!should_continue) {
        break;
      }
    }
  }
  return {};
}

}  // namespace slotkv

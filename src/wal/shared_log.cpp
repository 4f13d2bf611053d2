#include "wal/shared_log.h"

#include <algorithm>
#include <array>

#include "util/crc32c.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// u32 checksum of the rest, u32 format version, u64 log ID, u64 sequence, u32 size of the records,
// u32 size with header and padding.
constexpr size_t kBatchHeaderBytes = 32;

struct Batch {
  uint32_t version = 0;
  uint64_t log_id = 0;
  uint64_t sequence = 0;
  size_t padded_bytes = 0;
  std::string_view records;
  bool is_intact = false;
};

Batch read_batch(std::string_view file, size_t offset) {
  const std::string_view bytes = file.substr(std::min(offset, file.size()));
  ByteReader reader(bytes);
  const auto checksum = reader.read_fixed<uint32_t>();
  Batch batch{reader.read_fixed<uint32_t>(), reader.read_fixed<uint64_t>(),
              reader.read_fixed<uint64_t>()};
  const auto record_bytes = reader.read_fixed<uint32_t>();
  batch.padded_bytes = reader.read_fixed<uint32_t>();
  batch.records = reader.read_bytes(record_bytes);
  batch.is_intact =
      !reader.has_failed() && batch.log_id != 0 &&
      batch.padded_bytes >= kBatchHeaderBytes + record_bytes &&
      checksum == compute_crc32c(bytes.substr(sizeof(checksum),
                                              kBatchHeaderBytes - sizeof(checksum) + record_bytes));
  return batch;
}

bool apply_records(std::string_view records, SharedPartitionTable& partitions) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    PartitionRecord record;
    read_value(reader, record, kFormatVersion2);
    if (reader.has_failed() || !partitions.apply_record(record)) {
      return false;
    }
  }
  return true;
}

// Returns false if an intact batch has invalid records.
bool replay_file(std::string_view file, SharedLogContents& contents) {
  size_t offset = 0;
  Batch batch = read_batch(file, offset);
  do {
    if (!apply_records(batch.records, contents.partitions)) {
      return false;
    }
    contents.sequence = batch.sequence;
    offset += batch.padded_bytes;
    batch = read_batch(file, offset);
  } while (batch.is_intact && batch.log_id == contents.log_id &&
           batch.sequence == contents.sequence + 1);
  return true;
}

// A batch is written only after its predecessor was synced. So one that follows the first invalid
// batch shows corruption instead of a torn write. A header that is torn within its sequence has old
// data in place of its sizes.
bool has_unreachable_batch(std::string_view file, const SharedLogContents& contents) {
  constexpr size_t kLogIdOffset = 8;
  for (size_t offset = 0; offset + kBatchHeaderBytes <= file.size();
       offset += kMinSharedBlockBytes) {
    ByteReader reader(file.substr(offset + kLogIdOffset));
    if (reader.read_fixed<uint64_t>() == contents.log_id &&
        reader.read_fixed<uint64_t>() > contents.sequence + 1) {
      const auto record_bytes = reader.read_fixed<uint32_t>();
      const auto padded_bytes = reader.read_fixed<uint32_t>();
      if (padded_bytes > record_bytes && padded_bytes % kMinSharedBlockBytes == 0) {
        return true;
      }
    }
  }
  return false;
}

using SharedLogFiles = std::array<ByteBuffer, kSharedLogFileCount>;

Result<SharedLogFiles> read_files(FileSystem& file_system) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  SharedLogFiles files;
  for (size_t index = 0; index < files.size(); ++index) {
    if (const std::string name = format_shared_log_name(index);
        std::ranges::binary_search(names, name)) {
      SLOTKV_RETURN_IF_ERROR(read_durable_file(file_system, name, files[index]));
    }
  }
  return files;
}

// Returns the identity of the file whose snapshot is the latest.
Result<SharedLogContents> select_file(const SharedLogFiles& files) {
  SharedLogContents contents;
  for (size_t index = 0; index < files.size(); ++index) {
    const Batch snapshot = read_batch(files[index].get_view(), 0);
    if (snapshot.is_intact && snapshot.version > kLatestFormatVersion) {
      return make_error("{} has format version {}, but this program reads only up to version {}",
                        format_shared_log_name(index), snapshot.version, kLatestFormatVersion);
    }
    if (snapshot.is_intact && snapshot.sequence > contents.sequence) {
      contents = {snapshot.log_id, snapshot.sequence, index};
    }
  }
  return contents;
}

}  // namespace

std::string format_shared_log_name(size_t file_index) {
  return format_text("shared-log-{}", file_index);
}

Status SharedPartitionTable::apply_record(const PartitionRecord& record) {
  const auto position = partitions_.find(record.partition_id);
  if (record.operation == PartitionOperation::kClose) {
    partitions_.erase(record.partition_id);
    return {};
  }
  const bool is_opening = record.is_opening();
  if (is_opening != (position == partitions_.end())) {
    return make_error("partition {:x} is {} open", record.partition_id.value,
                      is_opening ? "already" : "not");
  }
  if (is_opening) {
    partitions_[record.partition_id] = {record.operation == PartitionOperation::kOpen};
    return {};
  }
  ByteBuffer& bytes = position->second.bytes;
  if (record.released_bytes > bytes.size() ||
      bytes.size() + record.appended_bytes.size() > kMaxSharedPartitionBytes) {
    return make_error("partition {:x} with {} bytes cannot release {} and append {}",
                      record.partition_id.value, bytes.size(), record.released_bytes,
                      record.appended_bytes.size());
  }
  bytes.consume_front(record.released_bytes);
  bytes.append(record.appended_bytes);
  return {};
}

std::optional<SharedPartition> SharedPartitionTable::take_partition(SharedPartitionId id) {
  auto node = partitions_.extract(id);
  return node ? std::optional(std::move(node.mapped())) : std::nullopt;
}

void SharedPartitionTable::mark_unverified() {
  for (auto& [id, partition] : partitions_) {
    partition.is_verified = false;
  }
}

Result<SharedLogContents> load_shared_log(FileSystem& file_system,
                                          const std::optional<Marker>& marker) {
  SLOTKV_ASSIGN_OR_RETURN(const SharedLogFiles files, read_files(file_system));
  SLOTKV_ASSIGN_OR_RETURN(SharedLogContents contents, select_file(files));
  if (contents.log_id == 0) {
    return contents;
  }
  const bool is_corrupt = !replay_file(files[contents.file_index].get_view(), contents) ||
                          std::ranges::any_of(files, [&](const ByteBuffer& file) {
                            return has_unreachable_batch(file.get_view(), contents);
                          });
  // A disk that has moved to another machine finds the marker of that machine's log.
  const bool has_marker = marker && marker->run_id == contents.log_id;
  if (is_corrupt || (has_marker && marker->batch_count > contents.sequence)) {
    log_error("the shared log {}; the nodes that depend on it will recover from their peers",
              is_corrupt ? "is corrupt" : "is an old copy");
    return SharedLogContents{.sequence = contents.sequence, .file_index = contents.file_index};
  }
  if (!has_marker) {
    contents.partitions.mark_unverified();
  }
  return contents;
}

// Equal positions imply equal prefixes, so the result is a log that this node has had.
std::vector<LogEntry> read_partition_continuation(std::string_view partition_bytes,
                                                  LogPosition last) {
  std::vector<LogEntry> entries;
  for (ByteReader reader(partition_bytes); !reader.is_at_end();) {
    Term previous_term{reader.read_varint()};
    for (uint64_t count = reader.read_varint(); count > 0; --count) {
      Result<LogEntry> entry = LogEntry::read_from(reader);
      if (!entry) {
        return entries;
      }
      const LogPosition position = entry->get_position();
      if (last == LogPosition{std::exchange(previous_term, position.term), position.index - 1}) {
        last = position;
        entries.push_back(*std::move(entry));
      }
    }
  }
  return entries;
}

}  // namespace slotkv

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

std::optional<SharedPartition> copy_partition(const SharedPartition* partition) {
  if (partition == nullptr) {
    return std::nullopt;
  }
  SharedPartition copy{partition->is_verified};
  copy.bytes.append(partition->bytes.get_view());
  return copy;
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
    std::optional<PartitionOwner> owner = decode_value<PartitionOwner>(record.appended_bytes);
    if (!owner) {
      return make_error("partition {:x} has a malformed owner", record.partition_id.value);
    }
    partitions_[record.partition_id] = {record.operation == PartitionOperation::kOpen,
                                        ++open_count_, *std::move(owner)};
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

const SharedPartition* SharedPartitionTable::find_partition(SharedPartitionId id) const {
  const auto position = partitions_.find(id);
  return position == partitions_.end() ? nullptr : &position->second;
}

bool SharedPartitionTable::has_conflicting_owner(const PartitionRecord& record) const {
  const auto owner =
      record.is_opening() ? decode_value<PartitionOwner>(record.appended_bytes) : std::nullopt;
  // Either of the two may have a membership from before the other joined.
  return owner && std::ranges::any_of(partitions_, [&](const auto& entry) {
           const PartitionOwner& other = entry.second.owner;
           return std::ranges::count(owner->peer_ids, other.node_id) +
                      std::ranges::count(other.peer_ids, owner->node_id) >
                  0;
         });
}

std::vector<SharedPartitionId> SharedPartitionTable::list_partition_ids() const {
  std::vector<SharedPartitionId> ids;
  ids.reserve(partitions_.size());
  for (const auto& [id, partition] : partitions_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids, {},
                    [this](SharedPartitionId id) { return partitions_.at(id).open_order; });
  return ids;
}

void SharedPartitionTable::mark_unverified() {
  for (auto& [id, partition] : partitions_) {
    partition.is_verified = false;
  }
}

void SharedPartitionTable::append_snapshot(ByteBuffer& output) const {
  for (const SharedPartitionId id : list_partition_ids()) {
    const SharedPartition& partition = partitions_.at(id);
    append_value(output,
                 PartitionRecord{partition.is_verified ? PartitionOperation::kOpen
                                                       : PartitionOperation::kOpenUnverified,
                                 id, 0, encode_value(partition.owner)},
                 kFormatVersion2);
    append_value(output,
                 PartitionRecord{PartitionOperation::kAppend, id, 0, partition.bytes.get_view()},
                 kFormatVersion2);
  }
}

void encode_shared_batch(uint64_t log_id, uint64_t sequence, std::string_view records,
                         size_t block_bytes, ByteBuffer& output) {
  const size_t used_bytes = kBatchHeaderBytes + records.size();
  const size_t padding_bytes = (block_bytes - used_bytes % block_bytes) % block_bytes;
  output.clear();
  append_fixed<uint32_t>(output, 0);
  // Version 3 has the same layout, and a node of version 2 may still have to read its partition
  // here.
  append_fixed<uint32_t>(output, kFormatVersion2);
  append_fixed(output, log_id);
  append_fixed(output, sequence);
  append_fixed(output, static_cast<uint32_t>(records.size()));
  append_fixed(output, static_cast<uint32_t>(used_bytes + padding_bytes));
  output.append(records);
  store_fixed(output.data(), compute_crc32c(output.get_view().substr(sizeof(uint32_t))));
  std::fill_n(output.prepare_append(padding_bytes), padding_bytes, '\0');
  output.commit_append(padding_bytes);
}

Result<SharedLogContents> load_shared_log(FileSystem& file_system, MarkerStore& marker_store) {
  SLOTKV_ASSIGN_OR_RETURN(const SharedLogFiles files, read_files(file_system));
  SLOTKV_ASSIGN_OR_RETURN(SharedLogContents contents, select_file(files));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> marker, marker_store.read_marker());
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

void append_partition_write(ByteBuffer& output, Term previous_term,
                            std::span<const LogEntry> entries) {
  append_varint(output, previous_term.value);
  append_varint(output, entries.size());
  for (const LogEntry& entry : entries) {
    output.append(entry.get_encoded());
  }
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

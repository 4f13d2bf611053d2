#include "support/legacy_log_files.h"

#include <xxhash.h>

#include "util/crc32c.h"

namespace slotkv {

void write_legacy_directory(TestDisk& disk, std::span<const LogEntry> entries,
                            SharedPartitionId partition_id) {
  constexpr uint64_t kRunId = 5;
  constexpr uint64_t kSalt = 7;
  BatchHeader header{.salt = kSalt, .run_id = kRunId, .digest = XXH64(&kRunId, sizeof(kRunId), 0)};
  std::string body;
  for (const LogEntry& entry : entries) {
    const uint32_t checksum = entry.get_checksum();
    header.digest = XXH64(&checksum, sizeof(checksum), header.digest);
    body += entry.get_encoded();
  }
  header.body_bytes = body.size();
  ByteBuffer segment_record;
  append_fixed<uint64_t>(segment_record, 1);
  append_fixed(segment_record, kSalt);
  ByteBuffer segment = encode_leading_record(kLegacySegmentFile, segment_record.get_view());
  append_batch_header(segment, header);
  segment.append(body);
  disk.file_system.set_contents(format_file_name(kLegacySegmentFile, 1),
                                std::string(segment.get_view()));

  const DirectoryState state{.run_id = kRunId,
                             .hard_state = make_hard_state(1),
                             .legacy_start = {.segment_number = 1},
                             .legacy_partition_id = partition_id};
  SLOTKV_CHECK(StateStore<DirectoryState>(disk.file_system).write_state(state));
  SLOTKV_CHECK(disk.marker_store.write_marker(
      {.run_id = kRunId,
       .state_generation = 1,
       .batch_count = 1,
       .owner_hash = static_cast<uint32_t>(state.hard_state.node_id.value)}));
}

std::string encode_shared_batch(uint64_t log_id, uint64_t sequence, std::string_view records) {
  constexpr size_t kHeaderBytes = 32;
  const size_t block_count =
      (kHeaderBytes + records.size() + kMinSharedBlockBytes - 1) / kMinSharedBlockBytes;
  ByteBuffer output;
  append_fixed<uint32_t>(output, 0);
  append_fixed<uint32_t>(output, kFormatVersion2);
  append_fixed(output, log_id);
  append_fixed(output, sequence);
  append_fixed(output, static_cast<uint32_t>(records.size()));
  append_fixed(output, static_cast<uint32_t>(block_count * kMinSharedBlockBytes));
  output.append(records);
  store_fixed(output.data(), compute_crc32c(output.get_view().substr(sizeof(uint32_t))));
  std::string batch(output.get_view());
  batch.resize(block_count * kMinSharedBlockBytes);
  return batch;
}

void append_partition_write(ByteBuffer& output, Term previous_term,
                            std::span<const LogEntry> entries) {
  append_varint(output, previous_term.value);
  append_varint(output, entries.size());
  for (const LogEntry& entry : entries) {
    output.append(entry.get_encoded());
  }
}

}  // namespace slotkv

// The files of the shared log of an agent of format 2 or 3.

#include "fuzz/fuzz_target.h"
#include "support/test_disk.h"
#include "util/serialization.h"
#include "wal/shared_log.h"

namespace slotkv::fuzz {
namespace {

constexpr SharedPartitionId kPartitionId{5};

std::string encode_record(const PartitionRecord& record) {
  ByteBuffer buffer;
  append_value(buffer, record, kFormatVersion2);
  return std::string(buffer.get_view());
}

std::vector<std::string> list_valid_records(SharedPartitionId id) {
  ByteBuffer write;
  append_partition_write(write, Term{}, make_write(1, {"first", "second"}).entries);
  return {encode_record({PartitionOperation::kOpen, id, 0,
                         encode_value(PartitionOwner{NodeId{id.value}, {NodeId{99}}})}),
          encode_record({PartitionOperation::kAppend, id, 0, "xy"}),
          encode_record({PartitionOperation::kRelease, id, 2}),
          encode_record({PartitionOperation::kAppend, id, 0, write.get_view()})};
}

std::string encode_batch(uint64_t sequence, std::string_view records) {
  ByteBuffer batch;
  encode_shared_batch(1, sequence, records, kMinSharedBlockBytes, batch);
  return std::string(batch.get_view());
}

// The input's first byte selects whether the rest is a file, or records that get a valid checksum.
void run_file_input(std::string_view input) {
  ByteReader reader(input);
  const bool is_file = reader.read_fixed<uint8_t>() % 2 == 0;
  MemoryFileSystem file_system(1);
  MemoryMarkerStore marker_store;
  file_system.set_contents(
      format_shared_log_name(0),
      is_file ? std::string(reader.get_remaining()) : encode_batch(1, reader.get_remaining()));
  const Result<SharedLogContents> contents = load_shared_log(file_system, marker_store);
  if (!contents) {
    return;
  }
  for (const SharedPartitionId id : contents->partitions.list_partition_ids()) {
    const SharedPartition& partition = *contents->partitions.find_partition(id);
    SLOTKV_CHECK(!partition.is_verified && partition.bytes.size() <= kMaxSharedPartitionBytes);
    SLOTKV_CHECK(are_consecutive(read_partition_continuation(partition.bytes.get_view(), {})));
  }
}

std::vector<std::string> make_file_corpus() {
  std::string file(1, '\0');
  std::string records(1, '\1');
  uint64_t sequence = 0;
  for (const std::string& record : list_valid_records(kPartitionId)) {
    file += encode_batch(++sequence, record);
    records += record;
  }
  return {file, records};
}

}  // namespace

FuzzTarget get_shared_log_target() { return {"shared_log", run_file_input, make_file_corpus}; }

}  // namespace slotkv::fuzz

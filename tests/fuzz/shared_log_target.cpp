// The files of the shared log of an agent of format 2 or 3.

#include "fuzz/fuzz_target.h"
#include "support/legacy_log_files.h"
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
  return {encode_record({PartitionOperation::kOpen, id}),
          encode_record({PartitionOperation::kAppend, id, 0, "xy"}),
          encode_record({PartitionOperation::kRelease, id, 2}),
          encode_record({PartitionOperation::kAppend, id, 0, write.get_view()})};
}

// The input's first byte selects whether the rest is a file, or records that get a valid checksum.
void run_file_input(std::string_view input) {
  ByteReader reader(input);
  const bool is_file = reader.read_fixed<uint8_t>() % 2 == 0;
  MemoryFileSystem file_system(1);
  file_system.set_contents(format_shared_log_name(0),
                           is_file ? std::string(reader.get_remaining())
                                   : encode_shared_batch(1, 1, reader.get_remaining()));
  Result<SharedLogContents> contents = load_shared_log(file_system, std::nullopt);
  if (const auto partition =
          contents ? contents->partitions.take_partition(kPartitionId) : std::nullopt) {
    SLOTKV_CHECK(!partition->is_verified && partition->bytes.size() <= kMaxSharedPartitionBytes);
    SLOTKV_CHECK(are_consecutive(read_partition_continuation(partition->bytes.get_view(), {})));
  }
}

std::vector<std::string> make_file_corpus() {
  std::string file(1, '\0');
  std::string records(1, '\1');
  uint64_t sequence = 0;
  for (const std::string& record : list_valid_records(kPartitionId)) {
    file += encode_shared_batch(1, ++sequence, record);
    records += record;
  }
  return {file, records};
}

}  // namespace

FuzzTarget get_shared_log_target() { return {"shared_log", run_file_input, make_file_corpus}; }

}  // namespace slotkv::fuzz

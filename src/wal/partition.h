#pragma once

// The body of a batch in a common log is a sequence of records, each with one write of one node.

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "wal/segment_scanner.h"
#include "wal/state_records.h"

namespace slotkv {

// Marks each write of a relocation but the last.
inline constexpr uint64_t kStagedTagBit = uint64_t{1} << 34;

// Four varints, which precede the write's entries.
struct WriteHeader {
  uint64_t get_partition_tag() const { return tag & ~kStagedTagBit; }

  uint64_t tag = 0;
  uint64_t write_number = 0;
  // Of the node's state files. A data directory with a lower one is an old copy.
  uint64_t state_generation = 0;
  uint64_t entry_bytes = 0;
};

void append_write_header(ByteBuffer& output, const WriteHeader& header);

// The records of one partition in one segment.
struct PartitionExtent {
  uint64_t segment_number = 0;
  uint64_t end_write = 0;
  uint64_t end_offset = 0;
  uint64_t byte_count = 0;
  // Two varints for each record: its distance from the end of the previous one, and its size.
  std::string locations;
};

// Where the records of a partition are.
struct Partition {
  // A repeated write without kStagedTagBit completes a relocation. Together with the staged writes
  // that directly precede it, it replaces the earlier records.
  void add_record(const WriteHeader& header, uint64_t segment_number, uint64_t offset,
                  uint64_t record_bytes);
  // Drops the extents that have only earlier writes.
  void release_writes_before(uint64_t write_number);

  PartitionDescriptor descriptor;
  std::deque<PartitionExtent> extents;
  std::vector<PartitionExtent> staged_extents;  // Of a relocation that is not complete.
  uint64_t byte_count = 0;                      // Of `extents`.
  uint64_t byte_count_at_release = 0;           // Before extents were last dropped.
  bool is_owner_running = false;                // In this server.
};

using PartitionsByTag = std::map<uint64_t, Partition>;

struct IndexedLog {
  ScannedLog segments;
  PartitionsByTag partitions;
  std::map<uint64_t, uint64_t> record_bytes_by_segment;
};

// Verifies the first `max_batch_count` batches, and finds the records of the partitions of `state`.
Result<IndexedLog> index_log(FileSystem& file_system, const CommonLogState& state,
                             uint64_t max_batch_count, bool reads_ahead);

// Returns whether to continue.
using PartitionWriteHandler =
    std::function<Result<bool>(const WriteHeader&, std::vector<LogEntry>&)>;

// Passes the consecutive writes from `first_write` on to `handle_write`. Stops without an error
// before a write that is missing or invalid.
Status read_partition_writes(FileSystem& file_system, const Partition& partition,
                             uint64_t first_write, const PartitionWriteHandler& handle_write);

}  // namespace slotkv

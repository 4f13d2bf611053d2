#pragma once

// Writes the log files of format version 3, which the server only reads.

#include <span>
#include <string>

#include "support/test_disk.h"

namespace slotkv {

// Gives `disk` the files and the marker of a node that has written `entries` as one batch.
void write_legacy_directory(TestDisk& disk, std::span<const LogEntry> entries,
                            SharedPartitionId partition_id);

// Returns a batch of an agent's shared log with the encoded PartitionRecords `records`.
std::string encode_shared_batch(uint64_t log_id, uint64_t sequence, std::string_view records);
// Appends one write to the bytes of a partition.
void append_partition_write(ByteBuffer& output, Term previous_term,
                            std::span<const LogEntry> entries);

}  // namespace slotkv

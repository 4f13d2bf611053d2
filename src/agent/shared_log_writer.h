#pragma once

#include <functional>

#include "wal/shared_log.h"

namespace slotkv {

// The files of a shared log. At most one write is in progress.
class SharedLogDevice {
 public:
  virtual ~SharedLogDevice() = default;

  // Blocks until each file exists durably, with at least `file_bytes` written bytes.
  virtual Status prepare_files(uint64_t file_bytes) = 0;
  // The alignment of writes, which is a multiple of kMinSharedBlockBytes.
  virtual size_t get_block_bytes() const = 0;
  // Starts to write and sync `bytes`, which stay valid until the result is taken.
  virtual void start_write(size_t file_index, uint64_t offset, std::string_view bytes) = 0;
  virtual std::optional<Status> take_write_result() = 0;
};

// Gathers the records of all nodes into one synced batch at a time.
//
// The two files are used in turn, and each begins with a snapshot of the unreleased bytes.
// Partitions are small, so a dead or paused node costs a copy per turn and never pins the log.
class SharedLogWriter {
 public:
  // `new_log_id` is used if `contents` has none.
  SharedLogWriter(SharedLogContents contents, SharedLogDevice& device, MarkerStore& marker_store,
                  uint64_t file_bytes, uint64_t new_log_id);

  Status prepare_files();
  const SharedPartitionTable& get_partitions() const { return contents_.partitions; }

  // `encoded_record` is the encoding of `record`. A failure changes nothing.
  Status add_record(const PartitionRecord& record, std::string_view encoded_record);
  // Closes the oldest partitions that fail `is_attached`, while those take over a third of a file.
  void evict_partitions(const std::function<bool(SharedPartitionId)>& is_attached);

  bool is_writing() const { return write_.has_value(); }
  bool can_start_write() const { return are_files_prepared_ && !write_; }
  size_t count_unwritten_bytes() const { return records_.size(); }
  // Makes all records so far durable.
  void start_write();
  // After a failure, the next write repeats the records.
  std::optional<Status> take_write_result();

 private:
  struct WriteLocation {
    size_t file_index = 0;
    uint64_t offset = 0;
  };

  SharedLogContents contents_;
  SharedLogDevice& device_;
  MarkerStore& marker_store_;
  uint64_t file_bytes_;
  bool are_files_prepared_ = false;
  std::optional<uint64_t> end_offset_;  // Absent if the next batch must be a snapshot.
  ByteBuffer records_;
  ByteBuffer batch_;
  std::optional<WriteLocation> write_;
};

}  // namespace slotkv

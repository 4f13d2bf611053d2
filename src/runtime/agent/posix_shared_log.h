#pragma once

#include <linux/aio_abi.h>

#include <array>
#include <cstdlib>

#include "agent/shared_log_writer.h"
#include "util/file_descriptor.h"
#include "wal/disk_request.h"

namespace slotkv {

// Writes the shared log with Linux AIO, so that a sync needs no thread.
class PosixSharedLog final : public SharedLogDevice {
 public:
  // `completion_event` is an eventfd that outlives the object.
  PosixSharedLog(std::string directory, Durability durability,
                 const FileDescriptor& completion_event)
      : directory_(std::move(directory)),
        durability_(durability),
        completion_event_(completion_event) {}
  PosixSharedLog(const PosixSharedLog&) = delete;
  PosixSharedLog& operator=(const PosixSharedLog&) = delete;
  ~PosixSharedLog() override;

  Status prepare_files(uint64_t file_bytes) override;
  size_t get_block_bytes() const override { return block_bytes_; }
  void start_write(size_t file_index, uint64_t offset, std::string_view bytes) override;
  std::optional<Status> take_write_result() override;

 private:
  Result<FileDescriptor> prepare_file(size_t file_index, uint64_t file_bytes);
  char* reserve_buffer(size_t byte_count);

  std::string directory_;
  Durability durability_;
  const FileDescriptor& completion_event_;
  std::array<FileDescriptor, kSharedLogFileCount> files_;
  size_t block_bytes_ = kMinSharedBlockBytes;
  aio_context_t context_ = 0;  // Zero until the files are prepared.
  std::unique_ptr<char, decltype(&std::free)> buffer_{nullptr,
                                                      &std::free};  // Aligned for O_DIRECT.
  size_t buffer_bytes_ = 0;
  size_t write_bytes_ = 0;
  std::optional<Status> submission_failure_;
};

}  // namespace slotkv

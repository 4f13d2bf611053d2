#include "runtime/agent/posix_shared_log.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "util/text_file.h"

namespace slotkv {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kZeroChunkBytes = 256 * kKiB;

}  // namespace

PosixSharedLog::~PosixSharedLog() {
  if (context_ != 0) {
    ::syscall(SYS_io_destroy, context_);
  }
}

char* PosixSharedLog::reserve_buffer(size_t byte_count) {
  if (byte_count > buffer_bytes_) {
    buffer_bytes_ = std::bit_ceil(std::max(byte_count, kZeroChunkBytes));
    buffer_.reset(static_cast<char*>(std::aligned_alloc(kPageBytes, buffer_bytes_)));
    SLOTKV_CHECK(buffer_);
  }
  return buffer_.get();
}

// Overwriting blocks that were written before needs no commit of the file system's journal.
Result<FileDescriptor> PosixSharedLog::prepare_file(size_t file_index, uint64_t file_bytes) {
  const std::string path = directory_ + "/" + format_shared_log_name(file_index);
  const bool is_synced = durability_ == Durability::kFsync;
  FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | (is_synced ? O_DSYNC : 0), 0600));
  struct statx status = {};
  if (!file || ::statx(file.get(), "", AT_EMPTY_PATH, STATX_SIZE | STATX_DIOALIGN, &status) != 0) {
    return make_system_error("cannot open " + path);
  }
  if (is_synced && ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0) {
    block_bytes_ = std::max<size_t>(
        block_bytes_, status.stx_dio_offset_align != 0 ? status.stx_dio_offset_align : kPageBytes);
  }
  char* zeros = reserve_buffer(kZeroChunkBytes);
  std::fill_n(zeros, kZeroChunkBytes, '\0');
  for (uint64_t offset = (status.stx_size + kPageBytes - 1) / kPageBytes * kPageBytes;
       offset < file_bytes; offset += kZeroChunkBytes) {
    SLOTKV_RETURN_IF_ERROR(write_fully(file, offset, {zeros, kZeroChunkBytes}, path));
  }
  return file;
}

Status PosixSharedLog::prepare_files(uint64_t file_bytes) {
  if (context_ != 0) {
    return {};
  }
  for (size_t index = 0; index < files_.size(); ++index) {
    SLOTKV_ASSIGN_OR_RETURN(files_[index], prepare_file(index, file_bytes));
  }
  const FileDescriptor directory(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (::fsync(directory.get()) != 0) {
    return make_system_error("cannot sync " + directory_);
  }
  if (::syscall(SYS_io_setup, 1, &context_) != 0) {
    return make_system_error("io_setup");
  }
  return {};
}

void PosixSharedLog::start_write(size_t file_index, uint64_t offset, std::string_view bytes) {
  write_bytes_ = bytes.copy(reserve_buffer(bytes.size()), bytes.size());
  iocb request{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(files_[file_index].get()),
               .aio_buf = reinterpret_cast<uintptr_t>(buffer_.get()),
               .aio_nbytes = bytes.size(),
               .aio_offset = static_cast<int64_t>(offset),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(completion_event_.get())};
  iocb* requests = &request;
  if (::syscall(SYS_io_submit, context_, 1, &requests) != 1) {
    submission_failure_ = make_system_error("io_submit");
    ::eventfd_write(completion_event_.get(), 1);
  }
}

std::optional<Status> PosixSharedLog::take_write_result() {
  if (submission_failure_) [[unlikely]] {
    return std::exchange(submission_failure_, std::nullopt);
  }
  io_event event{};
  timespec timeout{};
  if (::syscall(SYS_io_getevents, context_, 0, 1, &event, &timeout) != 1) {
    return std::nullopt;
  }
  if (event.res != static_cast<int64_t>(write_bytes_)) {
    return make_system_error("cannot write the shared log in " + directory_,
                             event.res < 0 ? static_cast<int>(-event.res) : ENOSPC);
  }
  return Status();
}

}  // namespace slotkv

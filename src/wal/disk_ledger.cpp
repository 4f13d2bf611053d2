#include "wal/disk_ledger.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxServerCount = 1024;
constexpr Duration kCleanupInterval = 1s;

off_t get_record_offset(size_t index) { return static_cast<off_t>(index * sizeof(DiskDemand)); }

}  // namespace

DiskLedger::DiskLedger(const std::string& marker_directory, const std::string& log_path) {
  struct stat status = {};
  if (::stat(log_path.c_str(), &status) != 0) {
    return;  // Loading the log reports it.
  }
  // The record size keeps programs with different records apart.
  const std::string path = format_text("{}/slotkv-{}-{:x}-{}.space", marker_directory, ::geteuid(),
                                       status.st_dev, sizeof(DiskDemand));
  file_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const bool is_usable = file_ && ::fstat(file_.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                         status.st_uid == ::geteuid();
  for (size_t index = 0; is_usable && index < kMaxServerCount; ++index) {
    if (set_record_lock(index, F_WRLCK) && write_record(index, {})) {
      own_index_ = index;
      records_.resize(kMaxServerCount);
      return;
    }
  }
  log_warning("cannot use {}, so this server reserves disk space only for its own nodes", path);
}

bool DiskLedger::set_record_lock(size_t index, short type) {
  const struct flock range = {
      .l_type = type, .l_whence = SEEK_SET, .l_start = get_record_offset(index), .l_len = 1};
  return ::fcntl(file_.get(), F_OFD_SETLK, &range) == 0;
}

bool DiskLedger::write_record(size_t index, const DiskDemand& demand) {
  return ::pwrite(file_.get(), &demand, sizeof(demand), get_record_offset(index)) == sizeof(demand);
}

bool DiskLedger::clear_abandoned_record(size_t index) {
  if (!set_record_lock(index, F_WRLCK)) {
    return false;
  }
  write_record(index, {});
  set_record_lock(index, F_UNLCK);
  return true;
}

DiskDemand DiskLedger::exchange_demand(const DiskDemand& own_demand, MonotonicTime now) {
  DiskDemand total = own_demand;
  if (!own_index_ || !write_record(*own_index_, own_demand)) {
    return total;
  }
  const bool is_cleanup_due = now >= next_cleanup_time_;
  if (is_cleanup_due) {
    next_cleanup_time_ = now + kCleanupInterval;
  }
  const ssize_t byte_count =
      ::pread(file_.get(), records_.data(), records_.size() * sizeof(DiskDemand), 0);
  for (size_t index = 0; get_record_offset(index + 1) <= byte_count; ++index) {
    if (index != own_index_ && records_[index].node_count > 0 &&
        !(is_cleanup_due && clear_abandoned_record(index))) {
      total.add_demand(records_[index]);
    }
  }
  return total;
}

}  // namespace slotkv

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/file_descriptor.h"
#include "wal/disk_demand.h"

namespace slotkv {

// Adds up the DiskDemand of the servers whose logs share a file system. Each owns one record of a
// file on tmpfs, by a lock that ends with its process. Without that file, the other servers count
// as other programs.
class DiskLedger {
 public:
  DiskLedger(const std::string& marker_directory, const std::string& log_path);

  // Stores `own_demand`, and then returns the sum of all servers. So of two servers that claim the
  // same space, at least one sees the other's claim.
  DiskDemand exchange_demand(const DiskDemand& own_demand, MonotonicTime now);

 private:
  bool set_record_lock(size_t index, short type);
  bool write_record(size_t index, const DiskDemand& demand);
  // Returns whether the record has no owner.
  bool clear_abandoned_record(size_t index);

  FileDescriptor file_;
  std::optional<size_t> own_index_;
  std::vector<DiskDemand> records_;
  MonotonicTime next_cleanup_time_ = MonotonicTime::min();
};

}  // namespace slotkv

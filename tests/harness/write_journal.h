// Records how to undo a process's writes, so that power_loss.py can discard the unsynced ones.
//
// The journal is a directory. It has a hard link, named by inode number, to each file that a record
// refers to, and one file `records-TIME` for each process. A record is a line of tab-separated
// fields, with times in nanoseconds of CLOCK_MONOTONIC:
//
//   write TIME INODE OFFSET SIZE OLD_FILE_SIZE, followed by the overwritten bytes
//   names TIME DIRECTORY_INODE DIRECTORY_PATH, and each NAME with its OLD_INODE, or 0 if it is new
//   sync START_TIME INODE
//   sync_range START_TIME INODE OFFSET SIZE
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <initializer_list>

namespace slotkv::harness {

int64_t read_monotonic_ns();

// Thread-safe. Aborts the process if it cannot append a record.
class WriteJournal {
 public:
  explicit WriteJournal(const char* directory_path);

  // These two precede the operation, so that a kill cannot leave one without its record.
  void record_write(int descriptor, off_t offset, size_t byte_count) const;
  void record_name_change(int directory, std::initializer_list<const char*> names) const;

  // These two follow a successful operation, which covers the writes before `start_time_ns`.
  void record_sync(int descriptor, int64_t start_time_ns) const;
  void record_range_sync(int descriptor, int64_t start_time_ns, off_t offset,
                         size_t byte_count) const;

 private:
  void link_file(int directory, const char* name, ino_t inode) const;

  int directory_;
  int records_;
};

}  // namespace slotkv::harness

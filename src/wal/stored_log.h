#pragma once

// Reads the entries that a DirectoryState refers to.

#include <deque>

#include "wal/common_log.h"
#include "wal/entry_sequencer.h"

namespace slotkv {

// Finds the first write that a checkpoint does not supersede, to within a small part of a segment.
class WriteSpans {
 public:
  explicit WriteSpans(const LogOptions& options);

  void add_write(uint64_t write_number, std::span<const LogEntry> entries);
  // Returns the start of the first span that has an entry after `index`.
  std::optional<uint64_t> find_first_write_after(LogIndex index) const;
  // The next write starts a new span.
  void close_span() { open_span_bytes_ = UINT64_MAX; }
  void release_writes_before(uint64_t write_number);

 private:
  struct Span {
    uint64_t first_write = 0;
    LogIndex max_index;  // Replaced entries included.
  };

  uint64_t max_span_bytes_;
  std::deque<Span> spans_;
  uint64_t open_span_bytes_ = UINT64_MAX;
};

struct StoredLog {
  // The input state, with exactly the writes that were found, and with all partitions closed.
  DirectoryState state;
  uint64_t write_count = 0;
  // The common log lacks a partition or a write, or has writes of a later state.
  bool has_lost_writes = false;
  WriteSpans spans;
};

// Whether the node has stored that it lost data, so that no load needs to report the loss again.
bool records_damage(const HardState& state);

// Delivers the entries of the entry files and the partitions of `state` through `sequencer`.
Result<StoredLog> load_stored_log(FileSystem& file_system, const DirectoryState& state,
                                  const PartitionSource& source, const LogOptions& options,
                                  EntrySequencer& sequencer);

// Drops the writes before `first_write`, and the closed partitions that have no others.
void drop_writes_before(DirectoryState& state, uint64_t first_write);
// Makes `file`, which has all entries, the only source of a log with `write_count` writes.
void replace_log(DirectoryState& state, const std::optional<EntryFile>& file, uint64_t write_count);
// Returns a number after those of all entry files of `state`.
uint64_t choose_entry_file_number(const DirectoryState& state);

// Ends the dependency of `log` on the node at `owner_path`, which its server does not run. If the
// node still needs its partitions, their entries are exported to its directory.
Status evict_absent_node(CommonLog& log, const std::string& owner_path);

}  // namespace slotkv

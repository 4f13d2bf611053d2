#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "util/random.h"
#include "wal/log_options.h"
#include "wal/partition.h"
#include "wal/segment_writer.h"
#include "wal/state_store.h"

namespace slotkv {

// One record of a group commit.
struct PartitionWrite {
  WriteHeader header;
  std::span<const LogEntry> entries;
};

// The partitions of one node, as far as a log has them.
struct PartitionSource {
  const Partition* find_partition(PartitionId id) const;
  uint64_t count_bytes() const;

  FileSystem* file_system = nullptr;
  std::shared_ptr<FileSystem> foreign_file_system;  // Owns `file_system` for another server's log.
  std::vector<Partition> partitions;
};

struct PartitionOwnerPath {
  std::string path;  // Absolute.
  bool is_running = false;

  friend auto operator<=>(const PartitionOwnerPath&, const PartitionOwnerPath&) = default;
};

// The write-ahead log of all nodes of one server. A node has a partition for each of its runs, and
// releases the writes that a checkpoint or an export supersedes. See docs/internals/formats.md.
//
// All functions may be called concurrently. Only the recovery from a disk fault and sync_partitions
// delay append_batch by any I/O.
class CommonLog {
 public:
  // `file_system` is locked, and has the canonical `path`. That is a node's data directory only if
  // the server has no other node. `random_seed` must differ between starts.
  CommonLog(FileSystem& file_system, std::string path, DirectoryOpener open_directory,
            LogOptions options, uint64_t random_seed);

  const std::string& get_path() const { return path_; }
  const LogOptions& get_options() const { return options_; }
  const DirectoryOpener& get_directory_opener() const { return open_directory_; }

  // Reads the log, or creates it, unless it is loaded. With `should_quarantine`, a corrupt log is
  // moved aside and replaced by an empty one. The functions below require a loaded log.
  Status load_log(bool should_quarantine);
  // Closes the files of a log that no node uses, so that they can be moved.
  void unload_log();

  PartitionSource copy_partitions(std::span<const PartitionReference> references);
  // Makes the records of `source` durable, which Durability::kReplicated does only at a start.
  Status sync_partitions(const PartitionSource& source);
  // Durably adds an empty partition, and returns its tag.
  Result<uint64_t> open_partition(PartitionId id, const std::string& owner_path,
                                  DirectoryId owner_id);
  // Reports that the durable state of the node at `owner_path` is `state`. All its other partitions
  // and writes are released. Those of a directory that was at this path before remain until it is
  // evicted, because it may only be unmounted or renamed.
  void retain_writes(const std::string& owner_path, const DirectoryState& state);
  // Returns the partitions of a node that this server does not run.
  std::vector<PartitionId> list_orphan_ids(const std::string& owner_path);
  // Does nothing if the node runs by now.
  void release_orphan(PartitionId id);
  // Reports that the node at `owner_path` has left, although it may still have partitions.
  Status seal_partitions(const std::string& owner_path);

  // Fills in each WriteHeader::entry_bytes. See Partition::add_record for a repeated write.
  Status append_batch(std::span<PartitionWrite> writes, bool requires_sync);
  // Returns true if maintain_files is due.
  bool take_maintenance_request();
  // Of all records that this process has appended.
  uint64_t get_appended_bytes() const { return appended_bytes_; }
  // Of the records before the last segment, which is never released.
  uint64_t get_releasable_bytes() const { return releasable_bytes_; }
  // Sets the part of the free space that new segments must leave.
  void set_reserved_bytes(uint64_t byte_count) { reserved_bytes_ = byte_count; }

  // Removes or recycles the segments that no node needs, and starts to prepare the next one.
  Status maintain_files(bool should_recycle);
  // Whether appended batches have made a call of prewrite_segment due. Does no I/O.
  bool is_prewrite_due() const { return pool_->is_prewrite_due(); }
  // Continues to prepare the next segment.
  Status prewrite_segment();
  // Frees space on a disk that may be full.
  void keep_fewer_segments();
  // Returns the nodes whose entries must be exported, because they make the log much longer than
  // its partitions need, because it has a gap, or because they pin a segment and `is_space_scarce`.
  // The values are their bytes in the log.
  std::map<PartitionOwnerPath, uint64_t> list_pinning_owners(bool is_space_scarce);

 private:
  struct Segment {
    LogCursor start;
    uint64_t record_bytes = 0;
  };

  Status read_files();
  Status create_files();
  Status begin_run(IndexedLog log);
  // Requires `state_mutex_`. Starts the log after its gap, once no partition has a record.
  Status close_gap();
  bool finish_oversized_segment();
  // Requires `state_mutex_`. Stores the partitions, and drops the segments that they do not need.
  Status write_state(CommonLogState state);
  // Requires `index_mutex_`.
  std::deque<Segment>::iterator find_first_used_segment();
  void update_releasable_bytes();  // The same.

  FileSystem& file_system_;
  const std::string path_;
  const DirectoryOpener open_directory_;
  const LogOptions options_;

  std::mutex maintenance_mutex_;  // Serializes the pool's I/O. Taken before `state_mutex_`.
  std::optional<SegmentPool> pool_;

  std::mutex state_mutex_;  // Guards the members below. Taken before `writer_mutex_`.
  Random random_;
  StateStore<CommonLogState> state_store_;
  bool is_loaded_ = false;

  std::mutex writer_mutex_;  // Guards the members below. Taken before `index_mutex_`.
  std::optional<SegmentWriter> writer_;
  ByteBuffer header_buffer_;
  std::vector<size_t> header_sizes_;
  std::vector<std::string_view> parts_;

  std::mutex index_mutex_;  // Guards the members below. Never held during I/O.
  PartitionsByTag partitions_;
  std::deque<Segment> segments_;  // Never empty. The last one has the last batch.
  uint64_t batch_count_ = 0;

  std::atomic<uint64_t> appended_bytes_ = 0;
  std::atomic<uint64_t> releasable_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;
  std::atomic<bool> has_gap_ = false;  // See SegmentWriter.
};

// Removes the files of a log that no node needs, if there are any.
Status remove_common_log(FileSystem& file_system);

// Reads partitions from the log of another server, which may be running. Changes nothing there.
// A corrupt log has none.
Result<std::vector<Partition>> read_foreign_partitions(
    FileSystem& file_system, std::span<const PartitionReference> references, bool reads_ahead);

}  // namespace slotkv

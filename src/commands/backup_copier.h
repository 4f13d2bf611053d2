#pragma once

#include <optional>

#include "commands/change_reader.h"
#include "storage/effects/slot_copier.h"

namespace slotkv {

struct BackupChunk {
  std::string_view bytes;
  // Present if the chunks so far recreate one state of the shard: the shard time of that state.
  std::optional<UnixTime> snapshot_time;
};

// The state that the first `offset` bytes of a backup copier recreate.
struct BackupCut {
  uint64_t offset = 0;
  UnixTime snapshot_time;
};

// A SlotCopier of the whole state that a client reads, and the pause of writes with which that
// client cuts the copiers of all shards at one instant. See docs/operating/backup.md.
//
// Commands run inside a batch, where a SlotCopier cannot be read, so the node reads ahead between
// batches. Chunks and cuts may include uncommitted effects.
//
// A continuous stream replaces its SlotCopier with a ChangeReader once it has copied all keys.
class BackupCopier {
 public:
  struct Options {
    uint64_t id = 0;
    bool follows_writes = false;  // Otherwise the copier ends once it has caught up.
    bool is_continuous = false;
    bool has_details = false;   // Its marks have MarkDetails, and its chunks a StreamShardState.
    bool is_resumable = false;  // The members retain their changes for it.
    Term term;                  // A continuous stream ends with it.
    size_t max_backlog_bytes = 0;
    size_t max_chunk_bytes = SIZE_MAX;  // Splits effects if necessary.
  };

  struct LogState {
    Term term;
    bool is_confirmed_primary = false;
    LogPosition last_position;
    ChangeReader::Clocks clocks;
  };

  BackupCopier(const Options& options, MonotonicTime now)
      : options_(options), last_read_time_(now) {}

  const Options& get_options() const { return options_; }

  // Runs before each batch of a primary. `state_time` is the shard time of the keyspace's state.
  void advance_copy(Keyspace& keyspace, UnixTime state_time);
  // Replaces advance_copy for a continuous stream, which has marks and delays no writer. Its
  // snapshot time is the latest at which no further write can run.
  void advance_continuous_copy(Keyspace& keyspace, ChangeHistory& history, const LogState& log);
  // Makes a continuous stream omit its copy, and start with the entry after `position`.
  void start_after(LogPosition position, ChangeHistory& history);
  // Precedes peek_chunk. Does nothing until a continuous stream has copied all keys.
  void read_changes(const ChangeHistory& history, const ChangeReader::Clocks& now);
  // Whether the stream holds a SlotCopier, or will.
  bool is_copying() const { return !reader_ && status_; }
  // See StreamShardState::is_drained. Describes the state at the last chunk with a snapshot time.
  bool is_drained() const { return is_drained_; }
  // Returns nothing before the first advance_copy.
  std::optional<BackupChunk> peek_chunk() const;
  void consume_chunk(const BackupChunk& chunk, MonotonicTime now);
  MonotonicTime get_last_read_time() const { return last_read_time_; }

  // Delays heavy writers until `end_time` or resume_writes, so that the node answers promptly.
  Status prepare_cut(MonotonicTime end_time);
  // Asks the node to change nothing from its next batch until `end_time`.
  Status pause_writes(MonotonicTime end_time);
  // Returns the state at the start of the pause, if it is still the present one. That is decided
  // by the copier's length, so it does not depend on any clock.
  Result<BackupCut> resume_writes();
  MonotonicTime get_pause_end_time() const { return pause_end_time_; }
  bool is_pause_pending() const { return is_pause_pending_; }

  // Fails if the copier is broken.
  Status get_status() const;
  // Frees the buffers and breaks the copier.
  void cancel_copy(Error reason);

 private:
  // No entry after `index` has an earlier shard time than `time`.
  struct TimeBound {
    LogIndex index;
    UnixTime time;
  };

  Status check_can_cut() const;
  void finish_continuous_copy(const LogState& log);
  void update_time_bounds(LogIndex commit_index, const LogState& log);
  uint64_t get_end_offset() const {
    return consumed_bytes_ + buffer_.size() + copier_->get_backlog_bytes();
  }

  Options options_;
  MonotonicTime last_read_time_;
  std::unique_ptr<SlotCopier> copier_;
  Status status_;
  ByteBuffer buffer_;
  uint64_t consumed_bytes_ = 0;
  std::optional<UnixTime> buffer_snapshot_time_;  // See BackupChunk::snapshot_time.

  std::optional<ChangeReader> reader_;
  std::optional<TimeBound> committed_bound_;
  std::optional<TimeBound> uncommitted_bound_;
  // The shard was drained at each batch since this entry was the last one.
  std::optional<LogIndex> drained_index_;
  bool is_drained_ = false;

  MonotonicTime pause_end_time_ = MonotonicTime::min();
  bool is_pause_pending_ = false;
  std::optional<BackupCut> cut_;
};

}  // namespace slotkv

#pragma once

#include <memory>
#include <string_view>

#include "util/byte_buffer.h"
#include "wal/log_entry.h"

namespace slotkv {

// An incremental copy of a changing state. Whenever is_caught_up, the chunks read so far reproduce
// the present state: that of the last proposed entry on a primary, else of the last applied entry.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // Appends about `target_bytes`. Changes made since the last call come first, so the copy only
  // advances if it is read faster than the state changes.
  virtual void read_chunk(size_t target_bytes, ByteBuffer& chunk) = 0;
  // What a reader must add to its own pace, so that the copy outruns the changes.
  virtual size_t get_catch_up_bytes() const = 0;
  virtual bool is_caught_up() const = 0;
  // A source that has failed must be discarded. Rolling back or clearing the state fails it.
  virtual Status get_status() const = 0;
};

// The state that a ReplicatedLog replicates. These functions do not call back into the log.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Every committed entry, of any type, goes to exactly one of these two, in index order.
  // confirm_proposal gets those from propose_effects that roll_back_proposals has not undone.
  virtual void confirm_proposal(const LogEntry& entry) = 0;
  virtual Status apply_entry(const LogEntry& entry) = 0;
  // Precedes either. The log is then consistent with the state, and may be read but not changed.
  virtual void prepare_for_entry() {}
  // The leader's `entries` have just arrived, and its clock has reached `shard_time`.
  virtual void record_receipt(std::span<const LogEntry> /*entries*/, UnixTime /*shard_time*/) {}

  // Whether writing `entry` needs WriteLog::requires_sync.
  virtual bool requires_sync(const LogEntry& /*entry*/) const { return false; }

  // The unconfirmed proposals may have run at an outdated time, so no client may get their replies.
  virtual void discard_replies() {}
  // The node has stopped being the primary. Undoes every unconfirmed proposal.
  virtual void roll_back_proposals() = 0;

  // An estimate of the size of the state. It only affects when checkpoints start.
  virtual uint64_t get_state_bytes() const = 0;
  virtual std::unique_ptr<SnapshotSource> open_snapshot() = 0;
  // Empties the state before a snapshot is received, so that a node never holds two copies.
  virtual void clear_state() = 0;
  virtual Status apply_snapshot_chunk(std::string_view chunk) = 0;
  // The state is now that of the snapshot or checkpoint whose chunks were applied.
  virtual void finish_snapshot(LogPosition /*position*/) {}
};

}  // namespace slotkv

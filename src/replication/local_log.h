#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "replication/address_table.h"
#include "replication/durable_log_writer.h"
#include "replication/membership.h"
#include "replication/memory_log.h"
#include "replication/state_machine.h"
#include "util/recovery_epoch.h"

namespace slotkv {

// This node's copy of the log, and what derives from it: the commit position, the membership and
// the contents of the StateMachine. An entry is applied as soon as it is known to be committed.
class LocalLog {
 public:
  LocalLog(StateMachine& state_machine, DiskQueue& disk)
      : state_machine_(state_machine), writer_(entries_, state_machine, disk) {}

  const MemoryLog& get_entries() const { return entries_; }
  DurableLogWriter& get_writer() { return writer_; }
  const DurableLogWriter& get_writer() const { return writer_; }

  const HardState& get_hard_state() const { return writer_.get_hard_state(); }
  NodeId get_node_id() const { return get_hard_state().node_id; }
  Term get_term() const { return get_hard_state().term; }
  void set_term(Term term, NodeId voted_for);
  // Enters the first term of `epoch`, which no other node has.
  void begin_recovery_epoch(RecoveryEpoch epoch);
  // The previous term while a crash would lose that one. A peer that had stored it would then
  // spread an epoch in which no recovery has taken place.
  std::optional<Term> find_term_before_unstored_epoch() const {
    return term_before_unstored_epoch_;
  }

  LogPosition get_last() const { return entries_.get_last(); }
  LogPosition get_commit() const { return commit_; }
  UnixTime get_last_time() const;

  // The log has at most one uncommitted membership.
  const Membership& get_committed_membership() const { return committed_membership_; }
  const Membership& get_latest_membership() const {
    return pending_membership_ ? *pending_membership_ : committed_membership_;
  }
  bool has_pending_membership() const { return pending_membership_.has_value(); }
  // Of the latest membership, or else of the committed one.
  const Suspension* find_suspension() const;
  // Of the most recent suspensions, in the order of their IDs.
  const std::vector<SurvivorDecisions>& get_survivor_decisions() const {
    return survivor_decisions_;
  }
  // Ignores `decisions` for another suspension.
  void merge_survivor_decisions(const Suspension& suspension, const SurvivorDecisions& decisions);
  // Searches the latest and the committed membership.
  const Member* find_member(NodeId id) const;
  // The members of both. A member is a voter if it is one in either.
  std::vector<Member> list_members() const;
  // Both memberships have the addresses of this table.
  const AddressTable& get_addresses() const { return addresses_; }
  AddressEpoch get_address_epoch() const { return addresses_.get_epoch(get_node_id()); }
  void merge_address(const MemberAddress& moved);
  // Returns whether a membership or an address may have changed since the last call.
  bool take_address_change() { return std::exchange(has_address_change_, false); }

  // Creates the entry that follows the log, in the present term.
  LogEntry make_effects_entry(UnixTime shard_time, std::string_view effects) const;
  // Appends `membership` and sets its position. If `is_self_committing`, it and all before it
  // commit without a quorum. `shard_time` must not precede get_last_time.
  void append_membership(UnixTime shard_time, Membership membership, bool is_self_committing);
  // Also commits through the entry's commit_index.
  void append_entry(LogEntry entry);
  // Appends a new entry whose commit_index is its own index. It commits once it is durable here.
  void append_self_committing_entry(LogEntry entry);
  // Appends an entry that is already on disk.
  Status load_entry(LogEntry entry);
  // Appends an entry whose effects the state already includes.
  void append_proposal(LogEntry entry);
  // Adds the `entries` that follow `previous` in another log, replacing a conflicting suffix. Fails
  // if this log lacks `previous`, if a committed entry conflicts, or if there is no state.
  bool merge_entries(LogPosition previous, std::span<LogEntry> entries);
  // Requires that no later entry is committed or proposed.
  void truncate_after(LogIndex index);
  // Frees a bounded number of entries that are committed and durable: those through `trim_index`,
  // and later ones while the log occupies more than `max_bytes` besides its middle entry.
  void trim_entries(LogIndex trim_index, size_t max_bytes);

  void handle_write_completion(const DiskCompletion& completion, MonotonicTime now);
  void commit_through(LogIndex index);
  // Commits through a peer's commit position if this log contains it.
  void adopt_commit(LogPosition position);
  void roll_back_proposals();
  void discard_replies() { state_machine_.discard_replies(); }
  void record_receipt(std::span<const LogEntry> entries, UnixTime shard_time) {
    state_machine_.record_receipt(entries, shard_time);
  }
  bool has_proposals() const { return !proposals_.empty(); }

  // False from the start of a snapshot transfer until one is installed. The log and the commit
  // position do not change in that interval.
  bool has_state() const { return has_state_; }
  // These three describe the last entry that the state includes, whether committed or proposed.
  LogPosition get_state_position() const;
  UnixTime get_state_time() const;
  CheckpointMetadata describe_state() const;

  uint64_t get_state_bytes() const { return state_machine_.get_state_bytes(); }
  std::unique_ptr<SnapshotSource> open_snapshot() { return state_machine_.open_snapshot(); }
  void discard_state();
  Status apply_snapshot_chunk(std::string_view chunk);
  // Declares the applied chunks a complete and durable state. Keeps the entries if they contain
  // its position.
  Status install_snapshot(const CheckpointMetadata& metadata);
  // Returns to the empty log and state after loading found nothing committed.
  void discard_loaded_data();

 private:
  Status try_append_entry(LogEntry entry);
  void store_entry(LogEntry entry);
  Status try_commit_through(LogIndex index);
  Status commit_entry(const LogEntry& entry);
  void synchronize_addresses();

  StateMachine& state_machine_;
  MemoryLog entries_;
  DurableLogWriter writer_;
  LogPosition commit_;
  UnixTime commit_time_;
  LogPosition self_committing_position_;
  Membership committed_membership_;
  std::optional<Membership> pending_membership_;
  std::vector<SurvivorDecisions> survivor_decisions_;
  AddressTable addresses_;
  bool has_address_change_ = false;
  std::optional<Term> term_before_unstored_epoch_;
  std::deque<LogIndex> proposals_;  // Unconfirmed, in increasing order.
  bool has_state_ = true;
};

}  // namespace slotkv

#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "metrics/primary_move_reason.h"
#include "replication/log_space.h"
#include "replication/membership.h"
#include "replication/replication_config.h"
#include "replication/replication_types.h"
#include "replication/state_machine.h"
#include "util/duration_histogram.h"
#include "util/memory_limits.h"
#include "util/peer_sender.h"
#include "util/recovery_epoch.h"
#include "wal/stored_state.h"

namespace slotkv {

struct HealthProblem;
class RaftNode;
struct HealthPolicy;
struct LoopDelays;
struct PlacementAdvice;

// One node's part in replicating a shard's log: elections, replication, group commit, the restart
// protocol, checkpoints, snapshots, membership and the shard clock. Performs no I/O and reads no
// clock: equal inputs and `random_seed` give equal outputs. Not thread-safe.
//
// Each loop iteration calls, in this order: set_time; the handle_* functions; run_timers; the
// requests; flush_output. A primary changes its state before it proposes the change, and does both
// between run_timers and flush_output. The serving role does not change in that interval, and the
// StateMachine is not called.
class ReplicatedLog : public StoredStateLoader {
 public:
  ReplicatedLog(const ReplicationConfig& config, NodeAddress address, StateMachine& state_machine,
                PeerSender& peers, DiskQueue& disk, ClockReading now, uint64_t random_seed);
  ~ReplicatedLog() override;

  void begin_loading(ShardId shard_id) override { loading_shard_id_ = shard_id; }
  Status load_checkpoint_chunk(std::string_view chunk) override;
  Status load_checkpoint_metadata(const CheckpointMetadata& metadata) override;
  Status load_entry(LogEntry entry) override;
  void finish_loading(const HardState& hard_state, DiskTrust trust) override;

  // Inputs and outputs.

  void set_time(ClockReading now);
  // Lengthens the timeouts that detect a silent member or a slow disk, while this machine is so
  // overloaded that live threads run late.
  void set_timeout_extension(Duration extension);
  // These three decide which members are slow, and which should be the primary.
  void set_loop_delays(const LoopDelays& delays);
  void set_health_policy(const HealthPolicy& policy);
  void set_placement_advice(PlacementAdvice advice);
  // Takes a message of PeerChannel::kReplication or kSnapshot. Drops a malformed one.
  void handle_message(const Endpoint& sender, std::string_view message);
  // The replication link to `peer` was reset or refused.
  void handle_peer_disconnect(const Endpoint& peer);
  // Part of a message has arrived on the replication link from `peer`.
  void handle_peer_progress(const Endpoint& peer);
  void handle_snapshot_progress(const Endpoint& peer);  // The same for the snapshot channel.
  // `peer` is alive, but its event loop is late. This postpones timeouts and confirms nothing.
  void handle_peer_busy(const Endpoint& peer);
  void handle_disk_completion(const DiskCompletion& completion);
  void run_timers();
  // Appends the entries that the log itself needs, advances snapshots by a bounded amount, and
  // emits messages and disk requests.
  void flush_output();
  // The latest time for the next iteration if no input arrives.
  MonotonicTime get_next_wakeup() const;
  // A time for leases, which omits pauses and clock jumps: no peer could be heard in them.
  MonotonicTime get_running_time() const;
  // Converts a deadline in that time to one for an iteration.
  MonotonicTime compute_wakeup(MonotonicTime deadline) const;

  // The part of flush_output that a commit waits for: the next log write, and a replica's
  // acknowledgement. A kPrimary or kReplica may call it between iterations.
  void flush_commit_output();
  // False if that has completed all input since flush_output, as on a replica that only follows.
  bool needs_full_flush() const;
  // The total size of the entries, from an arbitrary origin.
  uint64_t get_end_offset() const;

  // Requests of a kPrimary.

  // False at the CommitWindow's limit, during a pause, while only checkpoints may use the disks,
  // and unless is_time_confirmed. The caller then stops executing writes.
  bool has_proposal_capacity() const { return get_proposal_capacity() > 0; }
  // The size from which an entry exhausts that capacity.
  uint64_t get_proposal_capacity() const;
  // The same under max_uncommitted_bytes alone, for work that the CommitWindow must not delay.
  uint64_t get_max_proposal_capacity() const;
  bool are_proposals_paused() const { return are_proposals_paused_; }
  void set_proposals_paused(bool is_paused) { are_proposals_paused_ = is_paused; }
  // Whether a working member is far behind. Bulk writes should then slow down: if the faster
  // replica fails, commits wait until this one has caught up.
  bool has_lagging_member() const;
  // Whether a working member reports set_copier_backlogged.
  bool has_backlogged_member() const;
  // Whether commits depend on a member whose disk space is low.
  bool needs_low_disk() const;
  // The size of the effects that add data, and that the members' disks accept now.
  uint64_t get_write_credit() const;
  // For such effects beyond that credit. A caller repeats a pending request at least every 250 ms.
  LogSpaceVerdict request_log_space(uint64_t byte_count);
  bool is_awaiting_log_space() const;
  // Whether a forced recovery has left one voter, so that an entry commits with only one copy.
  bool has_single_voter() const { return get_committed_membership().count_voters() == 1; }
  // Appends effects that the state already includes, with the time get_shard_time.
  LogPosition propose_effects(std::string_view effects);
  // Sends the next entry, and then its commit, to every member without coalescing.
  void expedite_next_entry();
  // Returns a round that begins after this call. Rounds increase across terms.
  QuorumRound request_quorum_round();
  // The latest round in which a quorum recognized this node's present term as primary.
  QuorumRound get_confirmed_round() const;

  // Requests of a kReplica.

  // Concurrent barriers share messages, and survive lost messages and failovers. IDs increase
  // across both kinds, and a barrier has the guarantee of `kind` once it is at most that kind's
  // last completed one.
  BarrierId request_barrier(BarrierKind kind);
  BarrierId get_completed_barrier(BarrierKind kind) const;
  // The time since the last message or busy signal of another node that was the primary.
  Duration get_primary_silence() const;
  // Whether the state is known to include all that was committed replica_read_timeout ago. A
  // kReplica may lack that proof after a suspension or as a learner. Any barrier provides it.
  bool is_lag_proven() const;

  // Administration. Each validates and records a request that flush_output starts. Repeating a
  // request that is under way or done succeeds. Errors start with "ERR".

  // Stores the first entries of a shard, with `effects` as the first kEffects entry, and then stays
  // inactive until a member contacts this node. So until `founder_id` has run bootstrap_shard with
  // the same arguments, the shard cannot have served, and this node may be erased.
  Status prepare_shard(NodeId founder_id, ShardId shard_id, std::vector<Member> members,
                       std::string_view effects);
  // Stores those entries and campaigns. A member that has not run prepare_shard joins empty.
  Status bootstrap_shard(ShardId shard_id, std::vector<Member> members, std::string_view effects);
  bool is_awaiting_founder() const;
  // On the primary, transfers leadership to `successor`, or to the best voter if it is zero. On a
  // replica, `successor` is the node itself, which asks the primary.
  Status transfer_leadership(NodeId successor);
  Status add_learner(NodeId id, const NodeAddress& address);
  Status promote_learner(NodeId id);
  Status remove_member(NodeId id) { return remove_surplus_member(id, /*min_voter_count=*/0); }
  // Refuses to remove a voter if fewer than `min_voter_count` would remain.
  Status remove_surplus_member(NodeId id, size_t min_voter_count);
  // Records the replacement of the voter `old_id` in the log. Every later primary continues it.
  Status replace_member(NodeId old_id, NodeId new_id, const NodeAddress& address);
  // The same with MemberReplacement::is_automatic. Requires a kPrimary.
  Status start_repair(NodeId old_id, NodeId new_id, const NodeAddress& address);
  // If the members that answer are no quorum, the others are removed.
  Status force_recovery(ForcedRecovery request);
  // Ends this node's part in its shard, also for later processes. Stores `removal_record`, which is
  // opaque. Call it before run_timers, since it may roll back proposals.
  void discard_node(std::string_view removal_record);
  std::optional<std::string_view> find_removal_record() const;
  // If this replica's primary can later confirm that its disk is current, run_timers ends this
  // process's part in the shard and stores that. The next start then needs that primary, or all
  // voters.
  void request_clean_stop();
  bool is_recording_clean_stop() const;
  // Asks the process at `endpoint` whether it is the member `id`, and where the others are.
  void query_member_at(NodeId id, const Endpoint& endpoint);
  void request_checkpoint();
  // Sets the limits that this node reports to its primary. With `are_cluster_wide`, it ignores the
  // members' reports: one that catches up reports its startup limits until it has the setting.
  void set_memory_limits(const MemoryLimits& limits, bool are_cluster_wide = false);
  // Sets whether this node reports that its checkpoint has fallen behind the writes.
  void set_copier_backlogged(bool is_backlogged);
  // Calls record_free_disk_bytes if a sample is due, and the DiskQueue knows its free space.
  void sample_disk_space(uint64_t min_free_bytes);
  void record_free_disk_bytes(uint64_t byte_count, uint64_t min_free_bytes);
  // Whether no checkpoints can raise the free space above `min_free_bytes` plus their own space.
  bool is_disk_space_low() const;
  // See DiskHealthMonitor.
  void set_directory_fault(bool has_fault);
  // Sets the profile that this node reports to its primary.
  void set_profile(const NodeProfile& profile);
  // See SecondZoneRule.
  void set_other_zone_members(std::vector<NodeId> ids);
  bool is_second_zone_waived() const;
  // Absent unless this node leads, is a confirmed member, and waits for a second zone.
  std::optional<ZoneWait> describe_zone_wait() const;
  // Like replace_member, for such a leader.
  Status stage_replacement(NodeId old_id, NodeId new_id, const NodeAddress& address);

  // See ReplicationConfig::learner_snapshot_bytes_per_second.
  void set_learner_snapshot_rate(uint64_t bytes_per_second);

  // Suspension (membership.h, suspension.h). The two changes do nothing unless this node leads.

  bool has_suspendable_voter() const;
  void suspend_voter(std::vector<SuspensionWitness> witnesses);
  // Lifts the suspension, or replaces it in one entry if `witnesses` is not empty.
  void renew_suspension(std::vector<SuspensionWitness> witnesses = {});
  const Suspension* find_suspension() const;
  // One for each suspension that this node's quorums or its recovery depend on.
  std::vector<SurvivorProposal> list_survivor_proposals() const;
  void merge_survivor_decisions(const Suspension& suspension, const SurvivorDecisions& decisions);

  // Requests of a kUnconfigured node.

  // Stores the opaque `state` until the node joins a shard. Empty if the node is no spare.
  void store_spare_state(std::string state);
  std::string_view get_loaded_spare_state() const { return loaded_spare_state_; }
  bool is_spare_state_durable() const;
  void set_join_restriction(JoinRestriction restriction);
  void set_membership_evidence(MembershipEvidence evidence);

  // State.

  ServingRole get_serving_role() const;
  // Says why the role is kUnconfigured or kUnavailable, and what the node is waiting for.
  std::string describe_unavailability() const;
  NodeId get_node_id() const;  // Random until the node belongs to a shard.
  ShardId get_shard_id() const;
  Term get_term() const;
  RecoveryEpoch get_recovery_epoch() const { return slotkv::get_recovery_epoch(get_term().value); }
  // Whether the shard still has its first membership, and this process has run since before it.
  bool is_founding_process() const;
  // Whether a forced recovery has yet to decide which members it keeps.
  bool is_forcing_recovery() const;
  // The members of the committed membership and of an uncommitted one.
  std::vector<Member> list_members() const;
  // The leader of the present term, possibly this node. Null if unknown or presumed dead.
  const Member* find_primary() const;
  const Membership& get_committed_membership() const;
  // The version that every present and future member reads. It never decreases.
  FormatVersion get_format_version() const { return get_committed_membership().format_version; }
  std::vector<MemberProgress> list_member_progress() const;  // Empty unless this node leads.
  // The smallest serving memory and import budget that the members have reported.
  MemoryLimits get_shard_memory_limits() const;

  LogPosition get_last_position() const;
  LogIndex get_commit_index() const;  // The StateMachine has received the entries through it.
  LogIndex get_checkpoint_index() const;
  uint64_t get_memory_bytes() const;  // Of the entries that are kept in memory.
  // The times from submitting a log write to receiving its successful completion.
  const DurationHistogram& get_sync_durations() const;
  void collect_disk_problems(std::vector<HealthProblem>& problems) const;
  // Also while the member is down, which takes precedence in MemberProgress::health.
  bool is_member_slow(NodeId id) const;
  const PrimaryMoveCounts& get_primary_move_counts() const;
  // Whether an operator has asked this node to lead in the present term.
  bool was_term_requested() const;
  bool is_disk_healthy() const;  // False while log writes fail or stall.

  // The shard clock, which is constant within an iteration. It never decreases on a primary. On a
  // replica it is an estimate of the primary's time.
  UnixTime get_shard_time() const;
  // False on a primary for one round trip after a pause or a clock step, and while no member
  // answers. The shard time then stands still, and requests must wait. An entry is appended when it
  // ends.
  bool is_time_confirmed() const;
  // On a replica, a time that the primary has not passed. Absent after a restart or a pause, until
  // a heartbeat has made a round trip.
  std::optional<UnixTime> compute_max_primary_time() const;
  // On a replica, the latest time that a primary has reported. It is no earlier than the primary's
  // time when a completed barrier was requested, and depends on no local clock.
  UnixTime get_reported_primary_time() const;
  bool is_time_estimate_recent() const;  // See ShardClock::is_estimate_recent.
  // The shard time of the last entry that the state includes, whether committed or proposed.
  UnixTime get_state_time() const;
  ClockHealth get_clock_health() const;

 private:
  std::unique_ptr<RaftNode> node_;
  bool are_proposals_paused_ = false;
  bool are_memory_limits_cluster_wide_ = false;
  std::string loaded_spare_state_;
  ShardId loading_shard_id_;  // Zero once the data directory is loaded.
};

}  // namespace slotkv

#pragma once

#include <list>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "health/disk_health_monitor.h"
#include "health/observer_clock.h"
#include "replication/commit_window.h"
#include "replication/health_exchange.h"
#include "replication/local_log.h"
#include "replication/log_space_arbiter.h"
#include "replication/replication_config.h"
#include "replication/replicator.h"
#include "replication/shard_clock.h"
#include "replication/shard_messenger.h"

namespace slotkv {

// After a repair has put two voters into one zone, a leader commits only what two zones hold.
struct SecondZoneRule {
  std::vector<NodeId> other_zone_ids;  // The members outside this node's zone. Otherwise empty.
  std::string own_zone;                // For a member that the cluster map does not list yet.
  bool is_waived = false;              // By a forced recovery, until `other_zone_ids` is empty.
};

// One term of leadership: commits entries, confirms rounds, steers the shard clock, changes the
// membership and transfers leadership to a successor.
class RaftLeader {
 public:
  // Appends the first entry of the term. Its rounds follow `last_round`.
  RaftLeader(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
             ShardMessenger& messenger, ShardClock& shard_clock, DiskHealthMonitor& disk_health,
             HealthExchange& health, DiskBudget& budget, const SecondZoneRule& zone_rule,
             QuorumRound last_round);
  RaftLeader(const RaftLeader&) = delete;
  ~RaftLeader() { shard_clock_.end_leading(); }

  // Whether an entry of this term is committed, the shard has kMinPeerFormatVersion or a later one,
  // and the shard clock is set.
  bool is_established() const { return status_.is_established; }
  bool is_serving() const { return status_.is_established && !leadership_transfer_; }
  std::string_view describe_unavailability() const;
  bool is_waiting_for_zone() const;
  std::optional<ZoneWait> describe_zone_wait() const;
  bool is_heartbeat_due() const { return clock_.get_time() >= heartbeat_time_; }
  // The node must step down if either of these fails, which lets it answer its clients. The first
  // is false if the members that answer cannot commit, or cannot confirm the time.
  bool has_active_quorum() const;
  Status check_write_progress();
  // Whether a quorum of other members has written entries that this node has not.
  bool is_behind_quorum() const;
  // Whether the voters that answer are no quorum without one whose disk space is low.
  bool needs_low_disk() const;
  LogSpaceArbiter& get_space_arbiter() { return space_arbiter_; }
  const LogSpaceArbiter& get_space_arbiter() const { return space_arbiter_; }
  bool has_lagging_member() const;
  bool has_backlogged_member() const;
  uint64_t count_uncommitted_bytes() const;
  // The bytes that the CommitWindow admits before further entries have to commit.
  uint64_t get_window_capacity() const;
  bool is_waiting_for_snapshot() const;

  QuorumRound request_round();
  void expedite_entry(LogIndex index) {
    for (Replicator& replicator : replicators_) {
      replicator.set_read_index(index);
    }
  }
  const LeaderStatus& get_status() const { return status_; }
  QuorumRound get_confirmed_round() const { return confirmed_round_; }
  std::vector<MemberProgress> list_member_progress() const;
  MemoryLimits compute_memory_limits(const MemoryLimits& local_limits) const;
  // Whether `id` is this node, or a member that answers and serves.
  bool is_member_serving(NodeId id) const;
  // Whether `id` is this node, or a member that answers and stores entries.
  bool can_acknowledge(NodeId id) const {
    return id == log_.get_node_id() || get_replicator(id).can_acknowledge();
  }

  // Whether `id` is another member, and lacks an entry that a majority has held for a quarter of
  // the response timeout. A quorum that requires it is slower than a plain majority, or never
  // commits.
  bool is_behind_majority(NodeId id) const;

  // See Replicator::is_usable.
  bool is_member_usable(NodeId id) const {
    return id == log_.get_node_id() ? !disk_health_.has_directory_fault()
                                    : get_replicator(id).is_usable();
  }

  // `successor_id` zero selects the best voter.
  Status request_leadership_transfer(NodeId successor_id);
  // The membership once the requested change, if any, is made.
  const Membership& get_target_membership() const;
  bool is_changing_membership() const {
    return requested_membership_ || log_.has_pending_membership();
  }
  // `membership` is a modified copy of get_target_membership. A leader that waits for a second zone
  // appends it once it serves, and replicates to its new learner meanwhile.
  Status request_membership(Membership membership);

  Replicator* find_replicator(NodeId id);
  const Replicator& get_replicator(NodeId id) const;  // `id` is another member.
  void handle_reply(const ReplicationHeader& header, const AppendReply& reply);
  void handle_read_index_request(const ShardPeer& sender, const ReadIndexRequest& request);
  void handle_disconnect(const Endpoint& endpoint);
  void handle_busy_member(const Endpoint& endpoint);
  // Commits what this node and a quorum hold durably.
  void advance_commit();

  void run_timers();
  void flush_output();
  MonotonicTime get_next_wakeup() const;

 private:
  struct LeadershipTransfer {
    NodeId successor_id;
    MonotonicTime deadline;
    bool is_successor_ready = false;
  };
  struct HealthChange {
    MemberHealth health{};
    MonotonicTime time;
  };

  bool is_sole_voter() const;
  void update_confirmed_round();
  void try_establish();
  void confirm_shard_time();
  Duration compute_heartbeat_delay() const;
  void record_clock_sample(const ReplicationHeader& header, const AppendReply& reply);
  void update_replicators();
  void update_trim_index();
  void append_empty_entry();
  void append_required_entries();
  void raise_format_version();
  bool is_eligible_successor(const Replicator& replicator) const;
  std::vector<SuccessorCandidate> list_successor_candidates() const;
  // Returns the last index that is durable on a majority without this node.
  LogIndex compute_remote_quorum_index() const;
  LogIndex compute_majority_index() const;
  void sample_majority_index();
  bool is_in_other_zone(const Replicator& replicator) const;
  // Returns the last index that is durable in another zone, if the SecondZoneRule applies.
  std::optional<LogIndex> compute_other_zone_index() const;
  bool is_clock_witness(NodeId id) const;
  void record_log_progress();
  bool has_failed_disk() const;
  bool is_disk_space_critical() const;
  // Decides which of the members that lack disk space have to get entries nevertheless.
  void update_disk_space();
  bool can_pause_member(const Replicator& member) const;
  bool must_leave_at_once() const;
  bool needs_disk_probe() const;
  Impairment get_own_impairment() const;
  void check_primary_selection();
  MemberHealth get_member_health(NodeId id) const;
  void record_member_health();
  void flush_replicators();
  void advance_leadership_transfer();

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  ShardClock& shard_clock_;
  DiskHealthMonitor& disk_health_;
  HealthExchange& health_;
  const SecondZoneRule& zone_rule_;
  DiskBudget& budget_;
  // One for each other member, and for those just removed. The fastest come first.
  std::list<Replicator> replicators_;
  MonotonicTime heartbeat_time_;
  LogIndex first_index_;
  LogIndex recorded_commit_index_;  // The commit index in the last empty entry.
  uint64_t address_digest_ = 0;     // Of the AddressTable at the last reply.
  LeaderStatus status_;
  CommitWindow commit_window_;
  LogSpaceArbiter space_arbiter_{clock_, log_, budget_, replicators_};
  bool is_waiting_for_clocks_ = false;
  std::optional<MonotonicTime> clock_wait_start_time_;  // Set while the time is unconfirmed.
  // The latest request of each member that arrived in that interval.
  std::vector<std::pair<ShardPeer, ReadIndexRequest>> deferred_read_indexes_;
  bool is_round_requested_ = false;
  QuorumRound confirmed_round_;
  std::optional<Membership> requested_membership_;
  bool is_selection_due_ = false;
  LogIndex selection_commit_index_;  // The commit index at the last heartbeat.
  // The last two samples of compute_majority_index.
  LogIndex latest_majority_index_;
  LogIndex previous_majority_index_;
  MonotonicTime next_majority_sample_time_ = MonotonicTime::min();
  // Requests wait during a transfer, so an automatic one that has failed is not repeated at once.
  RetryBackoff move_backoff_{1s, 60s};
  std::map<NodeId, HealthChange> health_changes_;
  NodeId requested_successor_id_;
  std::optional<LeadershipTransfer> leadership_transfer_;
};

}  // namespace slotkv

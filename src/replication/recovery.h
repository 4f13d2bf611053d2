#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "health/observer_clock.h"
#include "replication/local_log.h"
#include "replication/recovery_floor.h"
#include "replication/replication_config.h"
#include "replication/shard_clock.h"
#include "replication/shard_messenger.h"

namespace slotkv {

// The restart protocol of a node that does not trust its disk. It probes the other voters for a
// floor, and then gets the log from the leader or, if there is none, fetches it from a peer.
// Without a floor the node takes no part in Raft. With one it follows a leader but does not vote.
class LogRecovery {
 public:
  // `claim_epoch` makes `messenger` hold a new address epoch, as a new incarnation.
  LogRecovery(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
              ShardMessenger& messenger, ShardClock& shard_clock,
              const MembershipEvidence& evidence, RecoveringMember state,
              std::function<void()> claim_epoch);

  // Asks the witness of `stop` to confirm that the disk is current.
  void set_clean_stop(const CleanStop& stop) { clean_stop_ = stop; }
  // Writes the hard state, so that a restart continues the recovery.
  void record_start();

  const RecoveringMember& get_state() const { return state_; }
  bool is_damaged() const { return state_.is_damaged; }
  bool is_former_address_fenced() const { return evidence_.is_former_address_fenced; }
  const std::optional<LogPosition>& get_floor() const { return floor_; }
  const std::string& get_status() const { return status_; }
  // Whether the durable log reaches the floor and the hard state says so. The node may then vote.
  bool is_complete() const;

  // Proceeds without the voters that are damaged or do not answer, and tells the others to do so.
  // It begins a recovery epoch once the members that `request` requires have answered, and changes
  // nothing until then.
  void request_forced_completion(ForcedRecovery request);
  bool has_force_request() const { return force_request_ || force_time_; }
  bool is_forced() const { return force_time_.has_value(); }

  // The decisions that this node has to request itself, while one suspension replaces another.
  std::vector<SurvivorProposal> list_survivor_proposals() const;

  // Probes `peer`, which may know a newer membership than this node.
  void add_contact(const ShardPeer& peer);
  void handle_forced_probe(NodeId sender_id, Term term);
  void handle_probe_reply(const ShardPeer& sender, Term term, const ProbeReply& reply);
  // Returns whether the log may have changed.
  bool handle_fetch_reply(const FetchReply& reply, std::span<LogEntry> entries);

  void run_timers(bool has_leader);
  void flush_output(bool has_leader);
  MonotonicTime get_next_wakeup() const { return probe_time_; }

 private:
  struct Contact {
    ShardPeer peer;
    AddressEpoch address_epoch;
    bool needs_probe = true;
    bool is_member = false;
    std::optional<RecoveryReport> report;
    MonotonicTime report_time;
    // The process to which the force applies. A later one may have lost promises made since.
    IncarnationId forced_incarnation;
  };

  Contact& find_or_add_contact(const ShardPeer& peer);
  std::vector<RecoveryReport> collect_reports() const;
  // Ensures that this process holds an address epoch. Returns whether `reports` still count.
  bool acquire_epoch(std::span<const RecoveryReport> reports);
  // Fails, with what the node is waiting for, unless the reports satisfy `force_request_`.
  Status check_force_request(std::span<const RecoveryReport> reports,
                             const Membership& possible) const;
  void force_completion(std::span<const RecoveryReport> reports);
  void start_forced_probes();
  Result<RecoveryFloor> compute_floor(std::span<const RecoveryReport> reports) const;
  void update_floor();
  void set_status(std::string status);
  void send_fetch_request();
  bool has_reached_floor() const;
  void record_completion(bool has_leader);
  void run_probes(bool is_probe_due);
  void remove_silent_members();
  void reset_moved_contacts();

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  ShardMessenger& messenger_;
  ShardClock& shard_clock_;
  const MembershipEvidence& evidence_;
  RecoveringMember state_;
  std::function<void()> claim_epoch_;
  std::optional<CleanStop> clean_stop_;
  std::vector<Contact> contacts_;
  bool has_new_report_ = true;
  bool is_removed_ = false;  // The reports name a membership, and it excludes this node.
  std::optional<LogPosition> floor_;
  std::string status_;
  MonotonicTime probe_time_;
  MonotonicTime fetch_time_;
  Duration fetch_timeout_{};  // Each request doubles it, and each useful reply quarters it.
  LogPosition fetched_;
  std::optional<MonotonicTime> force_time_;  // When missing and damaged voters stop counting.
  NodeId forcing_id_;
  std::optional<ForcedRecovery> force_request_;
  bool is_forced_locally_ = false;
  bool sends_forced_probes_ = false;
  bool is_completion_recorded_ = false;
};

// Describes the local log. `recovery` is null unless the node is recovering.
ProbeReply make_probe_reply(const LocalLog& log, const MembershipEvidence& evidence,
                            const LogRecovery* recovery, bool is_leader);

}  // namespace slotkv

#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "replication/replicated_log.h"
#include "unit/replication/register_state_machine.h"

namespace slotkv {

// Checks the safety properties of a shard against the one history that its nodes may commit.
class SafetyChecker {
 public:
  // The first violation, or empty.
  const std::string& get_violation() const { return violation_; }
  // The highest index that any node has committed.
  LogIndex get_commit_index() const { return {history_.size() - 1}; }

  void record_commit(const LogEntry& entry);
  // Accepts that a forced recovery may lose the entries after `index`.
  void abandon_history_after(LogIndex index) {
    history_.resize(index.value + 1);
    processes_.clear();
  }
  // Forgets what the process of the node at `node_index` has served and requested.
  void forget_process(size_t node_index) { processes_.erase(node_index); }
  void record_read(size_t node_index, const ReplicatedLog& log, QuorumRound round);
  void record_barrier(size_t node_index, BarrierId barrier, UnixTime true_time);

  // Call this wherever a node could serve a client.
  void check_node(size_t node_index, const ReplicatedLog& log, const RegisterStateMachine& state,
                  UnixTime true_time);

 private:
  struct CommittedEntry {
    Term term;
    UnixTime shard_time;
    std::string encoded;
    Registers registers{};
  };
  struct PendingRead {
    Term term;
    QuorumRound round;
    bool is_stale = false;  // Another primary had committed an entry that this one lacked.
  };
  struct PendingBarrier {
    BarrierId barrier;
    // When it was requested.
    LogIndex commit_index;
    std::map<Term, LogIndex> last_appended;
    UnixTime true_time;
  };
  struct ProcessRecord {
    LogIndex served_index;
    std::deque<PendingRead> reads;
    // Each barrier is in both, since it can gain either guarantee.
    std::deque<PendingBarrier> read_index_barriers;
    std::deque<PendingBarrier> entry_barriers;
  };

  void require_condition(bool condition, std::string_view description);
  void check_requests(ProcessRecord& process, const ReplicatedLog& log);

  std::string violation_;
  std::vector<CommittedEntry> history_{1};  // By index.
  std::map<Term, NodeId> leaders_;
  std::map<Term, LogIndex> last_appended_;
  std::map<size_t, ProcessRecord> processes_;
};

}  // namespace slotkv

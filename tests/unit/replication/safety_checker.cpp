#include "unit/replication/safety_checker.h"

#include "util/log.h"

namespace slotkv {

void SafetyChecker::require_condition(bool condition, std::string_view description) {
  if (!condition && violation_.empty()) {
    violation_ = description;
    log_error("violation: {}", description);
  }
}

void SafetyChecker::record_commit(const LogEntry& entry) {
  const LogEntryHeader& header = entry.get_header();
  if (header.position.index <= get_commit_index()) {
    return require_condition(history_[header.position.index.value].encoded == entry.get_encoded(),
                             "two entries were committed at one index");
  }
  require_condition(header.position.index == get_commit_index() + 1, "an index was skipped");
  require_condition(header.shard_time >= history_.back().shard_time, "the shard time decreased");
  history_.push_back({header.position.term, header.shard_time, std::string(entry.get_encoded()),
                      history_.back().registers});
  if (header.type == LogEntryType::kEffects) {
    apply_register_effects(entry.get_payload(), history_.back().registers);
  }
}

void SafetyChecker::record_read(size_t node_index, const ReplicatedLog& log, QuorumRound round) {
  const bool is_stale =
      LogPosition{history_.back().term, get_commit_index()} > log.get_last_position();
  processes_[node_index].reads.push_back({log.get_term(), round, is_stale});
}

void SafetyChecker::record_barrier(size_t node_index, BarrierId barrier, UnixTime true_time) {
  const PendingBarrier pending{barrier, get_commit_index(), last_appended_, true_time};
  processes_[node_index].read_index_barriers.push_back(pending);
  processes_[node_index].entry_barriers.push_back(pending);
}

void SafetyChecker::check_requests(ProcessRecord& process, const ReplicatedLog& log) {
  std::erase_if(process.reads, [&](const PendingRead& read) {
    const bool is_confirmed =
        read.term == log.get_term() && read.round <= log.get_confirmed_round();
    require_condition(!is_confirmed || !read.is_stale, "a quorum round confirmed a stale read");
    return is_confirmed || read.term != log.get_term();
  });
  const LogIndex applied_index = log.get_commit_index();
  const auto has_completed = [&](const std::deque<PendingBarrier>& barriers, BarrierKind kind) {
    return !barriers.empty() && barriers.front().barrier <= log.get_completed_barrier(kind);
  };
  while (has_completed(process.read_index_barriers, BarrierKind::kReadIndex)) {
    require_condition(applied_index >= process.read_index_barriers.front().commit_index,
                      "a barrier completed without an entry that was committed before it");
    require_condition(
        log.get_reported_primary_time() >= process.read_index_barriers.front().true_time - 1s,
        "a barrier completed with a shard time that is behind");
    process.read_index_barriers.pop_front();
  }
  while (has_completed(process.entry_barriers, BarrierKind::kLogEntry)) {
    const Term term = history_.at(applied_index.value).term;
    require_condition(applied_index > process.entry_barriers.front().last_appended[term],
                      "a barrier completed with an entry that preceded it");
    require_condition(
        history_[applied_index.value].shard_time >= process.entry_barriers.front().true_time - 1s,
        "a barrier completed with an entry whose shard time is behind");
    process.entry_barriers.pop_front();
  }
}

void SafetyChecker::check_node(size_t node_index, const ReplicatedLog& log,
                               const RegisterStateMachine& state, UnixTime true_time) {
  const Member* primary = log.find_primary();
  if (primary != nullptr && primary->id == log.get_node_id()) {
    require_condition(leaders_.emplace(log.get_term(), primary->id).first->second == primary->id,
                      "a term has two leaders");
    last_appended_[log.get_term()] = log.get_last_position().index;
  } else {
    require_condition(state.count_unconfirmed() == 0, "a follower has speculative state");
  }
  ProcessRecord& process = processes_[node_index];
  check_requests(process, log);

  const ServingRole role = log.get_serving_role();
  if (role != ServingRole::kPrimary && role != ServingRole::kReplica) {
    return;
  }
  const LogIndex index = log.get_commit_index();
  require_condition(index >= process.served_index, "a node served an older state than before");
  process.served_index = index;
  require_condition(index <= get_commit_index() &&
                        state.get_committed_registers() == history_[index.value].registers,
                    "a node served a state that is not a committed prefix");
  require_condition(log.get_shard_time() <= true_time + 100ms, "the shard clock is ahead");
  require_condition(!log.is_time_confirmed() || log.get_shard_time() >= true_time - 1s,
                    "the shard clock is behind");
}

}  // namespace slotkv

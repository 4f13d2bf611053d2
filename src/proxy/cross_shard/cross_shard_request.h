#pragma once

#include "proxy/cross_shard/attempt_scheduler.h"
#include "proxy/cross_shard/decision_outcome.h"
#include "proxy/cross_shard/key_layout.h"
#include "proxy/cross_shard/part_circuit.h"
#include "proxy/cross_shard/part_tolerances.h"
#include "proxy/cross_shard/reply_budget.h"
#include "proxy/cross_shard/running_writes.h"
#include "transaction/part_protocol.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

class RequestPipeline;
struct PendingRequest;
struct ProxyServices;
struct WatchState;

inline constexpr size_t kMaxTransactionShardCount = 512;
inline constexpr size_t kMaxVoteBytes = 16 * kMiB;  // Of all parts together.

// The coordinator of one PendingRequest whose keys or watches are on several shards. It runs
// *attempts* until one has a reply. See docs/guide/transactions.md and transaction/part_protocol.h.
//
// It sends the participants' parts on circuits of their own, while the request is kWaiting. The
// pipeline then sends the decider's part as that request, which gives it the order, the retries and
// the exactly-once reply of any write. A read-only request first tries to do without locks.
class CrossShardRequest final : public AutoUnlinkHook, private PartObserver {
 public:
  enum class Phase : uint8_t {
    kIdle,        // Before each attempt.
    kQueueing,    // Only the contested part is sent, so that it may wait for any lock.
    kPreparing,   // Followed by kVoted.
    kVoted,       // The pipeline must send the decider's part.
    kDeciding,    // It has done so.
    kReading,     // Followed by kEvaluating if the decider has not read, or else by kValidating.
    kEvaluating,  // The decider reads, and needs no validation.
    kValidating,
    kFinished,  // The pipeline must output get_reply.
  };

  // `requests` are the commands of `request`. It takes over the watches of `request`.
  CrossShardRequest(ProxyServices& proxy, RequestPipeline& pipeline, PendingRequest& request,
                    const RequestList& requests, KeyLayout layout);
  CrossShardRequest(const CrossShardRequest&) = delete;
  CrossShardRequest& operator=(const CrossShardRequest&) = delete;
  ~CrossShardRequest();

  Phase get_phase() const { return phase_; }
  const KeyLayout& get_layout() const { return layout_; }
  bool is_transaction() const { return is_transaction_; }
  // Whether it can finish without a part on the client's circuit.
  bool may_skip_locks() const { return may_skip_locks_; }
  // Whether its present or next attempt does so.
  bool skips_locks() const { return may_skip_locks_ && failed_read_count_ < kMaxFailedReadCount; }
  // Whether its last failure was a conflict or a stale vote.
  bool is_contended() const { return is_contended_; }
  // Whether no request may follow its decision yet. See ToleranceHistory::HeaderProbe.
  bool is_header_probe() const { return is_header_probe_; }
  bool is_queued() const { return ticket_.is_linked(); }  // In the AttemptScheduler.
  bool has_unanswered_parts() const { return unanswered_part_count_ > 0; }
  bool has_exports() const { return plan_.has_exports(); }
  MonotonicTime get_retry_time() const { return retry_time_; }
  std::span<const PartCircuit> get_parts() const { return {parts_.data(), parts_.size()}; }
  std::span<const std::shared_ptr<WatchState>> get_watches() const { return watches_; }
  std::string_view get_reply() const { return reply_.get_view(); }

  // Whether a slot has moved, and update_plan has yet to follow it.
  bool has_outdated_owner();
  // Adapts the plan and the request's route to the map and to the last attempt. It must precede
  // each start_attempt and encode_decision, and can end the present attempt.
  void update_plan();
  // Returns a shard of the plan whose primary takes no request, or null.
  ShardLinks* find_unusable_shard() const;
  // Both require kIdle, and that no shard is unusable. The first returns false while the attempt
  // waits for its turn.
  bool admit_attempt();
  // `is_heavy` is the result of the client's WriteMeter.
  void start_attempt(bool is_heavy);
  // Returns about how many bytes the attempt in kDeciding makes its participants log.
  size_t estimate_participant_bytes() const;
  // Makes the decider refuse the request if that uses an undeclared key. Returns false if it cannot
  // use one already.
  bool forbid_undeclared_keys();
  // Gives up the locks of an attempt whose decision is not sent, and has to wait.
  void suspend_attempt();
  // Changes kVoted to kDeciding. The result is valid until the next part of any request is sent.
  std::string_view encode_decision();
  // The decider's part has not run and never will. `error` is that of the node, or empty.
  void handle_refused_decision(std::string_view error);
  // Takes the reply in kDeciding, or an error that ends the request in any phase.
  void finish_with_reply(std::string_view reply);
  void run_timers();

  // Whether `reply` to a part only asks for another attempt.
  static bool is_retryable(std::string_view reply);

 private:
  static constexpr uint8_t kMaxFailedReadCount = 2;

  // cross_shard_request.cpp
  void set_route();
  void make_exclusive();  // Because its uses in the KeyOrder are outdated.
  bool has_lost_watch(std::optional<ShardIndex> shard_index = {}) const;
  PartHeader make_header(PartKind kind) const;
  void add_votes(PartHeader& header) const;
  std::string_view encode_part(size_t part_index, PartHeader& header) const;
  void send_part(size_t part_index, PartHeader header);
  void send_prepares();
  void advance_phase();
  void update_running_parts();
  void merge_replies(std::string_view decider_replies);
  // Closes the circuits. If `outcome_` is kAborted, it also releases the participants.
  void end_attempt();
  bool admit_reply_bytes(size_t byte_count) override;
  void handle_part_end() override;

  // cross_shard_request_failures.cpp
  // Returns false if a part has failed, after it has set the next phase.
  bool check_replies();
  void handle_failed_command(size_t part_index);
  void handle_export_limit(ShardIndex shard_index);
  // Returns false if the decider cannot move to that shard, or has already moved for a limit.
  bool retry_with_decider(ShardIndex shard_index);
  void adopt_common_decider();
  void change_decider();  // To that of `layout_`, from the next attempt on.
  void record_large_exports(size_t part_index) const;
  void move_decider_to_expiring_copy();
  void share_allowance() const;
  void schedule_retry(ShardLinks& shard, std::string_view error);
  std::string translate_error(size_t part_index, std::string_view error) const;
  void fail_request(std::string_view reply);
  void fail_watch();

  struct PartState {
    bool is_sent = false;
    std::string_view replies;  // To its commands. Both refer to the reply of its PartCircuit.
    std::string_view vote;
  };

  ProxyServices& proxy_;
  RequestPipeline& pipeline_;
  PendingRequest& request_;
  KeyLayout layout_;
  TransactionPlan plan_;
  std::vector<std::shared_ptr<WatchState>> watches_;
  const bool is_transaction_;
  const bool may_skip_locks_;
  const MonotonicTime start_time_;
  const size_t memory_bytes_;  // An estimate, without replies. See CoordinatorBudget.
  AttemptScheduler::Ticket ticket_;
  ReplyBudget::Reservation reservation_;
  RunningWrites::Member write_state_;
  std::optional<MonotonicTime> queue_time_;  // While it waits for its turn.
  uint64_t map_version_;                     // For which `layout_` has the owners.
  bool has_outdated_owner_ = false;
  bool is_plan_outdated_ = false;
  bool is_contended_ = false;
  bool has_moved_decider_ = false;  // Because of kMaxExportBytes or kMaxPartBytes.
  bool forbids_undeclared_keys_ = false;
  uint8_t failed_read_count_ = 0;
  uint32_t expired_vote_count_ = 0;
  std::optional<ShardIndex> contested_shard_index_;
  std::chrono::milliseconds timeout_ = kDefaultPrepareTimeout;
  std::optional<MonotonicTime> first_failure_time_;
  MonotonicTime retry_time_;
  PartTolerances tolerances_;
  std::string command_error_;  // Of a participant, while an attempt looks for an earlier one.

  // The present attempt.
  Phase phase_ = Phase::kIdle;
  DecisionOutcome outcome_ = DecisionOutcome::kAborted;
  TransactionId id_;
  uint64_t start_time_us_ = 0;  // `start_time_` on the PriorityClock.
  MonotonicTime attempt_time_;
  MonotonicTime vote_time_;
  // Both are indexed like the parts of `plan_`.
  boost::container::small_vector<PartCircuit, 4> parts_;
  boost::container::small_vector<PartState, 4> part_states_;
  size_t unanswered_part_count_ = 0;
  size_t reply_bytes_ = 0;  // That the client is charged with.
  bool has_dropped_reply_ = false;
  bool is_header_probe_ = false;
  ByteBuffer reply_;
};

}  // namespace slotkv

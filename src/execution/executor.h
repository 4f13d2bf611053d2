#pragma once

#include <optional>

#include "commands/command_context.h"
#include "commands/data/foreign_cursors.h"
#include "commands/request_list.h"
#include "commands/server_context.h"
#include "execution/admission.h"
#include "metrics/load_profile.h"
#include "transaction/lock_set.h"
#include "transaction/prepare_fences.h"
#include "transaction/read_validations.h"

namespace slotkv {

class BorrowedKeys;
struct Outcome;
struct PartHeader;
struct TransactionPart;
struct Vote;

inline constexpr std::string_view kArbitraryShardError =
    "CROSSSLOT A transaction covers one shard, so its keyspace-wide commands need another "
    "command with a key";

// What must happen before a reply may be sent, and what replaces it if the primary is deposed
// first.
enum class ReplyKind : uint8_t {
  kLocal,  // It depends on no uncommitted state.
  kRead,   // It may have observed uncommitted state. Becomes a redirect.
  kWrite,  // Its changes are in this batch. Becomes a redirect once the batch can never commit.
  kMultiBatchWrite,  // Earlier batches may hold some of its changes. Becomes UNKNOWN.
};

inline constexpr std::string_view kUnknownOutcomeError =
    "UNKNOWN The primary was replaced before the command was confirmed; it may have been applied";

// A command with the flag is_fast takes less than kMaxFastUnitDuration, unless its request and
// reply together exceed kMaxFastUnitBytes.
inline constexpr size_t kMaxFastUnitBytes = 16 * kKiB;
inline constexpr Duration kMaxFastUnitDuration = 1ms;

// A request that waits has changed nothing, unless its handler has asked for the retry, and has
// written no reply. The caller passes it again later.
struct ExecutionResult {
  WaitReason wait_reason = WaitReason::kNone;
  ReplyKind reply_kind = ReplyKind::kLocal;
  bool is_refused = false;
  bool has_computed_error_code = false;  // By a script, so it may be a stored value.
  bool is_reply_unlogged = false;        // Its proxy never asks for its outcome.
  std::optional<Slot> slot;              // Of the first key, for a later redirect.
  uint32_t watch_generation = 0;         // Of an accepted WATCH.
};

// One attempt to run one request.
struct Attempt {
  Session& session;
  RequestProgress progress;
  ByteBuffer& output;
  std::vector<SharedValue>* shared_values = nullptr;  // Null or empty. See ReplyWriter.
  // A larger reply waits for kOutput if this is below Executor::get_max_reply_bytes, else it fails.
  size_t max_reply_bytes = 0;
  size_t request_bytes = 0;
  const ByteBuffer* input = nullptr;  // Of the connection. It starts with the request.
};

// Tells the proxy to route the request, and those behind it, again.
void mark_refusal(Attempt& attempt, size_t reply_offset, std::span<const SlotKey> keys);
// Returns NOPERM or NOAUTH.
Error make_denial_error(const Session& session, const CommandSpec& command);
Error make_reply_limit_error(size_t max_reply_bytes);
Error make_forbidden_in_transaction_error(const CommandSpec& command);
Error make_subscribed_mode_error(const CommandSpec& command);
// Answers a request that can neither run nor be queued, and fails or ends an open transaction.
void reject_request(const Request& request, const Error& error, TransactionQueue& transaction,
                    ReplyWriter reply);

// Runs requests: authentication, MULTI queueing, admission, the handler, and rollback on failure.
// A single command runs as a transaction of one command.
class Executor {
 public:
  // `queued_bytes` counts the memory of all sessions' transactions, and must outlive them.
  Executor(NodeServices& node, Keyspace& keyspace, size_t& queued_bytes, uint64_t random_seed);

  // Fixes the role and the instant at which the batch's requests run.
  void begin_batch();
  ExecutionResult execute_request(const Request& request, Attempt& attempt);
  // Replaces that for a session with `tracking`.
  ExecutionResult execute_tracked_request(const Request& request, Attempt& attempt);

  // The slow log charges a request with the time since the previous clock read. The clock is read
  // here, which must precede each run of consecutive requests, and after each request that can be
  // slow. So a duration also includes the fast requests just before, which take microseconds.
  void start_timing() { last_batch_duration_ = node_.control.read_batch_duration(); }
  Duration get_last_batch_duration() const { return last_batch_duration_; }

  const AdmissionState& get_admission_state() const { return admission_state_; }
  // Covers all that the replies which this batch releases have observed.
  // Must precede the release of replies, whose commits it then covers. Part of begin_batch.
  void update_read_position();
  ReadPosition get_read_position() const { return read_position_; }
  bool is_primary() const { return writer_.has_value(); }
  // Returns a reader of the keys as this batch sees them. No reply may depend on its results.
  KeyReader make_key_reader() const;
  size_t get_max_reply_bytes() const { return node_.settings.clients.max_output_bytes / 2; }
  // Whether a reply of this batch depends on an expiry that is later than the log's last entry.
  bool needs_time_entry() const;
  // The last request's notifications that are not in the open batch: a replica's messages, and the
  // events of reads. The caller has them logged if the request has succeeded, and clears them.
  ByteBuffer& get_unlogged_notifications() { return unlogged_notifications_; }
  // Decides whether this node may add notifications to its log now.
  Admission admit_publication(std::span<const SlotKey> shard_channels,
                              const RequestProgress& progress) const;

 private:
  // The commands that run atomically: one request, or the queue of an EXEC.
  struct Unit {
    // Aggregate initialization would first clear the whole object, with a slow string instruction.
    Unit(const Request& unit_request, const AdmissionRequirements& initial_requirements)
        : request(unit_request),
          requirements(initial_requirements),
          reads_replicated_state(request.command->flags.reads_replicated_state) {}

    const Request& request;
    AdmissionRequirements requirements;  // The commands of a script are added as they run.
    bool reads_replicated_state;         // Besides what `requirements` says.
    Savepoint savepoint;
    Admission outcome;  // Unless it is granted at the end, the unit is rolled back.
    Duration script_duration{};
    std::optional<KeyWait>* key_wait = nullptr;  // See CommandContext.
    bool is_premature = false;  // It is a waiter without a ready key, so its result is discarded.
    bool needs_script_source = false;  // The proxy may have the script that this node lacks.
    bool has_computed_error_code = false;
    TransactionPart* part = nullptr;  // Null unless it is a part of a cross-shard transaction.
  };
  // Why a unit must wait for cross-shard transactions.
  struct LockObstacle {
    Slot slot;
    const SlotKey* key = nullptr;  // Without one, the unit polls.
    bool is_yielding = false;      // No holder conflicts with it, but other requests go first.
    bool is_observer = false;      // See LockWait.
    LockRequest request;           // For `key`.
    bool is_drained = false;       // It yields to a drain.
    std::optional<SlotRange> listed_slots;  // The unit needs these free, besides its named keys.
  };
  class ScriptCommandRunner;
  struct UndeclaredKey {
    std::string name;
    std::optional<SlotKey> key;  // Refers to `name`.
  };

  void update_memory_budget();
  ExecutionResult refuse_before_admission(const Request& request, Attempt& attempt,
                                          const Error& error);
  ExecutionResult queue_request(const Request& request, Attempt& attempt);
  ExecutionResult execute_control(const Request& request, Attempt& attempt);
  ExecutionResult execute_watch(const Request& request, Attempt& attempt);
  ExecutionResult execute_transaction(const Request& request, Attempt& attempt);
  ExecutionResult execute_unit(Unit& unit, Attempt& attempt);
  bool is_paused(const Unit& unit) const;
  ExecutionResult defer_or_refuse(const Admission& admission, const Unit& unit, Attempt& attempt);

  void run_transaction(Unit& unit, Attempt& attempt, ReplyWriter& reply);
  void run_queued_commands(Unit& unit, Attempt& attempt, ReplyWriter& reply);
  bool violates_transaction_guard(const Session& session) const;
  size_t get_available_queue_bytes(const Session& session) const;
  std::optional<Error> check_queue_limit(const Session& session, size_t added_bytes) const;
  // Returns whether the handler has asked for a retry.
  bool run_handler(const Request& request, Unit& unit, Attempt& attempt, ReplyWriter& reply);
  bool dispatch_handler(const Request& request, Unit& unit, Attempt& attempt, ReplyWriter& reply,
                        CommandStatistics& statistics);
  void run_script(const Request& request, Unit& unit, Attempt& attempt, ReplyWriter& reply);

  // executor_blocking.cpp
  ExecutionResult execute_blocking_request(Request request, Attempt& attempt);
  bool has_ready_key(const BlockedRequest& blocked) const;
  Status block_session(const Request& request, KeyWait wait, Session& session);
  // Writes the reply of a request that has timed out or has been unblocked, and returns `result`.
  static ExecutionResult finish_blocked_request(Attempt& attempt, ExecutionResult result);

  // executor_locks.cpp
  Admission admit_command_locks(const Request& request, const Unit& unit, Attempt& attempt);
  // Follows the handler, and admits the keys on which a result of SCAN or RANDOMKEY depends.
  Admission admit_listed_keys(const Request& request, const Unit& unit, Attempt& attempt);
  Admission admit_watched_keys(const Unit& unit, Attempt& attempt);
  Admission admit_key_lock(const SlotKey& key, LockMode mode, const Unit& unit, Attempt& attempt,
                           std::optional<SlotRange> listed_slots = {});
  // Admits a lock that no holder conflicts with.
  Admission admit_before_waiters(const SlotKey& key, const LockRequest& request, const Unit& unit,
                                 Attempt& attempt);
  // Whether the unit is one read of at most one key, or one listing.
  bool is_single_read(const Unit& unit) const;
  Admission admit_unnamed_keys(const Request& request, const Unit& unit, Attempt& attempt);
  // Whether `key` is in a slot that the unit has borrowed from another shard.
  bool is_borrowed_key(const Unit& unit, const SlotKey& key) const;

  // executor_lock_waits.cpp
  LockWait& get_lock_wait(Session& session) const;
  // Returns WaitReason::kLock, or a refusal once the unit's timeout has passed.
  Admission wait_for_lock(const LockObstacle& obstacle, const Unit& unit, Attempt& attempt);
  bool has_admin_command(const Unit& unit) const;
  bool blocks_decision(const Attempt& attempt) const;
  Duration compute_lock_timeout(const LockObstacle& obstacle, const Unit& unit,
                                const LockWait& wait) const;
  bool is_primary_unresponsive() const;
  Error make_lock_timeout_error(const LockObstacle& obstacle, const Unit& unit,
                                Duration timeout) const;
  bool needs_drain(const LockObstacle& obstacle, const Unit& unit) const;
  void claim_keys(const LockObstacle& obstacle, const Unit& unit, LockWait& wait);
  // Starts, extends or suspends the unit's drain, and advances its retry time for that.
  void drain_keys(const LockObstacle& obstacle, const Unit& unit, Session& session);

  // executor_parts.cpp
  ExecutionResult execute_part(const Request& request, Attempt& attempt);
  void run_part(Unit& unit, Attempt& attempt, ReplyWriter& reply);
  void run_part_commands(Unit& unit, Attempt& attempt, ReplyWriter& reply);
  Admission admit_part(const Unit& unit, Attempt& attempt);
  Admission release_part(const PartHeader& header, const Session& session);
  // Replaces the unit's changes with a prepare, and completes `vote`.
  Admission log_prepare(const Unit& unit, uint64_t growth_bytes, Vote& vote);
  Admission commit_transaction(const TransactionPart& part, BorrowedKeys& borrowed_keys,
                               const Session& session);
  Admission register_read(const PartHeader& header, const Session& session);
  void validate_read(Unit& unit, ReplyWriter& reply);
  void run_fence_part(Unit& unit, Attempt& attempt, ReplyWriter& reply);

  // executor_copies.cpp, on the owner of the exported keys.
  // The exports of `vote` point into `effects`.
  Admission export_keys(const Unit& unit, Attempt& attempt, ByteBuffer& effects, Vote& vote);
  // Admits the writes that the decider may make, and records the result in `vote`.
  Admission admit_exported_writes(const Unit& unit, const Attempt& attempt, Vote& vote);
  // Sets the memory that the decider may use, besides `growth_bytes`. Returns how much to reserve.
  uint64_t grant_growth(const PartHeader& header, uint64_t growth_bytes, Vote& vote) const;
  // Defers the keymiss events of a kPrepare or kRead until the transaction has committed.
  Admission defer_misses(const Unit& unit, Vote& vote);
  // On the decider. The first follows a write handler, whose effects start at `effect_offset`.
  void admit_changed_copies(const CommandSpec& command, size_t effect_offset, Unit& unit) const;
  // Fills `outcomes`, which parallel the votes, and removes the copies.
  Admission return_copies(const TransactionPart& part, BorrowedKeys& borrowed_keys,
                          std::span<Outcome> outcomes);
  // Moves the keymiss events of other shards to `events`, which parallel the votes.
  void distribute_misses(const TransactionPart& part, const BorrowedKeys& borrowed_keys,
                         std::span<ByteBuffer> events);

  // executor_proxy.cpp
  Admission admit_in_view(const AdmissionRequirements& requirements, Session& session) const;
  Admission admit_proxied_command(const Request& request, const Unit& unit, Attempt& attempt) const;
  // Whether `request` asks for the subscribers of shard channels that another shard may own.
  bool counts_foreign_channels(const Request& request) const;
  bool has_other_shards() const;
  // Whether a proxy has chosen this shard among several for the keyspace-wide commands of an EXEC.
  bool runs_on_arbitrary_shard(const Unit& unit) const;
  // Whether the request would wait for a primary for which its proxy has already waited.
  bool is_wait_futile(WaitReason reason, const Session& session) const;

  // executor_load.cpp
  void record_load(const Unit& unit, const Attempt& attempt, size_t reply_offset, Duration duration,
                   bool is_sample);
  // Records it if `keys`, the first key of `unit` and its watched keys are in several slots.
  void record_multi_slot_access(std::span<const SlotKey> keys, const Unit& unit,
                                const Session& session);

  // executor_tracking.cpp. Each follows the handler.
  void track_read(const Request& request, const Unit& unit, TrackedClient& client);
  void track_write(const Request& request, const TrackedClient& client);

  // executor_pubsub.cpp
  ExecutionResult execute_pubsub_request(const Request& request, Attempt& attempt);
  void run_publish(const Request& request, Unit& unit, Attempt& attempt, ReplyWriter& reply);
  void log_message_order(std::string_view predecessors, Unit& unit, const Attempt& attempt,
                         ReplyWriter& reply);
  Admission admit_message(const PublishedMessage& message, const Request& request, const Unit& unit,
                          const Attempt& attempt) const;
  void record_misses(const Request& request);
  // Makes CONFIG SET apply to the rest of its batch.
  void adopt_event_setting();

  // Calls `run_call`, which returns whether it must be retried, and times it if a sample is due.
  template <typename Call>
  bool sample_call(CommandStatistics& statistics, Call run_call);
  template <typename Call>
  bool time_call(CommandStatistics& statistics, Call run_call);
  Status check_execution_time();
  void log_unit_if_slow(const Unit& unit, const Session& session);

  // On a replica, an upper bound of the primary's time when the request arrived.
  UnixTime bound_request_time(const RequestProgress& progress) const;
  // Follows a command whose reply depends on `command_time_`.
  void require_recent_time(Unit& unit, const Attempt& attempt) const;
  KeyReader& get_reader() { return writer_ ? *writer_ : *reader_; }
  CommandStatistics& get_statistics(const CommandSpec& command);

  NodeServices& node_;
  Keyspace& keyspace_;
  TransactionTable& transactions_ = keyspace_.get_transactions();
  size_t& queued_bytes_;
  Random random_;
  AdmissionState admission_state_;
  uint64_t max_batch_effect_bytes_ = 0;   // The log's proposal capacity at the start of the batch.
  uint64_t max_waiter_effect_bytes_ = 0;  // The same for waiters.
  const CommandSpec* first_command_;

  FormatVersion format_version_ = kLatestFormatVersion;
  UnixTime shard_time_;
  // A replica's estimate is too old. Commands then get the primary's last reported time, which is
  // current only after a barrier.
  bool is_time_outdated_ = false;
  UnixTime command_time_;
  UnixTime state_time_;
  ReadPosition read_position_;
  UnixTime max_primary_time_;
  std::optional<KeyWriter> writer_;  // Only a primary has one.
  std::optional<KeyReader> reader_;  // Otherwise each request has its own.

  Duration last_batch_duration_{};  // At the last clock read for the slow log.
  size_t max_untimed_bytes_ = 0;    // Of a fast request and its reply.

  WorkLimiter work_limiter_{[this] { return check_execution_time(); }};
  RequestList transaction_requests_;
  UndeclaredKey undeclared_key_;
  LockSet part_keys_;
  ByteBuffer encoded_vote_;
  ReadValidations read_validations_;
  PrepareFences fences_;
  ForeignCursors foreign_cursors_;
  LockClaims lock_claims_;
  ByteBuffer unlogged_notifications_;
  LoadProfile load_profile_{node_.statistics.run_id, node_.now.monotonic};
};

}  // namespace slotkv

#pragma once

#include <array>
#include <bitset>

#include "proxy/cross_shard/key_hashes.h"
#include "proxy/dispatch_cache.h"
#include "proxy/message_probes.h"
#include "proxy/outcome_query.h"
#include "proxy/proxy_services.h"

namespace slotkv {

inline constexpr std::string_view kLostReplyError =
    "-UNKNOWN The link to the node failed before the command was confirmed; it may have been "
    "applied\r\n";

inline constexpr std::string_view kMissingMapError =
    "-CLUSTERDOWN The proxy has reached no node yet; see its log\r\n";

// A longer retry may be due to an outdated map. Each new source sends the whole map.
inline constexpr Duration kMapSourceInterval = 1s;

// A message can announce a change on any shard, which only that shard's primary is sure to have.
inline bool uses_replicas(const Session& session) {
  return session.allows_replica_reads && !session.has_subscribed;
}

// One client's unanswered requests. It sends each to a node, retries those that are refused, and
// outputs the replies in order.
//
// All unanswered requests for one shard are on one circuit, which the node runs in order and closes
// at its first refusal. A request that needs another member of the shard waits until that circuit
// is idle.
//
// A request is never sent where a later one has run. It gets TRYAGAIN instead, unless the later
// ones are reads that can be repeated. So that this is rare, each unanswered request *reserves* the
// shards to which the map or an announced migration may yet send it. Later requests for those are
// *held*, while the ones for other shards go on. Any other wait *blocks* all later requests.
class RequestPipeline {
 public:
  RequestPipeline(ProxyServices& proxy, ClientConnection& connection);
  RequestPipeline(const RequestPipeline&) = delete;
  RequestPipeline& operator=(const RequestPipeline&) = delete;
  ~RequestPipeline();

  bool is_empty() const { return !first_request_; }
  bool has_partial_reply() const { return first_request_ && first_request_->has_partial_reply; }
  bool accepts_requests() const;
  uint64_t count_unanswered_requests() const { return request_count_; }
  uint64_t count_answered_requests() const { return last_request_number_ - request_count_; }
  // Returns the highest latency of the requests that were answered since the last call.
  Duration take_max_latency() { return std::exchange(max_latency_, {}); }
  // `key_hashes` is null or describes `request`.
  void submit_request(std::unique_ptr<PendingRequest> request,
                      const KeyHashes* key_hashes = nullptr);
  // Outputs `bytes` after the replies of all submitted requests.
  void append_output(std::string_view bytes);
  // Outputs each of the client's `invalidations` right after the replies to its writes of that key.
  // Removes those that need not also follow a later read, and with `finished_request` the others
  // too, which then follow all submitted requests.
  void attach_invalidations(Invalidations& invalidations,
                            const PendingRequest* finished_request = nullptr);
  // The client's input before `offset` is needed only by the submitted requests.
  void release_input(uint64_t offset);
  // Returns one slot of each shard to which the client has written, or a written slot has moved.
  std::vector<Slot> list_written_shards() const;
  // Charges the client with memory of its running operation, until release_operation_bytes.
  void charge_operation_bytes(size_t byte_count);
  void release_operation_bytes();

  // Sends the waiting requests, outputs the due replies and adjusts the backpressure.
  void advance() { advance_pipeline(/*needs_dispatch=*/true); }
  // The same, if only submit_request may have been called since the last `advance`.
  void advance_after_input();
  // For a client in ProxyServices::waiting_client_ids, which the caller removes from there.
  void retry_requests();
  // Makes `advance` run once in this iteration, after all input.
  void defer_advance();
  // For a client in ProxyServices::advancing_client_ids, which the caller removes from there.
  void run_deferred_advance() {
    is_advance_deferred_ = false;
    if (message_probes_) [[unlikely]] {
      advance_message_probes();
    }
    advance();
  }
  // Gives up `circuit` if its node is silent or late, and another can take over. That may destroy
  // any circuit of this pipeline.
  void check_circuit(ShardCircuit& circuit);

  // Ends, moves or repeats the request of a session that is `blocked`, if one of those is due.
  void advance_waiter();
  // Ends a blocking command of a client that has hung up, unless the command has already run.
  void handle_hangup();
  // For a circuit in ProxyServices::blocked_circuits. Wakes the client if its request must move.
  void check_waiter_route();

  // Hints that precede submit_request, and the events of a circuit.
  void prefetch_routes(const RequestList& requests) const;
  void prefetch_shard_state(ShardIndex shard_index) const;

  // Events of a SharedReadCircuit.
  void handle_shared_reply(PendingRequest& request, const SharedBytes& reply,
                           ReadPosition position);
  void requeue_shared_read(PendingRequest& request, bool may_share_again);

  // Events of the circuits.
  void handle_partial_reply(PendingRequest& request, std::string_view part);
  void handle_reply(PendingRequest& request, std::string_view last_part, ReadPosition position);
  void finish_circuit_input(ShardCircuit& circuit, ReadPosition position);
  // Destroys `circuit`. If `is_clean`, none of its unanswered requests has run.
  void abandon_circuit(ShardCircuit& circuit, bool is_clean);

  // For a KeyProbe. The client has seen the state of `shard` at `position`.
  void record_position(const ShardLinks& shard, ReadPosition position);

  // For a CrossShardRequest.
  // Must follow each change of the state or phase of `request` outside of its dispatch.
  void invalidate_dispatch(const PendingRequest& request) {
    dispatch_cache_.invalidate_entry(request.number);
    are_reservations_current_ = false;
  }
  CoordinatorBudget::Account& get_coordinator_account() { return coordinator_account_; }
  FrameHeader make_frame_header() const;
  bool has_tracking() const { return connection_.session.tracking != nullptr; }
  // Passes the commands that must precede `request` on a circuit of `link` to `send_command`.
  void send_adoption(const PendingRequest& request, NodeLink& link,
                     const std::function<void(std::string_view)>& send_command);
  // Omits MULTI and EXEC if `is_transaction`. The result is valid until the next call.
  const RequestList& parse_queued_commands(const PendingRequest& request,
                                           bool is_transaction) const;
  // Returns whether `request`, whose attempt has failed on `shard`, must not be retried.
  bool check_attempt_timeout(const PendingRequest& request, const ShardLinks& shard,
                             Duration retry_duration);
  void suspend_later_attempts(const PendingRequest& request);
  // Returns null if the watch is lost.
  ShardCircuit* find_watch_circuit(const WatchState& watch);
  // Charges the client until release_part_replies. Returns whether the parts of `request` may keep
  // `total_bytes` of replies.
  bool charge_part_reply(const PendingRequest& request, size_t byte_count, size_t total_bytes);
  void release_part_replies(size_t byte_count) { connection_.forwarded_bytes -= byte_count; }
  std::optional<Error> check_reply_limit(size_t reply_bytes) const;

 private:
  struct ShardState {
    ReadPosition position;  // Covers all that the client has seen of the shard.
    // Covers the client's messages on the shard. Zero once a later message follows those.
    ReadPosition message_position;
    // The second is internal, so that the proxy's own transactions never end the client's watch.
    std::array<std::unique_ptr<ShardCircuit>, 2> circuits;
    uint64_t last_sent_number = 0;          // The highest PendingRequest::number.
    uint64_t reservation_number = 0;        // It is reserved while this is `reservation_number_`.
    uint64_t delay_reservation_number = 0;  // Likewise. See follows_delayed_request.
    uint64_t part_reservation_number = 0;   // Likewise. No attempt may have a part on it.
    // The client's input before it was pipelined behind a request that the primary refused until
    // its timeout.
    uint64_t timed_out_input_offset = 0;
    uint64_t shared_circuit_number = 0;  // Of its kShared reads.
    uint64_t shared_request_number = 0;  // Of the last of them.
    // If not zero, `position` may not cover the writes that precede a cross-shard request of the
    // client, until the primary answers a request with at least this PendingRequest::number.
    uint64_t position_refresh_number = 0;
    uint32_t shared_read_count = 0;
    bool has_written = false;
    // Only a reply of the primary shows that such a write cannot still take effect.
    bool has_unknown_write = false;

    std::unique_ptr<ShardCircuit>& get_circuit(bool is_internal) {
      return circuits[is_internal ? 1 : 0];
    }
  };

  // request_pipeline_dispatch.cpp. Each bool function returns false if the request blocks.
  bool dispatch_request(PendingRequest& request);
  bool dispatch_to_shard(PendingRequest& request, ShardLinks& shard);
  bool finish_without_watch(PendingRequest& request, const ShardCircuit* circuit);
  bool has_watch_circuit();
  bool is_shard_usable(const ShardLinks& shard);
  ShardLinks* select_message_shard();
  Slot select_home_slot();
  NodeLink* select_link(const PendingRequest& request, const ShardLinks& shard,
                        const ShardCircuit* circuit) const;
  void record_write(const RequestRoute& route, ShardState& state);
  void send_request(PendingRequest& request, ShardCircuit& circuit);
  void register_as_waiting();
  std::string_view get_request_bytes(const PendingRequest& request) const;
  // Appends to `requests`, whose arguments may refer to `parser`.
  void parse_commands(const PendingRequest& request, RequestParser& parser,
                      RequestList& requests) const;
  std::string describe_split_keys(const PendingRequest& request) const;

  // request_pipeline_memory.cpp
  // Discards the stored replies behind the first request if the proxy is under output pressure.
  void limit_stored_replies();
  // Returns the bytes of the stored replies that remain.
  size_t discard_later_reads();
  // Whether too many bytes are expected before `request`, which would prevent their repetition.
  bool must_await_large_reads(const PendingRequest& request) const;
  void record_reply_size(size_t byte_count) {
    constexpr size_t kSampleCount = 64;
    byte_count = std::min(byte_count, kCircuitWindowBytes);
    mean_reply_bytes_ =
        (mean_reply_bytes_.value_or(byte_count) * (kSampleCount - 1) + byte_count) / kSampleCount;
  }
  bool is_in_dispatch_window(const PendingRequest& request);
  void widen_dispatch_window(size_t answered_count);

  // request_pipeline_sharing.cpp
  bool is_shareable(const PendingRequest& request) const;
  void record_large_reply(const PendingRequest& request, size_t reply_bytes);
  // Returns nothing if `request` is for the client's own circuit now, and false if it blocks.
  std::optional<bool> try_share_read(PendingRequest& request, ShardLinks& shard);
  bool join_shared_circuit(PendingRequest& request, ShardLinks& shard, NodeLink& link,
                           size_t reply_bytes);
  void discard_shared_read(PendingRequest& request);
  void output_shared_reply(PendingRequest& request);

  // request_pipeline_retry.cpp. Each bool function returns true if it has failed the request.
  bool wait_for_route(PendingRequest& request, ShardLinks* shard);
  void requeue_request(PendingRequest& request, std::string_view cause);
  void mark_as_waiting(PendingRequest& request);
  void record_refusal_timeout(const PendingRequest& request, ShardLinks& shard);
  bool is_behind_timed_out_request(const PendingRequest& request, const ShardLinks& shard);
  bool enforce_retry_timeout(PendingRequest& request, const ShardLinks& shard,
                             std::string_view cause);

  // request_pipeline_outcomes.cpp
  void handle_lost_reply(PendingRequest& request, std::string_view unknown_reply);
  void fail_as_unknown(PendingRequest& request, std::string_view reply);
  bool is_doubt_expired(const PendingRequest& request) const;
  void resolve_doubts();
  void adopt_outcomes(std::string_view reply);

  // request_pipeline_cross_shard.cpp
  // Returns whether it has given `request` a CrossShardRequest.
  bool convert_to_cross_shard(PendingRequest& request, bool joins_counter_decider = false);
  bool must_join_counter_decider(const PendingRequest& request, const KeyHashes* key_hashes) const;
  void order_by_keys(PendingRequest& request, const KeyHashes* key_hashes);
  Predecessors record_key_uses(const PendingRequest& request, const KeyHashes* key_hashes);
  // Whether `request` can use keys on `shard` by which the KeyOrder has not ordered it.
  static bool may_use_unordered_keys(const PendingRequest& request, const ShardLinks& shard) {
    return request.route.may_use_undeclared_keys &&
           (shard.gain_version > request.first_map_version ||
            (request.cross_shard && request.is_exclusive));
  }
  // Makes `request` await the earlier cross-shard requests with a key on `shard`, and ends the
  // undecided attempts of the later ones.
  void order_by_shard(PendingRequest& request, const ShardLinks& shard);
  // Whether `request` has a key whose present owner is `shard`.
  bool has_key_on_shard(const PendingRequest& request, const ShardLinks& shard) const;
  bool is_ready_to_decide(const PendingRequest& request);
  // These two return false if the request blocks.
  std::optional<bool> dispatch_split_request(PendingRequest& request);
  bool advance_cross_shard_request(PendingRequest& request);
  bool must_delay_attempt(const PendingRequest& request);
  // Whether the earlier requests have too many parts, or one of them awaits its turn.
  bool is_at_part_limit() const;
  bool is_attempt_held(const ShardState& decider) const;
  bool follows_delayed_request(const PendingRequest& request);
  void reserve_for_cross_shard(const PendingRequest& request);
  const PendingRequest* find_overtaking_key_use(const PendingRequest& request) const;
  void finish_cross_shard_request(PendingRequest& request, std::string_view reply);

  // request_pipeline_blocking.cpp
  bool has_blocking_request() const { return first_request_ && first_request_->may_block; }
  void handle_blocking_notice(PendingRequest& request, std::string_view notice);
  void replace_arguments(PendingRequest& request,
                         std::span<const std::string_view> indexes_and_values);
  void begin_waiter(MonotonicTime start_time, std::chrono::milliseconds timeout);
  bool is_waiter_misrouted() const;
  void end_waiter();

  // request_pipeline_catalog.cpp
  // Returns the command that must precede the change `request` on `link`.
  std::string encode_presence(const PendingRequest& request, const NodeLink& link);
  // Returns whether `reply` asks for that, and the change is therefore repeated.
  bool repeat_overtaken_change(PendingRequest& request, std::string_view reply);
  // Returns the result of the dispatch of `request`, or nothing if the dispatch may continue.
  std::optional<bool> check_change_for_version_4_node(PendingRequest& request);

  // request_pipeline_messages.cpp
  bool has_message_on_other_shard(const ShardLinks& shard) const;
  // Returns the command that must precede a message for `shard`.
  std::string encode_message_order(const ShardLinks& shard) const;
  void record_message(const PendingRequest& request, std::string_view reply);
  void record_message_position(const ShardLinks& shard);
  // Takes the reply to the decision of `coordinator`.
  void record_returned_messages(const CrossShardRequest& coordinator, std::string_view reply);
  // Sends the missing probes, and records the positions of the answered ones.
  void advance_message_probes();
  // Returns the result of the dispatch of `request`, or nothing if it need not wait for the probes.
  std::optional<bool> await_returned_messages(PendingRequest& request);

  // request_pipeline_tracking.cpp
  void record_tracked_request(PendingRequest& request);
  void invalidate_untracked_read(const PendingRequest& request);
  void finish_tracked_write(PendingRequest& request, std::string_view reply);
  // Returns the invalidations for `request` that may not arrive from a node before its reply.
  Invalidations list_late_invalidations(const PendingRequest& request);
  void attach_pushes(PendingRequest& request, Invalidations invalidations);

  // request_pipeline_cross_shard_pop.cpp
  // Returns whether it has given `request` a CrossShardPop.
  bool convert_to_cross_shard_pop(PendingRequest& request);
  void prepare_pop_attempt(PendingRequest& request);
  bool advance_cross_shard_pop(PendingRequest& request);  // Returns false if the request blocks.
  void finish_cross_shard_pop(PendingRequest& request, std::string_view reply);

  // request_pipeline_order.cpp
  // Returns a later request that has run or is sent where `request` must precede it, or null.
  const PendingRequest* find_overtaking_request(const PendingRequest& request,
                                                const ShardLinks& shard);
  // Returns a later request that has run or is sent, and has a slot that `shard` now owns, or null.
  const PendingRequest* find_later_slot_use(const PendingRequest& request,
                                            const ShardLinks& shard) const;
  // Whether all later requests that have been sent are reads that may run again.
  static bool can_repeat_later_reads(const PendingRequest& request);
  // Discards their replies and circuits. Requires that `request` is the first unanswered one.
  void repeat_later_reads(const PendingRequest& request);
  // Closes the circuit of `request`, so all other requests of that must be repeated too.
  void repeat_read(PendingRequest& request);
  bool is_first_unanswered(const PendingRequest& request) const {
    return request.number == dispatch_cache_.get_first_unanswered_number();
  }
  void dispatch_waiting_requests();
  // The reservations cover the requests that were passed to reserve_shards since they were cleared.
  void clear_reservations();
  void reserve_shards(PendingRequest& request);
  // Replaces dispatch_request and reserve_shards for the request with `number`, unless `cached` is
  // outdated.
  bool renew_reservation(const CachedDispatch& cached, uint64_t number);
  bool is_still_held(const CachedDispatch& cached, uint64_t number);
  CachedDispatch::Kind classify_dispatch(const PendingRequest& request) const;
  // `shard` is null unless the write is sent.
  void record_unanswered_write(ShardLinks* shard);
  bool is_reserved(const ShardLinks& shard);
  bool may_message_overtake_write(const ShardLinks& shard) const;
  bool has_exclusive_conflict(const PendingRequest& request) const;
  bool may_overtake_watch(const PendingRequest& request, const ShardLinks& shard) const;

  // Never too early. A request stays in the client's input while an earlier one blocks.
  MonotonicTime estimate_arrival_time(const PendingRequest& request) const;
  void advance_pipeline(bool needs_dispatch);
  ShardState& get_state(ShardIndex shard_index) {
    if (shard_index >= shards_.size()) [[unlikely]] {
      add_shard_states();
    }
    return shards_[shard_index];
  }
  ShardState& get_state(const ShardLinks& shard) { return get_state(shard.index); }
  void add_shard_states();
  void handle_refusal(PendingRequest& request, std::string_view reply);
  void handle_missing_script(PendingRequest& request, std::string_view reply);
  void finish_request(PendingRequest& request, std::string_view reply);
  void mark_as_answered(PendingRequest& request) {
    request.state = PendingRequest::State::kAnswered;
    dispatch_cache_.mark_as_answered(request.number);
    are_reservations_current_ = false;
  }
  void fail_request(PendingRequest& request, std::string_view reply);
  void record_watch_reply(const PendingRequest& request, std::string_view reply);
  // Makes the watch count as changed, and its circuit close.
  void discard_watch(WatchState& watch);
  std::string take_reply(PendingRequest& request);
  void output_replies();
  void prefetch_later_replies() const;
  size_t count_unsent_bytes() const {
    return connection_.output.size() + connection_.shared_values.get_value_bytes();
  }
  size_t get_max_reply_bytes() const;
  bool should_read(const ShardCircuit& circuit) const;
  void resume_circuits();
  bool should_hedge(ShardCircuit& circuit, const PendingRequest& request) const;
  bool is_silent_for_too_long(ShardCircuit& circuit) const;
  // Asks the primary at the first call after the circuit's last progress.
  bool may_read_large_key(ShardCircuit& circuit) const;

  ProxyServices& proxy_;
  ClientConnection& connection_;
  std::unique_ptr<PendingRequest> first_request_;
  PendingRequest* unanswered_watch_ = nullptr;  // The last one sent.
  PendingRequest* last_request_ = nullptr;
  const PendingRequest* exclusive_request_ = nullptr;  // From its first send until its reply.
  uint32_t request_count_ = 0;
  uint32_t waiting_count_ = 0;
  uint32_t doubt_count_ = 0;
  uint32_t shared_read_count_ = 0;
  // From a discard of replies on: how many requests may be sent, counted from the first unanswered.
  std::optional<uint32_t> dispatch_window_;
  size_t retained_reply_bytes_ = 0;         // That limit_stored_replies could not discard.
  std::optional<size_t> mean_reply_bytes_;  // Moving average.
  uint64_t last_read_number_ = 0;           // Of those sent on a ShardCircuit.
  bool may_have_watch_circuit_ = false;
  uint32_t message_shard_count_ = 0;  // Of the shards with a `message_position`.
  uint64_t last_request_number_ = 0;
  uint64_t reservation_number_ = 1;
  uint64_t last_part_reservation_number_ = 0;  // Of any shard.
  // While this is `reservation_number_`, an earlier attempt is queued in the AttemptScheduler.
  uint64_t queue_reservation_number_ = 0;
  uint64_t reservation_map_version_ = 0;
  uint64_t dispatched_map_version_ = 0;  // Of the last dispatch that has reached all requests.
  ShardLinks* write_shard_ = nullptr;    // Of the last unanswered write among the reservations.
  bool has_writes_on_several_shards_ = false;  // Or one that is not sent.
  bool is_blocked_ = false;
  // No request has been answered or invalidated since the start of dispatch_waiting_requests.
  bool are_reservations_current_ = false;
  uint32_t running_part_count_ = 0;      // Of the cross-shard requests among the reservations.
  std::unique_ptr<KeyOrder> key_order_;  // While a cross-shard request is unanswered.
  bool is_waiter_ready_ = false;         // The kBlocked request has got its ready notice.
  CoordinatorBudget::Account coordinator_account_{proxy_.cross_shard.coordinators};
  uint64_t released_offset_ = 0;
  // The client's input before this offset had arrived at `blocked_input_time_`.
  uint64_t blocked_input_offset_ = 0;
  MonotonicTime blocked_input_time_;
  Duration max_latency_{};
  size_t operation_bytes_ = 0;
  std::unique_ptr<std::bitset<kSlotCount>> written_slots_;
  bool has_paused_circuit_ = false;
  bool is_registered_as_waiting_ = false;
  bool is_advance_deferred_ = false;
  bool has_publishing_script_ = false;   // Its later scripts are ordered like messages.
  Slot home_slot_;                       // For requests without keys.
  ShardLinks* message_shard_ = nullptr;  // Of the last of them that publishes.
  // A write has had to wait for a read on a replica, so reads stay on the primary for a while.
  MonotonicTime prefers_primary_until_;
  std::unique_ptr<CacheSummary> cache_summary_;    // From the first request with tracking.
  std::unique_ptr<MessageProbes> message_probes_;  // While a returned message has no position.
  std::unique_ptr<OutcomeQuery> outcome_query_;
  MonotonicTime query_retry_time_;
  ByteBuffer later_output_;  // See PendingRequest::later_output_bytes.
  DispatchCache dispatch_cache_;
  std::vector<ShardState> shards_;  // By ShardLinks::index.
  // The last cleared ones of ShardState::message_position, oldest first.
  std::vector<std::pair<ShardIndex, ReadPosition>> followed_positions_;
  MonotonicTime last_change_time_;  // When the last change was sent to a node of 0.4.0.
  uint64_t presence_id_ = 0;  // ClientPresence::client_id, from the first change of the catalog.
};

}  // namespace slotkv

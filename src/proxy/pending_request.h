#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "commands/command_table.h"
#include "commands/key_pattern.h"
#include "proxy/cross_shard/cross_shard_request.h"
#include "proxy/cross_shard_pop.h"
#include "proxy/lazy_value.h"
#include "proxy/routing_table.h"
#include "proxy/shared_read_circuit.h"
#include "proxy/tracked_request.h"

namespace slotkv {

class ShardCircuit;

// The keys that a client watches on one shard, from its first WATCH until its EXEC. The node holds
// them.
struct WatchState {
  std::string first_key;
  Slot slot;
  uint64_t circuit_number = 0;  // Of the ShardCircuit that holds them. Zero before the first reply.
  bool is_confirmed = false;    // A WATCH has succeeded, so only the client can end the watch.
  bool is_refused = false;      // The client got an error for each WATCH, so no key is watched.
  bool is_lost = false;         // The transaction must fail as if a key had changed.
  ShardIndex shard_index = 0;   // Of that circuit.
  std::shared_ptr<WatchState> next;  // Of another shard.
};

// The reply to a request that the proxy has generated.
struct ShardReply {
  Slot slot;                          // By which the request was routed.
  size_t* available_bytes = nullptr;  // For this reply and the others of its command.
  const ShardLinks* shard = nullptr;
  ByteBuffer bytes;
};

// Where a command, or all commands of a transaction together, may run.
struct RequestRoute {
  std::optional<Slot> slot;  // Absent if any shard will do.
  bool may_write = false;
  bool may_publish = false;
  bool reads_keys = false;
  bool has_script = false;
  bool is_keyspace_wide = false;
  bool may_use_undeclared_keys = false;  // SCAN and RANDOMKEY only list them.
  bool changes_catalog = false;          // Its effects are in no entry that could hold its reply.
  bool allows_replica = false;
  bool is_expensive = false;      // It can occupy a node until the execution timeout.
  std::vector<Slot> other_slots;  // Of further keys.

  bool has_writing_script() const { return has_script && may_write; }
  bool may_have_messages() const { return may_publish || has_writing_script(); }
  bool reaches_unnamed_keys() const { return may_use_undeclared_keys || is_keyspace_wide; }
  bool is_keyless_message() const { return may_publish && !slot && !reads_keys; }
  void add_slot(Slot added) {
    if (!slot) {
      slot = added;
    } else if (added != *slot && (other_slots.empty() || added != other_slots.back())) {
      other_slots.push_back(added);
    }
  }
  template <typename Visitor>
  void visit_slots(Visitor visit_slot) const {
    if (slot) {
      visit_slot(*slot);
    }
    std::ranges::for_each(other_slots, visit_slot);
  }
  template <typename Predicate>
  bool has_slot_that(Predicate is_selected) const {
    return (slot && is_selected(*slot)) || std::ranges::any_of(other_slots, is_selected);
  }
  void add_request(const Request& request) {
    for (const SlotKey& key : request.keys) {
      add_slot(key.get_slot());
    }
    const CommandSpec& command = *request.command;
    const bool runs_script = command.is_script() && !command.is_subcommand();
    may_write |= command.may_change_state();
    may_publish |= command.is_publication();
    reads_keys |= !request.keys.empty() || command.flags.is_keyspace_wide;
    has_script |= runs_script;
    is_keyspace_wide |= command.flags.is_keyspace_wide;
    may_use_undeclared_keys |= runs_script || has_key_pattern(request) ||
                               (command.flags.is_keyspace_wide && !has_listing_scope(command));
    changes_catalog |= command.flags.changes_catalog;
    is_expensive |= !runs_script && !command.flags.is_fast && !command.flags.is_size_bounded &&
                    (command.flags.reads_all_keys || request.keys.size() > 1);
  }
};

// See request_pipeline_retry.cpp.
struct RetryState {
  LinkId refusing_link_id;
  std::string last_error;             // From a node.
  std::optional<Slot> redirect_slot;  // That the last refusal of a script has named.
  MonotonicTime retry_time;
  LinkId overtaking_link_id;  // Its node has answered kOvertakenChangeError, with `node_time`.
  int64_t node_time = 0;
  std::optional<MonotonicTime> route_wait_time;  // Of the last dispatch, if that found no node.
  Duration retry_duration{};

  // Requires a `last_error`.
  std::string_view get_last_error_message() const {
    return std::string_view(last_error).substr(1, last_error.size() - 3);
  }
};

// Where an answered cross-shard request has run.
struct CrossShardTrace {
  ShardIndex decider_index = 0;
  boost::container::small_vector<Slot, 16> slots;
};

// A command or a whole transaction whose reply the client has yet to get. A busy proxy has
// thousands, so its size matters for the cache.
struct PendingRequest {
  // A kBlocked request keeps its circuit, on which it awaits a ready notice. For kInDoubt, see
  // request_pipeline_outcomes.cpp. A kShared read awaits a SharedReadCircuit, and has no `circuit`.
  enum class State : uint8_t { kWaiting, kSent, kShared, kBlocked, kInDoubt, kAnswered };

  std::unique_ptr<PendingRequest> next;  // Of the same client.
  PendingRequest* next_in_circuit = nullptr;
  ShardCircuit* circuit = nullptr;       // While it is sent.
  ShardLinks* shard = nullptr;           // Where it is sent, or has or may have run.
  uint64_t number = 0;                   // Increases in the client's order.
  LazyValue<Predecessors> predecessors;  // See KeyOrder.
  uint64_t circuit_number = 0;           // Of the last ShardCircuit on which it was sent.
  State state = State::kWaiting;
  bool is_refused = false;  // In its present circuit.
  bool is_retried = false;
  bool is_hedged = false;
  bool forbids_sharing = false;
  bool loads_scripts = false;      // In its present circuit.
  bool has_partial_reply = false;  // The start of the reply was output or dropped.
  bool has_missed_script = false;
  bool discards_reply = false;
  bool ends_watch = false;
  bool may_block = false;
  bool tracks_reads = false;  // See CLIENT TRACKING.
  // Its keys name no shard or several, so only running alone keeps its order.
  bool is_exclusive = false;
  bool is_presumed_message = false;  // `route.may_publish` is due only to an earlier script.

  // Its bytes stay in the client's input, unless it has `generated_bytes`.
  uint64_t input_offset = 0;
  uint64_t input_bytes = 0;
  uint32_t preceding_reply_count = 0;  // For MULTI and the queued commands.
  uint32_t skipped_reply_count = 0;    // That have yet to arrive.
  RequestRoute route;
  uint64_t first_map_version = 0;  // When it was submitted.
  uint64_t last_map_version = 0;   // When it was last sent.
  MonotonicTime arrival_time;
  MonotonicTime send_time;
  std::string reply;
  size_t later_output_bytes = 0;  // Of the proxy's own output between `reply` and that of `next`.
  std::unique_ptr<SharedReadMember> shared_read;
  WriteTicket ticket;  // Of a write, from its last send.

  std::shared_ptr<WatchState> watch;               // For WATCH, and for the request that ends it.
  ShardReply* capture = nullptr;                   // Receives the reply instead of the client.
  std::unique_ptr<CrossShardRequest> cross_shard;  // Until it is answered.
  std::unique_ptr<CrossShardPop> cross_shard_pop;  // The request is its last attempt.
  LazyValue<CrossShardTrace> cross_shard_trace;    // If an earlier request was unanswered.
  LazyValue<std::string> generated_bytes;
  std::vector<std::string> script_digests;

  LazyValue<TrackedRequest> tracking;
  LazyValue<RetryState> retry;
  MonotonicTime queue_time;  // When it arrived, or last returned from a node.

  // Whether later requests for other shards may be sent while it is held.
  bool lets_others_pass() const { return !route.may_publish && (!watch || ends_watch); }
  // Whether KeyOrder alone orders it, because it does not use the client's circuits.
  bool bypasses_circuits() const {
    return cross_shard && cross_shard->skips_locks() && !is_exclusive;
  }
  // Whether it may have run, or an attempt is running.
  bool has_started() const {
    return state != State::kWaiting ||
           (cross_shard && cross_shard->get_phase() != CrossShardRequest::Phase::kIdle);
  }
  // Unlike `route`, it covers the participants.
  template <typename Predicate>
  bool has_key_slot_that(Predicate is_selected) const {
    return route.has_slot_that(is_selected) ||
           (cross_shard ? std::ranges::any_of(cross_shard->get_layout().keys, is_selected,
                                              &KeyLayout::Key::slot)
                        : std::ranges::any_of(cross_shard_trace->slots, is_selected));
  }
  bool has_several_watches() const { return watch && ends_watch && watch->next; }
};

}  // namespace slotkv

#pragma once

// Decides whether a command, transaction or script may run on this node now. The decision depends
// only on the arguments, and changes nothing.

#include <optional>
#include <span>

#include "commands/command_spec.h"
#include "config/node_settings.h"
#include "replication/replicated_log.h"
#include "replication/serving_state.h"
#include "storage/memory_budget.h"
#include "topology/cluster_map.h"
#include "topology/recovery_state.h"
#include "transfer/transfer_manager.h"

namespace slotkv {

// What one command, or all commands of a transaction together, need from the node.
struct AdmissionRequirements {
  std::span<const SlotKey> keys;
  bool is_write = false;
  bool changes_keys = false;
  bool is_from_mirror = false;
  bool is_keyspace_wide = false;
  bool reads_all_keys = false;
  bool writes_all_slots = false;
  bool grows_memory = false;
  bool changes_membership = false;
  bool is_transaction = false;  // Or a script.
  bool is_exec = false;
  bool has_watches = false;
  // A blocked command that runs again. It completes the write that has woken it, so no flow control
  // may let another request overtake it.
  bool is_waiter = false;
  bool allows_replica_reads = false;
  std::optional<Slot>
      script_slot;  // For a command of a script, the slot of the script's first key.

  void add_command(const CommandSpec& command) {
    is_write |= command.is_write();
    changes_keys |= std::holds_alternative<WriteHandler>(command.handler) ||
                    (command.is_write() && command.flags.is_keyspace_wide);
    is_transaction |= command.is_script();
    is_keyspace_wide |= command.flags.is_keyspace_wide;
    reads_all_keys |= command.flags.reads_all_keys;
    writes_all_slots |= command.is_write() && command.flags.is_keyspace_wide;
    grows_memory |= command.flags.grows_memory;
    changes_membership |= command.flags.changes_membership;
  }
  bool uses_replicated_state() const {
    return !keys.empty() || is_write || is_keyspace_wide || has_watches;
  }
};

// What earlier attempts to run a request have waited for.
struct RequestProgress {
  Duration waited{};
  MonotonicTime arrival_time;  // An upper bound, which stays constant once it waits for kRouting.
  // The strongest completed barrier that was requested after the request arrived.
  std::optional<BarrierKind> passed_barrier;
  std::optional<Term> retry_term;  // The term in which its handler first asked for a retry.
  uint64_t effect_bytes = 0;  // Of an earlier attempt that was rolled back to await disk space.
};

// The node's situation during one batch.
struct AdmissionState {
  const NodeSettings& settings;
  const Keyspace& keyspace;
  const ClusterMap& cluster_map;
  const TransferManager& transfers;
  ServingState serving_state = ServingState::kUnconfigured;
  ServingRole role = ServingRole::kUnconfigured;  // Says only whether the state is speculative.
  ShardId shard_id;
  const SlotSet* in_doubt_slots = nullptr;  // See NodeServices.
  const RecoveryState* recovery_state = nullptr;
  const NodeAddress* remote_primary = nullptr;  // Null if it is unknown or is this node.
  bool is_drained = false;                      // See ClusterMap::is_member_drained.
  bool is_lag_unproven = false;                 // See ReplicatedLog::is_lag_proven.
  Duration primary_silence = Duration::max();   // See ReplicatedLog::get_primary_silence.
  bool has_proposal_capacity = false;
  bool has_waiter_capacity = false;  // See ReplicatedLog::get_max_proposal_capacity.
  bool has_single_voter = false;
  bool is_catalog_complete = true;           // See NodeServices.
  bool needs_low_disk = false;               // See ReplicatedLog::needs_low_disk.
  uint64_t write_credit_bytes = UINT64_MAX;  // See ReplicatedLog::get_write_credit.
  MemoryBudget memory{keyspace, {}, 0};
  bool is_time_unconfirmed = false;  // See ReplicatedLog::is_time_confirmed.
  // Only predicts which barrier a replica will need. No result depends on it.
  UnixTime present_estimate;
};

enum class WaitReason : uint8_t {
  kNone,
  kRouting,           // A change of role, slot state or cluster map.
  kReadIndexBarrier,  // A barrier of that kind, which is requested now.
  kLogEntryBarrier,
  kLog,         // Log capacity, memory that a commit frees, or the end of the membership check.
  kHandler,     // A ServerHandler has asked for a retry.
  kCopiers,     // The copiers that this connection's writes have left behind.
  kOutput,      // Room for the reply.
  kImportRate,  // A turn of the server's TransferScheduler.
  kKey,         // A key of a blocking command, or its timeout.
  kLock,        // A lock of a cross-shard transaction. See Session::lock_wait.
  kPause,       // The end of a CLIENT PAUSE.
};

constexpr bool is_barrier_wait(WaitReason reason) {
  return reason == WaitReason::kReadIndexBarrier || reason == WaitReason::kLogEntryBarrier;
}

// The request runs if it neither waits nor is refused.
struct Admission {
  WaitReason wait_reason = WaitReason::kNone;
  std::optional<Error> refusal;

  bool is_granted() const { return wait_reason == WaitReason::kNone && !refusal; }
};

Admission admit_request(const AdmissionState& state, const AdmissionRequirements& requirements,
                        const RequestProgress& progress);

// Never grants the request.
Admission await_complete_catalog(const AdmissionState& state, const RequestProgress& progress);

// Returns how much longer a request may wait for a barrier. While the primary is heard, a slow
// barrier means an overloaded primary or network, to which a redirect would only add work.
Duration compute_remaining_barrier_wait(const NodeSettings& settings, Duration waited,
                                        Duration primary_silence);

// Admits a replica's request that must first pass a barrier of `kind`.
Admission admit_after_barrier(BarrierKind kind, const AdmissionState& state,
                              const AdmissionRequirements& requirements,
                              const RequestProgress& progress);

// Returns MOVED to the shard's primary, or CLUSTERDOWN if no other node is known to be it. A
// request without keys has no `slot`.
Error redirect_to_primary(const AdmissionState& state, std::optional<Slot> slot);

inline std::optional<Slot> get_first_slot(std::span<const SlotKey> keys) {
  return keys.empty() ? std::nullopt : std::optional(keys.front().get_slot());
}

}  // namespace slotkv

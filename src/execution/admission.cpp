#include "execution/admission.h"

#include <algorithm>
#include <bitset>

#include "commands/scripts/script_catalog.h"
#include "execution/memory_admission.h"
#include "util/mirror_names.h"

namespace slotkv {
namespace {

constexpr std::string_view kSlotNotServedError = "CLUSTERDOWN Hash slot not served";
constexpr std::string_view kCrossShardError =
    "CROSSSLOT Keys in request don't hash to the same slot";

Admission refuse_request(std::string_view message) {
  return {.refusal = Error{std::string(message)}};
}

// For a request that another node may serve, or this one later.
Admission refuse_routing(std::string_view message) {
  return {.refusal = Error{std::string(message), ErrorCode::kUnavailable}};
}

Error make_redirect(std::string_view code, Slot slot, const NodeAddress& address) {
  return make_error("{} {} {}:{}", code, slot.value, address.host, address.client_port)
      .with_code(ErrorCode::kRedirect);
}

Admission redirect_to_shard(const AdmissionState& state, std::string_view code, Slot slot,
                            ShardId shard_id) {
  const ShardRecord* shard = state.cluster_map.find_shard(shard_id);
  if (shard == nullptr) {
    return refuse_routing(kSlotNotServedError);
  }
  return {.refusal = make_redirect(code, slot, shard->get_primary().address)};
}

std::optional<Slot> find_owned_slot(const AdmissionState& state) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (state.cluster_map.get_assignment(make_slot(index)).owner == state.shard_id) {
      return make_slot(index);
    }
  }
  return std::nullopt;
}

// The map names this shard as the owner of an absent slot while an outgoing handoff is uncommitted,
// and between the source's handoff and this node's activation of an incoming slot.
bool is_changing_owner(const AdmissionState& state, Slot slot) {
  if (state.keyspace.get_slot_state(slot) != SlotState::kAbsent) {
    return false;
  }
  const std::optional<SlotMove> move = state.transfers.find_move(slot);
  return state.cluster_map.get_assignment(slot).owner == state.shard_id ||
         (move && move->phase == MovePhase::kPrepared);
}

// Returns the latest owner that this node knows, or zero if it knows none or takes part in a
// handoff of the slot.
ShardId find_settled_owner(const AdmissionState& state, Slot slot) {
  const SlotStatus& status = state.keyspace.get_slot_status(slot);
  const SlotAssignment assignment = state.cluster_map.get_assignment(slot);
  if (status.state == SlotState::kMigrating || is_changing_owner(state, slot)) {
    return {};
  }
  return status.epoch > assignment.epoch ? status.owner : assignment.owner;
}

// Whether the owners of a command's or script's slots would redirect it to each other forever. A
// redirected EXEC does not loop, because it ends its transaction.
bool spans_shards(const AdmissionState& state, const AdmissionRequirements& requirements) {
  if (requirements.is_exec || (requirements.keys.size() < 2 && !requirements.script_slot)) {
    return false;
  }
  ShardId first_owner =
      requirements.script_slot ? find_settled_owner(state, *requirements.script_slot) : ShardId{};
  std::bitset<kSlotCount> visited_slots;
  for (const SlotKey& key : requirements.keys) {
    if (visited_slots.test(key.get_slot().value)) {
      continue;
    }
    visited_slots.set(key.get_slot().value);
    const ShardId owner = find_settled_owner(state, key.get_slot());
    if (!first_owner) {
      first_owner = owner;
    } else if (owner && owner != first_owner) {
      return true;
    }
  }
  return false;
}

// Redirects a request that only the primary can serve, after waiting for one to be elected.
Admission defer_to_primary(const AdmissionState& state, const AdmissionRequirements& requirements,
                           const RequestProgress& progress) {
  if (state.remote_primary == nullptr && progress.waited < state.settings.unavailable_timeout) {
    return {WaitReason::kRouting};
  }
  if (requirements.is_write && requirements.keys.empty() && state.remote_primary != nullptr) {
    return refuse_routing("READONLY You can't write against a read only replica.");
  }
  return {.refusal = redirect_to_primary(state, get_first_slot(requirements.keys))};
}

Admission route_from_removed_node(const AdmissionState& state,
                                  const AdmissionRequirements& requirements) {
  if (const std::optional<Slot> slot = get_first_slot(requirements.keys)) {
    return redirect_to_shard(state, "MOVED", *slot, state.cluster_map.get_assignment(*slot).owner);
  }
  return refuse_routing(requirements.is_keyspace_wide
                            ? kSlotNotServedError
                            : "CLUSTERDOWN This node was removed from the cluster");
}

Admission route_from_unavailable_node(const AdmissionState& state,
                                      const AdmissionRequirements& requirements,
                                      const RequestProgress& progress) {
  const bool is_replica_read =
      !requirements.is_write && (requirements.allows_replica_reads || requirements.keys.empty());
  if (is_replica_read && progress.waited < state.settings.slot_move_timeout) {
    return {WaitReason::kRouting};
  }
  return defer_to_primary(state, requirements, progress);
}

// Never grants the request.
Admission route_while_not_serving(const AdmissionState& state,
                                  const AdmissionRequirements& requirements,
                                  const RequestProgress& progress) {
  if (state.serving_state == ServingState::kUnconfigured) {
    return refuse_routing(kSlotNotServedError);
  }
  if (state.serving_state == ServingState::kConfirmingMembership) {
    return progress.waited < state.settings.unavailable_timeout
               ? Admission{WaitReason::kRouting}
               : refuse_routing(
                     "CLUSTERDOWN This node has restarted and its membership is not confirmed");
  }
  if (spans_shards(state, requirements)) {
    return refuse_routing(kCrossShardError);
  }
  return state.serving_state == ServingState::kRemoved
             ? route_from_removed_node(state, requirements)
             : route_from_unavailable_node(state, requirements, progress);
}

// A primary's redirect during a handoff would only come back. So it waits longer, because a broken
// link or a failover can delay the handoff.
Duration get_move_timeout(const AdmissionState& state, const std::optional<SlotMove>& move) {
  const NodeSettings& settings = state.settings;
  return move && state.serving_state == ServingState::kPrimary
             ? std::max(settings.slot_move_timeout, settings.unavailable_timeout)
             : settings.slot_move_timeout;
}

// Routes a request for a slot that this shard's log does not own.
Admission route_absent_slot(const AdmissionState& state, Slot slot,
                            const RequestProgress& progress) {
  const std::optional<SlotMove> move = state.transfers.find_move(slot);
  const SlotStatus& status = state.keyspace.get_slot_status(slot);
  const SlotAssignment assignment = state.cluster_map.get_assignment(slot);
  // The CommitPipeline holds the redirect until the handoff commits, which a wait would precede.
  const bool is_handed_off =
      state.serving_state == ServingState::kPrimary && !move && status.epoch > assignment.epoch;
  if (!is_handed_off && is_changing_owner(state, slot) &&
      progress.waited < get_move_timeout(state, move)) {
    return {WaitReason::kRouting};
  }
  if (assignment.owner != state.shard_id) {
    return redirect_to_shard(state, "MOVED", slot, assignment.owner);
  }
  if (status.epoch > assignment.epoch) {
    return redirect_to_shard(state, "MOVED", slot, status.owner);
  }
  return {.refusal = redirect_to_primary(state, slot)};
}

Admission route_migrating_slot(const AdmissionState& state, Slot slot,
                               const RequestProgress& progress) {
  const std::optional<SlotMove> move = state.transfers.find_move(slot);
  if (progress.waited < get_move_timeout(state, move)) {
    return {WaitReason::kRouting};
  }
  return redirect_to_shard(state, "ASK", slot, move ? move->peer_shard_id : ShardId{});
}

bool needs_in_doubt_slot(const AdmissionState& state, const AdmissionRequirements& requirements) {
  return state.in_doubt_slots != nullptr && !state.in_doubt_slots->is_empty() &&
         (requirements.is_keyspace_wide || requirements.writes_all_slots ||
          std::ranges::any_of(requirements.keys, [&](const SlotKey& key) {
            return state.in_doubt_slots->contains(key.get_slot());
          }));
}

Admission route_in_doubt_request(const AdmissionState& state,
                                 const AdmissionRequirements& requirements,
                                 const RequestProgress& progress) {
  if (progress.waited < state.settings.unavailable_timeout) {
    return {WaitReason::kRouting};
  }
  const std::optional<Slot> slot = get_first_slot(requirements.keys);
  const ShardId owner = slot ? state.cluster_map.get_assignment(*slot).owner : state.shard_id;
  return owner != state.shard_id
             ? redirect_to_shard(state, "MOVED", *slot, owner)
             : refuse_routing("CLUSTERDOWN The owner of a slot is unknown after a forced recovery");
}

// A client that followed a redirect would empty the target shard instead.
Admission admit_flush(const AdmissionState& state, const RequestProgress& progress) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    if (state.keyspace.get_slot_status(make_slot(index)).state == SlotState::kMigrating) {
      const Admission admission = route_migrating_slot(state, make_slot(index), progress);
      return admission.refusal ? refuse_routing(format_text("CLUSTERDOWN Slot {} is moving", index))
                               : admission;
    }
  }
  return {};
}

// A sole voter refuses a write at once, because the plan would not admit it.
bool needs_recovery_plan(const AdmissionState& state, const AdmissionRequirements& requirements) {
  return state.recovery_state != nullptr && *state.recovery_state == RecoveryState::kAwaitsPlan &&
         !requirements.changes_membership && !(requirements.is_write && state.has_single_voter);
}

bool needs_throttled_slot(const AdmissionState& state, const AdmissionRequirements& requirements) {
  const SlotSet& slots = state.transfers.get_throttled_slots();
  return !slots.is_empty() && !requirements.is_waiter &&
         std::ranges::any_of(requirements.keys,
                             [&](const SlotKey& key) { return slots.contains(key.get_slot()); });
}

// A listing is no snapshot of the cluster, and a new mirror needs one before it owns the fence.
bool reads_incomplete_standby(const NodeSettings& settings,
                              const AdmissionRequirements& requirements) {
  return settings.is_mirror_incomplete && !settings.mirror_owner.empty() &&
         !requirements.is_from_mirror && !requirements.keys.empty() && !requirements.changes_keys &&
         (requirements.is_transaction || !requirements.is_keyspace_wide);
}

// See TransferManager::get_publishing_slots.
Admission admit_write_beside_publication(const AdmissionState& state,
                                         const AdmissionRequirements& requirements,
                                         const RequestProgress& progress) {
  const auto key = std::ranges::find_if(requirements.keys, [&](const SlotKey& candidate) {
    return state.transfers.get_publishing_slots().contains(candidate.get_slot());
  });
  if (key == requirements.keys.end()) {
    return {};
  }
  return progress.waited < state.settings.unavailable_timeout
             ? Admission{WaitReason::kRouting}
             : refuse_routing(format_text("CLUSTERDOWN Slot {} awaits the commit of an import",
                                          key->get_slot().value));
}

Admission admit_write(const AdmissionState& state, const AdmissionRequirements& requirements) {
  if (state.settings.is_read_only != requirements.is_from_mirror && requirements.changes_keys)
      [[unlikely]] {
    return refuse_request(requirements.is_from_mirror
                              ? "ERR slotkv mirror writes only to a cluster with read-only=yes"
                              : kReadOnlyClusterError);
  }
  if (state.has_single_voter && !requirements.changes_membership) [[unlikely]] {
    return refuse_request("NOREPLICAS Not enough good replicas to write.");
  }
  Admission admission = admit_write_memory(state, requirements);
  if (!(requirements.is_waiter ? state.has_waiter_capacity : state.has_proposal_capacity) &&
      !admission.refusal) {
    admission.wait_reason = WaitReason::kLog;
  }
  return admission;
}

// Either barrier shows which slots the shard owns. The executor requires a log entry afterwards if
// the result includes a key that may have expired. Where that is foreseeable, this saves a wait.
Admission admit_replica_listing(const AdmissionState& state,
                                const AdmissionRequirements& requirements,
                                const RequestProgress& progress) {
  const bool needs_log_entry = requirements.reads_all_keys && !progress.passed_barrier &&
                               state.keyspace.may_expire_keys_by(state.present_estimate);
  return admit_after_barrier(needs_log_entry ? BarrierKind::kLogEntry : BarrierKind::kReadIndex,
                             state, requirements, progress);
}

}  // namespace

Admission admit_request(const AdmissionState& state, const AdmissionRequirements& requirements,
                        const RequestProgress& progress) {
  if (!requirements.uses_replicated_state()) {
    return {};
  }
  if (!is_serving_state(state.serving_state)) [[unlikely]] {
    return route_while_not_serving(state, requirements, progress);
  }
  if (state.is_time_unconfirmed) [[unlikely]] {
    return {WaitReason::kLog};
  }

  if (needs_in_doubt_slot(state, requirements)) [[unlikely]] {
    return route_in_doubt_request(state, requirements, progress);
  }

  std::optional<Slot> migrating_slot;
  for (const SlotKey& key : requirements.keys) {
    switch (state.keyspace.get_slot_state(key.get_slot())) {
      case SlotState::kStable:
        break;
      case SlotState::kMigrating:
        migrating_slot = migrating_slot.value_or(key.get_slot());
        break;
      case SlotState::kAbsent:
        return spans_shards(state, requirements)
                   ? refuse_routing(kCrossShardError)
                   : route_absent_slot(state, key.get_slot(), progress);
      case SlotState::kReserved:
        // CLUSTERSCAN must be able to pass through the empty slot.
        if (requirements.is_write || requirements.is_transaction ||
            !requirements.is_keyspace_wide) {
          return refuse_request(kSlotNotServedError);
        }
        break;
    }
  }

  const bool is_replica = state.serving_state == ServingState::kReplica;
  const bool reads_keys = !requirements.keys.empty() || requirements.has_watches;
  if (is_replica && (requirements.is_write ||
                     (reads_keys && (!requirements.allows_replica_reads || state.is_drained)))) {
    return defer_to_primary(state, requirements, progress);
  }
  if (!state.is_catalog_complete && (!requirements.keys.empty() || requirements.changes_keys))
      [[unlikely]] {
    return await_complete_catalog(state, progress);
  }
  if (reads_incomplete_standby(state.settings, requirements)) [[unlikely]] {
    return refuse_request(format_text("TRYAGAIN {}", kIncompleteStandbyReason));
  }
  if (needs_recovery_plan(state, requirements)) [[unlikely]] {
    return progress.waited < state.settings.unavailable_timeout
               ? Admission{WaitReason::kRouting}
               : refuse_routing(
                     "CLUSTERDOWN The shard waits for `slotkv cluster recover` after a forced "
                     "recovery");
  }
  if (requirements.writes_all_slots && !migrating_slot) [[unlikely]] {
    if (Admission admission = admit_flush(state, progress); !admission.is_granted()) {
      return admission;
    }
  }
  if (requirements.is_write && needs_throttled_slot(state, requirements) &&
      progress.waited < state.settings.slot_move_timeout) [[unlikely]] {
    return {WaitReason::kRouting};
  }
  if (requirements.is_write && !state.transfers.get_publishing_slots().is_empty()) [[unlikely]] {
    if (Admission admission = admit_write_beside_publication(state, requirements, progress);
        !admission.is_granted()) {
      return admission;
    }
  }
  if (migrating_slot && (requirements.is_write || requirements.is_transaction)) [[unlikely]] {
    return route_migrating_slot(state, *migrating_slot, progress);
  }
  if (is_replica && requirements.is_keyspace_wide) {
    return admit_replica_listing(state, requirements, progress);
  }
  // A transaction without keys depends only on its watches, which may be from this node's time as
  // the primary.
  if (is_replica && (state.is_lag_unproven ||
                     (requirements.has_watches && requirements.keys.empty()))) [[unlikely]] {
    return admit_after_barrier(BarrierKind::kReadIndex, state, requirements, progress);
  }
  return requirements.is_write ? admit_write(state, requirements) : Admission{};
}

Admission await_complete_catalog(const AdmissionState& state, const RequestProgress& progress) {
  return progress.waited < state.settings.unavailable_timeout
             ? Admission{WaitReason::kRouting}
             : refuse_routing(format_text("CLUSTERDOWN {}", kIncompleteCatalogReason));
}

Duration compute_remaining_barrier_wait(const NodeSettings& settings, Duration waited,
                                        Duration primary_silence) {
  const Duration max_wait =
      std::max(settings.unavailable_timeout, settings.replication.replica_read_timeout);
  return std::min(settings.unavailable_timeout - std::min(waited, primary_silence),
                  max_wait - waited);
}

Admission admit_after_barrier(BarrierKind kind, const AdmissionState& state,
                              const AdmissionRequirements& requirements,
                              const RequestProgress& progress) {
  if (progress.passed_barrier >= kind) {
    return {};
  }
  if (compute_remaining_barrier_wait(state.settings, progress.waited, state.primary_silence) >
      Duration{}) {
    return {kind == BarrierKind::kReadIndex ? WaitReason::kReadIndexBarrier
                                            : WaitReason::kLogEntryBarrier};
  }
  return {.refusal = redirect_to_primary(state, get_first_slot(requirements.keys))};
}

Error redirect_to_primary(const AdmissionState& state, std::optional<Slot> slot) {
  if (state.remote_primary != nullptr) {
    // Clients record the slot of a redirect, so it must be one that the primary serves.
    if (const std::optional<Slot> served_slot = slot ? slot : find_owned_slot(state)) {
      return make_redirect("MOVED", *served_slot, *state.remote_primary);
    }
  }
  return Error{"CLUSTERDOWN The cluster is down", ErrorCode::kUnavailable};
}

}  // namespace slotkv

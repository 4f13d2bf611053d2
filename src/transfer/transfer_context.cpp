#include "transfer/transfer_context.h"

#include "commands/scripts/script_catalog.h"
#include "storage/transaction_table.h"
#include "util/features.h"
#include "util/slot_filter.h"

namespace slotkv {

TransferContext::TransferContext(const TransferConfig& config, Keyspace& keyspace,
                                 const ClusterMap& cluster_map, PeerSender& confirmed_peers,
                                 PeerSender& peers, uint64_t random_seed)
    : config(config),
      keyspace(keyspace),
      cluster_map(cluster_map),
      random(random_seed),
      jobs(keyspace),
      budget(keyspace, jobs, environment),
      messenger(cluster_map, confirmed_peers, peers, environment) {}

bool TransferContext::poll_deadline(MonotonicTime deadline) {
  if (environment.now >= deadline) {
    return true;
  }
  request_wakeup(deadline);
  return false;
}

bool TransferContext::drain_locks(const SlotSet& slots) {
  const bool is_drained = keyspace.get_transactions().drain_slots(slots, environment.shard_time);
  if (!is_drained) {
    request_wakeup(environment.now + 2ms);
  }
  return is_drained;
}

ShardId TransferContext::find_owner(Slot slot) const {
  const SlotStatus& status = keyspace.get_slot_status(slot);
  if (status.state != SlotState::kAbsent) {
    return environment.shard_id;
  }
  const SlotAssignment assignment = cluster_map.get_assignment(slot);
  const ShardId owner = assignment.epoch > status.epoch ? assignment.owner : status.owner;
  if (owner != environment.shard_id) {
    return owner;
  }
  // Gossip can report a handoff to this shard before this shard has activated the slot.
  const IncomingMigration* job = jobs.find_incoming({{{slot, slot}}});
  return job ? job->peer_shard_id : ShardId{};
}

ShardId TransferContext::find_common_owner(const SlotSet& slots) const {
  const ShardId owner = find_owner(slots.ranges.front().first);
  const auto has_same_owner = [&](Slot slot) { return find_owner(slot) == owner; };
  return std::ranges::all_of(slots.list_slots(), has_same_owner) ? owner : ShardId{};
}

SlotSet TransferContext::find_reserved_slots(const SlotSet& slots) const {
  return filter_slots(
      slots, [this](Slot slot) { return keyspace.get_slot_state(slot) == SlotState::kReserved; });
}

Status TransferContext::check_transfers_enabled(FormatVersion peer_shard_version) const {
  const FormatVersion version = std::min(environment.format_version, peer_shard_version);
  return kTransfersFeature.is_enabled(version) ? Status{}
                                               : kTransfersFeature.describe_requirement(version);
}

Status TransferContext::check_can_move_slots() const {
  if (environment.needs_recovery_plan) {
    return Error{
        "no slot migrates after a forced recovery until `slotkv cluster recover` has reached every "
        "shard"};
  }
  return {};
}

Status TransferContext::check_accepts_slots(bool is_requested) const {
  SLOTKV_RETURN_IF_ERROR(check_can_move_slots());
  SLOTKV_RETURN_IF_ERROR(check_transfers_enabled());
  if (keyspace.get_records().contains(kRetiredRecordName) ||
      (!is_requested && keyspace.get_records().contains(kRetiringRecordName)) ||
      cluster_map.is_member_removed(environment.shard_id, environment.node_id,
                                    environment.primary_term)) {
    return Error{"the target shard is being removed from the cluster"};
  }
  if (keyspace.get_records().contains(kIncompleteCatalogRecordName)) {
    return Error{std::string(kIncompleteCatalogReason)};
  }
  return {};
}

Status TransferContext::check_clock_skew(const TransferSender& sender) const {
  const Milliseconds skew = sender.shard_time - environment.shard_time;
  if (skew > kMaxClockSkew) {
    return make_error("the clock of shard {} is {} ms ahead of shard {}; the limit is {} ms",
                      format_identifier(sender.shard_id), skew.count(),
                      format_identifier(environment.shard_id), kMaxClockSkew.count());
  }
  return {};
}

}  // namespace slotkv

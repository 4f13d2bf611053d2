// The disk faults of FaultInjector, and its limit on data loss.

#include "simulation/fault_injector.h"
#include "util/features.h"
#include "util/log.h"

namespace slotkv::simulation {

// A node that has moved loses no data until it serves, because no peer could find it.
void FaultInjector::change_address(Machine& machine) {
  if (machine.is_serving() && !forced_recoveries_.contains(cluster_.get_shard_of(machine).id)) {
    recovery_operator_.record_damage(cluster_.get_shard_of(machine).id);
    durability_ == Durability::kFsync ? machine.lose_power() : machine.kill_process();
    schedule_restart(machine, draw_outage());
    machine.change_address();
    moved_machines_.insert(&machine);
  }
}

void FaultInjector::reboot_beside_dead_peer(Machine& machine) {
  const std::vector<Machine*> peers = cluster_.list_running_peers(machine);
  if (peers.empty()) {
    return;
  }
  Machine& peer = *world_.draw_element(peers);
  const Duration delay = world_.draw_duration(200ms, 800ms);
  peer.kill_process();
  schedule_restart(peer, delay + draw_outage());
  schedule_before_end(delay, [this, &machine] {
    terminate_process(machine, [this, &machine] {
      cut_power(machine);
      schedule_restart(machine, 100ms);
      schedule_before_end(
          world_.draw_duration(200ms, 3s),
          [this, &machine, copy = machine.get_disk()] { restore_copy_after_lag(machine, copy); });
    });
  });
}

void FaultInjector::reset_beside_dead_peer(Machine& machine) {
  const Machine* primary = Cluster::find_primary(cluster_.get_shard_of(machine));
  if (primary == nullptr || durability_ != Durability::kFsync) {
    return;
  }
  std::vector<Machine*> peers = cluster_.list_members(*primary);
  const bool needs_no_operator =
      machine.get_host().get_machines().size() == 1 && cluster_.get_shards().size() > 1 &&
      cluster_.is_upgraded() && !has_spares_ && peers.size() == Cluster::kFounderCount &&
      kSilentVotersFeature.is_enabled(get_membership(*primary).format_version);
  if (std::erase(peers, &machine) == 0 || peers.empty() ||
      (is_single_fault_ && !needs_no_operator)) {
    return;
  }
  Machine& peer = *world_.draw_element(peers);
  const bool is_peer_first = random_.draw_boolean(0.5);
  Machine& first = is_peer_first ? peer : machine;
  Machine& last = is_peer_first ? machine : peer;
  const Duration loss_delay = world_.draw_duration(is_single_fault_ ? 2s : 300ms, 2500ms);
  const Duration return_delay = loss_delay + world_.draw_duration(1ms, kMaxResetDuration);
  const Duration end_delay = return_delay + (is_single_fault_ ? 4s : draw_outage());
  last_end_time_ = std::max(last_end_time_, world_.get_elapsed() + end_delay);
  schedule_before_end(loss_delay, [&peer] { peer.lose_power(); });
  schedule_before_end(return_delay, [this, &first, old_disk = first.get_disk()] {
    if (!first.is_running() && !has_spares_ && random_.draw_boolean(0.5) &&
        claim_data_loss(first)) {
      log_info("{} gets an old disk", first.get_name());
      first.get_disk() = old_disk;
      first.get_disk().get_faults() = {};
    }
    schedule_restart(first, {});
  });
  machine.lose_power();
  schedule_restart(last, end_delay);
}

void FaultInjector::restore_old_disk(Machine& machine) {
  const auto [old_disk, is_new] = old_disks_.emplace(machine.get_index(), machine.get_disk());
  if (!is_new && stop_for_data_loss(machine)) {
    std::swap(machine.get_disk(), old_disk->second);
    machine.get_disk().get_faults() = {};
  }
}

void FaultInjector::schedule_after_lag(Machine& machine, std::function<bool()> inject_fault) {
  const Duration lag = world_.draw_duration(10ms, 400ms);
  last_end_time_ = std::max(last_end_time_, world_.get_elapsed() + lag);
  std::vector<Machine*> silent_peers;
  if (!is_single_fault_ && random_.draw_boolean(0.7)) {
    silent_peers = cluster_.list_running_peers(machine);
  }
  if (!silent_peers.empty()) {
    Machine* lagging_peer = world_.draw_element(silent_peers);
    std::erase(silent_peers, lagging_peer);
    for (const Machine* sender : cluster_.list_running_peers(*lagging_peer)) {
      cut_link_for(*sender, *lagging_peer, lag);
    }
  }
  schedule_before_end(lag, [this, &machine, silent_peers, inject_fault = std::move(inject_fault)] {
    if (machine.is_running() && inject_fault()) {
      for (Machine* peer : silent_peers) {
        log_info("pausing {}", peer->get_name());
        peer->pause_process(world_.draw_duration(1s, 4s));
      }
    }
  });
}

void FaultInjector::restore_recent_copy(Machine& machine) {
  restore_copy_after_lag(machine, machine.get_disk());
}

void FaultInjector::restore_copy_after_lag(Machine& machine, const MemoryFileSystem& copy) {
  schedule_after_lag(machine, [this, &machine, copy] {
    if (!claim_data_loss(machine)) {
      return false;
    }
    log_info("{} gets its old files back", machine.get_name());
    machine.kill_process();
    machine.get_disk() = copy;
    machine.get_disk().get_faults() = {};
    schedule_restart(machine, draw_outage());
    return true;
  });
}

void FaultInjector::empty_disk(Machine& machine) {
  if (stop_for_data_loss(machine)) {
    machine.get_disk() = MemoryFileSystem(random_());
  }
}

void FaultInjector::corrupt_disk(Machine& machine) {
  if (stop_for_data_loss(machine)) {
    machine.get_disk().corrupt_random_byte();
  }
}

void FaultInjector::fail_disk(Machine& machine) { fail_file_system(machine.get_disk()); }

void FaultInjector::fail_file_system(MemoryFileSystem& file_system) {
  const bool is_full = random_.draw_boolean(0.5);
  // After a failed sync the page cache may lose what was acknowledged without one.
  if (is_full || durability_ == Durability::kFsync) {
    file_system.get_faults() = {.is_full = is_full,
                                .error_probability = is_full ? 0 : random_.draw_fraction()};
    schedule_before_end(draw_outage(), [&file_system] { file_system.get_faults() = {}; });
  }
}

void FaultInjector::stall_disk(Machine& machine) { machine.stall_disk(draw_outage()); }

void FaultInjector::force_recovery(Machine& survivor) {
  const Shard& shard = cluster_.get_shard_of(survivor);
  if (ForcedRecovery::can_recover_from(shard, survivor) && !forced_recoveries_.contains(shard.id)) {
    // A sole voter has only its own clocks, so they must be right.
    Machine* peer = cluster_.list_running_peers(survivor).front();
    if (faulty_clocks_.emplace(shard.id, peer).first->second != &survivor) {
      forced_recoveries_.try_emplace(shard.id, cluster_, survivor);
    }
  }
}

Status FaultInjector::check_forced_recoveries() const {
  for (const auto& [shard_id, recovery] : forced_recoveries_) {
    if (!recovery.is_finished()) {
      return make_error("the forced recovery of shard {} is unfinished", shard_id.value);
    }
  }
  return {};
}

bool FaultInjector::claim_data_losses(const std::vector<Machine*>& machines) {
  if (cluster_.has_two_of_one_shard(machines)) {
    return false;
  }
  for (const Machine* machine : machines) {
    const ShardId shard_id = cluster_.get_shard_of(*machine).id;
    const Machine* last_loser = last_data_losses_[shard_id];
    if (machine->is_serving()) {
      moved_machines_.erase(machine);
    }
    if (forced_recoveries_.contains(shard_id) || moved_machines_.contains(machine) ||
        (last_loser != nullptr && last_loser != machine && !last_loser->is_serving())) {
      return false;
    }
  }
  for (Machine* machine : machines) {
    const ShardId shard_id = cluster_.get_shard_of(*machine).id;
    last_data_losses_[shard_id] = machine;
    recovery_operator_.record_damage(shard_id);
    machine->expect_data_loss();
  }
  return true;
}

bool FaultInjector::claim_power_loss(const Machine& machine) {
  return durability_ == Durability::kFsync || claim_data_losses(machine.get_host().get_machines());
}

bool FaultInjector::stop_for_data_loss(Machine& machine) {
  if (!claim_data_loss(machine)) {
    return false;
  }
  const bool is_reboot = random_.draw_boolean(0.5) && claim_power_loss(machine);
  log_info("{} loses data{}", machine.get_name(), is_reboot ? " and reboots" : "");
  is_reboot ? machine.lose_power() : machine.kill_process();
  schedule_restart(machine, draw_outage());
  return true;
}

}  // namespace slotkv::simulation

#include "simulation/forced_recovery.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMaxStepInterval = 200ms;

// Returns the entry of `machine` in the latest membership of `primary`, even an uncommitted one.
std::optional<MemberProgress> find_progress(const Machine& primary, const Machine& machine) {
  for (const MemberProgress& progress : primary.get_services().log.list_member_progress()) {
    if (progress.member.address == machine.get_address()) {
      return progress;
    }
  }
  return std::nullopt;
}

}  // namespace

bool ForcedRecovery::can_recover_from(const Shard& shard, const Machine& survivor) {
  const Machine* primary = Cluster::find_primary(shard);
  if (primary == nullptr) {
    return false;
  }
  const ReplicatedLog& log = primary->get_services().log;
  const auto is_in_term = [&](const Machine* machine) {
    return machine->is_serving() && machine->get_services().log.get_term() == log.get_term();
  };
  const std::optional<MemberProgress> progress = find_progress(*primary, survivor);
  return std::ranges::count_if(shard.machines, is_in_term) == Cluster::kFounderCount && progress &&
         progress->match_index >= log.get_commit_index();
}

ForcedRecovery::ForcedRecovery(Cluster& cluster, Machine& survivor)
    : Actor(cluster, Duration::max()),
      survivor_(survivor),
      discarded_machines_(cluster.list_members(survivor)) {
  std::erase(discarded_machines_, &survivor);
  for (Machine* machine : discarded_machines_) {
    log_info("discarding {}", machine->get_name());
    // The other nodes of its host must not lose unsynced writes.
    const bool may_lose_power = machine->get_host().get_machines().size() == 1 ||
                                machine->get_settings().durability == Durability::kFsync;
    random_.draw_boolean(0.2) && may_lose_power ? machine->lose_power() : machine->kill_process();
  }
}

bool ForcedRecovery::is_fenced(const Machine& machine) const {
  return phase_ == Phase::kRecovering && std::ranges::count(discarded_machines_, &machine) > 0;
}

void ForcedRecovery::run_step() {
  if (phase_ == Phase::kRecovering) {
    return recover_survivor();
  }
  if (std::exchange(phase_, Phase::kAddingNodes) == Phase::kRunningDiscardedNodes) {
    for (Machine* machine : discarded_machines_) {
      erase_machine(*machine);
    }
  }
  add_next_node();
}

void ForcedRecovery::recover_survivor() {
  if (!survivor_.has_role(ServingRole::kPrimary)) {
    return send_step_command(survivor_, {"CLUSTER", "RECOVER"});
  }
  if (get_membership(survivor_).members.size() > 1) {
    return schedule_step(kMaxStepInterval);
  }
  restart_discarded_nodes();
}

void ForcedRecovery::restart_discarded_nodes() {
  phase_ = Phase::kRunningDiscardedNodes;
  const Duration duration = world_.draw_duration(500ms, 5s);
  const double cut_probability = random_.draw_boolean(0.6) ? 1 : random_.draw_fraction();
  for (Machine* machine : discarded_machines_) {
    for (const Machine& other : cluster_.get_machines()) {
      if (std::ranges::count(discarded_machines_, &other) == 0 &&
          random_.draw_boolean(cut_probability)) {
        cut_link_for(*machine, other, duration);
        cut_link_for(other, *machine, duration);
      }
    }
    log_info("restarting the discarded {}: cut_probability={:.2f}", machine->get_name(),
             cut_probability);
    machine->start_process();
  }
  schedule_before_end(duration, [this] { run_step(); });
}

void ForcedRecovery::erase_machine(Machine& machine) {
  log_info("erasing {}", machine.get_name());
  machine.kill_process();
  machine.expect_data_loss();
  machine.get_disk() = MemoryFileSystem(random_());
  machine.start_process();
}

void ForcedRecovery::add_next_node() {
  Machine* primary = Cluster::find_primary(cluster_.get_shard_of(survivor_));
  Machine& machine = *discarded_machines_.back();
  if (primary == nullptr || !machine.is_running()) {
    return schedule_step(kMaxStepInterval);
  }
  // The survivor alone can have raised the shard's version, and then no older program can join.
  if (machine.get_format_version() < get_membership(*primary).format_version) {
    machine.kill_process();
    machine.set_format_version(kLatestFormatVersion);
    machine.start_process();
    return schedule_step(kMaxStepInterval);
  }
  const ReplicatedLog& log = machine.get_services().log;
  const std::optional<MemberProgress> progress = find_progress(*primary, machine);
  // erase_machine also ends the primary if the two share a server.
  const size_t voter_count = get_membership(*primary).count_voters();
  if (log.get_shard_id() && (!progress || progress->member.id != log.get_node_id())) {
    erase_machine(machine);  // A late message has given it a former identity.
  } else if (!progress) {
    return send_step_command(*primary, append_identity({"CLUSTER", "ADDLEARNER"}, machine));
  } else if (!get_membership(*primary).has_voter(progress->member.id)) {
    return send_step_command(*primary,
                             {"CLUSTER", "PROMOTELEARNER", format_identifier(progress->member.id)});
  } else {
    discarded_machines_.pop_back();
  }
  // The discarded machines can include the spare of an unfinished repair.
  if (discarded_machines_.empty() || voter_count == Cluster::kFounderCount) {
    phase_ = Phase::kFinished;
  } else {
    schedule_step(kMaxStepInterval);
  }
}

void ForcedRecovery::send_step_command(Machine& machine, const Command& command) {
  send_admin_command(&machine, command,
                     [this](const Reply& /*reply*/) { schedule_step(kMaxStepInterval); });
}

}  // namespace slotkv::simulation

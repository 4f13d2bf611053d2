#include "simulation/fault_scheduler.h"

#include <algorithm>

#include "transfer/transfer_manager.h"
#include "util/log.h"

namespace slotkv::simulation {

FaultScheduler::FaultScheduler(Cluster& cluster, Duration end_time, const FeatureSet& features,
                               FaultInjector& injector, LivenessProbe* probe)
    : Actor(cluster, end_time),
      injector_(injector),
      probe_(probe),
      max_interval_(world_.draw_duration(200ms, 1500ms)) {
  for (const FaultInjector::Fault& fault : FaultInjector::list_faults()) {
    if (features.contains(fault.feature)) {
      faults_.push_back({fault, 1 + random_.draw_below(8)});
    }
  }
  for (Machine& machine : cluster_.get_machines()) {
    if (!machine.is_running()) {
      machine.set_format_version(kLatestFormatVersion);
    } else if (machine.get_format_version() < kLatestFormatVersion) {
      outdated_machines_.push_back(&machine);
    }
  }
}

void FaultScheduler::run_step() {
  if (probe_ != nullptr && !has_recovered()) {
    return schedule_step(100ms);
  }
  std::erase_if(outdated_machines_, [](const Machine* machine) {
    return machine->get_format_version() == kLatestFormatVersion;
  });
  if (!outdated_machines_.empty() && (faults_.empty() || random_.draw_boolean(0.6))) {
    inject_fault({Feature::kUpgrade, &FaultInjector::upgrade_program},
                 *world_.draw_element(outdated_machines_));
    return schedule_step(max_interval_ / 2);
  }
  if (probe_ == nullptr) {
    schedule_step(random_.draw_boolean(0.25) ? 20ms : max_interval_);
  }
  // A handoff lasts a few milliseconds, so faults at random times would rarely interrupt one.
  if (!faults_.empty()) {
    inject_during_transfer(draw_weighted(faults_).fault, random_.draw_boolean(0.5) ? 100 : 0);
  }
}

bool FaultScheduler::has_recovered() {
  const auto has_serving_voters = [this](const Shard& shard) {
    const Machine* primary = Cluster::find_primary(shard);
    return primary != nullptr &&
           std::ranges::all_of(
               primary->get_services().log.list_member_progress(),
               [&](const MemberProgress& progress) {
                 const Member& member = progress.member;
                 const Machine& machine = cluster_.get_machine_at(member.address.host);
                 return !member.is_voter || (progress.is_serving && machine.is_serving());
               });
  };
  return probe_->has_served_since(injector_.get_last_end_time()) &&
         std::ranges::all_of(cluster_.get_shards(), has_serving_voters);
}

void FaultScheduler::inject_during_transfer(const FaultInjector::Fault& fault,
                                            int remaining_poll_count) {
  Machine* machine = Cluster::find_primary(world_.draw_element(cluster_.get_shards()));
  if (machine == nullptr || machine->get_services().transfers.list_moving_slots().empty()) {
    if (remaining_poll_count > 0) {
      return schedule_before_end(world_.draw_duration({}, 8ms), [=, this, &fault] {
        inject_during_transfer(fault, remaining_poll_count - 1);
      });
    }
    if (machine == nullptr || random_.draw_boolean(0.6)) {
      machine = &world_.draw_element(cluster_.get_machines());
    }
  }
  inject_fault(fault, *machine);
  if (probe_ != nullptr) {
    schedule_step(100ms);
  }
}

void FaultScheduler::inject_fault(const FaultInjector::Fault& fault, Machine& machine) {
  if (!machine.is_running() || (probe_ != nullptr && !has_recovered())) {
    return;
  }
  ++fault_count_;
  const std::string description =
      format_text("{} on {}", get_feature_name(fault.feature), machine.get_name());
  log_info("fault: {}", description);
  (injector_.*fault.inject)(machine);
  if (probe_ != nullptr) {
    const std::optional<Duration> duration = injector_.take_slow_command_duration();
    const Duration max_outage =
        duration ? *duration + LivenessProbe::kMaxHandoffOutage : fault.max_outage;
    probe_->begin_fault(description, max_outage);
  }
}

}  // namespace slotkv::simulation

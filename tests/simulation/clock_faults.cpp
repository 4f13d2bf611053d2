// The clock faults of FaultInjector.

#include "simulation/fault_injector.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

constexpr double kMaxDaemonSlew = 1.0 / 12;

void correct_clocks(Machine& machine) {
  machine.set_clock_rates({});
  machine.set_wall_clock_error({});
}

}  // namespace

void FaultInjector::step_wall_clock(Machine& machine) {
  constexpr std::array<Duration, 4> kErrors{-1h, -3s, 3s, 1h};
  change_wall_clock(machine, world_.draw_element(kErrors));
}

// An error that is small enough to be mistaken for a message delay.
void FaultInjector::skew_wall_clock(Machine& machine) {
  change_wall_clock(machine, world_.draw_duration(-600ms, 600ms));
}

void FaultInjector::change_wall_clock(Machine& machine, Duration error) {
  Machine* faulty = begin_clock_fault(machine);
  if (faulty == nullptr) {
    return;
  }
  log_info("the wall clock of {} is off by {} ms", faulty->get_name(), error / 1ms);
  faulty->set_wall_clock_error(error);
}

void FaultInjector::step_monotonic_clock(Machine& machine) {
  constexpr std::array<Duration, 3> kSteps{300ms, 3s, 1h};
  Machine* faulty = begin_clock_fault(machine);
  if (faulty == nullptr) {
    return;
  }
  const Duration step = world_.draw_element(kSteps);
  const bool steps_wall_clock = random_.draw_boolean(0.3);
  log_info("the monotonic clock of {} steps by {} ms: steps_wall_clock={}", faulty->get_name(),
           step / 1ms, steps_wall_clock);
  faulty->advance_monotonic_clock(step);
  if (steps_wall_clock) {
    faulty->set_wall_clock_error(step);
  }
}

void FaultInjector::slew_clocks(Machine& machine) {
  const double fast = random_.draw_boolean(0.5) ? 1 + kMaxDaemonSlew : 1.5;
  const double slow = 2 - fast;
  std::vector<ClockRates> choices{{fast, fast}, {fast, 1}, {1, fast}, {slow, 1}, {1, slow}};
  if (is_single_fault_) {
    choices.push_back({1 - kMaxDaemonSlew, 1 - kMaxDaemonSlew});
  }
  change_clock_rates(machine, world_.draw_element(choices));
}

void FaultInjector::freeze_clocks(Machine& machine) {
  constexpr auto kChoices = std::to_array<ClockRates>({{0, 0}, {0, 1}, {1, 0}});
  change_clock_rates(machine, world_.draw_element(kChoices));
}

void FaultInjector::slow_both_clocks(Machine& machine) {
  const double rate = random_.draw_boolean(0.5) ? 1 - kMaxDaemonSlew : 0.5;
  change_clock_rates(machine, {rate, rate});
}

void FaultInjector::change_clock_rates(Machine& machine, ClockRates rates) {
  Machine* faulty = begin_clock_fault(machine);
  if (faulty == nullptr) {
    return;
  }
  log_info("the clock rates of {} change: monotonic={:.3f} wall={:.3f}", faulty->get_name(),
           rates.monotonic, rates.wall);
  faulty->set_clock_rates(rates);
}

bool FaultInjector::claim_wrong_clocks(const Machine& machine) {
  const std::vector<Machine*>& machines = machine.get_host().get_machines();
  if (cluster_.has_two_of_one_shard(machines)) {
    return false;
  }
  for (const Machine* other : machines) {
    const auto faulty = faulty_clocks_.find(cluster_.get_shard_of(*other).id);
    if (faulty != faulty_clocks_.end() && faulty->second != other) {
      return false;
    }
  }
  for (Machine* other : machines) {
    faulty_clocks_[cluster_.get_shard_of(*other).id] = other;
  }
  return true;
}

Machine* FaultInjector::begin_clock_fault(Machine& candidate) {
  // A spare could take its wrong clocks to a shard that already has some.
  Machine* member = has_spares_ && candidate.has_role(ServingRole::kUnconfigured)
                        ? cluster_.get_shard_of(candidate).machines.front()
                        : &candidate;
  const auto faulty = faulty_clocks_.find(cluster_.get_shard_of(candidate).id);
  Machine& machine = is_single_fault_                 ? candidate
                     : faulty != faulty_clocks_.end() ? *faulty->second
                                                      : *member;
  if (!is_single_fault_ && !claim_wrong_clocks(machine)) {
    return nullptr;
  }
  if (is_single_fault_ || random_.draw_boolean(0.5)) {
    correct_clocks(machine);
  }
  const Duration outage = draw_outage();
  if (random_.draw_boolean(0.3)) {
    schedule_before_end(world_.draw_duration({}, outage), [this, &machine] {
      send_admin_command(&machine, {"CLUSTER", "FAILOVER"});
    });
  }
  if (is_single_fault_ || random_.draw_boolean(0.5)) {
    schedule_before_end(outage, [&machine] {
      log_info("correcting the clocks of {}", machine.get_name());
      correct_clocks(machine);
    });
  }
  return &machine;
}

}  // namespace slotkv::simulation

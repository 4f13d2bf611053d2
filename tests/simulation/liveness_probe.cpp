#include "simulation/liveness_probe.h"

#include <algorithm>

namespace slotkv::simulation {

LivenessProbe::LivenessProbe(Cluster& cluster, Duration end_time, const std::vector<Slot>& slots)
    : Actor(cluster, end_time) {
  for (const Slot slot : slots) {
    last_writes_[slot].reply_time = world_.get_elapsed();
  }
}

void LivenessProbe::begin_fault(std::string description, Duration max_outage) {
  fault_description_ = std::move(description);
  max_outage_ = max_outage;
}

bool LivenessProbe::has_served_since(Duration time) const {
  return std::ranges::all_of(last_writes_,
                             [&](const auto& entry) { return entry.second.send_time > time; });
}

void LivenessProbe::run_step() {
  schedule_before_end(world_.draw_duration(50ms, 80ms), [this] { run_step(); });
  std::vector<Machine*> entry_points;
  for (Machine& machine : cluster_.get_machines()) {
    if (machine.is_serving()) {
      entry_points.push_back(&machine);
    }
  }
  for (auto& [slot, last_write] : last_writes_) {
    check_outage(slot, last_write);
    if (entry_points.empty()) {
      continue;
    }
    send_with_redirects(
        *world_.draw_element(entry_points), {"INCR", get_hash_tag(slot) + ":probe"},
        [this, &write = last_write, send_time = world_.get_elapsed()](const Reply& reply) {
          if (!reply.is_error()) {
            write = {std::max(write.send_time, send_time), world_.get_elapsed()};
          }
        });
  }
}

void LivenessProbe::check_outage(Slot slot, LastWrite& last_write) {
  const Duration outage = world_.get_elapsed() - last_write.reply_time;
  longest_outage_ = std::max(longest_outage_, outage);
  if (outage > max_outage_) {
    world_.report_violation(
        format_text("liveness: slot {} acknowledged no write for {} ms from {} us, with fault {}",
                    slot.value, outage / 1ms, last_write.reply_time.count(), fault_description_));
    last_write.reply_time = world_.get_elapsed();
  }
}

}  // namespace slotkv::simulation

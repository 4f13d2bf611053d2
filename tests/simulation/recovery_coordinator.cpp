#include "simulation/recovery_coordinator.h"

#include <algorithm>

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMaxStepInterval = 100ms;

}  // namespace

void RecoveryCoordinator::run_step() {
  const auto awaits_plan = [](const Shard& shard) {
    const Machine* primary = Cluster::find_primary(shard);
    return primary != nullptr && primary->get_services().recovery_state != RecoveryState::kCurrent;
  };
  is_unfinished_ |= std::ranges::any_of(cluster_.get_shards(), awaits_plan);
  if (!is_unfinished_) {
    return schedule_step(kMaxStepInterval);
  }
  map_ = {};
  reports_.clear();
  fetch_report(0);
}

void RecoveryCoordinator::fetch_report(size_t shard_index) {
  if (shard_index == cluster_.get_shards().size()) {
    return run_plan();
  }
  Machine* primary = Cluster::find_primary(cluster_.get_shards()[shard_index]);
  if (primary == nullptr) {
    return fetch_report(shard_index + 1);
  }
  SLOTKV_CHECK(map_.merge_encoded(primary->get_services().cluster_map.encode_map()));
  const auto record_report = [=, this](const Reply& reply) {
    if (!reply.is_error()) {
      reports_.push_back(decode_value<SlotReport>(reply.text).value());
    }
    fetch_report(shard_index + 1);
  };
  send_with_redirects(*primary, {"CLUSTER", "SLOTREPORT"}, record_report, 0);
}

void RecoveryCoordinator::run_plan() {
  requests_.clear();
  if (reports_.empty()) {
    return send_requests();
  }
  plan_ = plan_recovery(map_, reports_, options.accepts_data_loss);
  if (!plan_.skipped_ids.empty() && !options.skips_other_shards) {
    return send_requests();
  }
  const std::string encoded_plan = encode_value(plan_);
  const bool is_settled =
      plan_.is_empty() && plan_.skipped_ids.empty() && plan_.lost_slots.is_empty();
  for (const SlotReport& report : reports_) {
    if (plan_.involves_shard(report)) {
      requests_.emplace_front(report.shard_id, Command{"CLUSTER", "PREPAREPLAN", encoded_plan,
                                                       compute_report_digest(report, plan_)});
      requests_.emplace_back(report.shard_id, Command{"CLUSTER", "COMMITPLAN", encoded_plan});
    }
    for (const SlotCopy& copy : report.copies) {
      if (is_settled && options.drops_copies && !copy.peer_id) {
        requests_.emplace_back(report.shard_id,
                               Command{"CLUSTER", "DROPRETAINED", std::to_string(copy.number)});
      }
    }
  }
  is_unfinished_ = !is_settled || !requests_.empty();
  send_requests();
}

void RecoveryCoordinator::send_requests() {
  if (requests_.empty() || random_.draw_boolean(options.interruption_probability)) {
    return schedule_step(kMaxStepInterval);
  }
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  Machine* primary = Cluster::find_primary(
      *std::ranges::find(cluster_.get_shards(), request.shard_id, &Shard::id));
  if (primary == nullptr) {
    return schedule_step(kMaxStepInterval);
  }
  const auto send_next = [this, primary, name = request.command[1]](const Reply& reply) {
    log_info("operator: CLUSTER {} on {}: {}", name, primary->get_name(), format_reply(reply));
    reply.is_error() ? schedule_step(kMaxStepInterval) : send_requests();
  };
  send_with_redirects(*primary, request.command, send_next, 0);
}

}  // namespace slotkv::simulation

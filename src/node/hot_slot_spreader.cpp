#include "node/hot_slot_spreader.h"

#include <algorithm>

#include "metrics/load_profile.h"
#include "replication/replicated_log.h"
#include "transfer/group_records.h"
#include "transfer/migration_control.h"
#include "transfer/transfer_manager.h"
#include "util/features.h"
#include "util/log.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Other work may saturate a loop, so a hot slot also needs this share of saturation-percent.
constexpr double kMinCpuShare = 0.02;
// Below kMinHotShare, since the writes that a replica applies are not in its measured load.
constexpr double kMinHotNodeShare = 0.05;
// A node stays hot while its neighbors move, although each move interrupts the saturation.
constexpr Duration kHotLifetime = 5s;
constexpr Duration kSurveyTimeout = 200ms;
// Longer than the gaps between the jobs of an import, or the steps of a backup.
constexpr Duration kJobHoldOff = 5s;
// The value is a slot list as text. It outlasts the primary that has run the requests.
constexpr std::string_view kSpannedSlotsRecordName = "placement/spanned-slots";
constexpr Duration kStorageInterval = 1s;

uint64_t convert_to_rate(double loop_us, const LoopLoad& load) {
  return static_cast<uint64_t>(loop_us * (1.0s / std::max<Duration>(load.duration, 1ms)));
}

}  // namespace

void HotSlotSpreader::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  peers_.send_message(
      recipient, PeerChannel::kGossip,
      encode_value(GossipMessage{node_.cluster_map.get_cluster_id(), std::move(body)},
                   kHotSlotsFeature.min_version));
}

SlotSet HotSlotSpreader::list_spanned_slots() const {
  SlotSet stored_slots;
  const RecordMap& records = node_.keyspace.get_records();
  if (const auto record = records.find(kSpannedSlotsRecordName); record != records.end()) {
    const Result<SlotSet> slots = parse_slot_set(record->second);
    stored_slots = slots ? *slots : SlotSet{};
  }
  return filter_all_slots([&](Slot slot) {
    return node_.keyspace.get_slot_state(slot) != SlotState::kAbsent &&
           (node_.load_profile->has_multi_slot_access(slot) || stored_slots.contains(slot));
  });
}

// The first such request of a burst shares its entry with the record. A new term may follow a
// rollback, or reads as a replica.
void HotSlotSpreader::store_spanned_slots() {
  const size_t access_count = node_.load_profile->count_multi_slot_accesses();
  if (access_count == 0 ||
      (access_count == stored_access_count_ && storage_term_ == node_.log.get_term()) ||
      node_.now.monotonic - kStorageInterval < storage_time_ ||
      node_.cluster_map.get_shards().size() < 2 || !node_.settings.health.spreads_hot_slots)
      [[likely]] {
    return;
  }
  stored_access_count_ = access_count;
  storage_term_ = node_.log.get_term();
  storage_time_ = node_.now.monotonic;
  const std::string text = format_slot_set(list_spanned_slots());
  const RecordMap& records = node_.keyspace.get_records();
  if (const auto record = records.find(kSpannedSlotsRecordName);
      record == records.end() || record->second != text) {
    keyspace_.set_record(kSpannedSlotsRecordName, text);
  }
}

void HotSlotSpreader::add_hot_slot(Slot slot, uint64_t load) {
  auto unit = std::ranges::find_if(
      hot_units_, [&](const HotUnit& other) { return other.slots.contains(slot); });
  if (unit == hot_units_.end()) {
    const SlotSet own_slot{{{slot, slot}}};
    const std::vector<SlotGroup> groups = read_slot_groups(node_.keyspace, own_slot);
    // Without a group, a move would break the requests that span this slot and its neighbors.
    const bool is_pinned = groups.empty() && !node_.settings.health.spreads_spanned_slots &&
                           list_spanned_slots().contains(slot);
    unit = hot_units_.insert(
        unit, {.slots = groups.empty() ? own_slot : groups.front().slots, .is_pinned = is_pinned});
    for (const Slot member : unit->slots.list_slots()) {
      unit->memory_bytes += node_.keyspace.get_slot_counters(member).memory_bytes;
    }
  }
  unit->load += load;
}

void HotSlotSpreader::update_hot_units() {
  const LoadProfile& profile = *node_.load_profile;
  const LoopLoad& loop = profile.get_loop_load();
  const double saturation_us =
      static_cast<double>(loop.duration / 1us * node_.settings.health.saturation_percent) / 100;
  const double min_busy_us =
      std::max(kMinHotShare * profile.get_period_loop_us(), kMinCpuShare * saturation_us);
  const SlotSet previous_busy_slots = std::exchange(busy_slots_, {});
  hot_units_.clear();
  has_new_hot_slot_ = false;
  double busy_us = 0;
  for (const auto& [slot_number, cost] : profile.get_period_slot_costs()) {
    const Slot slot = make_slot(slot_number);
    const double loop_us = cost.estimate_loop_us();
    if (loop_us < min_busy_us || node_.keyspace.get_slot_state(slot) == SlotState::kAbsent) {
      continue;
    }
    busy_slots_.insert_slot(slot);
    const bool is_hot = loop_us >= kMinHotShare * loop.loop_us;
    if (!previous_busy_slots.contains(slot)) {
      has_new_hot_slot_ |= is_hot;
      continue;
    }
    busy_us += loop_us;
    if (is_hot) {
      add_hot_slot(slot, convert_to_rate(loop_us, loop));
    }
  }
  std::ranges::sort(hot_units_, {}, [](const HotUnit& unit) { return unit.slots.ranges.front(); });
  if (2 * busy_us > profile.get_period_loop_us() && busy_us >= kMinHotNodeShare * loop.loop_us) {
    hot_time_ = loop.end_time;
  }
}

bool HotSlotSpreader::is_node_hot() const { return node_.now.monotonic - kHotLifetime < hot_time_; }

bool HotSlotSpreader::is_spreading() const {
  return has_started_jobs_ || survey_ || (has_new_hot_slot_ && busy_slots_.count_slots() > 1);
}

// The ended migrations are in the log, so their hold-off survives a failover.
bool HotSlotSpreader::is_shard_idle() const {
  const ShardRecord* shard = node_.cluster_map.find_shard(node_.log.get_shard_id());
  const auto is_healthy = [](const NodeRecord& node) {
    return node.is_voter && node.is_up() && !node.profile.is_draining;
  };
  const auto is_recent = [&](const MigrationSummary& job) {
    const bool is_own_job =
        job.is_outgoing && job.state == "success" && moved_slots_.overlaps(job.slots);
    return !is_own_job &&
           node_.log.get_shard_time() - job.update_time < node_.settings.health.hot_slot_hold_off;
  };
  return node_.settings.health.spreads_hot_slots && node_.serving_state == ServingState::kPrimary &&
         node_.recovery_state == RecoveryState::kCurrent &&
         kHotSlotsFeature.is_enabled(node_.log.get_format_version()) && shard != nullptr &&
         std::ranges::all_of(shard->nodes, is_healthy) &&
         node_.now.monotonic - kJobHoldOff >= last_job_time_ &&
         node_.keyspace.count_slots(SlotState::kStable) > 0 &&
         node_.keyspace.count_slots(SlotState::kReserved) == 0 &&
         !node_.keyspace.get_records().contains(kRetiringRecordName) &&
         std::ranges::none_of(node_.transfers.get_migrations().list_migrations(), is_recent);
}

GossipMessage::LoadReply HotSlotSpreader::make_reply(uint64_t nonce) const {
  const LoopLoad& loop = node_.load_profile->get_loop_load();
  return {.nonce = nonce,
          .shard_id = node_.log.get_shard_id(),
          .is_idle = is_shard_idle(),
          .has_backup = !node_.backup.expired(),
          .server_id = node_.control.read_process_usage().server_id,
          .cpu_percent = loop.cpu_percent,
          .load = convert_to_rate(node_.load_profile->get_period_loop_us(), loop),
          // An eighth of the budget is for buffered input.
          .staging_limit_bytes = node_.transfers.get_import_gauges().import_budget_bytes / 8 * 7};
}

void HotSlotSpreader::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* query = std::get_if<GossipMessage::LoadQuery>(&body)) {
    send_body(sender, make_reply(query->nonce));
  } else if (const auto* reply = std::get_if<GossipMessage::LoadReply>(&body);
             reply != nullptr && survey_ && reply->nonce == survey_->nonce) {
    survey_->replies[reply->shard_id] = *reply;
  }
}

void HotSlotSpreader::start_survey() {
  const MonotonicTime now = node_.now.monotonic;
  survey_ = {.nonce = static_cast<uint64_t>(now.time_since_epoch().count()),
             .deadline = now + kSurveyTimeout};
  for (const auto& [id, shard] : node_.cluster_map.get_shards()) {
    if (id != node_.log.get_shard_id()) {
      ++survey_->query_count;
      send_body(shard.get_primary().address.get_peer_endpoint(),
                GossipMessage::LoadQuery{survey_->nonce});
    }
  }
}

void HotSlotSpreader::start_migrations(const Survey& survey) {
  std::vector<SpreadTarget> targets;
  for (const auto& [id, reply] : survey.replies) {
    if (reply.has_backup) {
      return;  // It covers all shards, and a migration would add to its load.
    }
    if (reply.is_idle) {
      targets.push_back(
          {id, reply.server_id, reply.cpu_percent, reply.load, reply.staging_limit_bytes});
    }
  }
  for (const MigrationJob& job :
       plan_hot_slot_moves(node_.log.get_shard_id(), hot_units_, std::move(targets))) {
    const MigrationRequest request{job.slots, job.target_id};
    if (const Status status = node_.transfers.get_migrations().start_migrations({&request, 1})) {
      has_started_jobs_ = true;
      moved_slots_.insert_set(job.slots);
      log_info("migrating hot slots {} ({} bytes) to shard {}, because the event loop is saturated",
               format_slot_set(job.slots), job.memory_bytes, format_identifier(job.target_id));
    } else {
      log_warning("cannot migrate hot slots {}: {}", format_slot_set(job.slots),
                  status.get_error().message);
    }
    last_job_time_ = node_.now.monotonic;
  }
}

void HotSlotSpreader::run_timers(bool can_propose) {
  if (node_.transfers.has_unfinished_jobs() || !node_.backup.expired()) [[unlikely]] {
    last_job_time_ = node_.now.monotonic;
  } else {
    has_started_jobs_ = false;
  }
  if (const MonotonicTime end_time = node_.load_profile->get_loop_load().end_time;
      std::exchange(period_end_time_, end_time) != end_time) [[unlikely]] {
    update_hot_units();
    survey_.reset();
    if (hot_units_.size() > 1 && is_shard_idle()) {
      start_survey();
    }
  }
  if (can_propose) {
    store_spanned_slots();
  }
  if (survey_ && can_propose &&
      (survey_->replies.size() >= survey_->query_count || node_.now.monotonic >= survey_->deadline))
      [[unlikely]] {
    if (is_shard_idle()) {
      start_migrations(*survey_);
    }
    survey_.reset();
  }
}

}  // namespace slotkv

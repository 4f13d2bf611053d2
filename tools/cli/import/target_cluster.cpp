#include "cli/import/target_cluster.h"

#include <xxhash.h>

#include <random>
#include <sstream>

#include "cli/rebalance/slot_usage.h"
#include "cli/retry.h"
#include "transfer/job_table.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

constexpr std::string_view kJobIdPrefix = "import-";
constexpr size_t kRandomIdLength = 16;

std::string make_random_id() {
  std::random_device random;
  return format_text("{:08x}{:08x}", random(), random());
}

// Adds to `offsets` if `job_id` ends with "@<replication ID>@<offset>-<generation>".
void parse_drained_offset(const std::string& job_id, ReplicationOffsets& offsets) {
  std::istringstream fields(job_id);
  std::string prefix;
  std::string replication_id;
  int64_t offset = 0;
  if (std::getline(fields, prefix, '@') && std::getline(fields, replication_id, '@') &&
      fields >> offset) {
    offsets[replication_id] = offset;
  }
}

}  // namespace

TargetCluster::TargetCluster(ClusterClient& cluster, std::string_view import_identity,
                             bool is_read_only)
    : cluster_(cluster),
      is_read_only_(is_read_only),
      job_id_prefix_(format_text("{}{:016x}-", kJobIdPrefix,
                                 XXH3_64bits(import_identity.data(), import_identity.size()))),
      run_id_(make_random_id()) {}

Result<std::vector<FinishedSlots>> TargetCluster::resolve_earlier_jobs(const SlotSet& slots,
                                                                       bool starts_new_generation) {
  const std::scoped_lock lock(mutex_);
  std::vector<FinishedSlots> finished;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    finished.clear();
    SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
    for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
      SLOTKV_RETURN_IF_ERROR(resolve_jobs_of_shard(shard_id, slots, finished));
    }
    if (std::ranges::any_of(finished, [](const auto& run) { return run.key_count > 0; })) {
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet populated_slots, fetch_populated_slots());
      starts_new_generation |= std::ranges::none_of(
          finished, [&](const auto& run) { return run.slots.overlaps(populated_slots); });
    }
    // A slot is reserved again if it has moved to a shard that was then recreated.
    for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
      SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster_.fetch_primary_state(shard_id));
      for (FinishedSlots& run : finished) {
        run.slots.erase_set(state.reserved_slots);
      }
    }
    return {};
  }));
  if (starts_new_generation) {
    ++generation_;
    finished.clear();
  }
  return finished;
}

Status TargetCluster::resolve_jobs_of_shard(ShardId shard_id, const SlotSet& slots,
                                            std::vector<FinishedSlots>& finished) {
  SLOTKV_ASSIGN_OR_RETURN(const auto jobs, cluster_.run_on_primary(shard_id, {"IMPORT", "LIST"}));
  std::map<std::string, FinishedSlots> runs;
  for (const client::Reply& job : jobs.elements) {
    const std::string& id = job.get_field("id").text;
    const std::string& state = job.get_field("state").text;
    if (!id.starts_with(job_id_prefix_)) {
      continue;
    }
    const std::string run_id = id.substr(job_id_prefix_.size(), kRandomIdLength);
    parse_drained_offset(id, runs[run_id].drained_offsets);
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet job_slots, parse_slot_set(job.get_field("slots").text));
    if (!job_slots.overlaps(slots)) {
      continue;
    }
    const int64_t generation = parse_int64(id.substr(id.rfind('-') + 1)).value_or(0);
    if (generation > generation_) {
      generation_ = generation;
      finished.clear();
      for (auto& [earlier_run_id, run] : runs) {
        run.slots = {};
        run.key_count = 0;
      }
    }
    if (is_read_only_ && state != "committed") {
      continue;
    }
    if (state == "committing" || job.get_field("source_count").integer > 0) {
      return make_error("another run of this import has the {} job {}", state, sanitize_text(id));
    }
    if (state == "open") {
      SLOTKV_RETURN_IF_ERROR(cluster_.run_on_primary(shard_id, {"IMPORT", "ABORT", id}));
    } else if (state == "committed" && generation == generation_) {
      runs[run_id].slots.insert_set(job_slots);
      runs[run_id].key_count += job.get_field("key_count").integer;
    }
  }
  for (auto& [run_id, run] : runs) {
    finished.push_back(std::move(run));
  }
  return {};
}

Result<SlotSet> TargetCluster::find_slots_with_imported_keys(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  SlotSet found_slots;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet imported_slots, fetch_imported_slots());
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet populated_slots, fetch_populated_slots());
    found_slots = intersect_slots(slots, intersect_slots(imported_slots, populated_slots));
    return {};
  }));
  return found_slots;
}

// A slot that no shard reports is moving, and counts as populated.
Result<SlotSet> TargetCluster::fetch_populated_slots() {
  SlotSet populated_slots{{kAllSlots}};
  for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster_.fetch_primary_state(shard_id));
    SLOTKV_ASSIGN_OR_RETURN(
        const NodeCounters counters,
        parse_slot_counters(cluster_.run_on_primary(shard_id, make_slot_counters_command())));
    SlotSet empty_slots = state.reserved_slots;
    for (const auto& [slot, slot_counters] : counters) {
      if (slot_counters.key_count == 0) {
        empty_slots.insert_slot(slot);
      }
    }
    populated_slots.erase_set(empty_slots);
  }
  return populated_slots;
}

// Returns all slots if a job may have been evicted, or was lost with a removed shard.
Result<SlotSet> TargetCluster::fetch_imported_slots() {
  bool is_history_complete = cluster_.get_map().get_removed_shard_ids().empty();
  SlotSet imported_slots;
  for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const auto jobs, cluster_.run_on_primary(shard_id, {"IMPORT", "LIST"}));
    size_t committed_count = 0;
    for (const client::Reply& job : jobs.elements) {
      const std::string& id = job.get_field("id").text;
      const std::string& state = job.get_field("state").text;
      committed_count += state == "committed" ? 1 : 0;
      if (id.starts_with(kJobIdPrefix) && !id.starts_with(job_id_prefix_ + run_id_) &&
          state != "aborted" && job.get_field("key_count").integer > 0) {
        SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(job.get_field("slots").text));
        imported_slots.insert_set(slots);
      }
    }
    is_history_complete &= committed_count < kMaxEndedJobCount;
  }
  return is_history_complete ? imported_slots : SlotSet{{kAllSlots}};
}

std::string TargetCluster::make_job_id(std::string_view annotation) const {
  return format_text("{}{}{}{}-{}", job_id_prefix_, run_id_, make_random_id(), annotation,
                     generation_);
}

std::string TargetCluster::make_offset_job_id(std::string_view replication_id,
                                              int64_t offset) const {
  return make_job_id(format_text("@{}@{}", replication_id, offset));
}

Result<std::map<ShardId, SlotSet>> TargetCluster::group_by_owner(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  std::map<ShardId, SlotSet> groups;
  for (const Slot slot : slots.list_slots()) {
    groups[cluster_.get_map().get_assignment(slot).owner].insert_slot(slot);
  }
  return groups;
}

Result<client::Connection> TargetCluster::connect_to_primary(ShardId shard_id) {
  std::unique_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  const ShardRecord* shard = cluster_.get_map().find_shard(shard_id);
  if (shard == nullptr) {
    return make_error("the cluster has no shard {}", abbreviate_id(shard_id));
  }
  const Endpoint endpoint = shard->get_primary().address.get_client_endpoint();
  lock.unlock();
  return client::Connection::open(endpoint, cluster_.get_connections().get_options());
}

Result<client::Reply> TargetCluster::run_on_primary(ShardId shard_id,
                                                    const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, connect_to_primary(shard_id));
  return connection.run_checked_command(command);
}

}  // namespace slotkv::cli

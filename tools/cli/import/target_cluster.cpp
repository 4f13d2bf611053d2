#include "cli/import/target_cluster.h"

#include "cli/retry.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

SlotSet find_slots_with_origin(const std::vector<StoredOrigin>& origins,
                               const RunIdentity& identity) {
  SlotSet slots;
  for (const StoredOrigin& origin : origins) {
    if (identity.match_origin(origin.name) == OriginMatch::kCertain) {
      slots.insert_set(origin.slots);
    }
  }
  return slots;
}

Error describe_running_job(const ListedJob& job) {
  return make_error("another run of this import has the {} job {}", job.state,
                    sanitize_text(job.id));
}

}  // namespace

std::map<ShardId, SlotSet> group_slots_by_owner(const ClusterMap& map, const SlotSet& slots) {
  std::map<ShardId, SlotSet> groups;
  for (const Slot slot : slots.list_slots()) {
    groups[map.get_assignment(slot).owner].insert_slot(slot);
  }
  return groups;
}

Result<EarlierRuns> TargetCluster::resolve_earlier_runs(const ImportOptions& options,
                                                        const TaskGroup& tasks) {
  const SlotSet& slots = options.slots;
  is_restart_ = options.repeats_finished_slots;
  // --follow has a stricter rule: see find_slots_with_imported_keys.
  const bool overwrites_keys = options.replaces_keys && !options.follows_source;
  const std::scoped_lock lock(mutex_);
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster_.get_timeout(),
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(history, fetch_import_history(cluster_, slots));
        return is_read_only_ ? Status{} : end_running_jobs(history, slots);
      },
      [&] { return tasks.check_cancellation(); }));
  other_job_ids_ = std::move(history.other_job_ids);
  for (const ListedJob& job : history.jobs) {
    if (job.state == "committed") {
      earlier_job_ids_.insert(job.id);
    }
  }
  identity_.is_exclusive = overwrites_keys && !is_restart_;
  complete_identity(history);
  const EarlierRuns runs = is_restart_ ? EarlierRuns{}
                                       : find_earlier_runs(history, cluster_.get_map(), identity_,
                                                           slots, overwrites_keys);
  if (identity_.stores_origins) {
    origin_slots_ = slots;
    for (const FinishedSlots& finished : runs.finished) {
      origin_slots_.erase_set(finished.slots);
    }
    origin_slots_.insert_set(find_slots_with_origin(history.origins, identity_));
  }
  return runs;
}

Status TargetCluster::end_running_jobs(const ImportHistory& history, const SlotSet& slots) {
  for (const ListedJob& job : history.jobs) {
    if (!identity_.is_same_import(job.parsed_id) || !job.slots.overlaps(slots)) {
      continue;
    }
    if (job.state == "committing" || job.has_source) {
      return describe_running_job(job);
    }
    if (job.state == "open") {
      SLOTKV_RETURN_IF_ERROR(cluster_.run_on_primary(job.shard_id, {"IMPORT", "ABORT", job.id}));
    }
  }
  return {};
}

void TargetCluster::complete_identity(const ImportHistory& history) {
  identity_.stores_origins = history.can_store_origins;
  for (const StoredOrigin& origin : history.origins) {
    if (is_restart_ && identity_.match_origin(origin.name) != OriginMatch::kNone) {
      identity_.origin_sequence = std::max(identity_.origin_sequence, origin.sequence + 1);
    }
  }
  for (const ListedJob& job : history.jobs) {
    if (identity_.is_same_import(job.parsed_id)) {
      identity_.generation =
          std::max(identity_.generation, job.parsed_id.generation + (is_restart_ ? 1 : 0));
    }
  }
}

Result<SlotSet> TargetCluster::fetch_slots_with_imported_keys(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(history, fetch_import_history(cluster_, slots));
    return {};
  }));
  return find_slots_with_imported_keys(history, cluster_.get_map(), identity_, slots);
}

Status TargetCluster::check_no_overlapping_run(ShardId shard_id, const SlotSet& slots,
                                               const TaskGroup& tasks) {
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster_.get_timeout(),
      [&]() -> Status {
        const std::scoped_lock lock(mutex_);
        SLOTKV_ASSIGN_OR_RETURN(history, fetch_recent_history(shard_id, slots));
        return {};
      },
      [&] { return tasks.check_cancellation(); }));
  for (const ListedJob& job : history.jobs) {
    if (job.slots.overlaps(slots) && is_conflicting_job(job)) {
      if (identity_.is_same_import(job.parsed_id)) {
        return describe_running_job(job);
      }
      return make_error("another run has finished slots {} or is importing them, with job {}",
                        sanitize_text(format_slot_set(intersect_slots(job.slots, slots))),
                        sanitize_text(job.id));
    }
  }
  for (const StoredOrigin& origin : history.origins) {
    if (!is_restart_ && origin.is_derived() && origin.slots.overlaps(slots)) {
      return make_error("another run has finished slots {}",
                        sanitize_text(format_slot_set(origin.slots)));
    }
  }
  return {};
}

// Most runs ask only the shards that their job involves, so that no other shard delays them.
Result<ImportHistory> TargetCluster::fetch_recent_history(ShardId job_shard_id,
                                                          const SlotSet& slots) {
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, fetch_owners(slots));
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
    if (!identity_.stores_origins || identity_.is_exclusive || shard_id == job_shard_id ||
        slots_by_owner.contains(shard_id)) {
      shard_ids.push_back(shard_id);
    }
  }
  ImportHistory history;
  SlotSet unread_slots = slots;
  for (const ShardId shard_id : shard_ids) {
    SLOTKV_RETURN_IF_ERROR(fetch_listed_jobs(cluster_, shard_id, history));
    if (identity_.stores_origins && slots_by_owner.contains(shard_id)) {
      SLOTKV_RETURN_IF_ERROR(fetch_origins(cluster_, shard_id, unread_slots, history.origins));
    }
  }
  return history;
}

bool TargetCluster::is_conflicting_job(const ListedJob& job) const {
  const ParsedJobId& other = job.parsed_id;
  if (other.run_id == identity_.get_run_id() || job.state == "aborted" ||
      earlier_job_ids_.contains(job.id)) {
    return false;
  }
  if (identity_.is_same_import(other)) {
    return !identity_.stores_origins || !other.stores_origin;
  }
  return identity_.is_exclusive || (other.is_exclusive && job.state != "committed");
}

Status TargetCluster::verify_origins() {
  const std::scoped_lock lock(mutex_);
  std::vector<StoredOrigin> origins;
  SlotSet unread_slots = origin_slots_;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, fetch_owners(unread_slots));
    for (const auto& [shard_id, slots] : slots_by_owner) {
      SLOTKV_RETURN_IF_ERROR(fetch_origins(cluster_, shard_id, unread_slots, origins));
    }
    return check_all_slots_read(unread_slots);
  }));
  SlotSet lost_slots = origin_slots_;
  lost_slots.erase_set(find_slots_with_origin(origins, identity_));
  if (!lost_slots.is_empty()) {
    return make_error(
        "slots {} no longer have the origin of this import, as after FLUSHALL or the loss of their "
        "shard. Run the import again",
        sanitize_text(format_slot_set(lost_slots)));
  }
  return {};
}

Result<std::map<ShardId, SlotSet>> TargetCluster::group_by_owner(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  return fetch_owners(slots);
}

Result<std::map<ShardId, SlotSet>> TargetCluster::fetch_owners(const SlotSet& slots) {
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  return group_slots_by_owner(cluster_.get_map(), slots);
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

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

Result<SlotSet> fetch_slots_without_keys(client::Connection& connection, const SlotSet& slots,
                                         const SourceKeys& source_keys) {
  const std::vector<Slot> slot_list = slots.list_slots();
  std::vector<client::Command> commands;
  for (const Slot slot : slot_list) {
    client::Command& command = commands.emplace_back(source_keys.get_names(slot));
    command.insert(command.begin(), "EXISTS");
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto replies, connection.run_pipeline(commands));
  SlotSet found_slots;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].is_error()) {
      return make_error("EXISTS failed for the finished slot {}: {}", slot_list[index].value,
                        sanitize_text(replies[index].text));
    }
    if (replies[index].integer == 0) {
      found_slots.insert_slot(slot_list[index]);
    }
  }
  return found_slots;
}

Result<SlotSet> fetch_slots_with_imported_name(client::Connection& connection, const SlotSet& slots,
                                               const SourceKeys& source_keys,
                                               const SlotWitnesses& witnesses,
                                               const PersistentKeyQuery& has_persistent_key) {
  constexpr size_t kPipelinedSlotCount = 16;
  constexpr const char* kMaxNameCount = "100000";
  const std::vector<Slot> slot_list =
      filter_slots(slots, [&](Slot slot) { return witnesses.has_witness(slot); }).list_slots();
  SlotSet found_slots;
  for (std::span remaining_slots(slot_list); !remaining_slots.empty();) {
    const auto batch = remaining_slots.first(std::min(remaining_slots.size(), kPipelinedSlotCount));
    remaining_slots = remaining_slots.subspan(batch.size());
    for (const Slot slot : batch) {
      connection.queue_command(
          {"CLUSTER", "GETKEYSINSLOT", std::to_string(slot.value), kMaxNameCount});
    }
    for (const Slot slot : batch) {
      SLOTKV_ASSIGN_OR_RETURN(client::Reply names, connection.read_reply());
      if (names.is_error()) {
        return make_error("CLUSTER GETKEYSINSLOT failed for the finished slot {}: {}", slot.value,
                          sanitize_text(names.text));
      }
      std::erase_if(names.elements, [&](const client::Reply& name) {
        return !witnesses.matches_name(slot, name.text);
      });
      // In a slot with many keys, a client's key can have the hash of the witness.
      const bool needs_source_key =
          witnesses.is_persistent(slot) && source_keys.is_sample_final(slot);
      if (!names.elements.empty() &&
          (!needs_source_key || has_persistent_key(slot, names.elements))) {
        found_slots.insert_slot(slot);
      }
    }
  }
  return found_slots;
}

Result<SlotSet> fetch_emptied_slots(client::Connection& connection, SlotSet slots,
                                    const SourceKeys& source_keys, const SlotWitnesses& witnesses,
                                    const PersistentKeyQuery& has_persistent_key) {
  SLOTKV_ASSIGN_OR_RETURN(slots, fetch_slots_without_keys(connection, slots, source_keys));
  SLOTKV_ASSIGN_OR_RETURN(const SlotSet imported_slots,
                          fetch_slots_with_imported_name(connection, slots, source_keys, witnesses,
                                                         has_persistent_key));
  slots.erase_set(imported_slots);
  // Unlike GETKEYSINSLOT, this fails for a slot that has moved meanwhile.
  return fetch_slots_without_keys(connection, slots, source_keys);
}

Error describe_running_job(const ListedJob& job) {
  return make_error("another run of this import has the {} job {}", job.state,
                    sanitize_text(job.id));
}

void raise_origin_sequence(const ImportHistory& history, RunIdentity& identity) {
  for (const StoredOrigin& origin : history.origins) {
    identity.origin_sequence = std::max(identity.origin_sequence, origin.sequence + 1);
  }
}

}  // namespace

std::map<ShardId, SlotSet> group_slots_by_owner(const ClusterMap& map, const SlotSet& slots) {
  std::map<ShardId, SlotSet> groups;
  for (const Slot slot : slots.list_slots()) {
    groups[map.get_assignment(slot).owner].insert_slot(slot);
  }
  return groups;
}

Result<EarlierRuns> TargetCluster::resolve_earlier_runs(
    const ImportOptions& options, std::optional<ImportHistory> initial_history,
    const TaskGroup& tasks) {
  const SlotSet& slots = options.slots;
  is_restart_ = options.repeats_finished_slots;
  const std::scoped_lock lock(mutex_);
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster_.get_timeout(),
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(history, fetch_import_history(cluster_, slots));
        return is_read_only_ ? Status{} : end_running_jobs(history, slots);
      },
      [&] { return tasks.check_cancellation(); }));
  initial_history_ = std::move(initial_history).value_or(history);
  for (const ListedJob& job : initial_history_.jobs) {
    if (job.state == "committed") {
      earlier_job_ids_.insert(job.id);
    }
  }
  identity_.overlaps_unidentified_commit =
      find_slots_of_unidentified_commits(history, cluster_.get_map()).overlaps(slots);
  complete_identity(history);
  // The origin of a --restart on other slots can name these slots, so the sequence exceeds that
  // too.
  if (const SlotSet all_slots{{kAllSlots}}; slots != all_slots) {
    SLOTKV_ASSIGN_OR_RETURN(const ImportHistory whole_history,
                            wait_for_import_history(cluster_, all_slots));
    raise_origin_sequence(whole_history, identity_);
  }
  const EarlierRuns runs = is_restart_
                               ? EarlierRuns{}
                               : find_earlier_runs(history, cluster_.get_map(), identity_, slots);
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
  raise_origin_sequence(history, identity_);
  for (const ListedJob& job : history.jobs) {
    if (identity_.is_same_import(job.parsed_id)) {
      identity_.generation =
          std::max(identity_.generation, job.parsed_id.generation + (is_restart_ ? 1 : 0));
    }
  }
}

Result<SlotSet> TargetCluster::fetch_slots_with_imported_keys(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  SLOTKV_ASSIGN_OR_RETURN(const ImportHistory history, wait_for_import_history(cluster_, slots));
  return find_slots_with_imported_keys(history, cluster_.get_map(), identity_, slots);
}

Result<SlotSet> TargetCluster::find_emptied_slots(const PublishedSlots& run,
                                                  const SourceKeys& source_keys,
                                                  const PersistentKeyQuery& has_persistent_key,
                                                  const TaskGroup& tasks) {
  const auto expects_key = [&](Slot slot) { return source_keys.expects_key(slot, run.witnesses); };
  SlotSet unread_slots = filter_slots(run.populated_slots, expects_key);
  if (unread_slots.is_empty()) {
    return SlotSet{};
  }
  SlotSet emptied_slots;
  const auto read_slots = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, group_by_owner(unread_slots));
    for (const auto& [shard_id, owned_slots] : slots_by_owner) {
      SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, connect_to_primary(shard_id));
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet found_slots,
                              fetch_emptied_slots(connection, owned_slots, source_keys,
                                                  run.witnesses, has_persistent_key));
      emptied_slots.insert_set(found_slots);
      unread_slots.erase_set(owned_slots);
    }
    return {};
  };
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), read_slots,
                                             [&] { return tasks.check_cancellation(); }));
  return filter_slots(emptied_slots, expects_key);  // More keys may have expired by now.
}

Result<int64_t> TargetCluster::check_not_superseded(const SlotSet& slots,
                                                    const SlotSet& populated_slots,
                                                    const TaskGroup& tasks) {
  ImportHistory history;
  int64_t origins_digest = 0;
  bool has_lost_job_history = false;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster_.get_timeout(),
      [&]() -> Status {
        const std::scoped_lock lock(mutex_);
        history = {};
        SLOTKV_ASSIGN_OR_RETURN(origins_digest, fetch_recent_history(slots, history));
        has_lost_job_history = cluster_.get_map().get_removed_shard_ids().size() !=
                               initial_history_.removed_shard_count;
        return {};
      },
      [&] { return tasks.check_cancellation(); }));
  if (has_lost_job_history && !(identity_.stores_origins && initial_history_.can_store_origins)) {
    return Error{
        "a shard has been removed during the import. Before format version 3, that can hide "
        "the commits of another run"};
  }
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
  const SlotSet superseded_slots =
      find_superseded_slots(initial_history_, history, identity_, populated_slots);
  if (!superseded_slots.is_empty()) {
    return make_error(
        "another run has finished slots {} since this one began. Run such imports one at a time",
        sanitize_text(format_slot_set(superseded_slots)));
  }
  return origins_digest;
}

// With origins, the owner has every record of a slot. Without them, any shard can have a job.
Result<int64_t> TargetCluster::fetch_recent_history(const SlotSet& slots, ImportHistory& history) {
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, fetch_owners(slots));
  int64_t origins_digest = 0;
  if (!identity_.stores_origins) {
    for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
      SLOTKV_RETURN_IF_ERROR(fetch_listed_jobs(cluster_, shard_id, history));
    }
    return origins_digest;
  }
  // If the slots have been divided, the digest covers only a part, and the job is repeated.
  SlotSet unread_slots = slots;
  for (const auto& [shard_id, owned_slots] : slots_by_owner) {
    // The digest comes first, since it also covers the listed commits without an origin.
    SLOTKV_ASSIGN_OR_RETURN(origins_digest,
                            fetch_origins(cluster_, shard_id, unread_slots, history));
    SLOTKV_RETURN_IF_ERROR(fetch_listed_jobs(cluster_, shard_id, history));
  }
  SLOTKV_RETURN_IF_ERROR(check_all_slots_read(unread_slots));
  return origins_digest;
}

// Of two runs without origins, at least one sees the other's job while its own is open.
bool TargetCluster::is_conflicting_job(const ListedJob& job) const {
  return !(identity_.stores_origins && job.parsed_id.stores_origin) &&
         job.parsed_id.run_id != identity_.get_run_id() && job.state != "aborted" &&
         !earlier_job_ids_.contains(job.id);
}

Status TargetCluster::verify_origins() {
  const std::scoped_lock lock(mutex_);
  ImportHistory history;
  SlotSet unread_slots = origin_slots_;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, fetch_owners(unread_slots));
    for (const auto& [shard_id, slots] : slots_by_owner) {
      SLOTKV_RETURN_IF_ERROR(fetch_origins(cluster_, shard_id, unread_slots, history));
    }
    return check_all_slots_read(unread_slots);
  }));
  SlotSet lost_slots = origin_slots_;
  lost_slots.erase_set(find_slots_with_origin(history.origins, identity_));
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
  SLOTKV_ASSIGN_OR_RETURN(
      client::Connection connection,
      client::Connection::open(endpoint, cluster_.get_connections().get_options()));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply state,
                          connection.run_checked_command({"CLUSTER", "NODESTATE"}));
  SLOTKV_RETURN_IF_ERROR(check_member_of_shard(parse_node_state(state), shard_id));
  return connection;
}

Result<client::Reply> TargetCluster::run_on_primary(ShardId shard_id,
                                                    const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, connect_to_primary(shard_id));
  return connection.run_checked_command(command);
}

}  // namespace slotkv::cli

#include "cli/backup/cluster_cut.h"

#include "cli/cluster/node_state.h"
#include "commands/cluster/cluster_settings.h"
#include "rdb/rdb_writer.h"
#include "storage/key_reader.h"
#include "transfer/control_records.h"
#include "transfer/group_records.h"
#include "transfer/job_table.h"
#include "util/mirror_names.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

using ShardReplies = std::map<ShardId, client::Reply>;

// Sends `BACKUP subcommand id [argument]` to every primary before it awaits any reply, and reads
// all replies even if one is an error.
Result<ShardReplies> run_on_all_primaries(ShardCopies& copies, const std::string& subcommand,
                                          std::optional<int64_t> argument = std::nullopt) {
  for (auto& [shard_id, copy] : copies) {
    client::Command command{"BACKUP", subcommand, copy.get_stream_id()};
    if (argument) {
      command.push_back(std::to_string(*argument));
    }
    copy.get_control_connection().send_command(command);
  }
  ShardReplies replies;
  Status status;
  for (auto& [shard_id, copy] : copies) {
    if (Result<client::Reply> reply = copy.get_control_connection().read_checked_reply()) {
      replies.emplace(shard_id, *std::move(reply));
    } else {
      status = reply.get_error();
    }
  }
  SLOTKV_RETURN_IF_ERROR(status);
  return replies;
}

Status pause_all_primaries(ShardCopies& copies, Milliseconds max_pause) {
  // The first round awaits the long writes that are running. The second keeps a slow primary from
  // making the others pause in vain.
  SLOTKV_RETURN_IF_ERROR(run_on_all_primaries(copies, "PREPARE"));
  const MonotonicTime start_time = read_monotonic_clock();
  SLOTKV_RETURN_IF_ERROR(run_on_all_primaries(copies, "PREPARE"));
  if (const Duration round_trip = read_monotonic_clock() - start_time; round_trip > max_pause) {
    return make_error(
        "the round trip to all primaries took {} ms, which exceeds the pause of {} ms",
        round_trip / 1ms, max_pause.count());
  }
  SLOTKV_RETURN_IF_ERROR(run_on_all_primaries(copies, "PAUSE", max_pause.count()));
  return {};
}

// What the shards' logs say about one slot.
struct SlotLocation {
  SlotEpoch epoch;  // The highest.
  ShardId owner;
  bool is_activated = false;  // The owner's own log says so.
  // By the target and the epoch of a handoff: a shard that has the handed-off keys, and where.
  std::map<std::pair<ShardId, SlotEpoch>, std::pair<ShardId, StagingId>> handoff_copies;
};

void add_slot_locations(ShardId shard_id, const Keyspace& state, const JobTable& jobs,
                        std::span<SlotLocation> locations) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SlotStatus& status = state.get_slot_status(make_slot(index));
    const bool is_owned = status.state != SlotState::kAbsent;
    SlotLocation& location = locations[index];
    if (std::pair(status.epoch, is_owned) > std::pair(location.epoch, location.is_activated)) {
      location.epoch = status.epoch;
      location.owner = is_owned ? shard_id : status.owner;
      location.is_activated = is_owned;
    }
  }
  for (const IncomingMigration& job : jobs.incoming.get_records()) {
    if (job.state == TargetState::kPrepared) {
      for (const Slot slot : job.slots.list_slots()) {
        locations[slot.value].handoff_copies.try_emplace({shard_id, job.epoch}, shard_id,
                                                         get_staging_id(job.number));
      }
    }
  }
  // Retained keys win: in a cut without a pause, the target's copy may precede its last seal.
  for (const OutgoingMigration& job : jobs.outgoing.get_records()) {
    if (job.has_retained_keys) {
      for (const Slot slot : job.slots.list_slots()) {
        locations[slot.value].handoff_copies[{job.peer_shard_id, job.epoch}] = {
            shard_id, get_retained_id(job.number)};
      }
    }
  }
}

std::vector<SlotGroup> collect_slot_groups(const Keyspace& state, const JobTable& jobs) {
  std::vector<SlotGroup> groups = read_slot_groups(state);
  for (const OutgoingMigration& job : jobs.outgoing.get_records()) {
    std::ranges::copy(job.slot_records.groups, std::back_inserter(groups));
  }
  return groups;
}

// A change can be in progress at the cut, and all files must have the same libraries.
void merge_catalog_records(const Keyspace& state, ScriptCatalog& catalog) {
  for (const auto& [name, value] : find_records_with_prefix(state, kCatalogRecordPrefix)) {
    if (auto entry = decode_value<CatalogEntry>(value); entry && catalog.is_new_entry(*entry)) {
      catalog.set_entry(*std::move(entry), /*library_id=*/0);
    }
  }
  for (const std::string& key : catalog.list_obsolete_keys()) {
    catalog.erase_entry(key);
  }
}

// A decider may have handed off its last slot. One that was removed has committed no open prepare.
Status add_pending_effects(const ControlStates& states, const std::set<ShardId>& removed_shard_ids,
                           ClusterCut& cut, std::set<ShardId>& required_shard_ids) {
  for (const ShardId decider_id : list_missing_deciders(states)) {
    if (!removed_shard_ids.contains(decider_id)) {
      required_shard_ids.insert(decider_id);
      return make_error("shard {} has the outcomes of prepared transactions",
                        abbreviate_id(decider_id));
    }
  }
  for (auto& [shard_id, shard_cut] : cut) {
    shard_cut.pending_effects = collect_pending_effects(states, shard_id);
  }
  return {};
}

}  // namespace

Result<ClusterCut> take_cluster_cut(ShardCopies& copies, Milliseconds max_pause) {
  const Status pause_status = pause_all_primaries(copies, max_pause);
  const Result<ShardReplies> resume_replies = run_on_all_primaries(copies, "RESUME");
  SLOTKV_RETURN_IF_ERROR(pause_status);
  SLOTKV_RETURN_IF_ERROR(resume_replies);
  ClusterCut cut;
  for (const auto& [shard_id, reply] : *resume_replies) {
    if (reply.elements.size() != 2) {
      return Error{"the reply to BACKUP RESUME is malformed"};
    }
    cut[shard_id] = {static_cast<uint64_t>(reply.elements[0].integer),
                     make_unix_time(reply.elements[1].integer)};
  }
  return cut;
}

// A mirror changes kMirrorIncompleteSetting on all shards before and after the writes that it
// cannot apply as one transaction. So none of those lies between shards that have the same change.
Status check_standby_complete(const ControlStates& states) {
  const auto read_setting = [](const Keyspace& state, std::string_view name) {
    const auto record = state.get_records().find(
        format_text("{}{}{}", kCatalogRecordPrefix, kSettingKeyPrefix, name));
    return record == state.get_records().end()
               ? CatalogEntry{}
               : decode_value<CatalogEntry>(record->second).value_or(CatalogEntry{});
  };
  bool is_standby = false;
  bool is_incomplete = false;
  std::set<CatalogVersion> versions;
  for (const auto& [shard_id, state] : states) {
    if (state->count_slots(SlotState::kAbsent) < kSlotCount) {
      const CatalogEntry entry = read_setting(*state, kMirrorIncompleteSetting);
      is_standby |=
          !get_setting_value(read_setting(*state, kMirrorOwnerSetting)).value_or("").empty();
      is_incomplete |= get_setting_value(entry) == "yes";
      versions.insert(entry.version);
    }
  }
  return is_standby && (is_incomplete || versions.size() > 1)
             ? Error{std::string(kIncompleteStandbyReason)}
             : Status{};
}

Status assign_cut_slots(const ControlStates& states, const std::set<ShardId>& removed_shard_ids,
                        ClusterCut& cut, std::set<ShardId>& required_shard_ids,
                        const SlotSet& required_slots) {
  SLOTKV_RETURN_IF_ERROR(check_standby_complete(states));
  std::vector<SlotLocation> locations(kSlotCount);
  const auto catalog = std::make_shared<ScriptCatalog>();
  for (const auto& [shard_id, state] : states) {
    JobTable jobs(*state);
    for (const auto& [name, value] : state->get_records()) {
      jobs.reload_record(name);
    }
    merge_catalog_records(*state, *catalog);
    cut.at(shard_id).catalog = catalog;
    add_slot_locations(shard_id, *state, jobs, locations);
    cut.at(shard_id).slot_groups = collect_slot_groups(*state, jobs);
    cut.at(shard_id).has_committing_import =
        std::ranges::any_of(jobs.imports.get_records(), &ImportJob::is_committing);
  }
  SLOTKV_RETURN_IF_ERROR(add_pending_effects(states, removed_shard_ids, cut, required_shard_ids));
  SlotSet missing_slots;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SlotLocation& location = locations[index];
    const Slot slot = make_slot(index);
    if (location.is_activated) {
      cut.at(location.owner).slots.insert_slot(slot);
      if (states.at(location.owner)->get_slot_state(slot) == SlotState::kReserved) {
        cut.at(location.owner).reserved_slots.insert_slot(slot);
      }
      continue;
    }
    // Only the target's own state shows that it has not activated the slot and changed its keys.
    const auto copy = location.handoff_copies.find({location.owner, location.epoch});
    if (copy == location.handoff_copies.end() || !states.contains(location.owner)) {
      if (required_slots.contains(slot)) {
        missing_slots.insert_slot(slot);
        required_shard_ids.insert(location.owner);
      }
      continue;
    }
    const auto& [holder_id, staging_id] = copy->second;
    cut.at(holder_id).staged_slots[slot] = staging_id;
    cut.at(holder_id).slots.insert_slot(slot);
  }
  if (!missing_slots.is_empty()) {
    return make_error("no shard has slots {}", sanitize_text(format_slot_set(missing_slots)));
  }
  return {};
}

void activate_staged_slots(const ShardCut& cut, Keyspace& partition) {
  for (const auto& [slot, staging_id] : cut.staged_slots) {
    partition.set_slot_status(slot, {SlotState::kStable});
    partition.publish_staged_slot(staging_id, slot, MergePolicy::kReplaceLiveKeys,
                                  cut.snapshot_time);
  }
}

std::vector<SlotGroup> list_slot_groups(const ClusterCut& cut) {
  std::vector<SlotGroup> groups;
  for (const auto& [shard_id, shard_cut] : cut) {
    std::ranges::copy(shard_cut.slot_groups, std::back_inserter(groups));
  }
  return groups;
}

SlotSet list_reserved_slots(const ClusterCut& cut) {
  SlotSet slots;
  for (const auto& [shard_id, shard_cut] : cut) {
    slots.insert_set(shard_cut.reserved_slots);
  }
  return slots;
}

Result<BackupFile> write_shard_file(FileSystem& directory, ShardId shard_id, const ShardCut& cut,
                                    EffectSpool& spool) {
  SLOTKV_RETURN_IF_ERROR(spool.replace_suffix(cut.offset, cut.pending_effects));
  BackupFile file{format_text("shard-{:016x}.rdb", shard_id.value), shard_id, cut.slots,
                  cut.snapshot_time};
  SLOTKV_RETURN_IF_ERROR(directory.remove_file(file.name));
  SLOTKV_ASSIGN_OR_RETURN(const auto output,
                          directory.open_file(file.name, {.should_create = true}));
  const auto libraries = cut.catalog->list_libraries();
  RdbContents contents = spool.get_contents();
  contents.has_libraries = !libraries.empty();
  RdbWriter writer(contents);
  for (const ScriptCatalog::Item* library : libraries) {
    writer.append_library(library->entry.source);
  }
  const auto append_output = [&](const ByteBuffer& bytes) {
    return output->write_at(std::exchange(file.byte_count, file.byte_count + bytes.size()),
                            bytes.get_view());
  };
  const auto write_partition = [&](Keyspace& partition) -> Status {
    activate_staged_slots(cut, partition);
    KeyReader reader(partition, cut.snapshot_time);
    for (const Slot slot : cut.slots.list_slots()) {
      std::vector<const Entry*> entries;
      reader.scan_slot(slot, 0, SIZE_MAX, {}, entries);
      file.key_count += entries.size();
      for (const Entry* entry : entries) {
        writer.append_entry(reader, *entry);
        if (writer.count_buffered_bytes() >= kMiB) {
          SLOTKV_RETURN_IF_ERROR(append_output(writer.take_output()));
        }
      }
    }
    return {};
  };
  SLOTKV_RETURN_IF_ERROR(spool.visit_partitions(spool.get_end_offset(), write_partition));
  writer.finish_snapshot();
  const ByteBuffer last_bytes = writer.take_output();
  file.checksum = format_rdb_checksum(last_bytes.get_view());
  SLOTKV_RETURN_IF_ERROR(append_output(last_bytes));
  SLOTKV_RETURN_IF_ERROR(output->sync_data());
  return file;
}

}  // namespace slotkv::cli

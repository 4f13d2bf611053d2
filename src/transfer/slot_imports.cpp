#include "transfer/slot_imports.h"

#include <xxhash.h>

#include "storage/key_writer.h"
#include "transfer/control_records.h"
#include "transfer/import_fingerprints.h"
#include "transfer/job_table.h"
#include "util/features.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// Keeps the records of a shard far below the size limit of a control record and of a handoff.
constexpr size_t kMaxShardRecordBytes = 8 * kMiB;

// Slots with equal runs share an element, so the records of a shard usually take a few hundred
// bytes. The order of the elements is their age.
void insert_run(SlotImports& imports, const SlotRun& run) {
  const auto position = std::ranges::find_if(imports.runs, [&](const SlotRun& other) {
    return other.run_id == run.run_id && other.is_done == run.is_done && other.value == run.value;
  });
  if (position != imports.runs.end()) {
    position->slots.insert_set(run.slots);
  } else if (!run.slots.is_empty()) {
    imports.runs.push_back(run);
  }
}

void erase_runs(SlotImports& imports, const SlotSet& slots,
                std::optional<uint64_t> run_id = std::nullopt) {
  for (SlotRun& run : imports.runs) {
    if (run.run_id == run_id.value_or(run.run_id)) {
      run.slots.erase_set(slots);
    }
  }
  std::erase_if(imports.runs, [](const SlotRun& run) { return run.slots.is_empty(); });
}

void erase_slots(SlotImports& imports, const SlotSet& slots) {
  erase_runs(imports, slots);
  imports.imported_slots.erase_set(slots);
}

SlotImports select_slots(SlotImports imports, const SlotSet& slots) {
  SlotSet other_slots{{kAllSlots}};
  other_slots.erase_set(slots);
  erase_slots(imports, other_slots);
  return imports;
}

void add_legacy_run(SlotImports& imports, const SlotSet& slots) {
  insert_run(imports, {kLegacyRunId, /*is_done=*/true, "legacy", slots});
  imports.imported_slots.insert_set(slots);
}

// Format version 1 had no fingerprints. It evicted commits together with aborted jobs, and its
// handoffs carried no trace of them. A shard that may have lost one in either way reports all
// slots.
SlotSet find_slots_of_earlier_commits(const Keyspace& keyspace) {
  const auto imports = find_records_with_prefix(keyspace, kEndedImportPrefix);
  const auto migrations = find_records_with_prefix(keyspace, kEndedMigrationPrefix);
  const auto has_received_slots = [](const auto& record) {
    const std::optional<EndedMigration> job = decode_value<EndedMigration>(record.second);
    return job && !job->is_outgoing && job->decision.is_handoff();
  };
  const bool may_lack_commits = std::cmp_greater_equal(std::max(std::ranges::distance(imports),
                                                                std::ranges::distance(migrations)),
                                                       kMaxEndedJobCount) ||
                                std::ranges::any_of(migrations, has_received_slots);
  SlotSet slots = may_lack_commits ? SlotSet{{kAllSlots}} : find_slots_with_fingerprints(keyspace);
  for (const auto& [name, value] : imports) {
    if (const auto job = decode_value<EndedImport>(value); job && job->is_committed) {
      slots.insert_set(job->slots);
    }
  }
  return filter_slots(
      slots, [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kReserved; });
}

// The result can include slots that the shard does not own. A handoff overwrites those.
SlotImports read_all_imports(const Keyspace& keyspace) {
  const RecordMap& records = keyspace.get_records();
  SlotImports imports;
  if (const auto record = records.find(kSlotImportsRecordName); record == records.end()) {
    add_legacy_run(imports, find_slots_of_earlier_commits(keyspace));
  } else if (!record->second.empty()) {
    std::optional<SlotImports> decoded_imports = decode_value<SlotImports>(record->second);
    SLOTKV_CHECK(decoded_imports.has_value());
    imports = *std::move(decoded_imports);
  }
  // A primary of format version 3 can store origins until the end of a rolling upgrade.
  if (const auto record = records.find(kKeyOriginsRecordName); record != records.end()) {
    for (const SlotOrigin& origin :
         decode_value<std::vector<SlotOrigin>>(record->second)
             .value_or(std::vector<SlotOrigin>{{.slots = {{kAllSlots}}}})) {
      add_legacy_run(imports, origin.slots);
    }
  }
  return imports;
}

void write_all_imports(Keyspace& keyspace, const SlotImports& imports) {
  keyspace.set_record(kSlotImportsRecordName, encode_value(imports));
  keyspace.delete_record(kKeyOriginsRecordName);
}

// Handoffs can leave a shard beyond the limit, where its records may still shrink.
Status check_record_growth(const SlotImports& imports, size_t previous_bytes) {
  if (const size_t byte_count = encode_value(imports).size();
      byte_count > std::max(previous_bytes, kMaxShardRecordBytes)) {
    return make_error("the shard's import records would take {} bytes, but the limit is {}",
                      byte_count, kMaxShardRecordBytes);
  }
  return {};
}

void replace_claims(SlotImports& imports, const ImportJob& job) {
  erase_runs(imports, job.slots, job.get_run_id());
  for (const SlotRun& run : job.finished_runs) {
    insert_run(imports, run);
  }
}

}  // namespace

SlotImports read_slot_imports(const Keyspace& keyspace, const SlotSet& slots) {
  return select_slots(read_all_imports(keyspace), slots);
}

uint64_t compute_slot_imports_digest(const SlotImports& imports, const SlotSet& slots) {
  const std::string bytes = encode_value(slots) + encode_value(imports);
  return XXH3_64bits(bytes.data(), bytes.size()) >> 1;
}

Status replace_slot_runs(Keyspace& keyspace, const SlotSet& slots,
                         const std::vector<SlotRun>& runs) {
  SlotImports imports = read_all_imports(keyspace);
  const size_t previous_bytes = encode_value(imports).size();
  erase_runs(imports, slots);
  std::vector<size_t> run_counts(kSlotCount);
  for (const SlotRun& run : runs) {
    for (const Slot slot : run.slots.list_slots()) {
      if (++run_counts[slot.value] > kMaxSlotRunCount) {
        return make_error("the record of slot {} has more than {} runs", slot.value,
                          kMaxSlotRunCount);
      }
    }
    insert_run(imports, run);
  }
  SLOTKV_RETURN_IF_ERROR(check_record_growth(imports, previous_bytes));
  write_all_imports(keyspace, imports);
  return {};
}

Status check_slots_claimed(const Keyspace& keyspace, const SlotSet& slots, uint64_t run_id) {
  SlotSet unclaimed_slots = slots;
  for (const SlotRun& run : read_all_imports(keyspace).runs) {
    if (run.run_id == run_id && !run.is_done) {
      unclaimed_slots.erase_set(run.slots);
    }
  }
  if (!unclaimed_slots.is_empty()) {
    return make_error("run {} has no claim on slots {}", run_id,
                      sanitize_text(format_slot_set(unclaimed_slots)));
  }
  return {};
}

Status check_finished_runs_fit(const Keyspace& keyspace, const ImportJob& job) {
  SlotImports imports = read_all_imports(keyspace);
  const size_t previous_bytes = encode_value(imports).size();
  replace_claims(imports, job);
  return check_record_growth(imports, previous_bytes);
}

void finish_slot_runs(Keyspace& keyspace, const ImportJob& job) {
  if (job.finished_runs.empty() && !job.legacy_origin) {
    return;
  }
  SlotImports imports = read_all_imports(keyspace);
  if (job.legacy_origin) {
    add_legacy_run(imports, job.slots);
  } else {
    replace_claims(imports, job);
  }
  imports.imported_slots.insert_set(filter_slots(job.slots, [&](Slot slot) {
    return keyspace.get_slot_counters(slot, get_staging_id(job.number)).key_count > 0;
  }));
  write_all_imports(keyspace, imports);
}

void convert_legacy_imports(Keyspace& keyspace) {
  if (!keyspace.get_records().contains(kSlotImportsRecordName)) {
    write_all_imports(keyspace, read_all_imports(keyspace));
  }
}

void clear_slot_imports(Keyspace& keyspace, const SlotSet& slots) {
  const SlotImports previous_imports = read_all_imports(keyspace);
  SlotImports imports = previous_imports;
  erase_slots(imports, slots);
  if (imports != previous_imports) {
    write_all_imports(keyspace, imports);
  }
}

void extract_slot_imports(Keyspace& keyspace, const SlotSet& slots, FormatVersion format_version,
                          SlotRecords& records) {
  SlotImports extracted_imports = read_slot_imports(keyspace, slots);
  clear_slot_imports(keyspace, slots);
  if (kTransfersFeature.is_enabled(format_version)) {
    records.imports = std::move(extracted_imports);
  } else if (!extracted_imports.imported_slots.is_empty()) {
    // A handoff that ends during a rolling upgrade has only the legacy run.
    records.legacy_origins = {{.slots = extracted_imports.imported_slots, .is_uncertain = true}};
  }
}

void merge_slot_imports(Keyspace& keyspace, const SlotSet& slots, const SlotRecords& records) {
  const SlotImports previous_imports = read_all_imports(keyspace);
  SlotImports imports = previous_imports;
  erase_slots(imports, slots);
  for (const SlotRun& run : records.imports.runs) {
    insert_run(imports, run);
  }
  imports.imported_slots.insert_set(records.imports.imported_slots);
  for (const SlotOrigin& origin : records.legacy_origins) {
    add_legacy_run(imports, origin.slots);
  }
  if (imports != previous_imports) {
    write_all_imports(keyspace, imports);
  }
}

}  // namespace slotkv

#include "transfer/job_table.h"

#include "transfer/import_fingerprints.h"
#include "transfer/slot_imports.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kLastNumberRecord = "transfer/last_number";

// Evicts the oldest record that satisfies `shares_limit`, if there are too many of them.
template <typename Record, typename Predicate>
void append_bounded(RecordTable<Record>& history, JobNumber number, Record record,
                    Predicate shares_limit) {
  record.number = number;
  history.store_record(std::move(record));
  if (history.count_records() > kMaxEndedJobCount &&
      std::cmp_greater(std::ranges::count_if(history.get_records(), shares_limit),
                       kMaxEndedJobCount)) {
    history.erase_record(history.find_record(shares_limit)->number);
  }
}

}  // namespace

JobTable::JobTable(Keyspace& keyspace)
    : outgoing(keyspace, "transfer/outgoing/"),
      incoming(keyspace, "transfer/incoming/"),
      imports(keyspace, "transfer/import/"),
      ended_migrations(keyspace, kEndedMigrationPrefix),
      ended_imports(keyspace, kEndedImportPrefix),
      retained_copies(keyspace, "transfer/retained/"),
      keyspace_(keyspace) {}

void JobTable::reload_record(std::string_view name) {
  outgoing.reload_record(name);
  incoming.reload_record(name);
  imports.reload_record(name);
  ended_migrations.reload_record(name);
  ended_imports.reload_record(name);
  retained_copies.reload_record(name);
}

JobNumber JobTable::allocate_number() {
  convert_legacy_imports(keyspace_);
  const uint64_t number = read_counter_record(keyspace_, kLastNumberRecord) + 1;
  keyspace_.set_record(kLastNumberRecord, encode_value(number));
  return {number};
}

void JobTable::add_to_history(EndedMigration record) {
  append_bounded(ended_migrations, allocate_number(), std::move(record),
                 [](const EndedMigration&) { return true; });
}

void JobTable::add_to_history(EndedImport record) {
  const bool is_committed = record.is_committed;
  if (is_committed) {
    add_import_fingerprint(keyspace_, record);
  }
  append_bounded(ended_imports, allocate_number(), std::move(record),
                 [=](const EndedImport& job) { return job.is_committed == is_committed; });
}

void JobTable::restore_listed_fingerprints() {
  std::vector<const EndedImport*> commits;
  for (const EndedImport& job : ended_imports.get_records()) {
    if (job.is_committed) {
      commits.push_back(&job);
    }
  }
  if (!commits.empty()) {
    restore_import_fingerprints(keyspace_, commits);
  }
}

bool JobTable::may_have_evicted_commit() const {
  return std::cmp_greater_equal(
      std::ranges::count_if(ended_imports.get_records(), &EndedImport::is_committed),
      kMaxEndedJobCount);
}

const OutgoingMigration* JobTable::find_outgoing(const SlotSet& slots) const {
  return outgoing.find_record(
      [&](const OutgoingMigration& job) { return !job.is_decided() && job.slots.overlaps(slots); });
}

const IncomingMigration* JobTable::find_incoming(const SlotSet& slots) const {
  return incoming.find_record(
      [&](const IncomingMigration& job) { return job.slots.overlaps(slots); });
}

const ImportJob* JobTable::find_import(const SlotSet& slots) const {
  return imports.find_record([&](const ImportJob& job) { return job.slots.overlaps(slots); });
}

uint64_t read_counter_record(const Keyspace& keyspace, std::string_view name) {
  const RecordMap& records = keyspace.get_records();
  const auto position = records.find(name);
  return position == records.end() ? 0 : decode_value<uint64_t>(position->second).value_or(0);
}

SlotSet JobTable::list_unpulled_conflict_slots(const IncomingMigration& pull) const {
  const ImportJob* job = pull.import_number ? imports.find_by_number(*pull.import_number) : nullptr;
  if (job == nullptr || !job->refuses_conflicts) {
    return {};
  }
  SlotSet slots = job->slots;
  slots.erase_set(pull.slots);
  return slots;
}

}  // namespace slotkv

#pragma once

#include "transfer/record_table.h"

namespace slotkv {

// Limits for each kind of job.
inline constexpr size_t kMaxRunningJobCount = 1024;
inline constexpr size_t kMaxEndedJobCount = 1000;

inline constexpr std::string_view kEndedMigrationPrefix = "transfer/ended_migration/";
inline constexpr std::string_view kEndedImportPrefix = "transfer/ended_import/";

// All transfer jobs of a shard. Slot phases, gauges and budget reservations are derived from it, so
// none of them can outlive its job.
class JobTable {
 public:
  explicit JobTable(Keyspace& keyspace);

  void reload_record(std::string_view name);
  JobNumber allocate_number();
  // Each assigns the record's number, and evicts the oldest record at kMaxEndedJobCount.
  // Committed and aborted imports count separately, so failing sources evict no commit.
  // A commit also leaves a fingerprint, which is never evicted.
  void add_to_history(EndedMigration record);
  void add_to_history(EndedImport record);
  bool may_have_evicted_commit() const;
  // Gives each commit in the history a fingerprint, without which its ID would not follow its
  // slots.
  void restore_listed_fingerprints();

  bool has_running_jobs() const {
    return !outgoing.is_empty() || !incoming.is_empty() || !imports.is_empty();
  }
  // Each returns a job that includes one of `slots`. A decided outgoing migration includes none.
  const OutgoingMigration* find_outgoing(const SlotSet& slots) const;
  const IncomingMigration* find_incoming(const SlotSet& slots) const;
  // If `pull` belongs to a NOCONFLICT import, returns the slots of that which it does not pull.
  SlotSet list_unpulled_conflict_slots(const IncomingMigration& pull) const;
  const ImportJob* find_import(const SlotSet& slots) const;

  RecordTable<OutgoingMigration> outgoing;
  RecordTable<IncomingMigration> incoming;
  RecordTable<ImportJob> imports;
  RecordTable<EndedMigration> ended_migrations;
  RecordTable<EndedImport> ended_imports;
  RecordTable<RetainedCopy> retained_copies;

 private:
  Keyspace& keyspace_;
};

// Reads a control record that holds one integer. An absent record reads as zero.
uint64_t read_counter_record(const Keyspace& keyspace, std::string_view name);

}  // namespace slotkv

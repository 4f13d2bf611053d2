#pragma once

// The replicated state of transfer jobs. These structs are part of the disk format.

#include <optional>
#include <string>

#include "placement/copy_origin.h"
#include "placement/copy_version.h"
#include "placement/slot_group.h"
#include "storage/keyspace.h"
#include "topology/message_dependency.h"

namespace slotkv {

// Orders the jobs of one shard by age.
using JobNumber = Ordinal<struct JobNumberTag>;
// Names a migration on both shards. Only the source draws one, so no delayed message can make a
// source run an ended migration again.
using MigrationId = Identifier<struct MigrationIdTag>;

inline StagingId get_staging_id(JobNumber number) { return StagingId{number.value}; }
inline StagingId get_retained_id(JobNumber number) {
  return StagingId{number.value | kRetainedStagingBit};
}

enum class MigrationOutcome : uint8_t { kSuccess, kFailed, kCancelled };

struct MigrationDecision {
  MigrationOutcome outcome = MigrationOutcome::kFailed;
  std::string reason;
  UnixTime time;  // The shard time of the deciding shard.

  bool is_handoff() const { return outcome == MigrationOutcome::kSuccess; }
  bool is_valid() const { return outcome <= MigrationOutcome::kCancelled && time >= UnixTime{}; }
};

// See import_fingerprints.h.
struct ImportFingerprintPage {
  SlotSet slots;  // Of each of the jobs.
  std::string fingerprints;
};

// Format version 3 stored these two. Only their slots still have a meaning: see slot_imports.h.
struct ImportOrigin {
  std::string name;
  uint64_t sequence = 0;
  std::string value;
};

struct SlotOrigin {
  ImportOrigin origin;
  SlotSet slots;
  SlotSet populated_slots;
  bool is_uncertain = false;
};

// One run of a loader, in the import record of each of `slots`.
struct SlotRun {
  uint64_t run_id = 0;
  bool is_done = false;  // Otherwise the run has claimed the slots, and may publish them once.
  std::string value;
  SlotSet slots;

  friend bool operator==(const SlotRun&, const SlotRun&) = default;
};

// The import records of some slots. See slot_imports.h.
struct SlotImports {
  std::vector<SlotRun> runs;
  SlotSet imported_slots;  // Any run has published keys in them.

  friend bool operator==(const SlotImports&, const SlotImports&) = default;
};

// The control records that belong to slots, and change their owner with them.
struct SlotRecords {
  static constexpr size_t kVersion2FieldCount = 2;
  static constexpr size_t kVersion3FieldCount = 4;

  std::vector<SlotGroup> groups;
  std::vector<ImportFingerprintPage> fingerprint_pages;
  std::vector<SlotOrigin> legacy_origins;
  MessageDependencies message_dependencies;
  SlotImports imports;
};

// Occupies the position of a field that format version 3 and earlier used for stepped migrations.
struct RetiredField {
  uint8_t value = 0;
};

// Earlier format versions also stored 0, before the first attempt, and 3, which is like kFrozen.
enum class SourceState : uint8_t {
  kCopying = 1,
  kFrozen = 2,   // Writes have stopped and the last chunk is sent.
  kDecided = 4,  // Waits for the target's confirmation.
  // Only format version 3 stores it, before a handoff's kDecided. Frozen, and cannot roll back.
  kApproved = 5,
};

struct OutgoingMigration {
  static constexpr size_t kVersion1FieldCount = 12;
  static constexpr size_t kVersion3FieldCount = 13;

  JobNumber number;
  MigrationId id;
  SlotSet slots;
  ShardId peer_shard_id;
  UnixTime create_time;
  UnixTime update_time;
  SourceState state = SourceState::kCopying;
  MigrationId request_id;  // Nonzero if the target asked for the slots.
  RetiredField retired;
  SlotEpoch epoch;       // Of all the slots after the handoff.
  uint64_t attempt = 0;  // The pair (recovery epoch, starts of the copy in it), packed as a term.
  MigrationDecision decision;
  SlotRecords slot_records;        // Their only copy, from the handoff until the target activates.
  bool has_retained_keys = false;  // Handed off, with the keys in get_retained_id(number).
  SlotSet reserved_slots;          // Those of `slots` that only an import may start to serve.
  CopyVersion retained_version;    // Valid if has_retained_keys.

  bool can_roll_back() const { return state < SourceState::kDecided; }
  bool is_decided() const { return state == SourceState::kDecided; }
  bool is_frozen() const { return state >= SourceState::kFrozen && !is_decided(); }
  bool is_valid() const { return state <= SourceState::kApproved; }
};

// Earlier format versions also stored 1, before the first attempt.
enum class TargetState : uint8_t {
  kRequested = 0,  // Asks the source to offer the slots.
  kQueued = 2,     // Waits for the import budget.
  kReceiving = 3,
  kPrepared =
      4,  // Holds the slots' exact contents at the seal. Only the source can end this state.
};

struct IncomingMigration {
  static constexpr size_t kVersion3FieldCount = 16;

  JobNumber number;
  MigrationId id;  // In kRequested, the ID of the request.
  SlotSet slots;
  ShardId peer_shard_id;
  UnixTime create_time;
  UnixTime update_time;
  TargetState state = TargetState::kRequested;
  RetiredField first_retired;
  std::optional<JobNumber> import_number;  // The import that ends together with this migration.
  RetiredField second_retired;
  SlotEpoch epoch;
  uint64_t attempt = 0;
  uint64_t offered_bytes = 0;
  uint64_t reserved_bytes = 0;  // Of the import budget.
  uint64_t chunk_count = 0;     // Staged in this attempt.
  uint64_t digest = 0;          // Of those chunks.
  SlotSet reserved_slots;       // On the source.
  // From the seal, and valid only in kPrepared.
  CopyVersion version;
  SlotRecords slot_records;

  bool has_reservation() const { return state >= TargetState::kReceiving; }
  bool is_valid() const { return state <= TargetState::kPrepared; }
};

// Keys in get_retained_id(number) that no migration will delete. A recovery plan can serve them
// again, and otherwise they stay until an operator drops them.
struct RetainedCopy {
  JobNumber number;
  MigrationId id;  // Zero unless the copy comes from a migration.
  SlotSet slots;
  SlotEpoch epoch;  // Of the migration's handoff. Zero for kActivated.
  CopyOrigin origin = CopyOrigin::kHandedOff;
  SlotRecords slot_records;
  SlotSet reserved_slots;  // A plan that selects this copy makes them reserved again.
  CopyVersion version;

  bool is_valid() const { return origin <= CopyOrigin::kActivated; }
};

struct EndedMigration {
  JobNumber number;  // Drawn when the job ended.
  MigrationId id;
  SlotSet slots;
  ShardId peer_shard_id;
  UnixTime create_time;
  UnixTime update_time;
  bool is_outgoing = false;
  MigrationId request_id;
  MigrationDecision decision;
};

struct ImportJob {
  static constexpr size_t kVersion2FieldCount = 7;
  static constexpr size_t kVersion3FieldCount = 9;

  JobNumber number;
  std::string id;
  SlotSet slots;
  MergePolicy policy = MergePolicy::kKeepLiveKeys;
  bool is_committing = false;
  uint64_t command_count = 0;
  uint64_t source_name_count = 0;
  // The arguments of an IMPORT COMMIT of format version 3.
  std::optional<ImportOrigin> legacy_origin;
  std::optional<uint64_t> legacy_origins_digest;
  bool refuses_conflicts = false;  // A live key with the name of a staged one rolls the job back.
  std::vector<SlotRun> finished_runs;  // From IMPORT COMMIT: one run ID, and disjoint slots.

  std::optional<uint64_t> get_run_id() const {
    return finished_runs.empty() ? std::nullopt : std::optional(finished_runs.front().run_id);
  }
  bool is_valid() const { return policy <= MergePolicy::kReplaceLiveKeys; }
};

// Why an import has rolled back or stalls, as far as a loader acts on it.
enum class ImportReasonCode : uint8_t { kOther, kBudget, kServingMemory, kConflict };

struct EndedImport {
  static constexpr size_t kVersion1FieldCount = 7;
  static constexpr size_t kVersion3FieldCount = 8;

  JobNumber number;  // Drawn when the job ended.
  std::string id;
  bool is_committed = false;
  uint64_t command_count = 0;
  KeyCounters published;
  std::string reason;
  SlotSet slots;
  std::optional<MergeConflicts> conflicts;  // Of a commit in format version 2 or later.
  ImportReasonCode reason_code = ImportReasonCode::kOther;

  bool is_valid() const { return reason_code <= ImportReasonCode::kConflict; }
};

}  // namespace slotkv

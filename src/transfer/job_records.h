#pragma once

// The replicated state of transfer jobs. These structs are part of the disk format.

#include <optional>
#include <string>

#include "placement/copy_origin.h"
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

// What a loader says about the data of an import. See import_origins.h.
struct ImportOrigin {
  std::string name;       // Aliases, separated by spaces. The runs of one import share one.
  uint64_t sequence = 0;  // Orders those runs.
  std::string value;

  friend bool operator==(const ImportOrigin&, const ImportOrigin&) = default;
};

struct SlotOrigin {
  ImportOrigin origin;
  SlotSet slots;
  SlotSet populated_slots;  // Those of `slots` for which the import had keys.
  // If set, the slots may or may not have the import's data. `populated_slots` and the origin's
  // value are then empty.
  bool is_uncertain = false;
};

// The control records that belong to slots, and change their owner with them.
struct SlotRecords {
  static constexpr size_t kVersion2FieldCount = 2;

  std::vector<SlotGroup> groups;
  std::vector<ImportFingerprintPage> fingerprint_pages;
  std::vector<SlotOrigin> import_origins;
  MessageDependencies message_dependencies;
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
  // From format version 3, precedes a handoff's kDecided. Frozen, and cannot roll back. So no log
  // holds the deletion of keys whose copy a later primary may tell the target to drop.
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
  kPrepared = 4,  // Holds the frozen slots' exact contents. Only the source can end this state.
};

struct IncomingMigration {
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

  bool has_reservation() const { return state >= TargetState::kReceiving; }
  bool is_valid() const { return state <= TargetState::kPrepared; }
};

// Keys in get_retained_id(number) that no migration will delete. A recovery plan can serve them
// again, and otherwise they stay until an operator drops them.
struct RetainedCopy {
  JobNumber number;
  MigrationId id;  // Zero unless the copy comes from a migration.
  SlotSet slots;
  SlotEpoch epoch;
  CopyOrigin origin = CopyOrigin::kHandedOff;
  SlotRecords slot_records;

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

  JobNumber number;
  std::string id;
  SlotSet slots;
  MergePolicy policy = MergePolicy::kKeepLiveKeys;
  bool is_committing = false;
  uint64_t command_count = 0;
  uint64_t source_name_count = 0;
  // The arguments of IMPORT COMMIT.
  std::optional<ImportOrigin> origin;
  std::optional<uint64_t> expected_origins_digest;

  bool is_valid() const { return policy <= MergePolicy::kReplaceLiveKeys; }
};

struct EndedImport {
  static constexpr size_t kVersion1FieldCount = 7;

  JobNumber number;  // Drawn when the job ended.
  std::string id;
  bool is_committed = false;
  uint64_t command_count = 0;
  KeyCounters published;
  std::string reason;
  SlotSet slots;
  std::optional<MergeConflicts> conflicts;  // Of a commit in format version 2 or later.
};

}  // namespace slotkv

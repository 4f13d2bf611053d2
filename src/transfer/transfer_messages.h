#pragma once

// The messages of PeerChannel::kTransfer. Each but a sealed chunk states a committed fact, and
// handling one is safe however late or often it arrives. See docs/internals/transfers.md.

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "transfer/job_records.h"
#include "util/endpoint.h"
#include "util/format_version.h"

namespace slotkv {

// Source to target. Opens a migration or a new attempt, and is repeated as the source's heartbeat.
struct MigrationOffer {
  static constexpr size_t kVersion3FieldCount = 8;

  MigrationId id;
  MigrationId request_id;
  SlotSet slots;
  SlotEpoch epoch;
  RetiredField retired;
  uint64_t attempt = 0;
  uint64_t memory_bytes = 0;
  uint64_t chunk_count = 0;  // Sent in this attempt.
  SlotSet reserved_slots;

  bool is_valid() const { return id && !slots.is_empty() && attempt > 0; }
};

// Marks the chunk after which the target holds the exact contents of the frozen slots.
struct ChunkSeal {
  static constexpr size_t kVersion3FieldCount = 2;

  uint64_t key_count = 0;
  uint64_t digest = 0;
  // A slot plan needs these to serve the prepared copy. A handoff sends `slot_records` again.
  CopyVersion version;
  SlotRecords slot_records;
};

struct MigrationChunk {
  std::string_view effects;
  std::optional<ChunkSeal> seal;
};

inline uint64_t extend_chunk_digest(uint64_t digest, std::string_view effects) {
  return XXH3_64bits_withSeed(effects.data(), effects.size(), digest);
}

// Source to target. Consecutive chunks, whose sequence numbers count from zero in each attempt.
struct MigrationData {
  MigrationId id;
  uint64_t attempt = 0;
  uint64_t first_sequence = 0;
  std::vector<MigrationChunk> chunks;
};

// Source to target.
struct DecisionNotice {
  static constexpr size_t kVersion1FieldCount = 2;
  static constexpr size_t kVersion3FieldCount = 3;

  MigrationId id;
  MigrationDecision decision;
  SlotRecords slot_records;  // Of a handoff.
  // Of a handoff with retained keys. They identify it to a target whose history no longer has `id`.
  SlotSet slots;
  SlotEpoch epoch;
};

// Target to source. Answers an offer or data, and asks for the decision if the source is silent.
struct MigrationProgress {
  MigrationId id;
  uint64_t attempt = 0;
  TargetState state = TargetState::kQueued;
  RetiredField retired;
  uint64_t chunk_count = 0;
  bool has_missing_chunks = false;
  bool is_target_busy = false;  // See TransferPacer.

  static constexpr size_t kVersion1FieldCount = 7;
  // Unless this is zero, the source sends chunks of this size, and the next one after `turn_delay`.
  uint64_t turn_bytes = 0;
  static constexpr size_t kVersion3FieldCount = 8;
  // The unacknowledged chunks of this job that the target can buffer.
  uint64_t max_window_bytes = 0;
  Duration turn_delay{};

  bool is_valid() const { return state <= TargetState::kPrepared; }
};

// Target to source. Unlike a confirmation, it says nothing about a decision.
struct MigrationRefusal {
  static constexpr size_t kVersion3FieldCount = 2;

  MigrationId id;
  std::string reason;
  bool is_cancellation = false;
};

// Target to source: the decision is carried out, so the source may forget it.
struct DecisionConfirmation {
  static constexpr size_t kVersion3FieldCount = 1;

  MigrationId id;
  bool is_activated = false;  // Only this lets the source delete its retained keys.
};

// Target to source. Asks for an offer, for IMPORT COMMIT.
struct PullRequest {
  static constexpr size_t kVersion1FieldCount = 3;
  static constexpr size_t kVersion2FieldCount = 4;
  static constexpr size_t kVersion3FieldCount = 6;

  MigrationId request_id;
  SlotSet slots;
  RetiredField retired;
  std::string import_id;
  std::optional<ImportOrigin> legacy_origin;  // Only format version 3 sets these two.
  std::optional<uint64_t> legacy_origins_digest;
  std::optional<uint64_t> import_run_id;  // It must have claimed the slots.

  bool is_valid() const { return request_id && !slots.is_empty() && !import_id.empty(); }
};

// Source to target.
struct PullRefusal {
  MigrationId request_id;
  std::string reason;
  bool is_temporary = false;
};

// Either direction. See ShardRoute. It describes no replicated state, so it waits for no commit.
struct RouteProbe {
  std::optional<Endpoint>
      selected_relay;  // For messages to the sender. Absent for the direct path.
  bool needs_reply = false;
};

using TransferMessageBody =
    std::variant<MigrationOffer, MigrationData, DecisionNotice, MigrationProgress, MigrationRefusal,
                 DecisionConfirmation, PullRequest, PullRefusal, RouteProbe>;

struct TransferSender {
  static constexpr size_t kVersion1FieldCount = 3;

  ShardId shard_id;
  uint64_t term = 0;
  UnixTime shard_time;
  FormatVersion format_version = kFormatVersion1;  // Of the shard.

  bool is_valid() const { return shard_id && shard_time >= UnixTime{}; }
};

struct TransferMessage {
  static constexpr size_t kVersion1FieldCount = 3;

  TransferSender sender;
  ShardId recipient_shard_id;
  TransferMessageBody body;
  bool should_relay = false;       // A replica forwards the message to its primary.
  std::optional<Endpoint> origin;  // The sending primary, once a replica has forwarded the message.
};

}  // namespace slotkv

#pragma once

// What a mirror reads from its target.

#include <string>
#include <vector>

#include "cli/mirror/sync_record.h"
#include "util/clock.h"
#include "util/endpoint.h"
#include "util/identifiers.h"
#include "util/slot_set.h"
#include "util/text.h"

namespace slotkv::cli {

// A shard of a standby stores `value` in its log after the mirror's writes. The low bits count the
// attempts to apply the position whose number is in the other bits.
struct ShardPosition {
  static constexpr int kAttemptBitCount = 24;

  ShardId shard_id;
  uint64_t value = 0;

  uint64_t get_position_number() const { return value >> kAttemptBitCount; }
};

// A Redis target whose clock is further ahead of the source's expires keys early.
inline constexpr Duration kMaxTargetClockLead = 5s;

// `clock_offset` is a Unix time minus the local monotonic time.
inline UnixTime compute_present_time(Duration clock_offset) {
  return UnixTime(
      std::chrono::floor<Milliseconds>(read_monotonic_clock().time_since_epoch() + clock_offset));
}

struct TargetLimits {
  // Its RESTORE accepts slotkv's payload of a hash with field deadlines, and limits the size of its
  // effects.
  bool is_slotkv = false;
  size_t max_argument_bytes = SIZE_MAX;
  bool has_field_deadlines = true;
  UnixTime max_field_deadline = UnixTime::max();
  SlotSet compact_slots;  // Their primaries need BackLengthWidth::kCompact.

  friend bool operator==(const TargetLimits&, const TargetLimits&) = default;
};

struct RefusedKey {
  std::string key;
  std::string cause;

  std::string describe_refusal() const {
    return format_text("key '{}': {}", sanitize_text(key), cause);
  }
};

// See FencedServers. The field order is the disk format.
struct FencedServer {
  Endpoint endpoint;
  std::string run_id;
  std::string replication_id;  // Empty if it was a replica when it last answered.

  friend bool operator==(const FencedServer&, const FencedServer&) = default;
};

struct TargetIdentity {
  // Changes whenever the target may have lost a write in a way that `shard_positions` does not
  // show.
  std::string data_history;
  std::vector<ShardPosition> shard_positions;  // Empty unless the target is a slotkv cluster.
  // Release 0.4.0 stored no owner. It detected a new fence by this suffix of `data_history`.
  std::string legacy_generation;
  size_t primary_count = 0;
  size_t fenced_count = 0;   // Of the primaries.
  size_t owned_count = 0;    // Of the fenced primaries, by this mirror.
  size_t foreign_count = 0;  // Of the fenced primaries, by another mirror.
  TargetLimits limits;
  std::vector<FencedServer> fenced_servers;
  std::optional<SyncRecord> sync_record;  // Of a standalone Redis target.
  std::vector<SlotSet> primary_slots;     // Of a Redis target.
  // The latest Unix time among the primaries of a Redis target, minus the local monotonic time.
  std::optional<Duration> clock_offset;

  bool is_fenced() const { return fenced_count == primary_count; }
  bool is_owned() const { return owned_count == primary_count; }
};

}  // namespace slotkv::cli

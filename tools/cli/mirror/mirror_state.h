#pragma once

// The directory of a mirror. One `mirror` or `promote` at a time holds its lock.

#include <filesystem>

#include "cli/cluster/recreation_marker.h"
#include "cli/mirror/key_census.h"
#include "cli/mirror/target_identity.h"
#include "client/request.h"
#include "util/clock.h"
#include "util/endpoint.h"
#include "util/file_descriptor.h"
#include "util/identifiers.h"
#include "wal/file_system.h"

namespace slotkv::cli {

enum class MirrorStage : uint8_t {
  kFollowing,
  kPromoting,  // The target has applied the position, and may accept other writers.
  kPromoted,
};

// The source's time at one reading of the monotonic clock, which no step of a wall clock changes.
struct SourceClock {
  std::string boot_id;  // Of the mirror's host.
  MonotonicTime local_time;
  UnixTime source_time;
};

// A redo log of one position. It is durable before the target receives any of `commands`, and is
// replaced only by one that leads to a position from any partial application of them. The field
// order is the disk format.
struct MirrorState {
  static constexpr size_t kVersion4FieldCount = 9;

  uint64_t mirror_id = 0;  // Random.
  ClusterId source_id;
  MirrorStage stage = MirrorStage::kFollowing;
  std::string target_name;       // See MirrorTarget::get_name. Empty until it is claimed.
  std::string target_identity;   // See TargetIdentity::data_history.
  std::optional<UnixTime> time;  // Absent before the first position.
  std::string drain_request_id;  // Of the request for which the position is final, if any.
  std::vector<std::string> libraries;
  std::vector<client::Command> commands;

  // Otherwise release 0.4.0 has written the state, and `target_identity` has a legacy_generation.
  bool has_fence_owner = false;
  uint64_t position_number = 0;
  std::vector<ShardPosition> shard_positions;  // The target has acknowledged them.
  std::vector<RefusedKey> refused_keys;        // `commands` omits them.
  std::string import_records;                  // See FeedPosition.
  SlotSet reserved_slots;                      // Of the source.
  std::optional<RecreationMarker> source_marker;
  bool replaces_libraries = false;
  std::vector<std::string> loaded_library_names;  // The target may have them from this mirror.
  // Only with a `drain_request_id`.
  uint64_t source_fence_sequence = 0;
  std::vector<Endpoint> source_endpoints;

  // Of a Redis target.
  std::vector<FencedServer> fenced_servers;
  std::optional<SyncRecord> sync_record;
  std::optional<KeyCensus> census;
  std::optional<SourceClock> source_clock;

  std::string describe_reserved_slots() const {
    return format_text("the reservation of slots {}, which it would serve empty",
                       format_slot_set(reserved_slots));
  }
  bool is_valid() const { return stage <= MirrorStage::kPromoted; }
};

// Returns nothing for a directory without a state.
Result<std::optional<MirrorState>> read_mirror_state(const std::filesystem::path& directory);
// Atomic and durable.
Status write_mirror_state(FileSystem& directory, const MirrorState& state);
// See KeyCensus. The write is atomic and durable.
Result<std::vector<CensusBucket>> read_census_base(const std::filesystem::path& directory);
Status write_census_base(FileSystem& directory, const std::vector<CensusBucket>& buckets);
// The *early expiry time* is the latest that the target's clock has shown while it was ahead. The
// target may lack the keys and fields with earlier deadlines. It is zero if none is stored.
Result<UnixTime> read_early_expiry_time(const std::filesystem::path& directory);
Status write_early_expiry_time(FileSystem& directory, UnixTime time);
// Estimates the source's present time without asking it.
UnixTime estimate_source_time(const MirrorState& state);
// `clock_offset` is the source's time minus the local monotonic time.
SourceClock make_source_clock(Duration clock_offset);
// Like estimate_source_time, but does not follow this host's wall clock beyond the time that has
// elapsed since the position. It is too early after a pause of the host.
UnixTime estimate_min_source_time(const MirrorState& state);
// Writes the file for the textfile collector of Prometheus's node exporter.
Status write_mirror_metrics(const std::filesystem::path& directory, UnixTime position_time);
bool has_mirror_metrics(const std::filesystem::path& directory);
Status remove_mirror_metrics(FileSystem& directory);

// What `promote` asks of the running mirror. A request is a locked file, so it ends with its
// process.
enum class MirrorRequest : uint8_t { kDrain, kStop };
// Ends the ID of a request of `promote --replace`.
inline constexpr const char* kReplaceRequestSuffix = "-replace";

// The request lasts until the result is closed. `request_id` is not empty.
Result<FileDescriptor> open_mirror_request(const std::filesystem::path& directory,
                                           MirrorRequest request, const std::string& request_id);
// Returns the ID of the request, or an empty text if there is none.
std::string find_mirror_request(const std::filesystem::path& directory, MirrorRequest request);
// The mirror's answer to a drain request that waiting cannot satisfy.
Status write_drain_refusal(const std::filesystem::path& directory, const std::string& request_id,
                           const Error& cause);
// Fails with the cause if the mirror has refused the request.
Status check_drain_refusal(const std::filesystem::path& directory, const std::string& request_id);

}  // namespace slotkv::cli

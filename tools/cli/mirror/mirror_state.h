#pragma once

// The directory of a mirror. One `mirror` or `promote` at a time holds its lock.

#include <filesystem>

#include "client/request.h"
#include "util/clock.h"
#include "util/file_descriptor.h"
#include "util/identifiers.h"
#include "wal/file_system.h"

namespace slotkv::cli {

enum class MirrorStage : uint8_t {
  kFollowing,
  kPromoting,  // The target has applied the position, and may accept other writers.
  kPromoted,
};

// A redo log of one position. It is durable before the target receives any of `commands`, and is
// replaced only by one that leads to a position from any partial application of them. The field
// order is the disk format.
struct MirrorState {
  uint64_t mirror_id = 0;  // Random.
  ClusterId source_id;
  MirrorStage stage = MirrorStage::kFollowing;
  std::string target_name;       // See MirrorTarget::get_name.
  std::string target_identity;   // See MirrorTarget::refresh_identity.
  std::optional<UnixTime> time;  // Absent before the first position.
  std::string drain_request_id;  // Of the request for which the position is final, if any.
  std::vector<std::string> libraries;
  std::vector<client::Command> commands;

  bool is_valid() const { return stage <= MirrorStage::kPromoted; }
};

// Returns nothing for a directory without a state.
Result<std::optional<MirrorState>> read_mirror_state(const std::filesystem::path& directory);
// Atomic and durable.
Status write_mirror_state(FileSystem& directory, const MirrorState& state);
// Writes the file for the textfile collector of Prometheus's node exporter.
Status write_mirror_metrics(const std::filesystem::path& directory, UnixTime position_time);
Status remove_mirror_metrics(FileSystem& directory);

// What `promote` asks of the running mirror. A request is a locked file, so it ends with its
// process.
enum class MirrorRequest : uint8_t { kDrain, kStop };

// The request lasts until the result is closed. `request_id` is not empty.
Result<FileDescriptor> open_mirror_request(const std::filesystem::path& directory,
                                           MirrorRequest request, const std::string& request_id);
// Returns the ID of the request, or an empty text if there is none.
std::string find_mirror_request(const std::filesystem::path& directory, MirrorRequest request);

}  // namespace slotkv::cli

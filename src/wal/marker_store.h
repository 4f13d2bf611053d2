#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "util/endpoint.h"
#include "util/result.h"

namespace slotkv {

// The progress of a data directory at its last completed write. It counts writes instead of naming
// a log position, because replacing a suffix can lower the position but never the counts.
struct Marker {
  uint64_t run_id = 0;
  uint64_t state_generation = 0;  // Covers the term, the vote and the checkpoint.
  uint64_t batch_count = 0;       // Covers the log: it counts the node's writes to it.
  uint32_t owner_hash = 0;        // Of the node ID and its latest move.

  friend bool operator==(const Marker&, const Marker&) = default;
};

// Holds a Marker where no file copy includes it. It survives the process, but not a reboot.
class MarkerStore {
 public:
  virtual ~MarkerStore() = default;

  virtual Result<std::optional<Marker>> read_marker() = 0;
  virtual Status write_marker(const Marker& marker) = 0;
  virtual Status remove_marker() = 0;
};

// Returns a store that keeps the marker in the MarkerSegment of `peer_endpoint`. The marker counts
// only while an empty file in `marker_directory` exists, which is named after the canonical path of
// `data_directory`. Both directories must exist.
Result<std::unique_ptr<MarkerStore>> open_marker_store(const std::string& marker_directory,
                                                       const std::string& data_directory,
                                                       const Endpoint& peer_endpoint);

}  // namespace slotkv

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "util/result.h"

namespace slotkv {

// The progress of a data directory at its last completed write. It counts writes instead of naming
// a log position, because replacing a suffix can lower the position but never the counts.
struct Marker {
  uint64_t run_id = 0;
  uint64_t state_generation = 0;  // Covers the term, the vote and the checkpoint.
  uint64_t batch_count = 0;       // Covers the log.

  friend bool operator==(const Marker&, const Marker&) = default;
};

// Holds a Marker outside the data directory. It survives the process, but not a reboot.
class MarkerStore {
 public:
  virtual ~MarkerStore() = default;

  virtual Result<std::optional<Marker>> read_marker() = 0;
  virtual Status write_marker(const Marker& marker) = 0;
  virtual Status remove_marker() = 0;
};

// Returns a store that maps a file in `marker_directory`, so that an update needs no system call.
// The file is named after the canonical path of `data_directory`, which must exist.
Result<std::unique_ptr<MarkerStore>> open_marker_file(const std::string& marker_directory,
                                                      const std::string& data_directory);

}  // namespace slotkv

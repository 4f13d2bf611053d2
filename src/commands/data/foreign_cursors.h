#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

namespace slotkv {

// Counts the calls with each recent scan cursor of another hash seed. After a change of the cluster
// secret, another member may have that seed. If each member started the table again, a client that
// alternates between them would never finish.
class ForeignCursors {
 public:
  // Returns whether the call should return its cursor unchanged, and no element.
  bool defer_call(uint64_t cursor_hash);

 private:
  using Counts = boost::unordered_flat_map<uint64_t, uint32_t>;

  Counts recent_counts_;
  Counts older_counts_;  // They are discarded when `recent_counts_` is full.
};

}  // namespace slotkv

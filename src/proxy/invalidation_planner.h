#pragma once

#include <unordered_map>

#include "proxy/tracked_request.h"
#include "pubsub/tracking_table.h"

namespace slotkv {

// Selects the pending requests of a tracking client whose replies some invalidations must follow.
// It is unknown which write has caused an invalidation, so one follows the first write that may
// have, and again the first such write after each read of its key.
//
// A script that may write can read and write any key. So that time and output stay linear, an
// invalidation of all keys replaces more than a few that such a script would repeat.
class InvalidationPlanner {
 public:
  explicit InvalidationPlanner(Invalidations invalidations);

  // Takes the requests in order. Returns the invalidations that must follow the reply to `request`.
  Invalidations add_request(const TrackedRequest& request);
  // Returns those that must follow all added requests.
  Invalidations list_remaining_invalidations() const;

 private:
  // The numbers count the added requests.
  struct Target {
    std::string key;
    uint64_t read_number = 0;
    uint64_t push_number = 0;
  };

  // Whether an invalidation of `target` follows its last read so far.
  bool is_covered(const Target& target) const;
  // Returns the indexes of the targets that `keys` names.
  std::vector<size_t> find_targets(const KeyHashSet& keys) const;
  Invalidations cover_targets(std::vector<size_t> indexes);
  Invalidations cover_all_keys();

  bool covers_all_keys_;  // Then its only target has no key, and matches every key.
  std::vector<Target> targets_;
  std::unordered_multimap<uint64_t, size_t> indexes_by_hash_;
  uint64_t request_number_ = 1;
  uint64_t all_keys_read_number_ = 1;  // The first number stands for all answered reads.
  uint64_t all_keys_push_number_ = 0;
  bool has_seen_unrestricted_write_ = false;  // A request that may write any key.
  // The reads since the last such request.
  bool has_read_all_keys_ = true;
  std::vector<size_t> read_indexes_;
};

}  // namespace slotkv

#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv {

struct RankedKey {
  std::string name;
  double weight = 0;
};

// Finds the heaviest keys of a stream in bounded memory, with the Space-Saving algorithm (Metwally
// et al., 2005). It holds every key that has more than 1 / `capacity` of the total weight.
class KeyRanking {
 public:
  static constexpr size_t kMaxNameBytes = 256;  // A longer name is truncated.

  explicit KeyRanking(size_t capacity) : capacity_(capacity) {}

  void add_weight(std::string_view name, double weight);
  void scale_weights(double factor);
  // The heaviest first. Each weight is a lower bound, which lacks at most total / `capacity`.
  std::vector<RankedKey> list_heaviest_keys(size_t max_count) const;

 private:
  struct Counter {
    size_t hash = 0;
    double max_weight = 0;  // Includes the weight of the key that it has evicted.
  };

  size_t capacity_;
  std::vector<Counter> counters_;  // Parallel to `keys_`, so that a search reads few cache lines.
  std::vector<RankedKey> keys_;
};

}  // namespace slotkv

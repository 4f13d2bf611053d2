#include "metrics/key_ranking.h"

#include <algorithm>
#include <functional>

namespace slotkv {

void KeyRanking::add_weight(std::string_view name, double weight) {
  if (weight <= 0) {
    return;
  }
  const size_t hash = std::hash<std::string_view>()(name);
  size_t index = std::ranges::find(counters_, hash, &Counter::hash) - counters_.begin();
  if (index == counters_.size()) {
    if (index < capacity_) {
      counters_.emplace_back();
      keys_.emplace_back();
    } else {
      index = std::ranges::min_element(counters_, {}, &Counter::max_weight) - counters_.begin();
    }
    counters_[index].hash = hash;
    keys_[index].name = name.substr(0, kMaxNameBytes);
    keys_[index].weight = 0;
  }
  counters_[index].max_weight += weight;
  keys_[index].weight += weight;
}

void KeyRanking::scale_weights(double factor) {
  for (size_t index = 0; index < keys_.size(); ++index) {
    counters_[index].max_weight *= factor;
    keys_[index].weight *= factor;
  }
}

std::vector<RankedKey> KeyRanking::list_heaviest_keys(size_t max_count) const {
  std::vector<RankedKey> keys = keys_;
  std::ranges::stable_sort(keys, std::greater(), &RankedKey::weight);
  keys.resize(std::min(keys.size(), max_count));
  return keys;
}

}  // namespace slotkv

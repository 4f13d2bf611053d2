#include "proxy/invalidation_planner.h"

#include <algorithm>
#include <numeric>

namespace slotkv {
namespace {

// Beyond this, an invalidation of all keys replaces those that a script would repeat.
constexpr size_t kMaxRepeatedKeyCount = 8;

}  // namespace

InvalidationPlanner::InvalidationPlanner(Invalidations invalidations)
    : covers_all_keys_(invalidations.covers_all_keys), targets_(covers_all_keys_ ? 1 : 0) {
  for (std::string& key : invalidations.keys) {
    const uint64_t hash = KeyHasher(0).make_key(key).get_hash();
    const auto [first, last] = indexes_by_hash_.equal_range(hash);
    if (std::none_of(first, last,
                     [&](const auto& entry) { return targets_[entry.second].key == key; })) {
      indexes_by_hash_.emplace(hash, targets_.size());
      targets_.push_back({std::move(key)});
    }
  }
}

Invalidations InvalidationPlanner::add_request(const TrackedRequest& request) {
  ++request_number_;
  if (request.read_keys.has_all_keys) {
    all_keys_read_number_ = request_number_;
  }
  std::vector<size_t> indexes = find_targets(request.read_keys);
  for (const size_t index : indexes) {
    targets_[index].read_number = request_number_;
  }
  has_read_all_keys_ |= request.read_keys.has_all_keys;
  read_indexes_.insert(read_indexes_.end(), indexes.begin(), indexes.end());
  if (!request.written_keys.has_all_keys) {
    return cover_targets(find_targets(request.written_keys));
  }
  const bool is_repetition = std::exchange(has_seen_unrestricted_write_, true);
  indexes = std::exchange(read_indexes_, {});
  if (std::exchange(has_read_all_keys_, false)) {
    if (is_repetition && request.pushed_keys.size() + targets_.size() > kMaxRepeatedKeyCount) {
      return cover_all_keys();
    }
    indexes.resize(targets_.size());
    std::iota(indexes.begin(), indexes.end(), size_t{0});
  }
  return cover_targets(std::move(indexes));
}

Invalidations InvalidationPlanner::list_remaining_invalidations() const {
  if (covers_all_keys_) {
    return {.covers_all_keys = !is_covered(targets_.front())};
  }
  Invalidations invalidations;
  for (const Target& target : targets_) {
    if (!is_covered(target)) {
      invalidations.keys.push_back(target.key);
    }
  }
  return invalidations;
}

bool InvalidationPlanner::is_covered(const Target& target) const {
  return std::max(target.push_number, all_keys_push_number_) >=
         std::max(target.read_number, all_keys_read_number_);
}

std::vector<size_t> InvalidationPlanner::find_targets(const KeyHashSet& keys) const {
  std::vector<size_t> indexes;
  if (covers_all_keys_ && !keys.is_empty()) {
    indexes.push_back(0);
  }
  for (const uint64_t hash : keys.hashes) {
    for (auto [entry, last] = indexes_by_hash_.equal_range(hash); entry != last; ++entry) {
      indexes.push_back(entry->second);
    }
  }
  return indexes;
}

Invalidations InvalidationPlanner::cover_targets(std::vector<size_t> indexes) {
  std::ranges::sort(indexes);
  Invalidations invalidations;
  for (const size_t index : indexes) {
    if (Target& target = targets_[index]; !is_covered(target)) {
      if (covers_all_keys_) {
        return cover_all_keys();
      }
      target.push_number = request_number_;
      invalidations.keys.push_back(target.key);
    }
  }
  return invalidations;
}

Invalidations InvalidationPlanner::cover_all_keys() {
  all_keys_push_number_ = request_number_;
  return {.covers_all_keys = true};
}

}  // namespace slotkv

#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

namespace slotkv {

// The earlier requests of its pipeline that a request awaits, by PendingRequest::number.
struct Predecessors {
  static constexpr size_t kMaxSingleCount = 6;

  bool is_empty() const { return prefix_end == 0 && singles.empty(); }
  // Both ignore zero.
  void add_prefix(uint64_t number) { prefix_end = std::max(prefix_end, number); }
  // Beyond kMaxSingleCount, the prefix covers the earliest one.
  void add_single(uint64_t number) {
    if (number <= prefix_end || std::ranges::count(singles, number) > 0) {
      return;
    }
    if (singles.size() < kMaxSingleCount) {
      return singles.push_back(number);
    }
    uint64_t& earliest = *std::ranges::min_element(singles);
    add_prefix(std::min(earliest, number));
    earliest = std::max(earliest, number);
  }
  // Omits the requests before `first_unanswered_number`.
  void merge(const Predecessors& other, uint64_t first_unanswered_number) {
    add_prefix(other.prefix_end);
    for (const uint64_t number : other.singles) {
      if (number >= first_unanswered_number) {
        add_single(number);
      }
    }
  }

  uint64_t prefix_end = 0;  // This request and all earlier ones.
  // Each of these alone. An answered single-shard read can be repeated, so it is never among them.
  boost::container::static_vector<uint64_t, kMaxSingleCount> singles;
};

}  // namespace slotkv

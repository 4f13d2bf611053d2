#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/config.h"
#include "util/random.h"

namespace slotkv::bench {

// A section is a block of seats with one hash tag. There is one for each slot of the workload.
using SectionIndex = uint16_t;

// Draws sections from a Zipf distribution whose ranking changes periodically. Equal configurations
// give equal rankings, so all workers agree on the hot spots.
//
// A sampler has only the sections of its process's partition, but ranks them among all sections. So
// the traffic of all partitions together does not depend on their number.
class SectionSampler {
 public:
  explicit SectionSampler(const WorkloadConfig& config);

  size_t count_sections() const { return slots_.size(); }
  // Slots ascend with the section index.
  Slot get_slot(SectionIndex section) const { return slots_[section]; }

  void set_elapsed_time(Duration elapsed);
  // Returns the partition's present traffic, divided by the mean of all partitions.
  double get_rate_factor() const { return rate_factor_; }
  SectionIndex draw_section(Random& random) const {
    return !hot_sections_.empty() && random.draw_boolean(hot_section_share_)
               ? hot_sections_[random.draw_below(hot_sections_.size())]
               : get_ranked_section(ranks_(random));
  }
  // Rank 0 is the partition's busiest section. Requires rank < count_sections().
  SectionIndex get_ranked_section(size_t rank) const {
    const size_t index = rank + rank_offset_;
    return ranking_[index < ranking_.size() ? index : index - ranking_.size()];
  }

 private:
  void begin_period(int64_t period_index);

  const Duration hot_spot_period_;
  const double hot_section_share_;
  std::vector<SectionIndex> hot_sections_;  // Those of WorkloadConfig::hot_slots.
  std::vector<double> weights_;  // By rank among all sections. Their sum is the partition count.
  std::vector<Slot> slots_;
  // All sections form a cycle, and each period ranks them from another starting position. These
  // are the partition's sections in the order of that cycle, and their positions in it.
  std::vector<SectionIndex> ranking_;
  std::vector<size_t> positions_;

  int64_t period_index_ = 0;
  size_t rank_offset_ = 0;
  boost::random::discrete_distribution<uint32_t, float> ranks_;
  double rate_factor_ = 0;
};

// Permutes [0, count), so that a sequential pass over keys loads all shards at once.
inline size_t scatter_index(size_t index, size_t count) {
  constexpr __uint128_t kPrime = 1'000'000'000'039;  // Larger than any `count`.
  return static_cast<size_t>(index * kPrime % count);
}

// Returns the offered load as a multiple of LoadConfig::operations_per_second. `elapsed` counts
// from the start of the measurement, and is negative during the warm-up.
double compute_load_factor(const LoadConfig& load, Duration elapsed);

// Poisson arrivals. For a tenth of each second the rate is `burst_factor` times that of the rest.
class ArrivalSchedule {
 public:
  ArrivalSchedule(double mean_rate, double burst_factor, uint64_t random_seed);

  // Returns the time of the next arrival, relative to the start of the schedule.
  Duration get_next_arrival() const { return Duration(static_cast<int64_t>(next_arrival_us_)); }
  // `rate_factor` multiplies the rate until the next arrival.
  void advance_arrival(double rate_factor = 1);

 private:
  Random random_;
  double base_gap_us_;
  double burst_gap_us_;
  double next_arrival_us_ = 0;
};

}  // namespace slotkv::bench

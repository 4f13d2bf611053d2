#include "bench/workload/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace slotkv::bench {
namespace {

constexpr Duration kBurstPeriod = 1s;
constexpr Duration kBurstLength = 100ms;

std::vector<double> compute_weights(const WorkloadConfig& config) {
  std::vector<double> weights(config.slots.count_slots());
  for (size_t rank = 0; rank < weights.size(); ++rank) {
    weights[rank] = std::pow(rank + 1, -config.zipf_exponent);
  }
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) {
    weight *= config.partition_count / sum;
  }
  return weights;
}

std::vector<size_t> shuffle_indexes(size_t index_count, uint64_t random_seed) {
  Random random(random_seed);
  std::vector<size_t> indexes(index_count);
  for (size_t index = 0; index < index_count; ++index) {
    indexes[index] = index;
    std::swap(indexes[index], indexes[random.draw_below(index + 1)]);
  }
  return indexes;
}

}  // namespace

SectionSampler::SectionSampler(const WorkloadConfig& config)
    : hot_spot_period_(config.hot_spot_period),
      hot_section_share_(config.hot_slot_share),
      weights_(compute_weights(config)) {
  const std::vector<Slot> all_slots = config.slots.list_slots();
  // Rounds as `slotkv cluster create` does, so that partitions can consist of whole shards.
  const auto get_first_index = [&](size_t partition_index) {
    return (partition_index * all_slots.size() + config.partition_count / 2) /
           config.partition_count;
  };
  const size_t begin_index = get_first_index(config.get_partition_index());
  const size_t end_index = get_first_index(config.get_partition_index() + 1);
  slots_.assign(all_slots.data() + begin_index, all_slots.data() + end_index);
  for (const Slot slot : config.hot_slots.list_slots()) {
    hot_sections_.push_back(std::ranges::find(slots_, slot) - slots_.begin());
  }

  const std::vector<size_t> cycle = shuffle_indexes(all_slots.size(), config.random_seed);
  for (size_t position = 0; position < cycle.size(); ++position) {
    if (cycle[position] >= begin_index && cycle[position] < end_index) {
      ranking_.push_back(cycle[position] - begin_index);
      positions_.push_back(position);
    }
  }
  begin_period(0);
}

void SectionSampler::set_elapsed_time(Duration elapsed) {
  if (const int64_t period_index = elapsed / hot_spot_period_; period_index != period_index_) {
    begin_period(period_index);
  }
}

void SectionSampler::begin_period(int64_t period_index) {
  period_index_ = period_index;
  const size_t cycle_size = weights_.size();
  const size_t start = Random(period_index).draw_below(cycle_size);
  rank_offset_ = std::ranges::lower_bound(positions_, start) - positions_.begin();
  if (count_sections() == cycle_size && rate_factor_ > 0) {
    return;  // A single partition has the same weights in every period.
  }
  std::vector<float> weights(count_sections());
  for (size_t rank = 0; rank < weights.size(); ++rank) {
    const size_t position = positions_[(rank + rank_offset_) % positions_.size()];
    weights[rank] = static_cast<float>(weights_[(position + cycle_size - start) % cycle_size]);
  }
  ranks_ = decltype(ranks_)(weights.begin(), weights.end());
  rate_factor_ = std::accumulate(weights.begin(), weights.end(), 0.0);
}

double compute_load_factor(const LoadConfig& load, Duration elapsed) {
  constexpr double kInitialFactor = 0.01;
  if (load.ramp_duration > Duration{} && elapsed < load.ramp_duration) {
    return std::max(to_seconds(elapsed) / to_seconds(load.ramp_duration), kInitialFactor);
  }
  const bool is_overload =
      elapsed >= load.overload_start && elapsed < load.overload_start + load.overload_duration;
  return is_overload ? load.overload_factor : 1;
}

ArrivalSchedule::ArrivalSchedule(double mean_rate, double burst_factor, uint64_t random_seed)
    : random_(random_seed) {
  const double burst_share = to_seconds(kBurstLength) / to_seconds(kBurstPeriod);
  base_gap_us_ = 1e6 * (1 + burst_share * (burst_factor - 1)) / mean_rate;
  burst_gap_us_ = base_gap_us_ / burst_factor;
  advance_arrival();
}

void ArrivalSchedule::advance_arrival(double rate_factor) {
  const bool is_burst = get_next_arrival() % kBurstPeriod >= kBurstPeriod - kBurstLength;
  const double mean_gap_us = (is_burst ? burst_gap_us_ : base_gap_us_) / rate_factor;
  next_arrival_us_ -= mean_gap_us * std::log(1 - random_.draw_fraction());
}

}  // namespace slotkv::bench

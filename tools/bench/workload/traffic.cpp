#include "bench/workload/traffic.h"

#include <cmath>
#include <numeric>

namespace slotkv::bench {
namespace {

constexpr Duration kBurstPeriod = 1s;
constexpr Duration kBurstLength = 100ms;

}  // namespace

SectionSampler::SectionSampler(const WorkloadConfig& config)
    : slots_(config.slots.list_slots()),
      ranking_(slots_.size()),
      hot_spot_period_(config.hot_spot_period) {
  Random random(config.random_seed);
  std::iota(ranking_.begin(), ranking_.end(), 0);
  std::vector<float> weights(slots_.size());
  for (size_t rank = 0; rank < slots_.size(); ++rank) {
    std::swap(ranking_[rank], ranking_[random.draw_below(rank + 1)]);
    weights[rank] = static_cast<float>(std::pow(rank + 1, -config.zipf_exponent));
  }
  ranks_ = decltype(ranks_)(weights.begin(), weights.end());
}

void SectionSampler::set_elapsed_time(Duration elapsed) {
  rank_offset_ = Random(elapsed / hot_spot_period_).draw_below(ranking_.size());
}

ArrivalSchedule::ArrivalSchedule(double mean_rate, double burst_factor, uint64_t random_seed)
    : random_(random_seed) {
  const double burst_share = to_seconds(kBurstLength) / to_seconds(kBurstPeriod);
  base_gap_us_ = 1e6 * (1 + burst_share * (burst_factor - 1)) / mean_rate;
  burst_gap_us_ = base_gap_us_ / burst_factor;
  advance_arrival();
}

void ArrivalSchedule::advance_arrival() {
  const bool is_burst = get_next_arrival() % kBurstPeriod >= kBurstPeriod - kBurstLength;
  const double mean_gap_us = is_burst ? burst_gap_us_ : base_gap_us_;
  next_arrival_us_ -= mean_gap_us * std::log(1 - random_.draw_fraction());
}

}  // namespace slotkv::bench

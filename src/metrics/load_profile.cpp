#include "metrics/load_profile.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

// Parsing, replication and sockets, at the marginal cost of journal/shared-event-loop.md.
constexpr double kRequestOverheadUs = 2;
constexpr double kBytesPerUs = 1000;

// The first requests of a period are all sampled, so that a light load is visible too.
constexpr size_t kExactRequestsPerPeriod = 16;
constexpr uint32_t kMeanSampleInterval = 128;
constexpr double kDecayPerPeriod = 0.5;

}  // namespace

double RequestCost::estimate_loop_us() const {
  return cpu_us + kRequestOverheadUs * request_count + get_network_bytes() / kBytesPerUs;
}

void RequestCost::add_cost(const RequestCost& cost, double factor) {
  request_count += factor * cost.request_count;
  cpu_us += factor * cost.cpu_us;
  input_bytes += factor * cost.input_bytes;
  output_bytes += factor * cost.output_bytes;
}

void HotKeys::add_cost(std::string_view name, const RequestCost& cost) {
  by_cpu_us.add_weight(name, cost.cpu_us);
  by_network_bytes.add_weight(name, cost.get_network_bytes());
}

void LoadProfile::record_request(const RequestCost& cost, std::span<const SampledKey> keys,
                                 bool is_sample, MonotonicTime now) {
  const double weight = cost.cpu_us >= kMinUnsampledDuration / 1us ? 1 : sample_weight_;
  if (is_sample) {
    select_next_sample(now);
  }
  HotKeySession* session = session_ && session_->is_active(now) ? &*session_ : nullptr;
  total_cost_.add_cost(cost, weight);
  if (session != nullptr) {
    session->total_cost.add_cost(cost, weight);
  }
  RequestCost key_cost;
  key_cost.add_cost(cost, weight / static_cast<double>(std::max<size_t>(keys.size(), 1)));
  for (const auto& [name, slot] : keys) {
    slot_costs_[slot.value].add_cost(key_cost, 1);
    open_slot_costs_[slot.value].add_cost(key_cost, 1);
    recent_keys_.add_cost(name, key_cost);
    if (session != nullptr && (session->slots.is_empty() || session->slots.contains(slot))) {
      session->selected_cost.add_cost(key_cost, 1);
      session->keys.add_cost(name, key_cost);
    }
  }
}

// A random interval cannot lock onto a period of the workload.
void LoadProfile::select_next_sample(MonotonicTime now) {
  uint32_t mean_interval =
      ++period_sample_count_ < kExactRequestsPerPeriod ? 1 : kMeanSampleInterval;
  if (session_ && session_->is_active(now)) {
    mean_interval = std::min(mean_interval, session_->sample_ratio);
  }
  skip_count_ = static_cast<uint32_t>(random_.draw_below(2 * mean_interval - 1));
  sample_weight_ = skip_count_ + 1;
}

// The skipped requests stay unattributed. Charging them to the next one would misreport its key.
void LoadProfile::sample_next_request() {
  skip_count_ = 0;
  sample_weight_ = 1;
}

void LoadProfile::finish_period(const LoopLoad& load) {
  loop_load_ = load;
  const double total_loop_us = total_cost_.estimate_loop_us();
  period_loop_us_ = total_loop_us - std::exchange(period_start_loop_us_, total_loop_us);
  period_slot_costs_.clear();
  if (load.saturated_period_count > 0) {
    std::swap(period_slot_costs_, open_slot_costs_);
  }
  open_slot_costs_.clear();
  recent_duration_ =
      std::chrono::duration_cast<Duration>(get_recent_duration(load.end_time) * kDecayPerPeriod);
  recent_keys_.by_cpu_us.scale_weights(kDecayPerPeriod);
  recent_keys_.by_network_bytes.scale_weights(kDecayPerPeriod);
  period_start_time_ = load.end_time;
  if (std::exchange(period_sample_count_, 0) == 0) {
    sample_next_request();
  }
}

RequestCost LoadProfile::get_slot_cost(Slot slot) const {
  const auto entry = slot_costs_.find(slot.value);
  return entry != slot_costs_.end() ? entry->second : RequestCost{};
}

void LoadProfile::set_session(std::optional<HotKeySession> session) {
  session_ = std::move(session);
  sample_next_request();
}

bool LoadProfile::stop_session(MonotonicTime now) {
  if (!session_ || !session_->is_active(now)) {
    return false;
  }
  session_->end_time = now;
  return true;
}

}  // namespace slotkv

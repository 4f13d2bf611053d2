#pragma once

#include <bitset>
#include <cmath>
#include <optional>
#include <span>
#include <unordered_map>

#include "metrics/key_ranking.h"
#include "util/clock.h"
#include "util/random.h"
#include "util/slot_set.h"

namespace slotkv {

// What requests cost. The sums are estimated from samples, so they can be fractional.
struct RequestCost {
  double request_count = 0;
  double cpu_us = 0;  // Of execution only.
  double input_bytes = 0;
  double output_bytes = 0;

  double get_network_bytes() const { return input_bytes + output_bytes; }
  // The event loop's time in microseconds, with an estimate for the work around the execution.
  double estimate_loop_us() const;
  void add_cost(const RequestCost& cost, double factor);
};

inline uint64_t round_count(double value) { return static_cast<uint64_t>(std::llround(value)); }

struct SampledKey {
  std::string_view name;
  Slot slot;
};

struct HotKeys {
  explicit HotKeys(size_t capacity) : by_cpu_us(capacity), by_network_bytes(capacity) {}
  void add_cost(std::string_view name, const RequestCost& cost);

  KeyRanking by_cpu_us;
  KeyRanking by_network_bytes;
};

// From HOTKEYS START until HOTKEYS RESET.
struct HotKeySession {
  static constexpr size_t kMaxKeyCount = 64;

  bool reports_cpu_time = false;
  bool reports_network_bytes = false;
  size_t key_count = 10;
  uint32_t sample_ratio = 1;
  SlotSet slots;  // Empty selects all.
  UnixTime wall_start_time;
  MonotonicTime start_time;
  MonotonicTime end_time = MonotonicTime::max();
  RequestCost total_cost;
  RequestCost selected_cost;
  HotKeys keys{4 * kMaxKeyCount};

  bool is_active(MonotonicTime now) const { return now < end_time; }
};

// The event loop of a node during one period of about a second. See LoopLoadMeter.
struct LoopLoad {
  MonotonicTime end_time;
  Duration duration{};
  size_t node_count = 0;
  size_t cpu_percent = 0;
  size_t saturated_period_count = 0;  // Consecutive ones, including this.
  double loop_us = 0;                 // The sum of RequestCost::estimate_loop_us on all its nodes.
  size_t node_load_percent = 0;       // See SaturationDetector::get_load_percent.
};

using SlotCosts = std::unordered_map<uint16_t, RequestCost>;  // By slot number.

// Attributes the cost of a node's requests to slots and keys. Reads no clock. See
// journal/hot-slots.md.
class LoadProfile {
 public:
  // A request this slow is always recorded, and stands only for itself. So neither a rare slow
  // script nor a preemption is multiplied by the weight of a sample.
  static constexpr Duration kMinUnsampledDuration = 250us;
  static constexpr size_t kMaxRecordedKeyCount = 64;  // Of one request.

  LoadProfile(uint64_t random_seed, MonotonicTime now)
      : random_(random_seed), period_start_time_(now) {}

  // Counts a request. Once it returns true, it does so until a sample is recorded.
  bool select_sample() {
    if (skip_count_ == 0) [[unlikely]] {
      return true;
    }
    --skip_count_;
    return false;
  }
  // Divides `cost` equally among `keys`.
  void record_request(const RequestCost& cost, std::span<const SampledKey> keys, bool is_sample,
                      MonotonicTime now);
  void record_multi_slot_access(Slot slot) {
    multi_slot_access_count_ += multi_slot_accesses_[slot.value] ? 0 : 1;
    multi_slot_accesses_[slot.value] = true;
  }
  void finish_period(const LoopLoad& load);

  const RequestCost& get_total_cost() const { return total_cost_; }
  RequestCost get_slot_cost(Slot slot) const;
  void clear_slot_costs() { slot_costs_.clear(); }
  // Whether a request has needed `slot` and another one on the same shard.
  bool has_multi_slot_access(Slot slot) const { return multi_slot_accesses_[slot.value]; }
  size_t count_multi_slot_accesses() const { return multi_slot_access_count_; }  // Of slots.

  // These describe the last finished period. The slot costs are empty unless it was saturated.
  const LoopLoad& get_loop_load() const { return loop_load_; }
  double get_period_loop_us() const { return period_loop_us_; }
  const SlotCosts& get_period_slot_costs() const { return period_slot_costs_; }

  // The weights decay within seconds. Dividing them by get_recent_duration gives rates.
  const HotKeys& get_recent_keys() const { return recent_keys_; }
  Duration get_recent_duration(MonotonicTime now) const {
    return recent_duration_ + (now - period_start_time_);
  }

  const std::optional<HotKeySession>& get_session() const { return session_; }
  void set_session(std::optional<HotKeySession> session);
  // Returns whether a session was active.
  bool stop_session(MonotonicTime now);

 private:
  void select_next_sample(MonotonicTime now);
  void sample_next_request();

  uint32_t skip_count_ = 0;     // Requests before the next sample.
  uint32_t sample_weight_ = 1;  // The requests for which that sample stands.
  size_t period_sample_count_ = 0;
  Random random_;
  RequestCost total_cost_;
  SlotCosts slot_costs_;
  std::bitset<kSlotCount> multi_slot_accesses_;
  size_t multi_slot_access_count_ = 0;

  MonotonicTime period_start_time_;
  double period_start_loop_us_ = 0;
  SlotCosts open_slot_costs_;  // Of the unfinished period.
  SlotCosts period_slot_costs_;
  double period_loop_us_ = 0;
  LoopLoad loop_load_;

  HotKeys recent_keys_{HotKeySession::kMaxKeyCount};
  Duration recent_duration_{};
  std::optional<HotKeySession> session_;
};

}  // namespace slotkv

#pragma once

#include <sched.h>

#include <optional>

#include "util/clock.h"
#include "util/file_descriptor.h"

namespace slotkv {

// What a thread did in one period.
struct SchedulingSample {
  Duration period{};
  Duration run_time{};
  Duration wait_time{};        // In a run queue.
  bool has_same_core = false;  // At both ends of the period.
};

// Decides when a thread is bound to its core: while it is busy, and has the core to itself.
class BindingPolicy {
 public:
  // Returns whether the thread should be bound during the next period.
  bool record_sample(const SchedulingSample& sample);

 private:
  bool is_bound_ = false;
  int contended_count_ = 0;  // Consecutive samples.
};

// Binds the constructing thread, an event loop, to the core on which it runs. Linux otherwise moves
// a loop that a local socket wakes to the sender's core, although its own is idle, and two busy
// loops then share one core for tens of milliseconds. See journal/tail-at-120-shards.md.
class CoreBinder {
 public:
  CoreBinder();
  CoreBinder(const CoreBinder&) = delete;
  CoreBinder& operator=(const CoreBinder&) = delete;
  ~CoreBinder() { release_core(); }

  // Call it in each iteration.
  void update_binding(MonotonicTime now) {
    if (now >= sample_time_ + kPeriod) [[unlikely]] {
      take_sample(now);
    }
  }

  // Threads that start while it is bound get the cores that it was permitted before.
  void bind_to_core(int core);
  // Keeps an affinity that another process has set since bind_to_core.
  void release_core();

 private:
  static constexpr Duration kPeriod = 20ms;

  void take_sample(MonotonicTime now);

  FileDescriptor statistics_file_;
  BindingPolicy policy_;
  MonotonicTime sample_time_;
  Duration run_time_{};
  Duration wait_time_{};
  int sampled_core_ = -1;
  std::optional<int> bound_core_;
  cpu_set_t permitted_cores_{};  // Before the binding.
};

}  // namespace slotkv

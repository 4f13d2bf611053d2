#include "runtime/core_binder.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "runtime/cpu_control.h"

namespace slotkv {
namespace {

// A bound loop outlasts a short burst of another thread, which the kernel can move instead.
constexpr int kMaxContendedCount = 3;

cpu_set_t make_core_set(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

// With null `cores`, a new thread inherits the affinity of its creator.
void set_cores_of_new_threads(const cpu_set_t* cores) {
  pthread_attr_t attributes;
  if (::pthread_getattr_default_np(&attributes) != 0) {
    return;
  }
  const cpu_set_t no_cores{};
  ::pthread_attr_setaffinity_np(&attributes, cores != nullptr ? sizeof(*cores) : 0,
                                cores != nullptr ? cores : &no_cores);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

}  // namespace

// A loop waits for about a tenth of its run time for its own log thread, and for as long as it runs
// if it shares the core with another loop.
bool BindingPolicy::record_sample(const SchedulingSample& sample) {
  contended_count_ = 2 * sample.wait_time > sample.run_time ? contended_count_ + 1 : 0;
  is_bound_ = is_bound_ ? 10 * (sample.run_time + sample.wait_time) >= sample.period &&
                              contended_count_ < kMaxContendedCount
                        : 4 * sample.run_time >= sample.period &&
                              5 * sample.wait_time <= sample.run_time && sample.has_same_core;
  return is_bound_;
}

CoreBinder::CoreBinder()
    : statistics_file_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

void CoreBinder::take_sample(MonotonicTime now) {
  // If the read fails, the thread seems idle and stays unbound.
  std::array<char, 80> text{};
  std::ignore = ::pread(statistics_file_.get(), text.data(), text.size() - 1, 0);
  char* position = text.data();
  const auto parse_duration = [&] {
    return std::chrono::floor<Duration>(1ns * std::strtoll(position, &position, 10));
  };
  const Duration run_time = parse_duration();
  const Duration wait_time = parse_duration();
  const int core = ::sched_getcpu();
  const bool should_bind =
      policy_.record_sample({.period = now - std::exchange(sample_time_, now),
                             .run_time = run_time - std::exchange(run_time_, run_time),
                             .wait_time = wait_time - std::exchange(wait_time_, wait_time),
                             .has_same_core = core == std::exchange(sampled_core_, core)});
  // Another core than the bound one shows that another process has changed the affinity.
  should_bind&& core == bound_core_.value_or(core) ? bind_to_core(core) : release_core();
}

void CoreBinder::bind_to_core(int core) {
  if (bound_core_) {
    return;
  }
  permitted_cores_ = read_permitted_cores();
  if (CPU_COUNT(&permitted_cores_) > 1 && CPU_ISSET(core, &permitted_cores_)) {
    bound_core_ = core;
    set_cores_of_new_threads(&permitted_cores_);
    const cpu_set_t cores = make_core_set(core);
    ::sched_setaffinity(0, sizeof(cores), &cores);
  }
}

void CoreBinder::release_core() {
  if (!bound_core_) {
    return;
  }
  const cpu_set_t bound_cores = make_core_set(*std::exchange(bound_core_, std::nullopt));
  if (const cpu_set_t cores = read_permitted_cores(); CPU_EQUAL(&cores, &bound_cores)) {
    ::sched_setaffinity(0, sizeof(permitted_cores_), &permitted_cores_);
  }
  set_cores_of_new_threads(nullptr);
}

}  // namespace slotkv

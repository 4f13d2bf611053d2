#include "runtime/time_slice.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace slotkv {
namespace {

// The struct sched_attr of sched_setattr(2), which glibc declares only since version 2.41.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

}  // namespace

void request_time_slice(Duration time_slice) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_ns = time_slice / 1ns;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace slotkv

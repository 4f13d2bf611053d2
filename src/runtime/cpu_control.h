#pragma once

#include <sched.h>

#include <ctime>

#include "util/clock.h"

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id);

// The cores that the calling thread may use.
cpu_set_t read_permitted_cores();
size_t count_permitted_cores();

}  // namespace slotkv

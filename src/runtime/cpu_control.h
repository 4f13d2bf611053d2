#pragma once

#include <ctime>

#include "util/clock.h"

namespace slotkv {

Duration read_cpu_time(clockid_t clock_id);

}  // namespace slotkv

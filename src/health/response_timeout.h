#pragma once

#include "util/clock.h"

namespace slotkv {

// An election needs silence on two links. A verdict on one link waits at least this long, which
// covers a TCP retransmission timeout and the reply.
inline constexpr Duration kMinResponseTimeout = 450ms;

}  // namespace slotkv

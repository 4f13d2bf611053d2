#pragma once

#include "util/clock.h"

namespace slotkv {

// The settings of the automatic actions. All may change at run time.
struct HealthPolicy {
  bool evicts_slow_hosts = true;
  Duration slow_threshold = 20ms;  // No shorter delay makes a member slow.
  Duration slow_hold_off = 10s;    // Before any relapse.
  bool balances_primaries = true;
  // The least age of a term before its primary moves for balance, and the hold-off of a member that
  // was down.
  Duration balance_delay = 10s;
};

}  // namespace slotkv

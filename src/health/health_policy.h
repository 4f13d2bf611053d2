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
  size_t saturation_percent = 90;  // The CPU usage of a saturated event loop.
  bool spreads_hot_slots = true;
  // Also moves a hot slot that requests use together with other slots. That spreads any load, but
  // those requests then get CROSSSLOT, so turn it on only if the clients divide them. See
  // journal/hot-slots.md.
  bool spreads_spanned_slots = false;
  Duration hot_slot_hold_off = 60s;  // After any migration of a shard.
};

}  // namespace slotkv

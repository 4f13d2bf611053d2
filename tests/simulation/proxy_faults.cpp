#include "simulation/proxy_faults.h"

#include "util/log.h"

namespace slotkv::simulation {
namespace {

// Short delays make hedges and timeouts frequent.
ProxySettings draw_proxy_settings(World& world) {
  return {.retry_timeout = world.draw_duration(50ms, kClientTimeout),
          .hedge_delay = Milliseconds(world.get_random().draw_below(20))};
}

}  // namespace

ProxyFaults::ProxyFaults(Cluster& cluster, Duration end_time)
    : Actor(cluster, end_time), proxy_(cluster, draw_proxy_settings(world_)) {}

void ProxyFaults::run_step() {
  schedule_step(400ms);
  if (random_.draw_boolean(0.05)) {
    log_info("restarting the proxy");
    proxy_.kill_process();
    return proxy_.start_process();
  }
  const Machine& machine = world_.draw_element(cluster_.get_machines());
  log_info("resetting the proxy's link to {}", machine.get_name());
  proxy_.reset_link(machine);
}

}  // namespace slotkv::simulation

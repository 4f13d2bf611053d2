#pragma once

#include "simulation/actor.h"
#include "simulation/proxy_machine.h"

namespace slotkv::simulation {

// Runs a proxy with random settings, restarts it, and resets its links.
class ProxyFaults final : public Actor {
 public:
  ProxyFaults(Cluster& cluster, Duration end_time);

  ProxyMachine& get_proxy() { return proxy_; }

 private:
  void run_step() override;

  ProxyMachine proxy_;
};

}  // namespace slotkv::simulation

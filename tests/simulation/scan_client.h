#pragma once

#include <set>

#include "simulation/actor.h"

namespace slotkv::simulation {

// Runs SCAN, CLUSTERSCAN, HSCAN, SSCAN and ZSCAN iterations, and continues each on other nodes and
// across restarts, failovers and migrations, while it adds and removes other elements. Reports an
// iteration that ends without an element that existed throughout.
class ScanClient final : public Actor {
 public:
  // Writes the permanent elements: keys in `moving_slot` and in each shard's pinned slot, and
  // collections in `moving_slot`. Advances the simulation until the replicas have them.
  static void load_elements(Cluster& cluster, Slot moving_slot);

  ScanClient(Cluster& cluster, Duration end_time, Slot moving_slot, bool has_spares)
      : Actor(cluster, end_time), moving_slot_(moving_slot), has_spares_(has_spares) {}

  size_t count_iterations() const { return iteration_count_; }

 private:
  struct Iteration {
    Command prefix;  // The arguments before the cursor.
    std::vector<Machine*> machines;
    Machine* machine = nullptr;
    std::set<std::string> missing_elements;
    std::string cursor = "0";
    Duration start_time{};
  };

  void run_step() override;
  Iteration draw_iteration();
  void handle_page(const Reply& reply);
  void change_temporary_elements();

  Slot moving_slot_;
  bool has_spares_;
  std::optional<Iteration> iteration_;
  size_t iteration_count_ = 0;
};

}  // namespace slotkv::simulation

#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "transfer/migration_control.h"
#include "transfer/transfer_manager.h"

namespace slotkv::simulation {

// Migrates `slot` until it is frozen on `source` and prepared on `target`. The job stays there,
// also under a later primary of `source`, until resume_handoffs.
inline void pause_at_handoff(Cluster& cluster, Slot slot, Machine& source, const Machine& target) {
  for (Machine* machine : cluster.get_shard_of(source).machines) {
    machine->get_startup_settings().transfer.paused_handoff_slots.insert_slot(slot);
    if (machine->is_running()) {
      machine->get_services().settings.transfer.paused_handoff_slots.insert_slot(slot);
    }
  }
  const std::string slot_text = std::to_string(slot.value);
  ASSERT_EQ(cluster.connect_to(source).run_command(
                {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot_text, slot_text, "NODE",
                 format_identifier(target.get_services().log.get_node_id())}),
            "OK");
  MigrationControl& migrations = source.get_services().transfers.get_migrations();
  ASSERT_TRUE(cluster.get_world().run_until(
      [&] { return migrations.list_migrations().at(0).message.starts_with("paused"); }, 10s));
  cluster.get_world().run_for(20ms);
}

// Takes effect in the next loop iteration of `machine`.
inline void resume_handoffs(Machine& machine) {
  machine.get_startup_settings().transfer.paused_handoff_slots = {};
  machine.get_services().settings.transfer.paused_handoff_slots = {};
}

}  // namespace slotkv::simulation

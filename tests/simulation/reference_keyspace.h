#pragma once

#include "simulation/socket.h"
#include "storage/keyspace.h"

namespace slotkv::simulation {

// Returns the row of the command table that `command` names. It must exist.
const CommandSpec& get_command_spec(const Command& command);

// Runs data commands directly on one keyspace, without a log, rollbacks, snapshots or migrations.
class ReferenceKeyspace {
 public:
  explicit ReferenceKeyspace(std::span<const Slot> slots);

  Reply run_command(const Command& command, UnixTime now);
  // Returns the first instant after `now` at which `key` or a field of it expires, or kNoDeadline.
  UnixTime find_next_deadline(std::string_view key, UnixTime now) const;

 private:
  Keyspace keyspace_{/*hash_seed=*/1};
  Random random_{1};
};

}  // namespace slotkv::simulation

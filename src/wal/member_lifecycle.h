#pragma once

// The durable stages of a node's membership. Their order is part of the disk format.

#include <string>
#include <variant>

#include "util/identifiers.h"
#include "wal/log_entry.h"

namespace slotkv {

// Its disk holds every vote and acknowledgement that it has given.
struct ActiveMember {
  friend bool operator==(const ActiveMember&, const ActiveMember&) = default;
};

// It runs the restart protocol, and continues it after another restart.
struct RecoveringMember {
  bool is_damaged = false;  // It knows that it lost data.
  static constexpr size_t kVersion2FieldCount = 1;
  bool has_moved = false;  // Some voter may still accept a process at its former address.

  friend bool operator==(const RecoveringMember&, const RecoveringMember&) = default;
};

// Its shard was recovered or recreated without it. This stage is final.
struct DiscardedMember {
  std::string removal_record;  // An encoded cluster map with the shard's record or tombstone.

  friend bool operator==(const DiscardedMember&, const DiscardedMember&) = default;
};

// A process that has stopped in order, and the leader's process at that time (stop_witness.h).
struct CleanStop {
  IncarnationId stopped_incarnation;
  IncarnationId witness_incarnation;

  friend bool operator==(const CleanStop&, const CleanStop&) = default;
};

// Its process was stopped while another voter was down, and has promised nothing since.
struct StoppedMember {
  CleanStop stop;
  LogPosition last;  // Of its log. A shorter log has lost unsynced entries.

  friend bool operator==(const StoppedMember&, const StoppedMember&) = default;
};

// It has no identity and no data yet, and waits for a shard to claim it.
struct SpareMember {
  std::string state;  // Opaque (node/spare_node.h).

  friend bool operator==(const SpareMember&, const SpareMember&) = default;
};

using MemberLifecycle =
    std::variant<ActiveMember, RecoveringMember, DiscardedMember, StoppedMember, SpareMember>;

}  // namespace slotkv

#pragma once

// What a leader sends to one member, besides heartbeats.
//
//   From              Event                                             To
//   probe             The member accepts a heartbeat                    replicate
//   probe, replicate  A rejection names a position in the leader's log  replicate, from there
//   probe, replicate  Any other rejection                               snapshot
//   probe, replicate  The same, with an unhealthy disk or in a backoff  probe
//   snapshot          The transfer ends, with either outcome            probe

#include <memory>
#include <variant>

#include "replication/snapshot_sender.h"

namespace slotkv {

// No common position is known, so no entries are sent.
struct ProbeState {};

// Entries are pipelined. Those in (window_index, sent_index] are in flight.
struct ReplicateState {
  LogIndex window_index;
  LogIndex sent_index;
};

// A member that turns out to have the base of the leader's log refuses the transfer.
struct SnapshotState {
  std::unique_ptr<SnapshotSender> sender;
};

using FollowerProgress = std::variant<ProbeState, ReplicateState, SnapshotState>;

}  // namespace slotkv

#pragma once

#include <algorithm>

#include "transfer/job_table.h"
#include "transfer/transfer_budget.h"
#include "transfer/transfer_messenger.h"
#include "transfer/transfer_pacer.h"
#include "util/random.h"

namespace slotkv {

inline constexpr Milliseconds kMaxClockSkew = 1s;

// The result of an operation that may have to wait. The caller repeats it while it is kPending.
enum class StepProgress : uint8_t { kDone, kPending };

// What the parts of a TransferManager share.
struct TransferContext {
  TransferContext(const TransferConfig& config, Keyspace& keyspace, const ClusterMap& cluster_map,
                  PeerSender& confirmed_peers, PeerSender& peers, uint64_t random_seed);
  TransferContext(const TransferContext&) = delete;
  TransferContext& operator=(const TransferContext&) = delete;

  void request_wakeup(MonotonicTime time) { next_wakeup = std::min(next_wakeup, time); }
  // Requests a wakeup for `deadline` if it is still ahead.
  bool poll_deadline(MonotonicTime deadline);

  // Returns whether no cross-shard transaction locks a key of `slots`. Otherwise it keeps new ones
  // out, and requests a wakeup.
  bool drain_locks(const SlotSet& slots);

  // Returns this shard only if its own log says so. Another shard is only a hint. Zero if the owner
  // is unknown.
  ShardId find_owner(Slot slot) const;
  // Zero unless all `slots` have the same owner.
  ShardId find_common_owner(const SlotSet& slots) const;
  SlotSet find_reserved_slots(const SlotSet& slots) const;
  // Fails unless this shard and a shard of `peer_shard_version` have finished their upgrade. Until
  // then no job starts, and a migration only rolls back or completes an approved handoff.
  Status check_transfers_enabled(FormatVersion peer_shard_version = kLatestFormatVersion) const;
  // Fails between a forced recovery and a complete plan.
  Status check_can_move_slots() const;
  // Fails if the shard is leaving the cluster. `is_requested` says that an open job has asked for
  // the slots.
  Status check_accepts_slots(bool is_requested = false) const;
  // Fails if the sender's shard time is over a second ahead. Each side checks only this direction,
  // in which a message's delay cannot be mistaken for a difference between the clocks.
  Status check_clock_skew(const TransferSender& sender) const;

  const TransferConfig& config;
  Keyspace& keyspace;
  const ClusterMap& cluster_map;
  TransferEnvironment environment;
  Random random;
  JobTable jobs;
  TransferBudget budget;
  TransferMessenger messenger;
  TransferPacer pacer{config};
  TransferStream import_stream{StreamKind::kImport};
  MonotonicTime next_wakeup = MonotonicTime::max();
  uint64_t recorded_term = 0;  // See record_owner_term.
  bool needs_fingerprint_compaction = false;
};

}  // namespace slotkv

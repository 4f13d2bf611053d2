#pragma once

// The messages between the primaries of a decider and a participant. They share
// PeerChannel::kTransfer, and each may be lost, repeated or reordered.

#include <variant>
#include <vector>

#include "storage/lock_drains.h"
#include "storage/transaction_records.h"

namespace slotkv {

// No TransferMessage starts with it: it is kVersionPrefix with the version zero.
inline constexpr std::string_view kOutcomeMessagePrefix{
    "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\0", 11};

// Consecutive outcomes of an outbox.
struct OutcomeBatch {
  RecoveryEpoch decider_epoch;
  OutcomeSequence previous_sequence;  // Of the outcome before the first one.
  bool is_previous_deleted = false;
  bool is_last = false;  // The outbox has no later outcome.
  bool needs_status = false;
  std::vector<Outcome> outcomes;
};

struct OverduePrepare {
  TransactionId id;
  OutcomeSequence base;
};

struct InboxStatus {
  OutcomeSequence applied_sequence;
  OutcomeSequence acknowledged_sequence;         // See TransactionTable::Peer.
  bool needs_outcomes = false;                   // The decider sends all after `applied_sequence`.
  std::vector<OverduePrepare> overdue_prepares;  // It aborts those that have no outcome.
};

// From a replica to its own primary. See ReplicaDrains and kReplicaDrainsFeature.
struct DrainRequest {
  std::vector<DrainScope> scopes;
};

struct OutcomeMessage {
  ShardId sender_id;
  ShardId recipient_id;
  bool should_relay = false;  // A replica passes it on to its primary.
  std::variant<OutcomeBatch, InboxStatus, DrainRequest> body;
};

}  // namespace slotkv

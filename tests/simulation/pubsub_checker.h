#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "util/identifiers.h"

namespace slotkv::simulation {

// What one connection has received. Each publication and each hold has a unique number.
struct SubscriberHistory {
  std::string machine_name;
  ShardId shard_id;  // Zero on a proxy.
  std::vector<uint64_t> transaction_messages;
  std::vector<uint64_t> shard_messages;  // Of the same transactions.
  std::vector<uint64_t> immediate_messages;
  std::vector<uint64_t> expired_holds;
  // Unless it is zero, the subscriber must have received each committed message from this number
  // on.
  uint64_t first_required_number = 0;
  // Unless it is zero, those from this number on must arrive in order and without a gap for as long
  // as the connection lasts.
  uint64_t first_gapless_number = 0;
};

struct PubSubHistory {
  std::vector<SubscriberHistory> subscribers;
  std::vector<uint64_t> committed_transactions;  // In the order of their commits. Each sets a hold.
  std::set<uint64_t> renewed_holds;
  bool is_complete = false;  // There was no fault, so no `expired` event may be missing.
};

// Returns the violations of docs/pubsub.md.
std::vector<std::string> check_pubsub_history(const PubSubHistory& history);

}  // namespace slotkv::simulation

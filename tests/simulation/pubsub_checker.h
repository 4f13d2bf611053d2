#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv::simulation {

// What one connection has received. Each publication and each hold has a unique number.
struct SubscriberHistory {
  std::string machine_name;
  ShardId shard_id;  // Zero on a proxy.
  std::vector<uint64_t> transaction_messages;
  std::vector<uint64_t> shard_messages;  // Of the same transactions.
  std::vector<uint64_t> plain_messages;  // Of PUBLISH outside a transaction.
  std::vector<uint64_t> expired_holds;
  // The first number after the confirmation, or zero without one. From it on, the messages must
  // arrive in order and without a gap for as long as the connection lasts.
  uint64_t first_number = 0;
  bool is_current = false;  // It is still open on a healthy process, so it must have all of them.
  bool was_open_during_snapshot = false;  // Its node was sent a chunk of one.
  Duration subscribe_time{};
};

struct AcknowledgedMessage {
  Duration send_time{};
  Duration reply_time{};
  ShardId shard_id;  // Only for a plain message.
};

struct PubSubHistory {
  std::vector<SubscriberHistory> subscribers;
  std::vector<uint64_t> committed_transactions;  // In the order of their commits. Each sets a hold.
  std::set<uint64_t> renewed_holds;
  std::map<uint64_t, AcknowledgedMessage> acknowledged_messages;
  bool is_complete = false;  // There was no fault, so no `expired` event may be missing.
};

// Returns the violations of docs/guide/pubsub.md.
std::vector<std::string> check_pubsub_history(const PubSubHistory& history);

}  // namespace slotkv::simulation

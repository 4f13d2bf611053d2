#pragma once

// The messages of PeerChannel::kPubSub, between a publishing node P and any other node S:
//
//   P -> S  FilterRequest        repeated while P publishes, and after each FilterUpdate
//   S -> P  FilterUpdate         whenever P's copy of the filter is out of date
//   P -> S  MessageBatch         the messages that match the filter
//   S -> P  BatchAcknowledgement for flow control only. Nothing is sent twice
//   S -> P  ProgressRequest      while S holds messages that depend on the log of P's shard
//   P -> S  ProgressReport       from a primary, after the batches of the entries that it covers
//   S -> P  DependencyReceipt    for a batch with dependencies, which P then stops repeating
//   P -> S  RemovedShards        before the first batch after P has learned of a removal

#include <variant>

#include "pubsub/channel_filter.h"
#include "pubsub/event_settings.h"
#include "topology/cluster_map.h"
#include "util/peer_sender.h"
#include "wal/log_entry.h"

namespace slotkv {

// A FilterRequest or EventRequest holds for this long.
inline constexpr Duration kPubSubLease = 10s;
inline constexpr Duration kPubSubRenewalInterval = 3s;

// Where a sequence of messages stands relative to its shard's log.
struct MessageOrigin {
  ShardId shard_id;
  LogPosition position;
  // They are in the entry at `position`, so that a later primary may forward them again. Otherwise
  // they were published after it.
  bool is_logged = false;
};

// Names the recipient's filter that the sender holds, or zeros.
struct FilterRequest {
  uint64_t run_id = 0;
  uint64_t version = 0;
  uint64_t lease_number = 0;  // Changes whenever the sender discards its copy.
};

struct FilterUpdate {
  uint64_t version = 0;
  ChannelFilter filter;
  uint64_t lease_number =
      0;  // Of the last request, so that an update which was queued for long is ignored.
};

struct MessageBatch {
  uint64_t end_offset = 0;  // Increases by the size of each batch to this recipient.
  MessageOrigin origin;
  std::string_view effects;  // An empty batch requests an acknowledgement.
};

struct BatchAcknowledgement {
  uint64_t run_id = 0;  // Of the recipient.
  uint64_t end_offset = 0;
};

// Asks the members of the sender's shard to log the events of `classes` while they are primary.
struct EventRequest {
  KeyEventFlags classes = 0;
  ExpiryConsumption consumption = ExpiryConsumption::kNoSubscriber;

  static constexpr size_t kVersion2FieldCount = 2;
  // With kCurrent, the member had delivered the log through this index.
  LogIndex consumed_index{UINT64_MAX};

  bool is_valid() const { return consumption <= ExpiryConsumption::kCurrent; }
  friend bool operator==(EventRequest, EventRequest) = default;
};

struct ProgressRequest {
  ShardId shard_id;
};
struct ProgressReport {
  ShardId shard_id;
  LogPosition position;
};
struct DependencyReceipt {
  ShardId shard_id;
  uint64_t digest = 0;
};
struct RemovedShards {
  std::vector<ShardId> shard_ids;
};

struct PubSubPeerMessage {
  using Body =
      std::variant<FilterRequest, FilterUpdate, MessageBatch, BatchAcknowledgement, EventRequest,
                   ProgressRequest, ProgressReport, DependencyReceipt, RemovedShards>;

  ClusterId cluster_id;
  uint64_t run_id = 0;  // Of the sending process.
  Body body;
};

class PubSubSender {
 public:
  PubSubSender(const ClusterMap& map, PeerSender& peers, uint64_t run_id)
      : map_(map), peers_(peers), run_id_(run_id) {}

  uint64_t get_run_id() const { return run_id_; }
  void send_message(const Endpoint& recipient, PubSubPeerMessage::Body body);

 private:
  const ClusterMap& map_;
  PeerSender& peers_;
  uint64_t run_id_;
};

}  // namespace slotkv

#pragma once

#include <deque>
#include <list>
#include <set>
#include <variant>

#include "commands/cluster/cluster_settings.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// GossipMessage::CatalogPayload holds an encoded Body. All but Confirmation and SettingsUpdate go
// to primaries.
struct CatalogMessage {
  // Without entries, it only asks for the catalog's position.
  struct StoreRequest {
    uint64_t round_id = 0;
    std::vector<CatalogEntry> entries;
  };
  // Sent once the entries are committed, and a quorum has recognized the primary.
  struct Confirmation {
    uint64_t round_id = 0;
    ShardId shard_id;
    uint64_t max_sequence = 0;
    uint64_t digest = 0;
    uint64_t shard_set_digest = 0;  // Of the shards that the sender would wait for.
    bool is_supported = true;       // By the sender's format version.
  };
  // The recipient answers with a PullRequest if its digest differs.
  struct Announcement {
    uint64_t digest = 0;
  };
  struct PullRequest {
    ShardId shard_id;
    std::vector<CatalogEntry> known_entries;  // Only their keys and versions.
  };
  struct PullReply {
    ShardId shard_id;
    std::vector<CatalogEntry> entries;
    bool is_complete = false;  // The sender has no kIncompleteCatalogRecordName.
  };
  // For a spare, which has no log.
  struct SettingsUpdate {
    std::vector<CatalogEntry> entries;
  };
  using Body = std::variant<StoreRequest, Confirmation, Announcement, PullRequest, PullReply,
                            SettingsUpdate>;
};

// Keeps the ScriptCatalog in the log of every shard. See docs/guide/scripting.md.
//
// The node that has a command's change runs two rounds with all primaries: one reads the highest
// sequence, and the other stores the entries with the next one. Announcements repair what a shard
// has missed. A node with an empty, complete catalog sends nothing.
class CatalogReplicator {
 public:
  CatalogReplicator(NodeServices& node, Keyspace& keyspace, PeerSender& peers,
                    ClusterSettings& cluster_settings)
      : node_(node),
        keyspace_(keyspace),
        peers_(peers),
        cluster_settings_(cluster_settings),
        next_round_id_(node.statistics.run_id) {}

  void handle_message(const Endpoint& sender, const GossipMessage::Body& body);
  void handle_record_change(std::string_view name);
  // Passes the catalog's settings on. Follows the update of the serving state.
  void update_settings();
  // If `is_primary` and `can_propose`, it may add to the open batch.
  void run_timers(bool is_primary, bool can_propose) {
    next_poll_time_ = MonotonicTime::max();
    if (!node_.scripts.get_submitted_changes().empty() || !rounds_.empty() || !inbox_.empty() ||
        !held_messages_.empty() || node_.now.monotonic >= next_repair_time_) [[unlikely]] {
      advance_work(is_primary, can_propose);
    }
  }
  MonotonicTime get_next_wakeup() const;
  // Returns whether a request that waits for the catalog may run, since the last call.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  struct ShardCall {
    NodeId primary_id;
    MonotonicTime retry_time = MonotonicTime::min();
    std::optional<CatalogMessage::Confirmation> confirmation;
  };
  struct Round {
    std::shared_ptr<CatalogChange> change;
    uint64_t id = 0;
    bool stores_entries = false;
    MonotonicTime deadline;
    std::map<ShardId, ShardCall> calls;
  };
  struct HeldMessage {
    Endpoint recipient;
    CatalogMessage::Body body;
    Term term;
    LogIndex index;
    QuorumRound quorum_round;
  };

  void advance_work(bool is_primary, bool can_propose);

  // The part of the node that has the command.
  Round create_round(std::shared_ptr<CatalogChange> change, bool stores_entries);
  CatalogChange::State advance_round(Round& round);
  bool send_requests(Round& round, const std::vector<const ShardRecord*>& shards);
  CatalogChange::State finish_round(Round& round);
  void probe_silent_shards();
  void record_confirmation(const CatalogMessage::Confirmation& confirmation);

  // The part of each primary.
  void handle_body(const Endpoint& sender, const CatalogMessage::StoreRequest& request);
  void handle_body(const Endpoint& sender, const CatalogMessage::Announcement& announcement);
  void handle_body(const Endpoint& sender, const CatalogMessage::PullRequest& request);
  void handle_body(const Endpoint& sender, const CatalogMessage::PullReply& reply);
  void merge_entries(const std::vector<CatalogEntry>& entries);
  void hold_message(const Endpoint& recipient, CatalogMessage::Body body);
  void release_messages(bool is_primary);
  void repair_catalog();
  void send_settings_to_spares();
  void send_pull_request(const Endpoint& recipient);

  void receive_body(const Endpoint& sender, CatalogMessage::Body body);
  void send_body(const Endpoint& recipient, CatalogMessage::Body body);
  // Omits new shards that have not published a record, which own no slot and cannot pull.
  std::vector<const ShardRecord*> list_shards() const;
  bool is_supported() const;
  bool is_complete() const;

  NodeServices& node_;
  Keyspace& keyspace_;
  PeerSender& peers_;
  ClusterSettings& cluster_settings_;
  const ScriptCatalog& catalog_ = node_.scripts.get_catalog();
  bool has_progress_ = false;
  bool has_setting_change_ = false;
  bool are_settings_replaced_ = false;  // Since the last change, as opposed to merged.
  ClusterId settings_cluster_id_;

  std::list<Round> rounds_;
  uint64_t next_round_id_;
  size_t sent_bytes_ = 0;  // In this batch.
  std::set<ShardId>
      silent_shard_ids_;  // Each has missed a round's deadline, and not answered since.

  std::deque<std::pair<Endpoint, CatalogMessage::Body>> inbox_;
  std::deque<HeldMessage> held_messages_;
  MonotonicTime next_poll_time_ = MonotonicTime::max();
  MonotonicTime next_repair_time_ = MonotonicTime::max();
  uint64_t repair_count_ = 0;
  std::set<ShardId> pulled_shard_ids_;  // While the catalog is incomplete.
};

}  // namespace slotkv

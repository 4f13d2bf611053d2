#pragma once

#include <deque>
#include <list>
#include <set>

#include "commands/cluster/cluster_settings.h"
#include "commands/server_context.h"
#include "node/catalog_messages.h"
#include "replication/replicated_log.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"

namespace slotkv {

// Keeps the ScriptCatalog in the log of every shard. See docs/guide/scripting.md.
//
// The node that has a command's change runs a round with all primaries: it reads the highest
// sequence, and then stores the entries with the next one. Between the two, a change of libraries
// or settings must pass a compare-and-set on the *sequencer*, the shard with the lowest ID. If
// another change has come first, the round validates its change again and restarts.
//
// During an upgrade there is no sequencer. The round then first stores a tombstone with its
// sequence, so that a later change has a higher one even if the entries are still in transit.
//
// No change undoes a later one of its client. See commands/client_presence.h.
//
// Announcements repair what a shard has missed, and so does a CatalogRefresh. Otherwise a node with
// an empty, complete catalog sends nothing.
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
        !held_messages_.empty() || !held_changes_.empty() ||
        node_.scripts.get_refresh().is_requested() || node_.now.monotonic >= next_repair_time_)
        [[unlikely]] {
      advance_work(is_primary, can_propose);
    }
  }
  MonotonicTime get_next_wakeup() const;
  // Returns whether a request that waits for the catalog may run, since the last call.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  static constexpr Duration kAnnouncementInterval = 500ms;

  struct Route {
    Endpoint endpoint;
    std::optional<Endpoint> relay;
  };
  struct ShardCall {
    NodeId primary_id;
    MonotonicTime retry_time = MonotonicTime::min();
    std::optional<CatalogMessage::Confirmation> confirmation;
  };
  enum class Phase : uint8_t { kQueued, kRead, kReserve, kCompareAndSet, kStore };
  struct Round {
    std::shared_ptr<CatalogChange> change;
    std::optional<Term> primary_term;  // Present if a primary has admitted an awaited change.
    MonotonicTime deadline;
    MonotonicTime submit_time;
    uint64_t initial_sequenced_digest = 0;  // This node's, when the change was submitted.
    Phase phase = Phase::kQueued;
    uint64_t id = 0;  // New in each phase.
    std::map<ShardId, ShardCall> calls;
    CatalogPrecondition precondition;
    ShardId sequencer_id;
    MonotonicTime next_repair_time;
    MonotonicTime read_time;  // The start of the last read phase.
    // Of the first read since the submission. No shard has stored a higher one before that.
    std::optional<uint64_t> initial_max_sequence;
    // It replaces equal content that may have followed its client's departure.
    bool replaces_later_entry = false;
    bool is_sequenced = false;  // The sequencer has stored the entries.
    bool is_overtaken = false;  // The read phase has found a change since the submission.
  };
  // The queue of sequenced changes waits while a proxy renews the presence of a client.
  struct AwaitedRenewal {
    uint64_t client_id = 0;
    MonotonicTime deadline;
  };
  // A stored change whose reply waits for kMaxConnectTimeError.
  struct HeldChange {
    std::shared_ptr<CatalogChange> change;
    MonotonicTime release_time;
  };
  struct RefreshRound {
    uint64_t id = 0;
    MonotonicTime start_time;
    MonotonicTime retry_time;
    std::set<ShardId> pending_ids;  // Their catalogs may have more than this node's.
    std::set<ShardId> answered_ids;
    std::set<uint64_t> pulled_digests;
  };
  struct HeldMessage {
    Route recipient;
    CatalogMessage::Body body;
    Term term;
    LogIndex index;
    QuorumRound quorum_round;
  };

  void advance_work(bool is_primary, bool can_propose);

  // The part of the node that has the command, in catalog_replicator_rounds.cpp.
  void submit_round(std::shared_ptr<CatalogChange> change);
  void advance_rounds();
  CatalogChange::State advance_round(Round& round);
  bool is_abandoned(const Round& round) const;
  // Returns the final state if `change` would undo a later one.
  std::optional<CatalogChange::State> refuse_overtaken_change(Round& round);
  void begin_phase(Round& round, Phase phase);
  CatalogChange::State restart_round(Round& round);
  bool send_requests(Round& round, const std::vector<const ShardRecord*>& shards);
  CatalogChange::State finish_phase(Round& round);
  CatalogChange::State finish_read_phase(Round& round);
  CatalogChange::State finish_reserve_phase(Round& round);
  CatalogChange::State acknowledge_change(const Round& round);
  void repair_divergent_shards(Round& round);
  void probe_silent_shards();
  void record_confirmation(const CatalogMessage::Confirmation& confirmation);

  // The part that serves a CatalogRefresh, in catalog_replicator_refresh.cpp.
  void advance_refresh();
  void send_refresh_requests();
  void forward_pull_replies();
  void record_refresh_answer(const Route& sender, const CatalogMessage::Confirmation& answer);

  // The part of each primary.
  void handle_body(const Route& sender, const CatalogMessage::StoreRequest& request);
  void handle_body(const Route& sender, const CatalogMessage::Announcement& announcement);
  void handle_body(const Route& sender, const CatalogMessage::PullRequest& request);
  void handle_body(const Route& sender, const CatalogMessage::PullReply& reply);
  bool is_precondition_met(const CatalogPrecondition& precondition) const;
  void mark_complete();
  void merge_entries(const std::vector<CatalogEntry>& entries);
  void hold_message(const Route& recipient, CatalogMessage::Body body);
  void release_messages(bool is_primary);
  void repair_catalog();
  void send_settings_to_spares();
  void send_pull_request(const Route& recipient);

  void receive_body(const Route& sender, CatalogMessage::Body body);
  void send_body(const Route& recipient, CatalogMessage::Body body);
  void receive_relayed_message(const Endpoint& sender,
                               const CatalogMessage::RelayedMessage& message);
  // Cycles through the direct route to the primary of `shard` and the routes through its replicas.
  Route select_route(const ShardRecord& shard, uint64_t attempt_index) const;
  static Route get_direct_route(const ShardRecord& shard) {
    return {shard.get_primary().address.get_peer_endpoint()};
  }
  static uint64_t hash_shard_ids(const std::vector<const ShardRecord*>& shards);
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
  bool has_completeness_change_ = false;
  bool has_setting_change_ = false;
  bool are_settings_replaced_ = false;  // Since the last change, as opposed to merged.
  ClusterId settings_cluster_id_;

  std::list<Round> rounds_;
  std::deque<HeldChange> held_changes_;
  // After its deadline, the queue awaits no other until some renewal has arrived.
  std::optional<AwaitedRenewal> awaited_renewal_;
  uint64_t next_round_id_;
  size_t sent_bytes_ = 0;  // In this batch.
  std::set<ShardId>
      silent_shard_ids_;  // Each has missed a round's deadline, and not answered since.

  std::optional<RefreshRound> refresh_round_;
  std::set<ShardId> unrefreshed_shard_ids_;  // Each has not answered since a refresh timed out.

  std::deque<std::pair<Route, CatalogMessage::Body>> inbox_;
  std::deque<HeldMessage> held_messages_;
  MonotonicTime next_poll_time_ = MonotonicTime::max();
  MonotonicTime next_repair_time_ = MonotonicTime::max();
  uint64_t repair_count_ = 0;
  std::optional<uint64_t> copied_digest_;  // The last sequenced digest that another shard shared.
  std::set<ShardId> pulled_shard_ids_;     // While the catalog is incomplete.
};

}  // namespace slotkv

#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "clients/client_table.h"
#include "execution/executor.h"

namespace slotkv {

// A slot's owner according to this shard's log.
struct SlotAssignmentUpdate {
  Slot slot;
  SlotAssignment assignment;
};

// Holds everything that a primary derives from speculative state (replies, messages to other shards
// and changes of slot ownership) until the batch that produced it is confirmed: all that it could
// have observed is committed, and a quorum has recognized the primary since the batch ran.
//
// The batches of a deposed primary are orphans. An orphan is still confirmed if its own entry, or a
// later one of the same term, commits. Otherwise its replies are replaced as ReplyKind describes.
class CommitPipeline : public PeerSender {
 public:
  CommitPipeline(const NodeSettings& settings, NodeStatistics& statistics, ClientTable& clients,
                 PeerSender& peers, ClusterMap& cluster_map);

  // Adds to the open batch the reply that forms the last `size` bytes of connection.held_replies.
  void hold_reply(ClientConnection& connection, size_t size, const ExecutionResult& result) {
    // Copying a temporary would reload its narrow stores as one vector, which stalls the processor.
    HeldReply& reply = open_batch_.replies.emplace_back();
    reply.connection = &connection;
    reply.size = static_cast<uint32_t>(size);
    reply.slot = result.slot;
    reply.kind = result.reply_kind;
    reply.watch_generation = result.watch_generation;
    open_batch_.has_writes |= result.reply_kind >= ReplyKind::kWrite;
  }
  // Outputs `push` after the connection's held replies, of which there must be one.
  void hold_push(ClientConnection& connection, std::string_view push);
  // Adds a message to the open batch.
  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  std::optional<FormatVersion> find_peer_version(const Endpoint& peer) const override {
    return peers_.find_peer_version(peer);
  }
  bool has_open_output() const {
    return !open_batch_.replies.empty() || !open_batch_.messages.empty();
  }

  // Closes the open batch, which has appended the entry at `position`.
  void seal_with_entry(LogPosition position, size_t entry_bytes,
                       std::vector<SlotAssignmentUpdate> assignment_updates);
  // Closes the open batch, which has only observed the log through `position`.
  void seal_with_round(LogPosition position, QuorumRound round);

  // Reports every committed entry, in index order.
  void handle_committed_entry(LogPosition position);
  void handle_deposition();
  // Makes every pending outcome unknown, as when a snapshot replaces entries, which
  // handle_committed_entry will therefore not see.
  void handle_skipped_entries();

  // Releases or replaces the output of the oldest batches, as far as their outcome is known.
  // Batches that are sealed before the next call count as started at `now`.
  void resolve_batches(const ReplicatedLog& log, const AdmissionState& state, MonotonicTime now);

  // Whether resolve_batches would release the oldest batch with its original output.
  bool can_release_batch(const ReplicatedLog& log) const;

  bool is_empty() const { return batches_.empty(); }
  size_t get_unresolved_entry_bytes() const { return unresolved_entry_bytes_; }
  MonotonicTime get_oldest_held_time() const {
    return is_empty() ? MonotonicTime::max() : batches_.front().start_time;
  }
  MonotonicTime get_next_wakeup() const;

 private:
  enum class Outcome : uint8_t { kPending, kOrphaned, kConfirmed, kDiscarded, kUnknown };

  struct HeldReply {
    ClientConnection* connection;
    uint32_t size;
    std::optional<Slot> slot;
    ReplyKind kind;
    uint32_t watch_generation = 0;
  };

  struct HeldMessage {
    Endpoint recipient;
    PeerChannel channel;
    std::string bytes;
  };

  struct Batch {
    LogPosition position;
    std::optional<QuorumRound> round;  // Absent if `position` is the batch's own entry.
    MonotonicTime start_time;
    size_t entry_bytes = 0;
    bool has_writes = false;
    Outcome outcome = Outcome::kPending;
    std::vector<HeldReply> replies;
    std::vector<HeldMessage> messages;
    std::vector<SlotAssignmentUpdate> assignment_updates;
  };

  void seal_open_batch();
  void release_batch(const Batch& batch);
  void replace_replies(const Batch& batch, const AdmissionState& state);

  const NodeSettings& settings_;
  NodeStatistics& statistics_;
  ClientTable& clients_;
  PeerSender& peers_;
  ClusterMap& cluster_map_;

  MonotonicTime now_;
  Batch open_batch_;
  std::deque<Batch> batches_;
  size_t decided_count_ = 0;  // This many of the oldest batches are neither pending nor orphaned.
  size_t unresolved_entry_bytes_ = 0;
  std::optional<MonotonicTime> orphan_deadline_;
};

}  // namespace slotkv

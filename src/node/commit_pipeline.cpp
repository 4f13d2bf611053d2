#include "node/commit_pipeline.h"

#include "clients/tracked_reply_releaser.h"

namespace slotkv {
namespace {

void release_replies(const auto& replies, ClientTable& clients, TrackedReplyReleaser& releaser) {
  for (auto reply = replies.begin(); reply != replies.end();) {
    ClientConnection* connection = reply->connection;
    if (releaser.has_invalidations(*connection)) [[unlikely]] {
      releaser.release_reply(*connection, reply->size,
                             /*is_write=*/reply->kind >= ReplyKind::kWrite);
      ++reply;
      continue;
    }
    size_t byte_count = 0;
    for (; reply != replies.end() && reply->connection == connection; ++reply) {
      byte_count += reply->size;
    }
    clients.release_replies(*connection, byte_count);
  }
}

}  // namespace

CommitPipeline::CommitPipeline(const NodeSettings& settings, NodeStatistics& statistics,
                               ClientTable& clients, PeerSender& peers, ClusterMap& cluster_map)
    : settings_(settings),
      statistics_(statistics),
      clients_(clients),
      peers_(peers),
      cluster_map_(cluster_map) {}

void CommitPipeline::hold_push(ClientConnection& connection, std::string_view push) {
  connection.held_replies.append(push);
  (has_open_output() ? open_batch_ : batches_.back())
      .replies.push_back(
          {&connection, static_cast<uint32_t>(push.size()), std::nullopt, ReplyKind::kLocal});
}

void CommitPipeline::send_parts(const Endpoint& recipient, PeerChannel channel,
                                std::span<const std::string_view> parts) {
  open_batch_.messages.push_back({recipient, channel});
  for (const std::string_view part : parts) {
    open_batch_.messages.back().bytes += part;
  }
}

void CommitPipeline::seal_with_entry(LogPosition position, size_t entry_bytes,
                                     std::vector<SlotAssignmentUpdate> assignment_updates) {
  open_batch_.position = position;
  open_batch_.entry_bytes = entry_bytes;
  open_batch_.assignment_updates = std::move(assignment_updates);
  unresolved_entry_bytes_ += entry_bytes;
  seal_open_batch();
}

void CommitPipeline::seal_with_round(LogPosition position, QuorumRound round) {
  open_batch_.position = position;
  open_batch_.round = round;
  seal_open_batch();
}

void CommitPipeline::seal_open_batch() {
  open_batch_.start_time = now_;
  batches_.push_back(std::exchange(open_batch_, {}));
  open_batch_.replies.reserve(batches_.back().replies.size());
}

void CommitPipeline::handle_committed_entry(LogPosition position) {
  for (size_t index = decided_count_; index < batches_.size(); ++index) {
    Batch& batch = batches_[index];
    if (batch.position > position) {
      return;
    }
    if (batch.position.term < position.term) {
      // Terms never decrease along the log, so no further entry of the batch's term can commit.
      batch.outcome = Outcome::kDiscarded;
      decided_count_ = index + 1;
    } else if (batch.position == position && !batch.round) {
      for (; decided_count_ <= index; ++decided_count_) {
        batches_[decided_count_].outcome = Outcome::kConfirmed;
      }
      return;
    }
  }
}

void CommitPipeline::handle_deposition() {
  for (size_t index = decided_count_; index < batches_.size(); ++index) {
    batches_[index].outcome = Outcome::kOrphaned;
  }
}

void CommitPipeline::handle_skipped_entries() {
  for (; decided_count_ < batches_.size(); ++decided_count_) {
    batches_[decided_count_].outcome = Outcome::kUnknown;
  }
}

bool CommitPipeline::can_release_batch(const ReplicatedLog& log) const {
  if (batches_.empty()) {
    return false;
  }
  const Batch& batch = batches_.front();
  return batch.outcome == Outcome::kConfirmed ||
         (batch.outcome == Outcome::kPending && batch.round &&
          *batch.round <= log.get_confirmed_round() &&
          batch.position.index <= log.get_commit_index());
}

void CommitPipeline::resolve_batches(const ReplicatedLog& log, const AdmissionState& state,
                                     MonotonicTime now) {
  now_ = now;
  TrackedReplyReleaser releaser(clients_);
  for (; !batches_.empty(); batches_.pop_front()) {
    const Batch& batch = batches_.front();
    if (can_release_batch(log)) {
      release_batch(batch);
      release_replies(batch.replies, clients_, releaser);
    } else if (batch.outcome == Outcome::kPending) {
      break;
    } else {
      orphan_deadline_ = orphan_deadline_.value_or(now + settings_.unknown_outcome_timeout);
      const bool knows_primary =
          state.remote_primary != nullptr || state.role == ServingRole::kPrimary;
      const bool may_commit = batch.outcome == Outcome::kOrphaned && batch.has_writes;
      if ((may_commit || !knows_primary) && now < *orphan_deadline_) {
        return;
      }
      replace_replies(batch, state);
    }
    unresolved_entry_bytes_ -= batch.entry_bytes;
    decided_count_ -= decided_count_ > 0 ? 1 : 0;
  }
  orphan_deadline_.reset();
}

MonotonicTime CommitPipeline::get_next_wakeup() const {
  return orphan_deadline_.value_or(MonotonicTime::max());
}

void CommitPipeline::release_batch(const Batch& batch) {
  (batch.round ? statistics_.read_confirmation_durations : statistics_.commit_durations)
      .add_sample(now_ - batch.start_time);
  for (const SlotAssignmentUpdate& update : batch.assignment_updates) {
    cluster_map_.merge_assignment({update.slot, update.slot}, update.assignment);
  }
  for (const HeldMessage& message : batch.messages) {
    peers_.send_message(message.recipient, message.channel, message.bytes);
  }
}

void CommitPipeline::replace_replies(const Batch& batch, const AdmissionState& state) {
  const bool has_changed_nothing = batch.outcome == Outcome::kDiscarded || batch.round;
  for (const HeldReply& reply : batch.replies) {
    if (reply.kind == ReplyKind::kLocal) {
      clients_.release_replies(*reply.connection, reply.size);
    } else if (reply.kind == ReplyKind::kRead ||
               (reply.kind == ReplyKind::kWrite && has_changed_nothing)) {
      ++statistics_.redirect_count;
      reply.connection->session.transaction.withdraw_watch(reply.watch_generation);
      clients_.redirect_reply(*reply.connection, reply.size,
                              redirect_to_primary(state, reply.slot).message);
    } else {
      ++statistics_.unknown_outcome_count;
      clients_.replace_reply(*reply.connection, reply.size, kUnknownOutcomeError);
    }
  }
}

}  // namespace slotkv

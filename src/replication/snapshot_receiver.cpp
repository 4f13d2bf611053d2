#include "replication/snapshot_receiver.h"

#include "util/log.h"

namespace slotkv {
namespace {

// The transfer fails after this many election timeouts without a chunk.
constexpr int kMaxSilentTimeouts = 20;

}  // namespace

bool SnapshotReceiver::is_superseded_by(const ShardPeer& sender, ExchangeId transfer_id) const {
  if (sender.incarnation == transfer_.sender.incarnation) {
    return transfer_id > transfer_.id;
  }
  return !is_receiving() || log_.get_term() > transfer_.term ||
         clock_.get_time() - transfer_.last_chunk_time >= 2 * config_.get_response_timeout();
}

bool SnapshotReceiver::needs_snapshot(LogPosition missing_position) const {
  return !log_.has_state() ||
         (missing_position > log_.get_commit() && !log_.get_entries().contains(missing_position));
}

bool SnapshotReceiver::try_begin_transfer(const ShardPeer& sender, const SnapshotChunk& chunk) {
  if (!chunk.sequence || chunk.acknowledged_count > 0 || !needs_snapshot(chunk.missing_position)) {
    messenger_.send_message(sender, SnapshotReply{chunk.transfer_id, SnapshotOutcome::kFailed});
    return false;
  }
  // The sender retransmits, so a transfer that cannot begin yet is only delayed.
  // A checkpoint that frees scarce space finishes first, because only the state can write it.
  const bool is_freeing_space = budget_.is_scarce() && !is_receiving() &&
                                output_.get_phase() != CheckpointOutput::Phase::kClosed;
  if (!is_superseded_by(sender, chunk.transfer_id) || is_freeing_space ||
      !checkpointer_.try_cancel() || output_.count_pending_requests() > 2 * kSnapshotWindowChunks ||
      (is_receiving() && output_.get_phase() != CheckpointOutput::Phase::kWriting)) {
    return false;
  }
  if (!budget_.try_reserve_snapshot(chunk.state_bytes)) {
    messenger_.send_message(sender, SnapshotReply{chunk.transfer_id, SnapshotOutcome::kFailed});
    return false;
  }
  log_info("receiving a snapshot from {}: last_index={}", format_endpoint(sender.endpoint),
           log_.get_last().index.value);
  transfer_ = {sender, log_.get_term(), chunk.transfer_id, SnapshotOutcome::kInProgress};
  log_.discard_state();
  output_.close_file();
  output_.begin_file();
  return true;
}

void SnapshotReceiver::handle_chunk(const ShardPeer& sender, const SnapshotChunk& chunk,
                                    std::string_view data) {
  const bool is_known =
      sender.incarnation == transfer_.sender.incarnation && chunk.transfer_id == transfer_.id;
  if (!is_known && !try_begin_transfer(sender, chunk)) {
    return;
  }
  transfer_.last_chunk_time = clock_.get_time();
  if (!is_receiving() || output_.get_phase() != CheckpointOutput::Phase::kWriting ||
      !chunk.sequence || *chunk.sequence < output_.get_appended_count()) {
    transfer_.needs_reply = true;
  } else if (*chunk.sequence <= output_.get_written_count() + kSnapshotWindowChunks) {
    BufferedChunk buffered{.metadata = chunk.metadata};
    buffered.data.append(data);
    transfer_.buffered_chunks.emplace(*chunk.sequence, std::move(buffered));
    consume_buffered_chunks();
  }
}

void SnapshotReceiver::handle_partial_chunk(const Endpoint& sender) {
  if (is_receiving() && sender == transfer_.sender.endpoint &&
      clock_.get_time() - transfer_.last_chunk_time >= config_.heartbeat_interval) {
    transfer_.last_chunk_time = clock_.get_time();
    transfer_.needs_reply = true;
  }
}

void SnapshotReceiver::consume_buffered_chunks() {
  while (output_.get_phase() == CheckpointOutput::Phase::kWriting) {
    auto next = transfer_.buffered_chunks.extract(output_.get_appended_count());
    if (!next) {
      return;
    }
    if (const Status status = consume_chunk(std::move(next.mapped())); !status) {
      log_warning("snapshot refused: {}", status.get_error().message);
      end_transfer(SnapshotOutcome::kFailed);
    }
  }
}

Status SnapshotReceiver::consume_chunk(BufferedChunk chunk) {
  if (!chunk.metadata) {
    if (!budget_.has_room_for_chunk(chunk.data.size())) {
      return make_error("the disk has no room after {} bytes", output_.get_appended_bytes());
    }
    SLOTKV_RETURN_IF_ERROR(log_.apply_snapshot_chunk(chunk.data.get_view()));
    output_.append_chunk(std::move(chunk.data));
    return {};
  }
  // Clients may have read the state at the commit position, and must never see an older one.
  if (chunk.metadata->position < log_.get_commit()) {
    return make_error("its index={} precedes commit_index={}", chunk.metadata->position.index.value,
                      log_.get_commit().index.value);
  }
  output_.finish_file(*std::move(chunk.metadata));
  return {};
}

void SnapshotReceiver::end_transfer(SnapshotOutcome outcome) {
  output_.close_file();
  budget_.publish_closed_file();
  transfer_.outcome = outcome;
  transfer_.buffered_chunks.clear();
  transfer_.needs_reply = true;
}

void SnapshotReceiver::run_timers() {
  if (!is_receiving()) {
    return;
  }
  const CheckpointOutput::Phase phase = output_.get_phase();
  const bool is_sender_silent = clock_.get_time() - transfer_.last_chunk_time >=
                                config_.get_response_timeout() * kMaxSilentTimeouts;
  if (phase == CheckpointOutput::Phase::kActive) {
    SLOTKV_CHECK(log_.install_snapshot(output_.get_metadata()));
    log_info("installed a snapshot: index={} bytes={}", output_.get_active_index().value,
             output_.get_active_bytes());
    end_transfer(SnapshotOutcome::kInstalled);
  } else if (phase == CheckpointOutput::Phase::kFailed ||
             (phase == CheckpointOutput::Phase::kWriting && is_sender_silent)) {
    log_warning("the snapshot from {} failed", format_endpoint(transfer_.sender.endpoint));
    end_transfer(SnapshotOutcome::kFailed);
  }
}

void SnapshotReceiver::flush_output() {
  if (is_receiving() && output_.get_written_count() > transfer_.reported_count) {
    transfer_.reported_count = output_.get_written_count();
    transfer_.needs_reply = true;
  }
  if (std::exchange(transfer_.needs_reply, false)) {
    messenger_.send_message(transfer_.sender,
                            SnapshotReply{transfer_.id, transfer_.outcome,
                                          output_.get_appended_count(), transfer_.reported_count});
  }
}

}  // namespace slotkv

#include "replication/snapshot_sender.h"

#include "util/log.h"

namespace slotkv {
namespace {

// The transfer fails after this many election timeouts without a reply.
constexpr int kMaxSilentTimeouts = 10;
// Keeps chunks with huge elements within the limit of the link's send queue.
constexpr size_t kMaxSnapshotWindowBytes = 32 * kMiB;
constexpr size_t kMinAnnouncedChunkBytes = 64 * kKiB;

// A recipient that has the base can continue from the log. If its commit position is beyond the
// base and it still cannot, it has no state, or a forced recovery has abandoned its history.
LogPosition select_missing_position(const LocalLog& log, LogPosition recipient_commit) {
  const LogPosition base = log.get_entries().get_base();
  return recipient_commit.index < base.index ? base : log.get_commit();
}

}  // namespace

SnapshotSender::SnapshotSender(const ReplicationConfig& config, const ObserverClock& clock,
                               LocalLog& log, ShardMessenger& messenger, ShardPeer recipient,
                               LogPosition recipient_commit)
    : config_(config),
      clock_(clock),
      log_(log),
      messenger_(messenger),
      recipient_(std::move(recipient)),
      missing_position_(select_missing_position(log_, recipient_commit)),
      transfer_id_(messenger_.allocate_exchange_id()),
      reader_(log_, config_.snapshot_chunk_bytes),
      last_reply_time_(clock_.get_time()),
      retransmit_time_(clock_.get_time() + config_.get_response_timeout()) {
  log_info("sending a snapshot to {}", format_endpoint(recipient_.endpoint));
}

bool SnapshotSender::record_outcome(RetryBackoff& backoff) const {
  if (outcome_ == SnapshotOutcome::kFailed) {
    backoff.record_failure(clock_.get_time());
  } else if (outcome_ == SnapshotOutcome::kInstalled) {
    backoff.clear_failures();
  }
  return outcome_ != SnapshotOutcome::kInProgress;
}

LogIndex SnapshotSender::get_resume_index() const {
  return reader_.get_phase() == SnapshotReader::Phase::kReading
             ? log_.get_commit().index
             : reader_.get_metadata().position.index;
}

void SnapshotSender::handle_reply(const SnapshotReply& reply) {
  if (reply.transfer_id != transfer_id_ || outcome_ != SnapshotOutcome::kInProgress) {
    return;
  }
  if (reply.outcome == SnapshotOutcome::kFailed) {
    return fail_transfer("the recipient has restarted, needs none, or could not store it");
  }
  outcome_ = reply.outcome;
  received_count_ = reply.received_count;
  last_reply_time_ = clock_.get_time();
  while (acknowledged_count_ < reply.written_count && !unacknowledged_.empty()) {
    unacknowledged_bytes_ -= unacknowledged_.front().size();
    unacknowledged_.pop_front();
    ++acknowledged_count_;
  }
  // The recipient also replies while a large chunk is arriving.
  retransmit_time_ = clock_.get_time() + config_.get_response_timeout();
}

void SnapshotSender::fail_transfer(std::string_view reason) {
  log_warning("the snapshot to {} failed after {} chunks: {}", format_endpoint(recipient_.endpoint),
              acknowledged_count_, reason);
  outcome_ = SnapshotOutcome::kFailed;
}

bool SnapshotSender::can_read_chunk() const {
  return reader_.get_phase() == SnapshotReader::Phase::kReading &&
         unacknowledged_.size() < kSnapshotWindowChunks &&
         unacknowledged_bytes_ < kMaxSnapshotWindowBytes;
}

// A chunk is charged without the forwarded writes, so the copy ends under any write rate.
Duration SnapshotSender::compute_read_interval() const {
  const uint64_t rate = config_.learner_snapshot_bytes_per_second;
  return rate == 0 || log_.get_latest_membership().has_voter(recipient_.id)
             ? Duration{}
             : Duration(Duration(1s).count() * config_.snapshot_chunk_bytes / rate);
}

// Small chunks bound the latency of requests, but a primary serves none before the first commit of
// its term. On a slow link or disk, a large chunk could time out and be retransmitted.
size_t SnapshotSender::select_chunk_size_factor() const {
  constexpr size_t kLargeChunkFactor = 4;
  const bool is_shard_waiting = log_.get_commit().term < log_.get_term() &&
                                log_.get_latest_membership().has_voter(recipient_.id);
  const uint64_t elapsed_timeout_count =
      (clock_.get_time() - start_time_) / config_.get_response_timeout();
  const bool is_transfer_fast = acknowledged_count_ / kSnapshotWindowChunks > elapsed_timeout_count;
  return is_shard_waiting && is_transfer_fast ? kLargeChunkFactor : 1;
}

void SnapshotSender::send_chunk(size_t offset) {
  SnapshotChunk chunk{.transfer_id = transfer_id_,
                      .missing_position = missing_position_,
                      .sequence = acknowledged_count_ + offset,
                      .acknowledged_count = acknowledged_count_,
                      .state_bytes = std::max<uint64_t>(log_.get_state_bytes(), 1)};
  if (offset < unacknowledged_.size()) {
    if (chunk.sequence == 0 && unacknowledged_[offset].size() >= kMinAnnouncedChunkBytes) {
      // The recipient reports progress only for a transfer that it knows. A sequence beyond every
      // window begins the transfer and is not stored.
      SnapshotChunk announcement = chunk;
      announcement.sequence = UINT64_MAX;
      messenger_.send_message(recipient_, announcement);
    }
    messenger_.send_message(recipient_, chunk, unacknowledged_[offset].get_view());
  } else {
    chunk.metadata = reader_.get_metadata();
    messenger_.send_message(recipient_, chunk);
  }
}

void SnapshotSender::retransmit_chunks() {
  const size_t chunk_count = unacknowledged_.size() + (has_sent_metadata_ ? 1 : 0);
  const size_t first_missing = std::max(received_count_, acknowledged_count_) - acknowledged_count_;
  for (size_t offset = first_missing; offset < chunk_count; ++offset) {
    send_chunk(offset);
  }
  if (first_missing >= chunk_count) {
    messenger_.send_message(recipient_, SnapshotChunk{.transfer_id = transfer_id_});
  }
  retransmit_time_ = clock_.get_time() + config_.get_response_timeout();
}

void SnapshotSender::flush_output() {
  if (outcome_ != SnapshotOutcome::kInProgress) {
    return;
  }
  reader_.update_phase();
  if (reader_.get_phase() == SnapshotReader::Phase::kFailed) {
    return fail_transfer(reader_.get_error().message);
  }
  if (const Duration silence = clock_.get_time() - last_reply_time_;
      silence >= config_.get_response_timeout() * kMaxSilentTimeouts) {
    return fail_transfer(format_text("the recipient did not respond for {} ms", silence / 1ms));
  }
  if (clock_.get_time() >= retransmit_time_) {
    retransmit_chunks();
  }
  if (const Duration interval = compute_read_interval();
      can_read_chunk() && clock_.get_time() >= last_read_time_ + interval) {
    // A late iteration is made up for by at most one early chunk.
    last_read_time_ = std::max(last_read_time_ + interval, clock_.get_time() - interval);
    unacknowledged_.push_back(reader_.read_chunk(select_chunk_size_factor()));
    unacknowledged_bytes_ += unacknowledged_.back().size();
    send_chunk(unacknowledged_.size() - 1);
  }
  if (reader_.get_phase() == SnapshotReader::Phase::kComplete && !has_sent_metadata_) {
    has_sent_metadata_ = true;
    send_chunk(unacknowledged_.size());
  }
}

MonotonicTime SnapshotSender::get_next_wakeup() const {
  return can_read_chunk() ? std::min(last_read_time_ + compute_read_interval(), retransmit_time_)
                          : retransmit_time_;
}

}  // namespace slotkv

#include "replication/fetch_responder.h"

#include <algorithm>

namespace slotkv {

void FetchResponder::handle_request(const ShardPeer& sender, const FetchRequest& request) {
  const MemoryLog& entries = log_.get_entries();
  log_.adopt_commit(request.commit);
  if (request.has_state) {
    for (const LogPosition common :
         {request.last, std::max(request.fetched, request.commit), request.commit}) {
      if (entries.contains(common)) {
        return send_entries(sender, common);
      }
    }
    // A peer that has the base accepts these entries and refuses the snapshot.
    if (request.last.index > entries.get_base().index) {
      send_entries(sender, entries.get_base());
    }
  }
  start_snapshot(sender, request.commit);
}

void FetchResponder::send_entries(const ShardPeer& recipient, LogPosition previous) {
  const MemoryLog& entries = log_.get_entries();
  messenger_.send_entries(recipient, FetchReply{previous, entries.get_last()}, previous.index,
                          entries.find_batch_end(previous.index, config_.max_append_bytes));
}

void FetchResponder::start_snapshot(const ShardPeer& recipient, LogPosition recipient_commit) {
  const auto known = snapshots_.find(recipient.id);
  if (known != snapshots_.end() && known->second.incarnation != recipient.incarnation) {
    snapshots_.erase(known);
  }
  if (!log_.has_state() ||
      (snapshots_.size() == kMaxShardMembers && !snapshots_.contains(recipient.id))) {
    return;
  }
  SnapshotAttempts& attempts = snapshots_[recipient.id];
  attempts.incarnation = recipient.incarnation;
  if (!attempts.sender && clock_.get_time() >= attempts.backoff.get_retry_time()) {
    attempts.sender.emplace(config_, clock_, log_, messenger_, recipient, recipient_commit);
  }
}

void FetchResponder::handle_snapshot_reply(NodeId sender_id, const SnapshotReply& reply) {
  const auto known = snapshots_.find(sender_id);
  if (known != snapshots_.end() && known->second.sender) {
    known->second.sender->handle_reply(reply);
  }
}

void FetchResponder::flush_output() {
  for (auto& [id, attempts] : snapshots_) {
    if (attempts.sender) {
      attempts.sender->flush_output();
      if (attempts.sender->record_outcome(attempts.backoff)) {
        attempts.sender.reset();
      }
    }
  }
  // A recipient that has stopped asking is forgotten.
  std::erase_if(snapshots_, [this](const auto& item) {
    return !item.second.sender &&
           clock_.get_time() >= item.second.backoff.get_retry_time() + kMaxSnapshotRetryDelay;
  });
}

MonotonicTime FetchResponder::get_next_wakeup() const {
  MonotonicTime wakeup = MonotonicTime::max();
  for (const auto& [id, attempts] : snapshots_) {
    if (attempts.sender) {
      wakeup = std::min(wakeup, attempts.sender->get_next_wakeup());
    }
  }
  return wakeup;
}

}  // namespace slotkv

#include "replication/fetch_responder.h"

#include <algorithm>

namespace slotkv {

void FetchResponder::handle_request(const ShardPeer& sender, const FetchRequest& request) {
  const MemoryLog& entries = context_.log.get_entries();
  context_.log.adopt_commit(request.commit);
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
  const MemoryLog& entries = context_.log.get_entries();
  context_.send_entries(recipient, FetchReply{previous, entries.get_last()}, previous.index,
                        entries.find_batch_end(previous.index, context_.config.max_append_bytes));
}

void FetchResponder::start_snapshot(const ShardPeer& recipient, LogPosition recipient_commit) {
  const auto running = snapshots_.find(recipient.id);
  if (running != snapshots_.end() &&
      running->second.get_recipient_incarnation() != recipient.incarnation) {
    snapshots_.erase(running);
  }
  if (context_.log.has_state() && snapshots_.size() < kMaxShardMembers) {
    snapshots_.try_emplace(recipient.id, context_, recipient, recipient_commit);
  }
}

void FetchResponder::handle_snapshot_reply(NodeId sender_id, const SnapshotReply& reply) {
  if (const auto snapshot = snapshots_.find(sender_id); snapshot != snapshots_.end()) {
    snapshot->second.handle_reply(reply);
  }
}

void FetchResponder::flush_output() {
  for (auto& [id, snapshot] : snapshots_) {
    snapshot.flush_output();
  }
  std::erase_if(snapshots_, [](const auto& item) {
    return item.second.get_outcome() != SnapshotOutcome::kInProgress;
  });
}

MonotonicTime FetchResponder::get_next_wakeup() const {
  MonotonicTime wakeup = MonotonicTime::max();
  for (const auto& [id, snapshot] : snapshots_) {
    wakeup = std::min(wakeup, snapshot.get_next_wakeup());
  }
  return wakeup;
}

}  // namespace slotkv

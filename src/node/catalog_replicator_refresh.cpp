// The part of CatalogReplicator that serves a CatalogRefresh. It asks the other shards for their
// digests, and pulls from one that differs, until all are equal or the timeout has passed.

#include <algorithm>

#include "node/catalog_replicator.h"

namespace slotkv {
namespace {

// A shard that is down must not stop the clients that answer NOSCRIPT with EVAL.
constexpr Duration kRefreshTimeout = 100ms;
constexpr Duration kRefreshRetryInterval = 10ms;
// Times the shard count, the least time between two rounds. It bounds the messages of misses.
constexpr Duration kRefreshIntervalPerShard = 100us;

}  // namespace

void CatalogReplicator::advance_refresh() {
  CatalogRefresh& refresh = node_.scripts.get_refresh();
  const MonotonicTime now = node_.now.monotonic;
  if (!refresh.is_requested()) {
    return;
  }
  if (!refresh_round_) {
    if (const MonotonicTime due_time =
            refresh.start_time +
            kRefreshIntervalPerShard * std::ssize(node_.cluster_map.get_shards());
        now < due_time) {
      next_poll_time_ = std::min(next_poll_time_, due_time);
      return;
    }
    refresh_round_ = {next_round_id_++, now, now};
    for (const ShardRecord* shard : list_shards()) {
      if (shard->id != node_.log.get_shard_id() && is_supported() && is_complete()) {
        refresh_round_->pending_ids.insert(shard->id);
      }
    }
  }
  RefreshRound& round = *refresh_round_;
  // If no shard has answered, this node may have been the unreachable one.
  const bool has_all_answers = round.pending_ids.empty() ||
                               (!round.answered_ids.empty() &&
                                std::ranges::includes(unrefreshed_shard_ids_, round.pending_ids));
  if (!has_all_answers && now < round.start_time + kRefreshTimeout) {
    return send_refresh_requests();
  }
  std::ranges::set_difference(round.pending_ids, round.answered_ids,
                              std::inserter(unrefreshed_shard_ids_, unrefreshed_shard_ids_.end()));
  // A proxy sends a client's misses one at a time, so they cannot share a round. An unanswered
  // round therefore also covers the next ones.
  const bool is_unanswered = !has_all_answers && round.answered_ids.empty();
  refresh.start_time = is_unanswered ? now + kRefreshTimeout : round.start_time;
  refresh_round_.reset();
  has_progress_ = true;
  if (refresh.is_requested()) {
    next_poll_time_ = now;
  }
}

void CatalogReplicator::send_refresh_requests() {
  RefreshRound& round = *refresh_round_;
  if (node_.now.monotonic < round.retry_time) {
    return;
  }
  round.retry_time = node_.now.monotonic + kRefreshRetryInterval;
  for (const ShardId id : round.pending_ids) {
    if (const ShardRecord* shard = node_.cluster_map.find_shard(id)) {
      send_body(get_direct_route(*shard), CatalogMessage::StoreRequest{round.id, {}});
    }
  }
}

void CatalogReplicator::record_refresh_answer(const Route& sender,
                                              const CatalogMessage::Confirmation& answer) {
  unrefreshed_shard_ids_.erase(answer.shard_id);
  // A late answer ends the cover of an unanswered round.
  MonotonicTime& start_time = node_.scripts.get_refresh().start_time;
  start_time = std::min(start_time, node_.now.monotonic);
  if (!refresh_round_ || refresh_round_->id != answer.round_id) {
    return;
  }
  RefreshRound& round = *refresh_round_;
  round.answered_ids.insert(answer.shard_id);
  if (answer.digest == catalog_.get_digest() || !answer.is_supported) {
    round.pending_ids.erase(answer.shard_id);
  } else if (round.pulled_digests.insert(answer.digest).second) {
    send_pull_request(sender);
  }
}

// A replica pulls only during a refresh.
void CatalogReplicator::forward_pull_replies() {
  const ShardRecord* shard = node_.cluster_map.find_shard(node_.log.get_shard_id());
  if (!refresh_round_ || !is_complete() || shard == nullptr ||
      shard->primary_id == node_.log.get_node_id()) {
    return;
  }
  for (auto& [sender, body] : inbox_) {
    if (std::holds_alternative<CatalogMessage::PullReply>(body)) {
      send_body(get_direct_route(*shard), std::move(body));
    }
  }
}

}  // namespace slotkv

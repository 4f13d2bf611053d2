#include "pubsub/message_forwarder.h"

#include <algorithm>

#include "metrics/node_statistics.h"
#include "pubsub/batch_dependencies.h"

namespace slotkv {
namespace {

// Filters are followed for this long after the last message.
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kBacklogTimeout = 5s;

}  // namespace

void MessageForwarder::follow_recipients(const PublishedMessage& message) {
  const MonotonicTime now = environment_.now;
  const bool is_new_scope = (message.is_sharded ? shard_scope_end_ : cluster_scope_end_) <= now;
  shard_scope_end_ = now + kIdleTimeout;
  if (!message.is_sharded) {
    cluster_scope_end_ = shard_scope_end_;
  }
  if (is_new_scope || membership_version_ != map_.get_membership_version()) {
    update_peers();
  }
}

void MessageForwarder::update_peers() {
  membership_version_ = map_.get_membership_version();
  std::map<Endpoint, Peer> old_peers = std::exchange(peers_, {});
  shard_peers_.clear();
  for (const auto& [shard_id, shard] : map_.get_shards()) {
    const bool is_own_shard = shard_id == environment_.shard_id;
    if ((is_own_shard ? shard_scope_end_ : cluster_scope_end_) <= environment_.now) {
      continue;
    }
    for (const NodeRecord& node : shard.nodes) {
      if (node.id == environment_.node_id) {
        continue;
      }
      const Endpoint endpoint = node.address.get_peer_endpoint();
      peers_.insert(old_peers.extract(endpoint));
      const auto [position, is_new] = peers_.try_emplace(endpoint);
      Peer& peer = position->second;
      peer.shard_id = shard_id;
      if (is_new) {
        // The recipient may remember the offset of an earlier entry for this endpoint.
        peer.sent_offset = peer.acknowledged_offset = max_sent_offset_;
        discard_filter(peer);
        request_filter(endpoint, peer);
      }
      if (is_own_shard) {
        shard_peers_.push_back(&peer);
      }
    }
  }
}

void MessageForwarder::discard_filter(Peer& peer) {
  peer.filter.reset();
  peer.filter_id = {.lease_number = ++lease_count_};
  peer.backlog_index = get_backlog_end();
}

// This process was paused, and the peer may have ended its updates.
void MessageForwarder::expire_lease_if_due(Peer& peer) {
  if (peer.filter && environment_.now - peer.request_time > kPubSubLease - kPubSubRenewalInterval) {
    discard_filter(peer);
  }
}

void MessageForwarder::request_filter(const Endpoint& endpoint, Peer& peer) {
  sender_.send_message(endpoint, peer.filter_id);
  if (peer.get_queued_bytes() > 0) {
    // The last batch or its acknowledgement may be lost.
    sender_.send_message(endpoint, MessageBatch{peer.sent_offset});
  }
  peer.request_time = environment_.now;
  peer.filter ? peer.backoff.clear_failures() : peer.backoff.record_failure(environment_.now);
  next_wakeup_ = std::min(next_wakeup_, get_request_deadline(peer));
}

MonotonicTime MessageForwarder::get_request_deadline(const Peer& peer) const {
  return peer.filter ? peer.request_time + kPubSubRenewalInterval
                     : std::max(peer.backoff.get_retry_time(), environment_.now);
}

bool MessageForwarder::may_reach_own_shard(const PublishedMessage& message) const {
  return std::ranges::any_of(shard_peers_, [&](const Peer* peer) {
    return !peer->filter || peer->filter->may_match(message);
  });
}

void MessageForwarder::forward_messages(std::string_view effects, const MessageOrigin& origin,
                                        bool includes_own_shard) {
  const uint64_t digest = compute_dependency_digest(get_dependency_effect(effects));
  bool has_unknown_filter = false;
  for (auto& [endpoint, peer] : peers_) {
    if (includes_own_shard || peer.shard_id != environment_.shard_id) {
      has_unknown_filter |= !peer.filter;
      send_matching_messages(endpoint, peer, effects, digest, origin);
    }
  }
  update_congestion();
  if (has_unknown_filter) {
    backlog_.push_back(
        {std::string(effects), digest, origin, includes_own_shard, environment_.now});
    backlog_bytes_ += sizeof(BacklogBatch) + effects.size();
    trim_backlog();
  }
}

void MessageForwarder::send_matching_messages(const Endpoint& endpoint, Peer& peer,
                                              std::string_view effects, uint64_t dependency_digest,
                                              const MessageOrigin& origin) {
  if (!peer.filter || peer.filter->is_empty()) {
    return;
  }
  const ChannelFilter& filter = *peer.filter;
  const bool is_own_shard = peer.shard_id == environment_.shard_id;
  ByteBuffer matches;
  if (dependency_digest != peer.dependency_digest) {
    matches.append(get_dependency_effect(effects));
  }
  uint64_t message_count = 0;
  visit_notifications(effects, [&](const Effect& effect, std::string_view encoded) {
    const PublishedMessage message = get_effect_message(effect);
    if ((is_own_shard || !message.is_sharded) && filter.may_match(message)) {
      matches.append(encoded);
      ++message_count;
    }
  });
  if (message_count == 0) {
    return;
  }
  // A peer without a queue always gets small batches, whatever the other peers do.
  const uint64_t queued_bytes = peer.get_queued_bytes();
  if ((queued_bytes > kCongestionBytes && queued_bytes + matches.size() > kMaxPeerBytes) ||
      (queued_bytes + matches.size() > kAcknowledgementBytes &&
       total_queued_bytes_ + matches.size() > kMaxTotalBytes)) {
    statistics_.dropped_message_count += message_count;
    return;
  }
  if (const auto& ids = map_.get_removed_shard_ids();
      std::exchange(peer.removed_shard_count, ids.size()) != ids.size()) {
    sender_.send_message(endpoint, RemovedShards{{ids.begin(), ids.end()}});
  }
  if (queued_bytes == 0) {
    peer.progress_time = environment_.now;
  }
  peer.sent_offset += matches.size();
  max_sent_offset_ = std::max(max_sent_offset_, peer.sent_offset);
  total_queued_bytes_ += peer.get_queued_bytes() - queued_bytes;
  statistics_.forwarded_message_count += message_count;
  sender_.send_message(endpoint, MessageBatch{peer.sent_offset, origin, matches.get_view()});
}

void MessageForwarder::update_congestion() {
  total_queued_bytes_ = 0;
  congestion_end_ = MonotonicTime::min();
  for (const auto& [endpoint, peer] : peers_) {
    total_queued_bytes_ += peer.get_queued_bytes();
    if (peer.get_queued_bytes() > kCongestionBytes) {
      congestion_end_ = std::max(congestion_end_, peer.progress_time + kProgressTimeout);
    }
  }
}

void MessageForwarder::trim_backlog() {
  while (!backlog_.empty() && ((backlog_bytes_ > kMaxPeerBytes && backlog_.size() > 1) ||
                               backlog_.front().time + kBacklogTimeout <= environment_.now)) {
    backlog_bytes_ -= sizeof(BacklogBatch) + backlog_.front().effects.size();
    backlog_.pop_front();
    ++backlog_begin_;
  }
}

void MessageForwarder::handle_update(const Endpoint& endpoint, uint64_t run_id,
                                     const FilterUpdate& update) {
  const auto position = peers_.find(endpoint);
  if (position == peers_.end()) {
    return;
  }
  Peer& peer = position->second;
  expire_lease_if_due(peer);
  if (update.lease_number != peer.filter_id.lease_number) {
    return;
  }
  const uint64_t first_missed_index =
      peer.filter ? get_backlog_end() : std::max(peer.backlog_index, backlog_begin_);
  if (run_id != peer.filter_id.run_id || update.version > peer.filter_id.version) {
    peer.filter = update.filter;
    peer.dependency_digest = 0;
    peer.removed_shard_count = 0;
    peer.filter_id = {run_id, update.version, update.lease_number};
  }
  request_filter(endpoint, peer);
  for (uint64_t index = first_missed_index; index < get_backlog_end(); ++index) {
    const BacklogBatch& batch = backlog_[index - backlog_begin_];
    if (batch.includes_own_shard || peer.shard_id != environment_.shard_id) {
      send_matching_messages(endpoint, peer, batch.effects, batch.dependency_digest, batch.origin);
    }
  }
}

void MessageForwarder::handle_acknowledgement(const Endpoint& endpoint,
                                              const BatchAcknowledgement& acknowledgement) {
  const auto position = peers_.find(endpoint);
  if (position == peers_.end() || acknowledgement.run_id != sender_.get_run_id()) {
    return;
  }
  Peer& peer = position->second;
  peer.acknowledged_offset =
      std::clamp(acknowledgement.end_offset, peer.acknowledged_offset, peer.sent_offset);
  peer.progress_time = environment_.now;
  if (is_congested()) {
    update_congestion();
  }
}

void MessageForwarder::handle_receipt(const Endpoint& endpoint, uint64_t run_id,
                                      const DependencyReceipt& receipt) {
  const auto position = peers_.find(endpoint);
  if (position != peers_.end() && position->second.filter_id.run_id == run_id &&
      receipt.shard_id == environment_.shard_id) {
    position->second.dependency_digest = receipt.digest;
  }
}

void MessageForwarder::handle_disconnect(const Endpoint& endpoint) {
  if (const auto position = peers_.find(endpoint); position != peers_.end()) {
    Peer& peer = position->second;
    discard_filter(peer);
    peer.acknowledged_offset = peer.sent_offset;
    next_wakeup_ = std::min(next_wakeup_, get_request_deadline(peer));
    update_congestion();
  }
}

void MessageForwarder::run_timers() {
  const MonotonicTime now = environment_.now;
  if (now < next_wakeup_) {
    return;
  }
  if (shard_scope_end_ <= now ||
      (cluster_scope_end_ <= now && peers_.size() > shard_peers_.size())) {
    update_peers();
  }
  trim_backlog();
  next_wakeup_ = MonotonicTime::max();
  for (auto& [endpoint, peer] : peers_) {
    expire_lease_if_due(peer);
    if (get_request_deadline(peer) <= now) {
      request_filter(endpoint, peer);
    }
    next_wakeup_ = std::min(next_wakeup_, get_request_deadline(peer));
  }
}

}  // namespace slotkv

#include "node/member_prober.h"

#include <algorithm>

#include "replication/clock_witnesses.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kProbeInterval = 1s;
// After a missing reply or a disagreement, so that the problem begins and ends promptly.
constexpr Duration kSuspicionProbeInterval = 200ms;
constexpr Duration kMaxSilence = 5s;
// The margin covers the variation of the round trip, which hides part of an offset.
constexpr Duration kMaxWallOffset = kMaxWallDisagreement - 10ms;
// A process that is descheduled after it has read its clock causes one wrong sample.
constexpr int kMinDisagreementCount = 3;

}  // namespace

void MemberProber::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  peers_.send_message(
      recipient, PeerChannel::kGossip,
      encode_value(GossipMessage{node_.cluster_map.get_cluster_id(), std::move(body)},
                   kMemberProbesFeature.min_version));
}

// The cluster map already reports the members that are down.
void MemberProber::update_peers() {
  const std::vector<Peer> old_peers = std::exchange(probed_peers_, {});
  const ShardRecord* shard = node_.cluster_map.find_shard_of_node(node_.log.get_node_id());
  if (shard == nullptr || !is_serving_state(node_.serving_state) ||
      !kMemberProbesFeature.is_enabled(node_.log.get_format_version())) {
    return;
  }
  for (const NodeRecord& member : shard->nodes) {
    if (member.id != node_.log.get_node_id() && member.is_voter && member.is_up()) {
      const auto old_peer = std::ranges::find(old_peers, member.id, &Peer::id);
      probed_peers_.push_back(old_peer != old_peers.end() && old_peer->address == member.address
                                  ? *old_peer
                                  : Peer{member.id, member.address});
    }
  }
}

void MemberProber::run_timers() {
  const MonotonicTime now = node_.now.monotonic;
  if (now - kSuspicionProbeInterval < probe_time_) [[likely]] {
    return;
  }
  const bool is_urgent = is_suspected_ || probed_peers_.empty() ||
                         std::ranges::any_of(probed_peers_, [](const Peer& peer) {
                           return peer.disagreement_count > 0 || peer.silence > kProbeInterval;
                         });
  const Duration interval = is_urgent ? kSuspicionProbeInterval : kProbeInterval;
  if (now - interval < probe_time_) {
    return;
  }
  probe_time_ = now;
  is_suspected_ = false;
  update_peers();
  for (Peer& peer : probed_peers_) {
    peer.silence += interval;
    send_body(peer.address.get_peer_endpoint(),
              GossipMessage::MemberProbe{peer.id, node_.now.wall, peer.disagreement_count > 0});
  }
}

void MemberProber::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* probe = std::get_if<GossipMessage::MemberProbe>(&body);
      probe != nullptr && probe->recipient_id == node_.log.get_node_id()) {
    is_suspected_ |= probe->is_clock_suspected;
    send_body(sender, GossipMessage::MemberProbeReply{*probe, node_.now.wall,
                                                      is_clock_outlier(/*sample_count=*/1)});
  } else if (const auto* reply = std::get_if<GossipMessage::MemberProbeReply>(&body)) {
    handle_reply(*reply);
  }
}

// A correct clock was read between the probe and the reply, so no delay looks like an offset.
void MemberProber::handle_reply(const GossipMessage::MemberProbeReply& reply) {
  const auto peer = std::ranges::find(probed_peers_, reply.probe.recipient_id, &Peer::id);
  if (peer == probed_peers_.end()) {
    return;
  }
  const auto [earliest_time, latest_time] = std::minmax(reply.probe.wall_time, node_.now.wall);
  peer->silence = {};
  peer->wall_offset = reply.wall_time - std::clamp(reply.wall_time, earliest_time, latest_time);
  peer->disagreement_count = std::chrono::abs(peer->wall_offset) > kMaxWallOffset
                                 ? std::min(peer->disagreement_count + 1, kMinDisagreementCount)
                                 : 0;
  peer->is_clock_outlier = reply.is_clock_outlier;
}

bool MemberProber::is_clock_outlier(int sample_count) const {
  return probed_peers_.size() > 1 && std::ranges::all_of(probed_peers_, [&](const Peer& peer) {
           return peer.disagreement_count >= sample_count;
         });
}

// Only the member with the wrong clock reports it, unless the third voter agrees with both.
void MemberProber::collect_clock_problems(std::vector<HealthProblem>& problems) const {
  const NodeId local_id = node_.log.get_node_id();
  const bool is_outlier = is_clock_outlier(kMinDisagreementCount);
  for (const Peer& peer : probed_peers_) {
    if (is_outlier ||
        (peer.disagreement_count == kMinDisagreementCount && !peer.is_clock_outlier)) {
      problems.push_back(
          {HealthProblemKind::kClock,
           format_text("the wall clock is {} ms {} that of member {}; two members stop serving "
                       "at a difference of {} ms",
                       std::chrono::abs(peer.wall_offset) / 1ms,
                       peer.wall_offset < 0ms ? "ahead of" : "behind",
                       format_endpoint(peer.address.get_client_endpoint()),
                       kMaxWallDisagreement / 1ms),
           is_outlier ? std::vector{local_id} : std::vector{local_id, peer.id}});
      return;
    }
  }
}

void MemberProber::collect_problems(std::vector<HealthProblem>& problems) const {
  if (!node_.log.get_clock_health().is_wall_faulty) {
    collect_clock_problems(problems);
  }
  for (const Peer& peer : probed_peers_) {
    if (peer.silence > kMaxSilence) {
      problems.push_back(
          {HealthProblemKind::kLink,
           format_text("member {} is up, but its peer port {} has not answered this node for {} s",
                       format_endpoint(peer.address.get_client_endpoint()), peer.address.peer_port,
                       peer.silence / 1s),
           {node_.log.get_node_id(), peer.id}});
    }
  }
}

}  // namespace slotkv

#include "node/host_prober.h"

#include "topology/gossip_messages.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kAnswerLifetime = 5s;

}  // namespace

void HostProber::send_probes(const ShardRecord& own_shard, MonotonicTime now) {
  if (!is_probing(now)) {
    first_probe_time_ = now;
    answer_times_.clear();
  }
  last_probe_time_ = now;
  // An answer is renewed before it expires.
  const HostNames answering_hosts = list_answering_hosts(own_shard, now + kAnswerLifetime / 2);
  std::map<std::string, std::vector<Endpoint>> endpoints_by_host;
  for (const NodeRecord& node : map_.list_members()) {
    if (!node.is_down && !answering_hosts.contains(node.get_host())) {
      endpoints_by_host[node.get_host()].push_back(node.address.get_peer_endpoint());
    }
  }
  // A node of any version answers a digest that differs from its own.
  const std::string message = encode_value(GossipMessage{
      map_.get_cluster_id(), GossipMessage::RootDigest{~map_.get_digest().get_root()}});
  for (const auto& [host, endpoints] : endpoints_by_host) {
    peers_.send_message(endpoints[round_count_ % endpoints.size()], PeerChannel::kGossip, message);
  }
  ++round_count_;
}

void HostProber::handle_answer(const Endpoint& sender, MonotonicTime now) {
  if (is_probing(now)) {
    answer_times_[sender] = now;
  }
}

bool HostProber::is_probing(MonotonicTime now) const {
  return last_probe_time_ && now - *last_probe_time_ < 2 * kAnswerLifetime;
}

bool HostProber::is_complete(MonotonicTime now) const {
  return now - first_probe_time_ >= kAnswerTimeout;
}

HostNames HostProber::list_answering_hosts(const ShardRecord& own_shard, MonotonicTime now) const {
  HostNames hosts;
  for (const auto& [id, shard] : map_.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      const auto answer = answer_times_.find(node.address.get_peer_endpoint());
      if ((id == own_shard.id && !node.is_down) ||
          (answer != answer_times_.end() && now - answer->second < kAnswerLifetime)) {
        hosts.insert(node.get_host());
      }
    }
  }
  return hosts;
}

}  // namespace slotkv

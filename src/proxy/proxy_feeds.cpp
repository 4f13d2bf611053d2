#include "proxy/proxy_feeds.h"

#include "pubsub/peer_messages.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// An open circuit keeps the link to a node that has left the map.
constexpr Duration kIdleCircuitTimeout = 15s;

}  // namespace

void ProxyFeeds::update_feeds() {
  dispatcher_.begin_slice();
  consumer_.update_feeds();
  const uint64_t change_count = proxy_.client_statistics.pubsub.delivered_message_count +
                                proxy_.clients.get_subscriptions().get_version();
  if (std::exchange(change_count_, change_count) != change_count ||
      consumption_.contains(ExpiryConsumption::kBehind)) {
    consumption_ = dispatcher_.measure_expiry_consumption();
    consumer_.set_consumption(consumption_);
  }
  if (!consumer_.is_active()) {
    circuits_.clear();
  } else if (proxy_.now >= cleanup_time_) {
    cleanup_time_ = proxy_.now + kIdleCircuitTimeout;
    std::erase_if(circuits_, [this](const auto& entry) {
      return proxy_.now >= entry.second.use_time + kIdleCircuitTimeout;
    });
  }
}

std::vector<FeedSource> ProxyFeeds::list_sources(bool /*needs_cluster_messages*/) const {
  std::vector<FeedSource> sources;
  for (const auto& [id, shard] : proxy_.routes.get_shards()) {
    if (proxy_.routes.is_complete() && !shard->record.nodes.empty()) {
      sources.push_back({id, FeedScope::kAllMessages,
                         list_feed_members(shard->record, &NodeAddress::get_client_endpoint)});
    }
  }
  return sources;
}

std::set<ShardId> ProxyFeeds::list_removed_shard_ids() const {
  std::set<ShardId> ids;
  for (const auto& [id, shard] : proxy_.routes.get_shards()) {
    if (shard->is_removed) {
      ids.insert(id);
    }
  }
  return ids;
}

bool ProxyFeeds::send_request(const Endpoint& member, const FeedRequest& request) {
  const auto entry = proxy_.links.get_links().find(member);
  if (entry == proxy_.links.get_links().end() || !entry->second.is_usable()) {
    return false;
  }
  NodeLink& link = entry->second;
  MemberCircuit& call = circuits_.try_emplace(member, *this, member).first->second;
  if (call.circuit == nullptr) {
    call.circuit = &link.open_circuit(call);
  }
  const size_t credential_count = std::max<size_t>(proxy_.settings.common.credentials.size(), 1);
  call.credential_index %= credential_count;
  for (size_t count = 0; count < credential_count && link.denies_reads(call.credential_index);
       ++count) {
    call.credential_index = (call.credential_index + 1) % credential_count;
  }
  call.shard_id = request.header.shard_id;
  call.use_time = proxy_.now;
  link.send_data(*call.circuit, {.user_index = static_cast<uint16_t>(call.credential_index)},
                 encode_command({"PUBSUB", "FEED", encode_value(request)}));
  return true;
}

void ProxyFeeds::MemberCircuit::handle_circuit_data(LinkCircuit& /*source*/, std::string_view bytes,
                                                    ReadPosition /*position*/) {
  use_time = feeds.proxy_.now;
  while (!bytes.empty()) {
    const size_t byte_count = scanner.scan_reply(bytes);
    reply.append(bytes.substr(0, byte_count));
    bytes.remove_prefix(byte_count);
    if (scanner.is_between_replies() && !handle_reply(std::exchange(reply, {}).get_view())) {
      ++credential_index;
      close_circuit();
      return handle_circuit_closed(/*is_clean=*/true);
    }
  }
}

bool ProxyFeeds::MemberCircuit::handle_reply(std::string_view encoded_reply) {
  if (auto response = decode_value<FeedResponse>(get_bulk_text(encoded_reply))) {
    feeds.consumer_.handle_response(*std::move(response));
    return true;
  }
  if (encoded_reply.starts_with("-ERR the channel filter")) {  // From release 0.3.
    feeds.consumer_.handle_outdated_shard(shard_id);
  }
  return false;
}

void ProxyFeeds::MemberCircuit::handle_circuit_closed(bool /*is_clean*/) {
  circuit = nullptr;
  scanner = {};
  reply = {};
  feeds.consumer_.handle_disconnect(endpoint);
}

void ProxyFeeds::MemberCircuit::close_circuit() {
  if (circuit != nullptr) {
    circuit->link.close_circuit(*circuit);
    circuit = nullptr;
  }
}

}  // namespace slotkv

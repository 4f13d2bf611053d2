#include "node/node_feeds.h"

#include "transfer/transfer_environment.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A replica that has not heard its primary for this long may lack committed entries.
constexpr Duration kMaxPrimarySilence = 1s;

}  // namespace

void NodeFeeds::handle_record_change(std::string_view name) {
  has_new_dependencies_ |= name == kDependencyRecordName || name == kWitnessRecordName;
}

bool NodeFeeds::update_feeds() {
  adopt_map_changes();
  const auto has_output_capacity = [this](ClientId id) {
    return !clients_.get_memory_limiter().has_output_pressure() &&
           clients_.get_connection(id).output_charge.get_bytes() < kKiB;
  };
  const FeedEnvironment environment{node_.now.monotonic,
                                    get_status(),
                                    node_.settings.clients.max_feed_history_bytes,
                                    node_.settings.keyspace_event_flags,
                                    node_.keyspace.get_transactions(),
                                    !node_.keyspace.get_open_effects().empty(),
                                    node_.settings.durability == Durability::kReplicated,
                                    has_output_capacity};
  const auto is_closed = [this](ClientId id) {
    const ClientConnection* connection = clients_.find_connection(id);
    return connection == nullptr || connection->is_closed || !connection->session.is_feed;
  };
  bool has_confirmed = false;
  do {
    node_.feeds.serve_requests(environment, std::bind_front(&NodeFeeds::send_response, this),
                               is_closed);
    has_local_request_ = false;
    count_started_subscriptions();
    has_confirmed |= consumer_.is_active() && consumer_.update_feeds();
  } while (has_local_request_);
  count_started_subscriptions();
  for (const ShardId shard_id : std::exchange(outdated_shard_ids_, {})) {
    consumer_.handle_outdated_shard(shard_id);
  }
  return has_confirmed;
}

// A subscription that was confirmed without a barrier receives its messages too, or is closed.
void NodeFeeds::count_started_subscriptions() {
  SubscriptionTable& subscriptions = clients_.get_subscriptions();
  subscriptions.set_started_time(
      std::max({subscriptions.get_started_time(), node_.feeds.get_local_started_time(),
                consumer_.get_confirmed_time()}));
}

void NodeFeeds::adopt_map_changes() {
  const ClusterMap& map = node_.cluster_map;
  const std::set<ShardId>& removed_ids = map.get_removed_shard_ids();
  if (std::exchange(map_version_, map.get_version()) != map.get_version()) {
    consumer_.handle_map_change();
    has_new_dependencies_ |=
        std::exchange(removed_shard_count_, removed_ids.size()) != removed_ids.size();
    has_new_dependencies_ |=
        std::exchange(shard_count_, map.get_shards().size()) != map.get_shards().size();
  }
  // A primary is not told of its own records, and stores the witness with the catalog.
  has_new_dependencies_ |=
      std::exchange(is_catalog_complete_, node_.is_catalog_complete) != node_.is_catalog_complete;
  if (std::exchange(has_new_dependencies_, false)) {
    FeedDependencies dependencies{read_dependencies(node_.keyspace.get_records()),
                                  {removed_ids.begin(), removed_ids.end()}};
    std::erase(dependencies.removed_shard_ids, node_.log.get_shard_id());
    std::ranges::copy(read_dependencies(node_.keyspace.get_records(), kWitnessRecordName),
                      std::back_inserter(dependencies.handoffs));
    for (const auto& [id, shard] : map.get_shards()) {
      if (id != node_.log.get_shard_id()) {
        dependencies.handoffs.push_back({.source_id = id});
      }
    }
    node_.feeds.set_dependencies(std::move(dependencies));
  }
}

FeedStatus NodeFeeds::get_status() const {
  const ReplicatedLog& log = node_.log;
  const ServingRole role = log.get_serving_role();
  // Nodes that a forced recovery has discarded can form a quorum, and commit expiries, after a
  // restart.
  if (node_.is_membership_check_pending || role == ServingRole::kUnconfigured) {
    return FeedStatus::kUnavailable;
  }
  if (node_.cluster_map.is_shard_removed(log.get_shard_id()) &&
      node_.keyspace.get_records().contains(kRetiredRecordName)) {
    return FeedStatus::kEnded;
  }
  if (node_.serving_state == ServingState::kRemoved ||
      (role != ServingRole::kPrimary && log.get_primary_silence() >= kMaxPrimarySilence)) {
    return FeedStatus::kUnavailable;
  }
  if (kCommittedFeedFeature.is_enabled(log.get_format_version())) {
    return FeedStatus::kOk;
  }
  return role == ServingRole::kPrimary ? FeedStatus::kNotUpgraded : FeedStatus::kUnavailable;
}

std::vector<FeedSource> NodeFeeds::list_sources(bool needs_cluster_messages) const {
  const ShardId own_id = node_.log.get_shard_id();
  std::vector<FeedSource> sources{{own_id, FeedScope::kAllMessages, {Endpoint{}}}};
  for (const auto& [id, shard] : node_.cluster_map.get_shards()) {
    if (id != own_id && needs_cluster_messages) {
      sources.push_back({id, FeedScope::kClusterMessages,
                         list_feed_members(shard, &NodeAddress::get_peer_endpoint)});
    } else if (id == own_id && shard.primary_id != node_.log.get_node_id()) {
      sources.push_back(
          {id, FeedScope::kRegistration, {shard.get_primary().address.get_peer_endpoint()}});
    }
  }
  return sources;
}

bool NodeFeeds::send_request(const Endpoint& member, const FeedRequest& request) {
  if (member == Endpoint{}) {
    node_.feeds.handle_request({}, request, node_.now.monotonic);
    has_local_request_ = true;
    return true;
  }
  // The message also renews the link, whose version may be outdated.
  sender_.send_message(member, request);
  const std::optional<FormatVersion> version = node_.peers.find_peer_version(member);
  if (version && !kCommittedFeedFeature.is_enabled(*version)) {
    outdated_shard_ids_.push_back(request.header.shard_id);
  }
  return true;
}

void NodeFeeds::send_response(const ConsumerAddress& address, FeedResponse response) {
  if (address.client_id) {
    ByteBuffer reply;
    ReplyWriter(reply, RespVersion::kResp2).write_bulk_string(encode_value(response));
    dispatcher_.write_push(clients_.get_connection(address.client_id), reply.get_view());
  } else if (address.peer != Endpoint{}) {
    sender_.send_message(address.peer, std::move(response));
  } else {
    consumer_.handle_response(std::move(response));
  }
}

}  // namespace slotkv

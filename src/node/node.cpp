#include "node/node.h"

#include <algorithm>

#include "node/shard_replica.h"

namespace slotkv {

Node::Node(NodeSettings settings, const NodeIo& io, ClockReading now, uint64_t random_seed) {
  Random random(random_seed);
  const RandomSeeds seeds{random(), random(), random(), random(), random(), random()};
  shared_ = std::make_unique<SharedServices>(io, seeds.gossip);
  replica_ = std::make_unique<ShardReplica>(std::move(settings), *shared_, now, seeds);
}

Node::~Node() = default;

StoredStateLoader& Node::get_loader() { return replica_->get_log(); }

const NodeServices& Node::get_services() const { return replica_->get_services(); }

ClientReceiver& Node::get_client_receiver() { return *replica_; }

void Node::set_time(ClockReading now) { replica_->set_time(now); }

void Node::set_log_time(ClockReading now) { replica_->set_log_time(now); }

void Node::request_control_phases() { replica_->request_control_phases(); }

void Node::set_timeout_extension(Duration extension) {
  replica_->get_log().set_timeout_extension(extension);
}

void Node::set_loop_delays(const LoopDelays& delays) {
  replica_->get_log().set_loop_delays(delays);
}

void Node::set_transfer_scheduler(TransferScheduler& scheduler) {
  shared_->transfer_scheduler = &scheduler;
}

void Node::join_gossip_group(std::shared_ptr<GossipGroup> group) {
  shared_->gossip.join_group(std::move(group));
}

void Node::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                               std::string_view message) {
  if (channel != PeerChannel::kGossip) {
    replica_->handle_peer_message(sender, channel, message);
  } else if (const std::optional<GossipMessage> decoded =
                 shared_->gossip.handle_message(sender, message, get_services().now.monotonic)) {
    replica_->request_control_phases();
    replica_->get_manager().handle_gossip(sender, decoded->body);
  }
}

void Node::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  replica_->handle_peer_progress(sender, channel);
}

void Node::handle_peer_busy(const Endpoint& sender) {
  replica_->get_log().handle_peer_busy(sender);
}

void Node::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  replica_->handle_peer_disconnect(peer, channel);
}

void Node::handle_disk_completion(const DiskCompletion& completion) {
  replica_->handle_disk_completion(completion);
}

void Node::run_batch(bool is_paced) {
  replica_->run_batch(is_paced);
  shared_->gossip.flush_output(replica_->get_log().get_node_id(), get_services().now.monotonic);
}

CommitStepResult Node::run_commit_step() { return replica_->run_commit_step(); }

void Node::send_replies() { replica_->send_replies(); }

void Node::run_background_jobs() { replica_->run_background_jobs(); }

MonotonicTime Node::get_next_wakeup() const {
  return std::min(replica_->get_next_wakeup(), shared_->gossip.get_next_wakeup());
}

MonotonicTime Node::get_control_wakeup() const { return replica_->get_control_wakeup(); }

MonotonicTime Node::get_oldest_held_time() const { return replica_->get_oldest_held_time(); }

Duration Node::get_gossip_time(MonotonicTime now) const {
  return shared_->gossip.get_clock().get_time(now);
}

void Node::replace_credentials(const NodeSettings& settings) {
  replica_->replace_credentials(settings);
}

void Node::begin_shutdown() {
  replica_->get_shutdown().begin_shutdown(get_services().now.monotonic);
}

bool Node::is_stopping() const { return replica_->get_shutdown().is_stopping(); }

bool Node::is_shutdown_complete() const { return replica_->get_shutdown().is_complete(); }

}  // namespace slotkv

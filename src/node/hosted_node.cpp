#include "node/hosted_node.h"

#include "commands/server_context.h"
#include "util/log.h"

namespace slotkv {

HostedNode::HostedNode(Node& node, LoopHost& host)
    : node_(node),
      host_(host),
      services_(node.get_services()),
      port_(services_.settings.address.client_port) {
  begin_input();  // The deadlines of the first connections need the time.
}

Node& HostedNode::modify_node() {
  has_urgent_input_ = true;
  node_.request_control_phases();
  return begin_input();
}

Node& HostedNode::begin_input() {
  has_input_ = has_client_time_ = true;
  node_.set_time(host_.read_clocks());
  return node_;
}

Node& HostedNode::begin_commit_input() {
  has_commit_input_ = true;
  node_.set_log_time(host_.read_clocks());
  return node_;
}

ClientReceiver& HostedNode::get_client_receiver() {
  has_input_ = true;
  if (!std::exchange(has_client_time_, true)) {
    node_.set_time(host_.read_clocks());
  }
  return node_.get_client_receiver();
}

void HostedNode::handle_disk_completion(const DiskCompletion& completion) {
  const LogScope scope(port_);
  (completion.lane == DiskLane::kLog ? begin_commit_input() : begin_input())
      .handle_disk_completion(completion);
}

void HostedNode::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                     std::string_view message) {
  const LogScope scope(port_);
  (channel == PeerChannel::kReplication ? begin_commit_input() : begin_input())
      .handle_peer_message(sender, channel, message);
  if (channel == PeerChannel::kReplication) {
    message_time_ = services_.now.monotonic;
  }
  has_urgent_input_ |= channel == PeerChannel::kSnapshot || channel == PeerChannel::kPubSub;
}

void HostedNode::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  const LogScope scope(port_);
  begin_input().handle_peer_progress(sender, channel);
}

void HostedNode::handle_peer_busy(const Endpoint& sender) {
  const LogScope scope(port_);
  begin_input().handle_peer_busy(sender);
}

void HostedNode::handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) {
  const LogScope scope(port_);
  modify_node().handle_peer_disconnect(peer, channel);
}

void HostedNode::handle_client_connected(ClientId id, std::string remote_address) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_connected(id, std::move(remote_address));
}

std::span<char> HostedNode::prepare_client_input(ClientId id) {
  const LogScope scope(port_);
  return get_client_receiver().prepare_client_input(id);
}

void HostedNode::commit_client_input(ClientId id, size_t byte_count) {
  const LogScope scope(port_);
  get_client_receiver().commit_client_input(id, byte_count);
}

void HostedNode::handle_client_input(ClientId id, std::string_view bytes) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_input(id, bytes);
}

void HostedNode::handle_client_writable(ClientId id) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_writable(id);
}

void HostedNode::handle_client_end_of_input(ClientId id) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_end_of_input(id);
}

void HostedNode::handle_client_hangup(ClientId id) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_hangup(id);
}

void HostedNode::handle_client_error(ClientId id) {
  const LogScope scope(port_);
  get_client_receiver().handle_client_error(id);
}

bool HostedNode::run_commit_step() {
  if (!std::exchange(has_commit_input_, false)) {
    return false;
  }
  const LogScope scope(port_);
  const CommitStepResult result = node_.run_commit_step();
  if (result == CommitStepResult::kIdle) {
    wakeup_time_ = std::min(wakeup_time_, node_.get_control_wakeup());
    return false;
  }
  has_input_ = true;
  has_urgent_input_ |= result == CommitStepResult::kNeedsBatch;
  oldest_held_time_ = node_.get_oldest_held_time();
  return result == CommitStepResult::kReleasedReplies;
}

void HostedNode::run_batch(const BatchOptions& options) {
  const LogScope scope(port_);
  node_.set_time(host_.read_clocks());
  node_.set_timeout_extension(options.timeout_extension);
  has_input_ = has_urgent_input_ = has_client_time_ = has_commit_input_ = has_deferred_batch_ =
      false;
  needs_background_jobs_ = true;
  batch_time_ = services_.now.monotonic;
  wakeup_time_ = MonotonicTime::max();  // Until the background jobs have run.
  node_.run_batch(options.is_paced);
  oldest_held_time_ = node_.get_oldest_held_time();
  is_primary_ = services_.serving_state == ServingState::kPrimary;
}

void HostedNode::send_replies() {
  const LogScope scope(port_);
  node_.send_replies();
}

bool HostedNode::defer_work(bool needs_batch) {
  has_deferred_batch_ |= needs_batch;
  return (has_deferred_batch_ || needs_background_jobs_) &&
         !std::exchange(has_deferred_work_, true);
}

void HostedNode::run_deferred_work(const BatchOptions& options) {
  if (has_deferred_batch_) {
    run_batch(options);
    send_replies();
  }
  const LogScope scope(port_);
  needs_background_jobs_ = has_deferred_work_ = false;
  node_.run_background_jobs();
  wakeup_time_ = node_.get_next_wakeup();
}

}  // namespace slotkv

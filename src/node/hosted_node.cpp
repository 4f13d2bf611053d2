#include "node/hosted_node.h"

#include "commands/server_context.h"
#include "util/log.h"

namespace slotkv {

HostedNode::HostedNode(Node& node, LoopHost& host)
    : node_(node),
      host_(host),
      services_(node.get_services()),
      port_(services_.settings.address.client_port) {}

Node& HostedNode::modify_node() {
  has_input_ = true;
  node_.set_time(host_.read_clocks());
  return node_;
}

ClientReceiver& HostedNode::get_client_receiver() {
  return (has_input_ ? node_ : modify_node()).get_client_receiver();
}

void HostedNode::handle_disk_completion(const DiskCompletion& completion) {
  const LogScope scope(port_);
  modify_node().handle_disk_completion(completion);
}

void HostedNode::handle_peer_message(const Endpoint& sender, PeerChannel channel,
                                     std::string_view message) {
  const LogScope scope(port_);
  modify_node().handle_peer_message(sender, channel, message);
}

void HostedNode::handle_peer_progress(const Endpoint& sender, PeerChannel channel) {
  const LogScope scope(port_);
  modify_node().handle_peer_progress(sender, channel);
}

void HostedNode::handle_peer_busy(const Endpoint& sender) {
  const LogScope scope(port_);
  modify_node().handle_peer_busy(sender);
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

void HostedNode::run_batch(Duration timeout_extension) {
  const LogScope scope(port_);
  node_.set_time(host_.read_clocks());
  node_.set_timeout_extension(timeout_extension);
  has_input_ = false;
  node_.run_batch();
}

void HostedNode::send_replies() {
  const LogScope scope(port_);
  node_.send_replies();
  wakeup_time_ = node_.get_next_wakeup();
}

}  // namespace slotkv

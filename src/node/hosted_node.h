#pragma once

#include "node/loop_host.h"
#include "node/node.h"
#include "util/peer_receiver.h"

namespace slotkv {

// A node as a member of an event loop. All of the node's input passes through this class, which
// gives the node the time, attributes its log lines, and records when it must run.
class HostedNode final : public PeerReceiver, public ClientReceiver {
 public:
  HostedNode(Node& node, LoopHost& host);

  const NodeServices& get_services() const { return services_; }
  const Node& get_node() const { return node_; }
  // For any other input than those below. The node runs in the present or next iteration.
  Node& modify_node();

  void handle_disk_completion(const DiskCompletion& completion);

  void handle_peer_message(const Endpoint& sender, PeerChannel channel,
                           std::string_view message) override;
  void handle_peer_progress(const Endpoint& sender, PeerChannel channel) override;
  void handle_peer_busy(const Endpoint& sender) override;
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel) override;

  void handle_client_connected(ClientId id, std::string remote_address) override;
  std::span<char> prepare_client_input(ClientId id) override;
  void commit_client_input(ClientId id, size_t byte_count) override;
  void handle_client_input(ClientId id, std::string_view bytes) override;
  void handle_client_writable(ClientId id) override;
  void handle_client_end_of_input(ClientId id) override;
  void handle_client_hangup(ClientId id) override;
  void handle_client_error(ClientId id) override;

  // For the event loop.

  MonotonicTime get_next_wakeup() const { return has_input_ ? MonotonicTime::min() : wakeup_time_; }
  void set_loop_delays(const LoopDelays& delays) { node_.set_loop_delays(delays); }
  void run_batch(Duration timeout_extension);
  // Must follow each run_batch before any input.
  void send_replies();

 private:
  ClientReceiver& get_client_receiver();

  Node& node_;
  LoopHost& host_;
  const NodeServices& services_;
  uint16_t port_;
  MonotonicTime wakeup_time_;
  bool has_input_ = true;  // Since the last batch.
};

}  // namespace slotkv

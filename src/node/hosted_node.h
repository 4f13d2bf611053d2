#pragma once

#include "node/loop_host.h"
#include "node/node.h"
#include "util/peer_receiver.h"

namespace slotkv {

struct BatchOptions {
  Duration timeout_extension{};
  bool is_paced = false;  // See Node::run_batch.
};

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

  // The time by which the node needs a batch.
  MonotonicTime get_next_wakeup() const {
    return has_input_ || has_commit_input_ ? MonotonicTime::min() : wakeup_time_;
  }
  // Whether its next batch must not wait for a tick.
  bool has_urgent_input() const { return has_urgent_input_; }
  // Whether the last batch has left work for the next one.
  bool has_remaining_work() const { return wakeup_time_ <= batch_time_; }
  // As of the last batch.
  bool is_primary() const { return is_primary_; }
  // When it may last have added entries: at a primary's batch, or at a message to a replica.
  MonotonicTime get_append_time() const { return is_primary_ ? batch_time_ : message_time_; }
  // See Node.
  MonotonicTime get_oldest_held_time() const { return oldest_held_time_; }

  // The node runs by the next tick.
  void schedule_batch() { begin_input(); }
  void set_loop_delays(const LoopDelays& delays) { node_.set_loop_delays(delays); }
  // See Node. Returns whether send_replies must follow.
  bool run_commit_step();
  void run_batch(const BatchOptions& options);
  void send_replies();
  // Adds a batch to the deferred work if `needs_batch`. Returns whether the node now has such work,
  // and had none at the last call. The background jobs of each batch are always deferred.
  bool defer_work(bool needs_batch);
  void run_deferred_work(const BatchOptions& options);

 private:
  // Returns the node for an input that needs a batch by the next tick.
  Node& begin_input();
  // The same for an input that needs a commit step, which decides about the batch.
  Node& begin_commit_input();
  ClientReceiver& get_client_receiver();

  Node& node_;
  LoopHost& host_;
  const NodeServices& services_;
  uint16_t port_;
  MonotonicTime wakeup_time_;
  MonotonicTime batch_time_;
  MonotonicTime message_time_;
  MonotonicTime oldest_held_time_ = MonotonicTime::max();
  bool is_primary_ = false;
  // These four are about the time since the last batch.
  bool has_input_ = true;
  bool has_urgent_input_ = true;
  bool has_client_time_ = false;
  bool has_commit_input_ = false;  // A commit step clears it too.
  bool needs_background_jobs_ = false;
  bool has_deferred_batch_ = false;
  bool has_deferred_work_ = false;
};

}  // namespace slotkv

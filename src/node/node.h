#pragma once

#include <memory>
#include <string_view>

#include "config/node_settings.h"
#include "node/commit_step.h"
#include "node/node_io.h"
#include "wal/stored_state.h"

namespace slotkv {

class GossipGroup;
class TransferScheduler;
struct LoopDelays;
struct NodeServices;
struct SharedServices;
class ShardReplica;

// Everything between a process's sockets and its disk: the SharedServices and one ShardReplica, to
// which it routes each input. Performs no I/O and reads no clock, so equal inputs and `random_seed`
// give equal outputs. Not thread-safe.
//
// After loading, each loop iteration calls set_time, the input functions, and run_batch.
class Node {
 public:
  Node(NodeSettings settings, const NodeIo& io, ClockReading now, uint64_t random_seed);
  ~Node();

  // Receives the data directory's contents before the first iteration.
  StoredStateLoader& get_loader();

  // May be repeated until run_batch. The process can be paused at any point, so read the clocks
  // after receiving a peer message, and again after receiving the batch's requests. A request could
  // otherwise run at a time before it was sent, and see a key that has expired.
  void set_time(ClockReading now);
  // Suffices for replication messages and log completions, and for a commit step after them.
  void set_log_time(ClockReading now);
  // See ReplicatedLog::set_timeout_extension.
  void set_timeout_extension(Duration extension);
  void set_loop_delays(const LoopDelays& delays);
  // `scheduler` must exist whenever the node runs.
  void set_transfer_scheduler(TransferScheduler& scheduler);
  // All members of `group` must run, and leave it, on one thread.
  void join_gossip_group(std::shared_ptr<GossipGroup> group);

  // Takes the events of the connections to the client port.
  ClientReceiver& get_client_receiver();

  // `sender` is the peer endpoint that the sending node announces.
  void handle_peer_message(const Endpoint& sender, PeerChannel channel, std::string_view message);
  // Part of a message has arrived.
  void handle_peer_progress(const Endpoint& sender, PeerChannel channel);
  // `sender` is in a long iteration and cannot send or answer messages meanwhile.
  void handle_peer_busy(const Endpoint& sender);
  void handle_peer_disconnect(const Endpoint& peer, PeerChannel channel);
  void handle_disk_completion(const DiskCompletion& completion);

  // Executes the requests that have arrived, and emits peer messages and disk requests.
  // While `is_paced`, another batch is cheap to schedule, so this one may postpone its control
  // phases.
  void run_batch(bool is_paced);
  // The small part of a batch that advances the commits in progress: it acknowledges entries and
  // releases replies, but runs no timer or request. A batch must follow soon, unless it returns
  // kIdle.
  CommitStepResult run_commit_step();
  // Sends the released replies and closes finished connections. Must follow run_batch and
  // kReleasedReplies before any input. The caller can first flush peer messages and log writes.
  void send_replies();
  // Follows one or more batches, when nothing urgent is left.
  void run_background_jobs();

  // The latest time for the next iteration if no input arrives.
  MonotonicTime get_next_wakeup() const;

  // The same, if only kIdle commit steps have run since the last call of get_next_wakeup.
  MonotonicTime get_control_wakeup() const;

  // The time of the oldest batch that awaits its commit, or the maximum.
  MonotonicTime get_oldest_held_time() const;

  Duration get_gossip_time(MonotonicTime now) const;

  // Adopts the users and the cluster secret of `settings`, and closes the connections of the users
  // that it removes or gives another role.
  void replace_credentials(const NodeSettings& settings);

  // The next batch runs them. Call it for any input other than a message, completion or request.
  void request_control_phases();

  // Starts an orderly stop: a primary transfers leadership, and held replies are resolved.
  void begin_shutdown();
  bool is_stopping() const;
  // Becomes true within a bounded time after begin_shutdown.
  bool is_shutdown_complete() const;

  // The node's state, for monitoring and tests.
  const NodeServices& get_services() const;

 private:
  std::unique_ptr<SharedServices> shared_;
  std::unique_ptr<ShardReplica> replica_;
};

}  // namespace slotkv

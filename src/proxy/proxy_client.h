#pragma once

#include "proxy/command_policy.h"
#include "proxy/node_broadcast.h"
#include "proxy/operation_runner.h"
#include "proxy/parsed_requests.h"
#include "proxy/pipeline_delay_estimator.h"

namespace slotkv {

// Interprets one client's requests: answers those about the connection, collects transactions, and
// passes the rest to its pipeline.
class ProxyClient {
 public:
  ProxyClient(ProxyServices& proxy, ClientConnection& connection)
      : proxy_(proxy), connection_(connection), pipeline_(proxy, connection) {}

  ClientConnection& get_connection() { return connection_; }
  RequestPipeline& get_pipeline() { return pipeline_; }

  // Returns false if requests remain that must wait for replies or for the client to read.
  // `requests` and `scratch` are working memory.
  bool run_requests(ParsedRequests& requests, ByteBuffer& scratch);
  // Zero unless a cluster-wide command is running.
  Duration get_operation_duration() const {
    return operation_ ? proxy_.now - operation_start_time_ : Duration{};
  }
  void restart_operation_timer() { operation_start_time_ = proxy_.now; }
  void reset_stall_timer() { stall_start_time_.reset(); }
  void end_input() { has_ended_input_ = true; }
  bool has_ended_input() const { return has_ended_input_; }

 private:
  // These return false if the request must be passed again later.
  bool run_next_request(ParsedRequests& requests, ReplyWriter& reply, bool& has_more_input);
  bool run_request(const Request& request, size_t request_bytes, ReplyWriter& reply);
  bool run_command(const Request& request, size_t request_bytes, ReplyWriter& reply);
  bool advance_operation(ReplyWriter& reply);
  bool await_key_counts(const Request& request);
  bool await_key_subscriptions(const Request& request);
  // Whether a client has subscribed to the name of a key of `request` at or after `time`.
  bool has_key_subscription_since(const Request& request, MonotonicTime time) const;
  bool follows_key_subscription(const Request& request) const;
  bool run_watch(const Request& request);
  bool run_blocking_command(const Request& request, size_t request_bytes);
  bool run_broadcast(const Request& request, ReplyWriter& reply);

  bool should_shed(const Request& request, size_t request_bytes);
  void store_cluster_setting(std::string_view name, std::string_view value);
  void run_local_command(const Request& request, ReplyWriter& reply);
  void reject_command(const Request& request, const Error& error, ReplyWriter& reply);
  void queue_command(const Request& request, size_t request_bytes, ReplyWriter& reply);
  void run_exec(size_t request_bytes, ReplyWriter& reply);
  void submit_channel_reads();
  // Returns whether one shard has both `route` and the earlier writes, and if so routes there.
  bool route_to_written_shard(RequestRoute& route) const;
  // Leaves MULTI, and makes the node forget the watched keys.
  void reset_transaction();

  std::unique_ptr<PendingRequest> create_request(const Request& request, size_t request_bytes);
  void add_command(const Request& request, PendingRequest& pending);
  // Returns the watch for the shard of `key`, which it adds if there is none.
  const std::shared_ptr<WatchState>& select_watch(const SlotKey& key);
  void attach_watch(PendingRequest& pending);
  void forward_request(std::unique_ptr<PendingRequest> pending, bool needs_primary = false);

  ProxyServices& proxy_;
  ClientConnection& connection_;
  uint64_t parse_offset_ = 0;  // Of the next request, counted like ClientConnection::input_offset.
  uint64_t finished_request_count_ = 0;    // Of those that it has answered or submitted.
  uint64_t key_count_round_ = 0;           // That the present INFO awaits, or zero.
  uint64_t subscription_wait_offset_ = 0;  // The input before it has awaited the subscriptions.
  bool has_ended_input_ = false;
  bool has_queued_wait_ = false;                 // The last transaction has WAIT or WAITAOF.
  std::map<Slot, std::string> queued_channels_;  // Of its SPUBLISH commands, one for each slot.
  std::unique_ptr<PendingRequest> transaction_;  // From MULTI on, unless it has failed.
  std::shared_ptr<WatchState> watch_;            // The first of a list.
  KeyHashes key_hashes_;                         // Of the last result of create_request.
  std::unique_ptr<OperationRunner> operation_;
  MonotonicTime operation_start_time_;
  std::optional<MonotonicTime> stall_start_time_;  // Since when its next request cannot start.
  std::unique_ptr<NodeBroadcast> broadcast_;
  PipelineDelayEstimator delay_estimator_;
  RequestPipeline pipeline_;
};

}  // namespace slotkv

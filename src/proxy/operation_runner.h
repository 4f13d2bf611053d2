#pragma once

#include "proxy/cluster_operation.h"

namespace slotkv {

// Passes the rounds of one ClusterOperation through a client's pipeline.
class OperationRunner {
 public:
  // While it is kQueued, it waits for other clients' operations or for output memory.
  enum class Progress : uint8_t { kQueued, kRunning, kFinished };

  OperationRunner(const Request& request, const Session& session, ProxyServices& proxy,
                  RequestPipeline& pipeline);
  OperationRunner(const OperationRunner&) = delete;
  OperationRunner& operator=(const OperationRunner&) = delete;
  ~OperationRunner();

  // The pipeline must be empty. It has written the reply once it is finished.
  Progress run_round(ReplyWriter& reply);

 private:
  Progress write_error(std::string_view message, ReplyWriter& reply) const;
  void submit_round(const ClusterOperation::Round& round);
  void leave_queue();

  ProxyServices& proxy_;
  RequestPipeline& pipeline_;
  const ClientId client_id_;
  std::unique_ptr<ClusterOperation> operation_;
  RequestRoute route_;
  // In ProxyServices::collecting_client_ids.
  std::optional<std::list<ClientId>::iterator> queue_position_;
  bool has_started_ = false;             // Since it has last entered that queue.
  bool has_round_with_effects_ = false;  // `replies_` are those of one.
  bool may_have_applied_ = false;
  std::optional<MonotonicTime> deadline_;  // For repetitions.
  size_t available_bytes_ = 0;             // For the replies of this round.
  std::vector<ShardReply> replies_;
};

}  // namespace slotkv

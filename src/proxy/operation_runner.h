#pragma once

#include "proxy/cluster_operation.h"

namespace slotkv {

// Passes the rounds of one ClusterOperation through a client's pipeline.
class OperationRunner {
 public:
  OperationRunner(const Request& request, const Session& session, ProxyServices& proxy,
                  RequestPipeline& pipeline);

  // The pipeline must be empty. Returns whether it has written the reply.
  bool run_round(ReplyWriter& reply);

 private:
  void submit_round(const ClusterOperation::Round& round);

  ProxyServices& proxy_;
  RequestPipeline& pipeline_;
  std::unique_ptr<ClusterOperation> operation_;
  RequestRoute route_;
  bool has_started_ = false;
  std::optional<MonotonicTime> deadline_;  // For repetitions.
  size_t available_bytes_ = 0;             // For the replies of this round.
  std::vector<ShardReply> replies_;
};

}  // namespace slotkv

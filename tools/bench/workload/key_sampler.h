#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "bench/workload/hold_model.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// Sends RANDOMKEY and SCAN, alone or inside a checkout, and checks the holds that they list.
class KeySampler {
 public:
  KeySampler(WorkloadContext& context, HoldModel& holds) : context_(context), holds_(holds) {}

  SampleKind draw_sample_kind();
  void prepare_sample(Operation& operation);

  // Returns the position of this worker's scan of the operation's shard.
  std::string& get_cursor(const Operation& operation);

  // Both do nothing for SampleKind::kNone.
  size_t encode_request(const Operation& operation, ByteBuffer& output);
  void check_response(const Operation& operation, const Response& response);

 private:
  void check_listed_key(const Operation& operation, const Response& response);

  WorkloadContext& context_;
  HoldModel& holds_;
  std::vector<std::string> cursors_;  // Indexed by ShardIndex.
};

}  // namespace slotkv::bench

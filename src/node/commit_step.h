#pragma once

#include <cstdint>

namespace slotkv {

// See Node::run_commit_step.
enum class CommitStepResult : uint8_t {
  kNoReplies,
  kReleasedReplies,
  kNeedsBatch,  // The step has done nothing, and the batch must not wait for a tick.
};

}  // namespace slotkv

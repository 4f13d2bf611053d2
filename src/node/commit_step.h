#pragma once

#include <cstdint>

namespace slotkv {

// See Node::run_commit_step.
enum class CommitStepResult : uint8_t {
  kIdle,  // The step has completed its input, and no batch has to follow.
  kNoReplies,
  kReleasedReplies,
  kNeedsBatch,  // The step has done nothing, and the batch must not wait for a tick.
};

}  // namespace slotkv

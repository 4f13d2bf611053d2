#pragma once

#include <cstdint>
#include <string_view>

namespace slotkv {

// What a proxy knows about the kDecide of one attempt. Only kAborted permits a kRelease.
enum class DecisionOutcome : uint8_t {
  kAborted,  // It was not sent, or it has changed nothing and never will.
  kCommitted,
  kUnknown,  // The participants keep their locks until the decider has answered them.
};

// Returns kUnknown for each `reply` that is not known to prove another outcome.
DecisionOutcome classify_decision_reply(std::string_view reply);

}  // namespace slotkv

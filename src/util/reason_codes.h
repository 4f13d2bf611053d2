#pragma once

// An error reply on which `slotkv` acts ends with " (reason=NAME)". The text before it is for
// people and may change, but a name never does.

#include <optional>
#include <string_view>

#include "util/result.h"

namespace slotkv {

struct ReasonCode {
  ErrorCode code;
  std::string_view suffix;
};

inline constexpr ReasonCode kLoadingReason{ErrorCode::kLoading, " (reason=loading)"};
inline constexpr ReasonCode kBackupBusyReason{ErrorCode::kBackupBusy, " (reason=backup-busy)"};

constexpr std::optional<ErrorCode> find_reason_code(std::string_view error_text) {
  for (const ReasonCode& reason : {kLoadingReason, kBackupBusyReason}) {
    if (error_text.ends_with(reason.suffix)) {
      return reason.code;
    }
  }
  return std::nullopt;
}

}  // namespace slotkv

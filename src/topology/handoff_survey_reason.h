#pragma once

#include <string_view>

namespace slotkv {

// The unavailable_reason during a HandoffSurvey. `slotkv` compares it, because such a shard still
// takes part in repairs.
inline constexpr std::string_view kHandoffSurveyReason =
    "waiting for a primary of every other shard after a forced recovery; if one cannot return, run "
    "`slotkv shard recover --skip-other-shards`";

}  // namespace slotkv

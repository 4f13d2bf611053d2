#pragma once

#include <string_view>

namespace slotkv {

// The values of unavailable_reason during a HandoffSurvey. `slotkv` compares them, because such a
// shard still takes part in repairs.
inline constexpr std::string_view kHandoffSurveyReason =
    "waiting for a primary of every other shard after a forced recovery; if one cannot return, run "
    "`slotkv shard recover --skip-other-shards`";
inline constexpr std::string_view kUnsettledSlotsReason =
    "only migrating slots and keyspace-wide commands wait after a forced recovery, until the "
    "target shard reports the migration's end, which needs two voters; if the target cannot "
    "return, run `slotkv shard recover --skip-other-shards`";

}  // namespace slotkv

#pragma once

#include <string_view>

namespace slotkv {

// A flush that deletes keys one by one sets and deletes this control record, so that a continuous
// backup can tell its effects from those of DEL.
inline constexpr std::string_view kPartialFlushRecordName = "flush";

}  // namespace slotkv

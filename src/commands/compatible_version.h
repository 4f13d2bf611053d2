#pragma once

#include <string_view>

namespace slotkv {

// What Valkey also reports, for clients and scripts that select features by version.
inline constexpr std::string_view kCompatibleRedisVersion = "7.2.4";
inline constexpr int kCompatibleRedisVersionNumber = 0x070204;

}  // namespace slotkv

#pragma once

#include <string>
#include <string_view>

namespace slotkv {

// Returns 32 bytes that take 16 MiB and tens of milliseconds to derive from `secret`, or nothing if
// that is empty. Whatever a client can observe depends on the cluster secret only through these, so
// testing a guess costs as much. The last result is cached.
std::string stretch_secret(std::string_view secret);

}  // namespace slotkv

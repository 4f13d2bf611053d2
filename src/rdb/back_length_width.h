#pragma once

#include <cstdint>

namespace slotkv {

// Each item of a listpack ends with its size, the *back length*. For the sizes 2^14 - 1 and
// 2^21 - 1, no byte sequence is valid for all servers, and a server aborts if it reads the wrong
// one.
enum class BackLengthWidth : uint8_t {
  kStandard,  // Those sizes have a leading zero byte.
  kCompact,   // They do not. Only a few releases require this: see docs/operating/backup.md.
};

}  // namespace slotkv

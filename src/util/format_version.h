#pragma once

#include <cstdint>

namespace slotkv {

// The generation of all disk and peer formats. A program reads every version up to its own.
// docs/internals/formats.md describes how nodes and shards agree on the one that they write.
using FormatVersion = uint8_t;

inline constexpr FormatVersion kFormatVersion1 = 1;
inline constexpr FormatVersion kFormatVersion2 = 2;
inline constexpr FormatVersion kFormatVersion3 = 3;
inline constexpr FormatVersion kFormatVersion4 = 4;
inline constexpr FormatVersion kFormatVersion5 = 5;
inline constexpr FormatVersion kLatestFormatVersion = kFormatVersion5;
// The program links to no older peer, and a primary raises its shard to at least this version
// before it serves. Only stored data can be older.
inline constexpr FormatVersion kMinPeerFormatVersion = kFormatVersion3;

}  // namespace slotkv

#pragma once

// Constants of RDB, the snapshot format of Redis and Valkey.

#include <cstdint>
#include <functional>
#include <string_view>

#include "util/clock.h"

namespace slotkv {

// slotkv writes only plain encodings, so Redis 5.0 and every later server load its output.
// Field deadlines need kValkeyRdbVersion instead.
inline constexpr uint16_t kWrittenRdbVersion = 9;
inline constexpr uint16_t kFunctionRdbVersion = 10;  // For function libraries, from Redis 7.0.
inline constexpr uint16_t kStreamRdbVersion = 11;    // For streams. Redis 7.2 and Valkey load it.
inline constexpr uint16_t kMinRdbVersion = 1;
inline constexpr uint16_t kMinChecksummedRdbVersion = 5;
inline constexpr uint16_t kMaxRedisRdbVersion = 17;  // Redis 8.12.
// Valkey 9.0 and 9.1. The forks share the versions through 11.
inline constexpr uint16_t kValkeyRdbVersion = 80;
inline constexpr uint16_t kMaxValkeyRdbVersion = 81;  // Valkey 9.2.

constexpr bool is_valkey_rdb_version(uint16_t version) {
  return version >= kValkeyRdbVersion && version <= kMaxValkeyRdbVersion;
}

constexpr bool is_known_rdb_version(uint16_t version) {
  return (version >= kMinRdbVersion && version <= kMaxRedisRdbVersion) ||
         is_valkey_rdb_version(version);
}

// The first byte of a record: the encoding of a key's value, or an opcode.
enum class RdbTag : uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kSortedSetWithTextScores = 3,
  kHash = 4,
  kSortedSet = 5,
  kModule = 7,
  kHashZipmap = 9,
  kListZiplist = 10,
  kSetIntset = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream1 = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStream2 = 19,
  kSetListpack = 20,
  kStream3 = 21,
  kValkeyExpiringHash = 22,  // Release candidates of Redis 7.4 used 22 for another layout.
  kValkeyPathHash = 23,
  kRedisExpiringHash = 24,
  kRedisExpiringHashListpack = 25,
  kStream4 = 26,
  kStream5 = 27,
  kArray = 28,
  kTemplateHashListpack = 29,
  kTemplateReferenceListpack = 30,
  kTemplateHash = 31,
  kTemplateReference = 32,
  kRoaringBitmap = 33,
  kExpiringSetListpack = 34,
  kExpiringSet = 35,

  kNoEviction = 241,
  kHashTemplateOrCommand = 242,    // The first in Redis, the second in Valkey.
  kKeyMetadataOrSlotImport = 243,  // The first in Redis, the second in Valkey.
  kSlotInfo = 244,
  kFunctionLibrary = 245,
  kModuleData = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kAuxiliaryField = 250,
  kTableSizes = 251,
  kDeadlineMilliseconds = 252,
  kDeadlineSeconds = 253,
  kSelectDatabase = 254,
  kEndOfFile = 255,
};

// The first byte of a length. Below kRdbLength14Bits it is the length itself.
inline constexpr uint8_t kRdbLength14Bits = 0x40;
inline constexpr uint8_t kRdbLength32Bits = 0x80;
inline constexpr uint8_t kRdbLength64Bits = 0x81;

// A whole string, or one element of a collection. No part exceeds kMaxValueBytes.
struct RdbElement {
  std::string_view text;         // The string, field name, member, list item or stream part.
  std::string_view field_value;  // In a hash.
  double score = 0;              // In a sorted set. Never NaN.
  UnixTime field_deadline = kNoDeadline;  // In a hash. After the epoch.
};

// The element's bytes are valid only during the call.
using RdbElementVisitor = std::function<void(const RdbElement&)>;

}  // namespace slotkv

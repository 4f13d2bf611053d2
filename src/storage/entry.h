#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "util/byte_size.h"
#include "util/clock.h"
#include "util/random.h"

namespace slotkv {

// Limits that callers of the storage primitives enforce.
inline constexpr size_t kMaxKeyBytes = 64 * kKiB - 1;
inline constexpr size_t kMaxValueBytes = 64 * kMiB;

enum class ValueType : uint8_t { kString, kHash };

struct HashField {
  std::string_view name;
  std::string_view value;
};

// Read access to a hash. Valid until the next mutation of the keyspace.
class HashView {
 public:
  size_t count_fields() const;
  std::optional<std::string_view> find_field(std::string_view name) const;
  void visit_fields(const std::function<void(HashField)>& visitor) const;
  // Visits about `count` fields and returns the next cursor, or zero at the end.
  uint64_t scan_fields(uint64_t cursor, size_t count,
                       const std::function<void(HashField)>& visitor) const;
  HashField sample_field(Random& random) const;
};

// A stored key with its value and deadline. Valid until the next mutation of the keyspace.
class Entry {
 public:
  std::string_view get_key() const;
  ValueType get_type() const;
  UnixTime get_deadline() const;  // kNoDeadline for a persistent key.
  size_t get_memory_bytes() const;

  // Each requires the matching type.
  std::string_view get_string() const;
  HashView get_hash() const;
};

}  // namespace slotkv

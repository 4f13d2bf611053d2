#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "commands/command_spec.h"
#include "util/check.h"
#include "util/text.h"

namespace slotkv {

// A case-insensitive hash table of top-level command names. A name of up to eight bytes is hashed
// and compared as one machine word.
class CommandNameIndex {
 public:
  struct alignas(64) Bucket {
    uint64_t packed_name = 0;
    uint64_t case_mask = 0;  // The case bit of each letter in `packed_name`.
    std::string_view name;   // Empty in an unused bucket.
    const CommandSpec* command = nullptr;
    std::span<const CommandSpec> subcommands;
  };

  // Returns the bucket of the non-empty, lower-case `name`, which must outlive the index.
  Bucket& find_or_insert(std::string_view name) {
    const uint64_t packed_name = pack_name(name);
    size_t index = get_first_index(packed_name);
    while (!buckets_[index].name.empty() && buckets_[index].name != name) {
      index = (index + 1) % kBucketCount;
    }
    if (buckets_[index].name.empty()) {
      ++name_count_;
      SLOTKV_CHECK(name_count_ <= kBucketCount / 2);
      buckets_[index] = {packed_name, packed_name ^ pack_name(to_upper_case(name)), name};
    }
    return buckets_[index];
  }

  const Bucket* find_name(std::string_view name) const {
    if (name.empty()) {
      return nullptr;
    }
    const uint64_t packed_name = pack_name(name);
    for (size_t index = get_first_index(packed_name);; index = (index + 1) % kBucketCount) {
      const Bucket& bucket = buckets_[index];
      if ((packed_name | bucket.case_mask) == bucket.packed_name &&
          name.size() == bucket.name.size() &&
          (name.size() <= sizeof(packed_name) || equals_ignoring_case(name, bucket.name))) {
        return &bucket;
      }
      if (bucket.name.empty()) {
        return nullptr;
      }
    }
  }

 private:
  static constexpr int kIndexBits = 9;
  static constexpr size_t kBucketCount = size_t{1} << kIndexBits;

  // Packs the first and last four bytes of the non-empty `name`, without reading past it.
  static uint64_t pack_name(std::string_view name) {
    if (name.size() < 4) {
      const auto get_byte = [name](size_t index) -> uint64_t {
        return static_cast<uint8_t>(name[index]);
      };
      return get_byte(0) | get_byte(name.size() / 2) << 8 | get_byte(name.size() - 1) << 16;
    }
    uint32_t head = 0;
    uint32_t tail = 0;
    std::memcpy(&head, name.data(), 4);
    std::memcpy(&tail, name.data() + name.size() - 4, 4);
    return uint64_t{tail} << 32 | head;
  }

  static size_t get_first_index(uint64_t packed_name) {
    return ((packed_name | 0x2020202020202020) * 0x9e3779b97f4a7c15) >> (64 - kIndexBits);
  }

  std::array<Bucket, kBucketCount> buckets_{};
  size_t name_count_ = 0;
};

}  // namespace slotkv

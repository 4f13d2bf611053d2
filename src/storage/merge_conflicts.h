#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv {

// The staged keys that a publication has dropped, because a served key of the same name won. Part
// of the disk format.
struct MergeConflicts {
  static constexpr size_t kMaxSampleCount = 10;
  static constexpr size_t kMaxSampleBytes = 256;

  uint64_t key_count = 0;
  std::vector<std::string> samples;  // Key names, truncated to kMaxSampleBytes.

  bool needs_samples() const { return samples.size() < kMaxSampleCount; }
  void add_sample(std::string_view key) {
    if (needs_samples()) {
      samples.emplace_back(key.substr(0, kMaxSampleBytes));
    }
  }
};

}  // namespace slotkv

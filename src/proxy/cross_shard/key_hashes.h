#pragma once

#include <array>
#include <span>

#include "commands/key_pattern.h"

namespace slotkv {

// The key hashes of a command or transaction, which save a second parse for the KeyOrder.
class KeyHashes {
 public:
  // False if there are too many keys, or if a command finds keys by a pattern.
  bool is_complete() const { return is_complete_; }
  std::span<const uint64_t> get_hashes() const { return {hashes_.data(), count_}; }

  void clear() {
    count_ = 0;
    is_complete_ = true;
  }
  void add_request(const Request& request) {
    is_complete_ &= count_ + request.keys.size() <= hashes_.size() && !has_key_pattern(request);
    for (size_t index = 0; is_complete_ && index < request.keys.size(); ++index) {
      hashes_[count_++] = request.keys[index].get_hash();
    }
  }

 private:
  std::array<uint64_t, 16> hashes_{};
  uint8_t count_ = 0;
  bool is_complete_ = true;
};

}  // namespace slotkv

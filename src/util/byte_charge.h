#pragma once

#include <cstddef>

namespace slotkv {

// One owner's share of a byte counter. Destruction returns the share, so the counter cannot leak.
class ByteCharge {
 public:
  ByteCharge() = default;
  ByteCharge(const ByteCharge&) = delete;
  ByteCharge& operator=(const ByteCharge&) = delete;
  ~ByteCharge() { release_bytes(bytes_); }

  size_t get_bytes() const { return bytes_; }

  // Every call must pass the same `total_bytes`, which must outlive this object.
  void set_bytes(size_t& total_bytes, size_t bytes) {
    total_bytes_ = &total_bytes;
    total_bytes += bytes - bytes_;
    bytes_ = bytes;
  }

  void release_bytes(size_t bytes) {
    if (bytes > 0) {
      set_bytes(*total_bytes_, bytes_ - bytes);
    }
  }

 private:
  size_t* total_bytes_ = nullptr;
  size_t bytes_ = 0;
};

}  // namespace slotkv

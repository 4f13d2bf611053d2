#pragma once

#include <memory>
#include <string_view>

namespace slotkv {

// Immutable bytes. Their producer may move or split them, so a holder gets the parts again for
// each use.
class ByteSnapshot {
 public:
  explicit ByteSnapshot(size_t size) : size_(size) {}
  virtual ~ByteSnapshot() = default;

  size_t size() const { return size_; }
  // Returns one or more bytes from `offset`, which must be less than the size.
  virtual std::string_view get_part(size_t offset) const = 0;

 private:
  size_t size_;
};

using SharedBytes = std::shared_ptr<const ByteSnapshot>;

}  // namespace slotkv

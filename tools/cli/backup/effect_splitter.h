#pragma once

#include "storage/effects/effect.h"
#include "util/byte_buffer.h"
#include "util/result.h"

namespace slotkv::cli {

// Splits a backup stream, whose chunks may end inside an effect, into whole effects.
class EffectSplitter {
 public:
  // Calls `visitor` with each effect that `bytes` complete, and with its encoding.
  template <typename Visitor>
  Status split_bytes(std::string_view bytes, const Visitor& visitor) {
    constexpr size_t kMaxEncodedEffectBytes = 2 * kMaxValueBytes + 2 * kMaxKeyBytes;
    buffer_.append(bytes);
    Effect effect;
    for (ByteReader reader(buffer_.get_view()); decode_effect(reader, effect);) {
      const size_t byte_count = buffer_.size() - reader.get_remaining().size();
      offset_ += byte_count;
      SLOTKV_RETURN_IF_ERROR(visitor(effect, buffer_.get_view().substr(0, byte_count)));
      buffer_.consume_front(byte_count);
    }
    if (buffer_.size() > kMaxEncodedEffectBytes) {
      return make_error("the effect at offset {} of the backup stream is malformed", offset_);
    }
    if (buffer_.empty() && buffer_.capacity() > 4 * bytes.size()) {
      buffer_ = {};
    }
    return {};
  }

 private:
  ByteBuffer buffer_;
  uint64_t offset_ = 0;
};

}  // namespace slotkv::cli

#pragma once

#include "util/byte_buffer.h"

namespace slotkv {

// Calls `consume(std::string_view&)` with `remainder` followed by `bytes`, keeps what that leaves
// in `remainder`, and returns its result. Whole messages are not copied.
template <typename Consumer>
auto consume_input(ByteBuffer& remainder, std::string_view bytes, Consumer consume) {
  const bool is_buffered = !remainder.empty();
  if (is_buffered) {
    remainder.append(bytes);
    bytes = remainder.get_view();
  }
  auto result = consume(bytes);
  is_buffered ? remainder.consume_front(remainder.size() - bytes.size()) : remainder.append(bytes);
  return result;
}

}  // namespace slotkv

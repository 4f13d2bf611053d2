#pragma once

// Arrays whose elements optionally come with a value, as with WITHVALUES and WITHSCORES. RESP3
// nests each pair in an array, and RESP2 flattens the pairs.

#include "protocol/reply_writer.h"

namespace slotkv {

inline void write_pair_array_header(size_t element_count, bool includes_values,
                                    ReplyWriter& reply) {
  reply.write_array_header(includes_values && !reply.is_resp3() ? 2 * element_count
                                                                : element_count);
}

// Starts one element. The caller writes its value if `includes_values`.
inline void write_pair_name(std::string_view name, bool includes_values, ReplyWriter& reply) {
  if (includes_values && reply.is_resp3()) {
    reply.write_array_header(2);
  }
  reply.write_bulk_string(name);
}

}  // namespace slotkv

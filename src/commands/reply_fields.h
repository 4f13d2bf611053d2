#pragma once

#include "protocol/reply_writer.h"

namespace slotkv {

// Each writes one name and value of a map reply.

inline void write_field(ReplyWriter& reply, std::string_view name, std::string_view value) {
  reply.write_bulk_string(name);
  reply.write_bulk_string(value);
}

inline void write_field(ReplyWriter& reply, std::string_view name, uint64_t value) {
  reply.write_bulk_string(name);
  reply.write_count(value);
}

inline void write_nonempty_field(ReplyWriter& reply, std::string_view name,
                                 std::string_view value) {
  if (!value.empty()) {
    write_field(reply, name, value);
  }
}

}  // namespace slotkv

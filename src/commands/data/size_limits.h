#pragma once

// Checks that refuse a command before it builds an oversized reply or intermediate result.

#include "commands/data/index_range.h"
#include "protocol/reply_writer.h"
#include "storage/key_reader.h"

namespace slotkv {

// `max_count` is normally KeyReader::get_max_element_count.
inline Status check_collected_count(size_t element_count, size_t max_count) {
  if (element_count > max_count) {
    return make_error("ERR the result exceeds the limit of {} elements (max-command-elements)",
                      max_count);
  }
  return {};
}

// What a reply contains for each element of a collection.
struct ElementEncoding {
  bool includes_name = true;
  bool includes_value = false;
  size_t min_overhead_bytes = ReplyWriter::kMinBulkFramingBytes;
};

// Both return whether the elements can fit in `reply`, and otherwise make it overflow. They read
// elements only if the value is large enough to exceed the limit, and only up to the limit.
//
// The first takes a value of any type, and the second a list or sorted set.
bool admit_value(KeyReader& reader, const Entry& entry, ElementEncoding encoding,
                 ReplyWriter& reply);
bool admit_range(const Entry& entry, IndexRange range, ElementEncoding encoding,
                 ReplyWriter& reply);

}  // namespace slotkv

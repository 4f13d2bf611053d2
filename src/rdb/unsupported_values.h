#pragma once

// RDB records have no size, so skipping data that slotkv cannot store requires parsing it.

#include "rdb/rdb_format.h"
#include "rdb/rdb_input.h"

namespace slotkv {

// Returns a noun phrase, such as "an array", for a `tag` without a ValueType. Returns an empty view
// if `tag` is not a known encoding.
std::string_view describe_unsupported_rdb_tag(RdbTag tag);

// `tag` must have a description.
void skip_unsupported_rdb_value(RdbInput& input, RdbTag tag);

// Skips the typed fields that a module has written, through their terminator.
void skip_rdb_module_fields(RdbInput& input);

}  // namespace slotkv

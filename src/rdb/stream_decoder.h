#pragma once

#include "rdb/rdb_format.h"
#include "rdb/rdb_input.h"

namespace slotkv {

// Consumes a stream of any encoding, and passes its parts (stream_parts.h) to `visitor`. Malformed
// data fails `input`. Returns false if it has omitted an entry or name that exceeds a limit. Holds
// one node, or the pending entries of one group, in memory.
[[nodiscard]] bool decode_rdb_stream(RdbInput& input, RdbTag tag, const RdbElementVisitor& visitor);

}  // namespace slotkv

#pragma once

#include "rdb/back_length_width.h"
#include "storage/streams/stream_view.h"

namespace slotkv {

// Appends `stream` in the encoding RdbTag::kStream3.
void append_rdb_stream(ByteBuffer& output, const StreamView& stream, BackLengthWidth width);

}  // namespace slotkv

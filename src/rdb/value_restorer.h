#pragma once

#include "storage/key_writer.h"
#include "util/format_version.h"

namespace slotkv {

// Creates `key`, which must not be live, from a DUMP `payload` that has a valid footer. An error
// starts with an error code, and the caller must then roll the changes back. A hash
// whose fields are all expired is not created.
Status restore_dump_payload(KeyWriter& writer, const SlotKey& key, std::string_view payload,
                            UnixTime deadline, FormatVersion format_version = kLatestFormatVersion);

// Whether restore_dump_payload would refuse the payload of `entry` for the size of its effects.
bool exceeds_restore_limit(const Entry& entry);

}  // namespace slotkv

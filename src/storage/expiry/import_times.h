#pragma once

#include <map>
#include <string>

#include "util/clock.h"
#include "util/slot_set.h"

namespace slotkv {

// A control record with the encoded ImportTimes, for the shard's later primaries.
inline constexpr std::string_view kImportTimesRecordName = "expiry/import-times";

// When each slot's last import was published. A key or field of the slot with an earlier deadline
// has expired while it was staged.
using ImportTimes = std::map<Slot, UnixTime>;

std::string encode_import_times(const ImportTimes& times);
// Returns nothing for a malformed value.
ImportTimes decode_import_times(std::string_view value);

}  // namespace slotkv

#pragma once

#include <string_view>

#include "util/slot.h"

namespace slotkv {

// Returns three letters and digits that hash to `slot`.
std::string_view get_slot_hash_tag(Slot slot);

}  // namespace slotkv

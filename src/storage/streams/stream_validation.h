#pragma once

#include "storage/table/entry.h"

namespace slotkv {

// Returns whether the records of `stream` have the form and the cross-references on which
// StreamView and StreamEditor rely. Effects do not check that.
bool is_valid_stream(const Entry& stream);

}  // namespace slotkv

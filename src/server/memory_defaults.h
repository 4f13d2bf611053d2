#pragma once

#include "config/node_settings.h"

namespace slotkv {

// Returns the default settings, with memory limits whose sum stays within `available_bytes`.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes);

}  // namespace slotkv

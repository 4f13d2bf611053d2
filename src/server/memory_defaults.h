#pragma once

#include "config/node_settings.h"

namespace slotkv {

// Returns the default settings, with memory limits whose sum stays within `available_bytes`.
// The nodes of a server run one command at a time, so `server_node_count` of them share its memory.
NodeSettings fit_defaults_to_memory(uint64_t available_bytes, size_t server_node_count = 1);

// Returns the default maxclients of a node with TLS, whose idle connections no other limit covers.
size_t count_fitting_tls_clients(uint64_t available_bytes);

}  // namespace slotkv

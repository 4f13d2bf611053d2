#pragma once

// The commands with which a proxy describes itself, as one server that has all slots.

#include "proxy/proxy_services.h"

namespace slotkv {

using LocalHandler = void (*)(ProxyServices& proxy, Arguments arguments, ReplyWriter& reply);

// Returns null for any other command.
LocalHandler find_local_handler(const CommandSpec& command);
// `names` are the arguments of INFO.
bool selects_info_section(Arguments names, std::string_view title);

}  // namespace slotkv

#pragma once

#include "commands/command_spec.h"

namespace slotkv {

inline constexpr CommandFlags kChangesSession{.is_fast = true, .forbids_transaction = true};
inline constexpr CommandFlags kAdminQuery{.is_admin = true};
inline constexpr CommandFlags kAdminAction{.is_admin = true, .forbids_transaction = true};

}  // namespace slotkv

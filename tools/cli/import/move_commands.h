#pragma once

// Replays the commands of Redis 8.10 and 8.12 that move several elements between two keys, which
// slotkv lacks: LMOVEM, ZMOVE and ZMOVEMEMBER. Each `name` is arguments[0] in lower case.

#include "cli/import/local_database.h"

namespace slotkv::cli {

bool is_move_command(std::string_view name, Arguments arguments);
// The command must satisfy is_move_command. After a failure, both of its keys are undefined.
Status replay_move_command(LocalDatabase& database, std::string_view name, Arguments arguments);

}  // namespace slotkv::cli

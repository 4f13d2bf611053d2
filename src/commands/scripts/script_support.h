#pragma once

// What the commands of scripts and of functions share.

#include "commands/scripts/script_context.h"

namespace slotkv {

inline constexpr KeyPositions kDeclaredKeys{.first = 3, .count_index = 2};

enum class ScriptAccess : uint8_t { kReadWrite, kReadOnly };

// Splits the arguments after the key count into keys and others.
Result<std::pair<Arguments, Arguments>> split_parameters(Arguments arguments, int64_t key_count);
// Admits and runs `call`, whose is_read_only says whether the command is a read-only variant.
Status run_flagged_call(ScriptCall call, ScriptFlags flags, bool declares_writes,
                        ScriptContext& context, ReplyWriter& reply);

// SCRIPT KILL and FUNCTION KILL. No other command runs during a script, which the time limit ends.
void execute_script_kill(ServerContext& context, ReplyWriter& reply);

// Whether the arguments of a FLUSH subcommand are empty, ASYNC or SYNC.
bool has_valid_flush_mode(Arguments arguments);

// Submits a change, for which the request then waits. See await_catalog_change.
void start_catalog_change(CatalogChange change, ScriptContext& context);
// Returns the session's change and forgets it, or returns null if the request must wait for it.
std::shared_ptr<CatalogChange> await_catalog_change(ScriptContext& context);
// Returns the error for a change that has ended in any state but kStored.
Status check_change_stored(const CatalogChange& change);

}  // namespace slotkv

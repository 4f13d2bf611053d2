#pragma once

// The FUNCTION subcommands that change the libraries of the cluster.

#include "commands/scripts/script_context.h"

namespace slotkv {

Status execute_function_load(ScriptContext& context, ReplyWriter& reply);
Status execute_function_delete(ScriptContext& context, ReplyWriter& reply);
Status execute_function_flush(ScriptContext& context, ReplyWriter& reply);
Status execute_function_restore(ScriptContext& context, ReplyWriter& reply);

}  // namespace slotkv

#pragma once

// The body of slotkv-server. slotkv-agent shares its flags.

#include "launch/local_server.h"
#include "server/startup_settings.h"

namespace CLI {
class App;
}

namespace slotkv {

// Defines --config and one flag for each setting.
void define_server_flags(CLI::App& app, ServerArguments& arguments);

// Sets up the signals and the log. Call it before starting threads.
void initialize_server_process();

// Both validate the settings and the files that they name. Unless `is_check`, they then serve until
// the server is stopped, and exit the process or replace it.
Status run_dedicated_server(const ServerArguments& arguments, bool is_check);
Status run_shared_server(const LocalServer& files, bool is_check);

}  // namespace slotkv

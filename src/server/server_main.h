#pragma once

// The body of slotkv-server, which slotkv-agent also runs in the processes that it forks.

#include "server/startup_settings.h"

namespace CLI {
class App;
}

namespace slotkv {

// Defines --config and one flag for each setting.
void define_server_flags(CLI::App& app, ServerArguments& arguments);

// Sets up the signals and the log. Call it before starting threads.
void initialize_server_process();

// Validates the settings and the files that they name, and exits the process.
[[noreturn]] void check_server_settings(const ServerArguments& arguments);

// Runs a node until it is stopped, and exits the process.
[[noreturn]] void run_server(const ServerArguments& arguments);

}  // namespace slotkv

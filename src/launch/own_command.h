#pragma once

// Runs the command line of this process again, with the program that is installed now.

#include <string>

#include "util/result.h"

namespace slotkv {

// Runs it with `extra_argument` in a child process, and waits. The error has the child's output.
Status run_own_command(const std::string& extra_argument);

// Replaces this process, keeping only its standard streams. Returns only on failure.
Error execute_own_command();

}  // namespace slotkv

#pragma once

// Runs the command line of this process again, with the program that is installed now.

#include <string>

#include "util/result.h"

namespace slotkv {

inline constexpr std::string_view kCheckConfigFlag = "--check-config";

// Runs it with kCheckConfigFlag in a child process, and waits. The error has the child's output.
Status check_own_command();

// Replaces this process, keeping only its standard streams. Returns only on failure.
Error execute_own_command();

}  // namespace slotkv

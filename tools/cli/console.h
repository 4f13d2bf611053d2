#pragma once

#include <cstdio>
#include <utility>

#include "util/text.h"

namespace slotkv::cli {

// Writes one line to standard output and flushes it, so that progress shows through a pipe.
template <typename... Arguments>
void print_line(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  std::puts(format_text(pattern, std::forward<Arguments>(arguments)...).c_str());
  std::fflush(stdout);
}

template <typename... Arguments>
void print_warning(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  const std::string message = format_text(pattern, std::forward<Arguments>(arguments)...);
  std::fprintf(stderr, "slotkv: warning: %s\n", message.c_str());
}

}  // namespace slotkv::cli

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

}  // namespace slotkv::cli

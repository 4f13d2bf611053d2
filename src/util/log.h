#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "util/text.h"

namespace slotkv {

enum class LogLevel : uint8_t { kInfo, kWarning, kError };

using LogHandler = void (*)(LogLevel level, std::string_view message);

// Installs the process-wide destination of diagnostic messages. Without one they are discarded.
// Call it before starting threads.
void set_log_handler(LogHandler handler);

// Attributes the calling thread's log lines to the node with the client port `port`, while it
// exists.
class LogScope {
 public:
  explicit LogScope(uint16_t port) : outer_port_(std::exchange(current_port, port)) {}
  LogScope(const LogScope&) = delete;
  ~LogScope() { current_port = outer_port_; }

  // For the LogHandler. Zero if the line concerns the whole process.
  static uint16_t get_current_port() { return current_port; }

 private:
  static inline thread_local constinit uint16_t current_port = 0;
  uint16_t outer_port_;
};

// Passes `message` to the handler as one line, with control characters replaced.
void write_log_line(LogLevel level, std::string_view message);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  write_log_line(LogLevel::kInfo, format_text(pattern, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  write_log_line(LogLevel::kWarning, format_text(pattern, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  write_log_line(LogLevel::kError, format_text(pattern, std::forward<Arguments>(arguments)...));
}

}  // namespace slotkv

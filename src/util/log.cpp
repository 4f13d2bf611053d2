#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxLogLineBytes = 4096;

LogHandler log_handler = nullptr;

}  // namespace

void set_log_handler(LogHandler handler) { log_handler = handler; }

void write_log_line(LogLevel level, std::string_view message) {
  if (log_handler != nullptr) {
    log_handler(level, sanitize_text(message, kMaxLogLineBytes));
  }
}

}  // namespace slotkv

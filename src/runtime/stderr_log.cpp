#include "runtime/stderr_log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "util/log.h"

namespace slotkv {
namespace {

spdlog::logger create_logger() {
  spdlog::logger logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  return logger;
}

void write_to_stderr(LogLevel level, std::string_view message) {
  static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                         spdlog::level::err};
  static spdlog::logger logger = create_logger();
  logger.log(kLevels[static_cast<size_t>(level)], spdlog::string_view_t(message));
}

}  // namespace

void install_stderr_log() { set_log_handler(write_to_stderr); }

}  // namespace slotkv

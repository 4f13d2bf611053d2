#include "runtime/stderr_log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <map>
#include <mutex>

#include "util/file_descriptor.h"
#include "util/log.h"

namespace slotkv {
namespace {

// A sink of spdlog with a mutex would share it with all others.
using FileSink = spdlog::sinks::stdout_sink_base<spdlog::details::console_nullmutex>;

class LogFile {
 public:
  explicit LogFile(FILE* file) : logger_("", std::make_shared<FileSink>(file)) {
    logger_.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
  }

  void write_line(LogLevel level, std::string_view message) {
    static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                           spdlog::level::err};
    const std::scoped_lock lock(mutex_);
    logger_.log(kLevels[static_cast<size_t>(level)], spdlog::string_view_t(message));
  }

 private:
  std::mutex mutex_;
  spdlog::logger logger_;
};

std::mutex node_logs_mutex;
std::map<uint16_t, std::shared_ptr<LogFile>> node_logs;

std::shared_ptr<LogFile> find_node_log(uint16_t port) {
  const std::scoped_lock lock(node_logs_mutex);
  const auto entry = node_logs.find(port);
  return entry != node_logs.end() ? entry->second : nullptr;
}

void write_to_log_file(LogLevel level, std::string_view message) {
  static LogFile process_log(stderr);
  const std::shared_ptr<LogFile> node_log = find_node_log(LogScope::get_current_port());
  (node_log ? *node_log : process_log).write_line(level, message);
}

}  // namespace

void install_stderr_log() { set_log_handler(write_to_log_file); }

Status open_node_log(uint16_t port, const std::string& path) {
  FILE* file = std::fopen(path.c_str(), "ae");
  if (file == nullptr) {
    return make_system_error("cannot open " + path);
  }
  std::shared_ptr<LogFile> log(new LogFile(file), [file](const LogFile* closed_log) {
    delete closed_log;
    std::fclose(file);
  });
  const std::scoped_lock lock(node_logs_mutex);
  node_logs[port].swap(log);
  return {};
}

}  // namespace slotkv

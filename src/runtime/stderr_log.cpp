#include "runtime/stderr_log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "runtime/process.h"
#include "util/abort_handler.h"
#include "util/byte_size.h"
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

  void write_line(spdlog::log_clock::time_point time, LogLevel level, std::string_view message) {
    static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                           spdlog::level::err};
    const std::scoped_lock lock(mutex_);
    logger_.log(time, {}, kLevels[static_cast<size_t>(level)], spdlog::string_view_t(message));
  }

 private:
  std::mutex mutex_;
  spdlog::logger logger_;
};

// Its thread outlives the static objects, so it is never destroyed.
class LogQueue {
 public:
  void push_line(std::shared_ptr<LogFile> file, LogLevel level, std::string_view message) {
    const std::scoped_lock lock(mutex_);
    if (queued_bytes_ >= kMaxQueuedBytes) {
      ++lines_.back().dropped_count;
      return;
    }
    lines_.push_back({std::move(file), spdlog::log_clock::now(), level, std::string(message)});
    queued_bytes_ += lines_.back().count_bytes();
    change_.notify_all();
  }

  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      change_.wait(lock, [this] { return !lines_.empty(); });
      Line line = std::move(lines_.front());
      lines_.pop_front();
      lock.unlock();
      line.file->write_line(line.time, line.level, line.message);
      if (line.dropped_count > 0) {
        line.file->write_line(line.time, LogLevel::kWarning,
                              format_text("a stalled log file has dropped this process's next "
                                          "lines: line_count={}",
                                          line.dropped_count));
      }
      line.file.reset();  // This may close it.
      lock.lock();
      queued_bytes_ -= line.count_bytes();
      change_.notify_all();
    }
  }

  void wait_until_empty() {
    std::unique_lock lock(mutex_);
    change_.wait_for(lock, kFlushTimeout, [this] { return queued_bytes_ == 0; });
  }

 private:
  static constexpr size_t kMaxQueuedBytes = 4 * kMiB;
  static constexpr std::chrono::seconds kFlushTimeout{2};

  struct Line {
    std::shared_ptr<LogFile> file;
    spdlog::log_clock::time_point time;
    LogLevel level{};
    std::string message;
    uint64_t dropped_count = 0;  // Of the lines that followed it.

    size_t count_bytes() const { return sizeof(Line) + message.size(); }
  };

  std::mutex mutex_;
  std::condition_variable change_;
  std::deque<Line> lines_;
  size_t queued_bytes_ = 0;  // Includes the line that is being written.
};

LogQueue* log_queue = nullptr;
std::mutex node_logs_mutex;
std::map<uint16_t, std::shared_ptr<LogFile>> node_logs;

std::shared_ptr<LogFile> get_log_file(uint16_t port) {
  static const auto process_log = std::make_shared<LogFile>(stderr);
  const std::scoped_lock lock(node_logs_mutex);
  const auto entry = node_logs.find(port);
  return entry != node_logs.end() ? entry->second : process_log;
}

void write_to_log_file(LogLevel level, std::string_view message) {
  get_log_file(LogScope::get_current_port())->write_line(spdlog::log_clock::now(), level, message);
}

void write_to_log_queue(LogLevel level, std::string_view message) {
  log_queue->push_line(get_log_file(LogScope::get_current_port()), level, message);
}

}  // namespace

void install_stderr_log() { set_log_handler(write_to_log_file); }

Status start_log_thread() {
  log_queue = new LogQueue();
  SLOTKV_ASSIGN_OR_RETURN(
      std::jthread thread,
      start_thread_with_blocked_signals([](const std::stop_token&) { log_queue->write_lines(); }));
  ::pthread_setname_np(thread.native_handle(), "slotkv-logger");
  thread.detach();
  set_log_handler(write_to_log_queue);
  std::atexit(flush_log);
  set_abort_handler(flush_log);
  return {};
}

void flush_log() {
  if (log_queue != nullptr) {
    log_queue->wait_until_empty();
  }
}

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

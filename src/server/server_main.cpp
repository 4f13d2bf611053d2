#include "server/server_main.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>

#include "config/settings_table.h"
#include "launch/own_command.h"
#include "runtime/process.h"
#include "runtime/stderr_log.h"
#include "runtime/termination_signals.h"
#include "server/assigned_nodes.h"
#include "util/heap.h"
#include "util/log.h"
#include "util/text_file.h"
#include "wal/posix_file_system.h"

// jemalloc's options. Only freed ranges of 64 MiB or more return to the kernel at once, so that
// buffers for large values reuse their pages.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* const malloc_conf = "max_background_threads:1,oversize_threshold:67108864";
// Null unless the program is built with SLOTKV_PROFILE=generate.
extern "C" [[gnu::weak]] void write_execution_profile() asm("__gcov_dump");

namespace slotkv {
namespace {

// Returns once the threads of the nodes may be joined, unless it ends or replaces the process.
void run_server(Server& server, std::jthread reloader, const std::string& pid_file,
                const std::atomic<bool>& has_failed) {
  server.run_until_stopped();
  reloader = {};
  bool is_failure = has_failed;
  if (!is_failure && server.is_restart_requested() && !restore_termination_signals()) {
    flush_log();
    log_error("{}", execute_own_command().message);
    is_failure = true;
  }
  flush_log();
  if (!pid_file.empty()) {
    retire_process_file(pid_file);
  }
  if (write_execution_profile != nullptr) {
    write_execution_profile();
  }
#ifndef SLOTKV_SANITIZE  // LeakSanitizer cannot follow the unaligned pointers of the storage layer.
  // The nodes' threads would finish their loads, free the keys one by one, and wait for a disk that
  // may be stalled. No acknowledged write depends on an unfinished disk request.
  std::_Exit(is_failure ? EXIT_FAILURE : EXIT_SUCCESS);
#endif
}

}  // namespace

void define_server_flags(CLI::App& app, ServerArguments& arguments) {
  app.option_defaults()->take_last();
  app.add_option("--config", arguments.config_file,
                 "File of 'name = value' lines with the names of these flags, which override it")
      ->type_name("PATH");
  const NodeSettings defaults;
  for (const SettingSpec& setting : get_settings_table()) {
    const std::string name(setting.name);
    CLI::Option* option = app.add_option_function<std::string>(
        "--" + name, [&arguments, name](const std::string& text) { arguments.flags[name] = text; },
        std::string(setting.description));
    option->type_name(std::string(setting.value_name));
    if (!check_node_may_assign(setting)) {
      option->group("");  // Hides it from --help.
    }
    // A description that ends in parentheses states its own default, or that there is none.
    if (!setting.description.ends_with(')')) {
      option->default_str(setting.format_value(defaults));
    }
  }
}

void initialize_server_process() {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not end the server.
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is handled like a full disk.
  block_hangup_signal();
  install_stderr_log();
}

Status run_dedicated_server(const ServerArguments& arguments, bool is_check) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeSettings settings, load_settings(arguments));
  if (is_check) {
    SLOTKV_RETURN_IF_ERROR(load_tls_contexts(settings));
    return {};
  }
  start_allocator_thread();
  SLOTKV_RETURN_IF_ERROR(start_log_thread());
  SLOTKV_ASSIGN_OR_RETURN(ServerResources resources, acquire_server_resources(settings, 1));
  SLOTKV_ASSIGN_OR_RETURN(NodeResources node_resources, acquire_node_resources(settings));
  Server server({settings, settings.pid_file, node_resources.file_system, node_resources.data_path},
                std::move(resources));
  SLOTKV_RETURN_IF_ERROR(server.initialize_loop());
  std::atomic<bool> has_failed = false;
  const auto run_node = [&](const std::stop_token& token) {
    if (!server.run_node(settings, std::move(node_resources), token)) {
      has_failed = true;
      server.request_stop();
    }
  };
  SLOTKV_ASSIGN_OR_RETURN(std::jthread reloader,
                          start_hangup_handler([&] { server.reload_files(); }));
  SLOTKV_ASSIGN_OR_RETURN(std::jthread node_thread, start_thread_with_blocked_signals(run_node));
  run_server(server, std::move(reloader), /*pid_file=*/"", has_failed);
  node_thread = {};
  if (has_failed) {
    flush_log();
    std::_Exit(EXIT_FAILURE);  // The node has logged the error.
  }
  return {};
}

Status run_shared_server(const LocalServer& files, bool is_check) {
  SLOTKV_ASSIGN_OR_RETURN(const SharedServerSettings shared,
                          load_shared_server_settings(files, /*is_strict=*/is_check));
  if (is_check) {
    SLOTKV_RETURN_IF_ERROR(load_tls_contexts(shared.settings));
    return {};
  }
  start_allocator_thread();
  SLOTKV_RETURN_IF_ERROR(start_log_thread());
  SLOTKV_ASSIGN_OR_RETURN(ServerResources resources,
                          acquire_server_resources(shared.settings, shared.node_count));
  SLOTKV_ASSIGN_OR_RETURN(const std::shared_ptr<FileSystem> directory,
                          open_posix_file_system(files.get_directory()));
  const auto check_node_restart = [&](uint16_t port) -> Status {
    SLOTKV_RETURN_IF_ERROR(load_node_settings(files, port));
    return {};
  };
  Server server(
      {shared.settings, files.get_pid_path(), directory, files.get_directory(), check_node_restart},
      std::move(resources));
  SLOTKV_RETURN_IF_ERROR(server.initialize_loop());
  SLOTKV_RETURN_IF_ERROR(write_pid_file(files.get_pid_path()));
  log_info("slotkv-server {} is starting: pid={} node_count={}", SLOTKV_VERSION, ::getpid(),
           shared.node_count);
  AssignedNodes nodes(files, shared.settings, server);
  SLOTKV_ASSIGN_OR_RETURN(std::jthread reloader,
                          start_hangup_handler([&] { server.reload_files(); }));
  SLOTKV_ASSIGN_OR_RETURN(const std::jthread assignment_thread,
                          start_thread_with_blocked_signals(
                              std::bind_front(&AssignedNodes::run_until_stopped, &nodes)));
  run_server(server, std::move(reloader), files.get_pid_path(), /*has_failed=*/false);
  return {};
}

}  // namespace slotkv

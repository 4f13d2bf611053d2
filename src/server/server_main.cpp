#include "server/server_main.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>

#include "config/settings_table.h"
#include "launch/own_command.h"
#include "runtime/process.h"
#include "runtime/stderr_log.h"
#include "runtime/termination_signals.h"
#include "server/server.h"
#include "util/log.h"
#include "util/text_file.h"

// jemalloc's options. Only freed ranges of 64 MiB or more return to the kernel at once, so that
// buffers for large values reuse their pages.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* const malloc_conf = "max_background_threads:1,oversize_threshold:67108864";

namespace slotkv {
namespace {

void exit_on_error(const auto& result) {
  if (!result) {
    log_error("{}", result.get_error().message);
    std::exit(EXIT_FAILURE);
  }
}

void run_node(const ServerArguments& arguments) {
  Result<NodeSettings> settings = load_settings(arguments);
  exit_on_error(settings);
  Result<ServerResources> resources = acquire_server_resources(*settings);
  exit_on_error(resources);
  // The data directory is locked by now, so this cannot replace the file of a running server.
  if (!settings->pid_file.empty()) {
    exit_on_error(write_pid_file(settings->pid_file));
  }
  log_info("slotkv-server {} is starting: pid={} data-dir={}; descriptors allow {} clients",
           SLOTKV_VERSION, ::getpid(), settings->data_directory, resources->max_client_count);

  ServerControl control(*settings);
  exit_on_error(control.load_requests());
  settings->profile.is_draining = control.get_drain_reason() != DrainReason::kNone;
  std::jthread reloader = start_hangup_handler([&, tls = resources->tls] {
    control.request_reload();
    if (tls.clients.is_enabled()) {
      reload_certificates(*settings, tls);
    }
  });
  Server server(*settings, *std::move(resources), control);
  Status status = server.run_until_stopped();
  reloader = {};  // std::exit frees the global state of OpenSSL.
  if (status && control.should_execute_again() && !restore_termination_signals()) {
    status = execute_own_command();
  }
  if (!settings->pid_file.empty()) {
    retire_process_file(settings->pid_file);
  }
  exit_on_error(status);
#ifndef SLOTKV_SANITIZE  // LeakSanitizer cannot follow the unaligned pointers of the storage layer.
  // Destroying the server would free the keys one by one, and wait for a disk that may be stalled.
  // No acknowledged write depends on an unfinished disk request.
  std::exit(EXIT_SUCCESS);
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

void check_server_settings(const ServerArguments& arguments) {
  const Result<NodeSettings> settings = load_settings(arguments);
  exit_on_error(settings);
  exit_on_error(load_tls_contexts(*settings));
  std::exit(EXIT_SUCCESS);
}

void run_server(const ServerArguments& arguments) {
  start_allocator_thread();
  run_node(arguments);
  std::exit(EXIT_SUCCESS);
}

}  // namespace slotkv

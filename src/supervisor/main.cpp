#include <sys/signalfd.h>

#include <CLI/CLI.hpp>

#include "launch/own_command.h"
#include "runtime/process.h"
#include "server/server_main.h"
#include "supervisor/host_startup.h"
#include "util/command_line.h"
#include "util/log.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

constexpr size_t kMaxNodeCount = 4096;
constexpr unsigned kRestartRetrySeconds = 5;

void define_flags(CLI::App& app, AgentOptions& options) {
  static const std::map<std::string, StartPolicy> policies = {{"always", StartPolicy::kAlways},
                                                              {"once", StartPolicy::kOnce},
                                                              {"never", StartPolicy::kNever}};
  app.set_version_flag("--version", "slotkv-agent " SLOTKV_VERSION);
  app.option_defaults()->take_last();
  app.add_option("--dir", options.directory, "Directory for the files of the agent and its nodes")
      ->type_name("PATH")
      ->required();
  app.add_option("--nodes", options.node_count, "Number of nodes (required)")
      ->transform(normalize_decimal)
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
  app.add_option("--servers", options.server_count,
                 "Number of server processes, each with one event loop (default: one for each 6 "
                 "nodes, or with up to 8 nodes one for each 2 of the first 8 cores)")
      ->transform(normalize_decimal)
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
  app.add_option("--base-port", options.base_port, "First of the nodes' consecutive ports")
      ->transform(normalize_decimal)
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  app.add_option_function<std::string>(
         "--start-nodes",
         [&](const std::string& name) { options.start_policy = policies.at(name); },
         "When to start a node that is down; once and never take no --nodes, and serve the "
         "existing nodes that name --agent-dir")
      ->check(CLI::IsMember(policies))
      ->default_str("always");
  app.add_flag(std::string(kCheckConfigFlag), options.is_check,
               "Validate the settings of all nodes, and exit");
  define_server_flags(app, options.server_arguments);
  for (const std::string_view name : kPerNodeSettings) {
    app.get_option(format_text("--{}", name))->group("");  // Hides it.
  }
  app.get_option("--agent-dir")
      ->description(
          "Directory for the files of the agent and of its servers, with their write-ahead logs "
          "(default: DIR/agent)");
  app.footer(
      "SIGTERM stops the nodes and then the agent. SIGUSR2 restarts only the agent. SIGHUP reloads "
      "the credentials and TLS certificates of all.");
}

enum class NextStep : uint8_t { kExit, kRestartAgent };

// A node of release 0.3.0 sends this signal when it exits to be started again.
int get_restart_notice_signal() { return SIGRTMIN; }

signalfd_siginfo read_signal(const FileDescriptor& signals) {
  signalfd_siginfo signal_info{};
  SLOTKV_CHECK(::read(signals.get(), &signal_info, sizeof(signal_info)) == sizeof(signal_info));
  return signal_info;
}

// Returns the signal that stops or restarts the agent. An agent without a socket retries its
// restart at each SIGALRM.
int wait_for_final_signal(StartedHost& host, const FileDescriptor& signals) {
  while (true) {
    ::alarm(host.socket ? 0 : kRestartRetrySeconds);
    host.supervisor.run_until_readable(signals, host.socket);
    const auto signal_number = static_cast<int>(read_signal(signals).ssi_signo);
    if (signal_number == SIGTERM || signal_number == SIGINT) {
      return signal_number;
    }
    if (signal_number == SIGHUP) {
      for (const ServerProcess& process : host.supervisor.list_processes()) {
        process.send_signal(SIGHUP);
      }
    } else if (signal_number == get_restart_notice_signal()) {
      host.supervisor.request_start_of_stopped_servers();
    } else if (const Status status = check_own_command(); !status) {
      log_error("not restarting the agent: {}", status.get_error().message);
    } else {
      return signal_number;
    }
  }
}

Result<NextStep> supervise_host(StartedHost& host, const FileDescriptor& signals) {
  const int signal_number = wait_for_final_signal(host, signals);
  ::alarm(0);
  if (signal_number == SIGUSR2 || signal_number == SIGALRM) {
    log_info("restarting the agent while its servers keep running");
    return NextStep::kRestartAgent;
  }
  const std::vector<ServerProcess> processes = host.supervisor.list_processes();
  log_info("stopping {} servers", processes.size());
  SLOTKV_RETURN_IF_ERROR(stop_servers(processes));
  retire_process_file(host.files.get_pid_path());
  log_info("stopped");
  return NextStep::kExit;
}

// An exit would leave the running nodes without a supervisor.
Result<NextStep> supervise_after_failed_restart(const AgentOptions& options, const Error& error,
                                                const FileDescriptor& signals) {
  Result<StartedHost> host = resume_supervision(options);
  if (!host) {
    return error;
  }
  log_error("the agent only supervises its nodes, and retries its restart in {} s: {}",
            kRestartRetrySeconds, error.message);
  return supervise_host(*host, signals);
}

Result<NextStep> serve_host(const AgentOptions& options, const FileDescriptor& signals) {
  Result<StartedHost> host = start_host(options);
  if (!host) {
    return supervise_after_failed_restart(options, host.get_error(), signals);
  }
  log_info("slotkv-agent {} is running: pid={} agent-dir={}", SLOTKV_VERSION, ::getpid(),
           host->files.directory.native());
  return supervise_host(*host, signals);
}

Status run_agent(AgentOptions options, std::vector<std::string> command) {
  if (options.is_check) {
    return check_host_settings(options);
  }
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard exit statuses.
  const sigset_t signal_set =
      make_signal_set({SIGTERM, SIGINT, SIGHUP, SIGUSR2, SIGALRM, get_restart_notice_signal()});
  sigset_t inherited_set;
  ::pthread_sigmask(SIG_BLOCK, &signal_set, &inherited_set);
  const FileDescriptor signals(::signalfd(-1, &signal_set, SFD_CLOEXEC));
  if (!signals) {
    return make_system_error("signalfd");
  }
  // The agents of all releases keep their signals blocked across a restart.
  options.is_restart = ::sigismember(&inherited_set, SIGUSR2) == 1;
  SLOTKV_ASSIGN_OR_RETURN(NextStep next_step, serve_host(options, signals));
  while (next_step != NextStep::kExit) {
    command.front() = get_sibling_program("slotkv-agent");
    if (options.start_policy == StartPolicy::kOnce) {
      options.start_policy = StartPolicy::kNever;
      command.emplace_back("--start-nodes=never");
    }
    ::execv(command.front().c_str(), make_argument_pointers(command).data());
    const Error error = make_system_error("cannot start " + command.front());
    options.is_restart = true;
    SLOTKV_ASSIGN_OR_RETURN(next_step, supervise_after_failed_restart(options, error, signals));
  }
  return {};
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  CLI::App app(
      "Runs the slotkv nodes of one machine in a few servers, and restarts those that exit.",
      "slotkv-agent");
  slotkv::AgentOptions options;
  slotkv::define_flags(app, options);
  CLI11_PARSE(app, argc, argv);
  slotkv::initialize_server_process();
  if (const slotkv::Status status = slotkv::run_agent(options, {argv, argv + argc}); !status) {
    slotkv::log_error("{}", status.get_error().message);
    return EXIT_FAILURE;
  }
}

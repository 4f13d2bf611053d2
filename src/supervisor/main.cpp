#include <sys/signalfd.h>

#include <CLI/CLI.hpp>

#include "runtime/process.h"
#include "server/server_main.h"
#include "supervisor/host_startup.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr size_t kMaxNodeCount = 4096;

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
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
  app.add_option("--base-port", options.base_port, "First of the nodes' consecutive ports")
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  app.add_option_function<std::string>(
         "--start-nodes",
         [&](const std::string& name) { options.start_policy = policies.at(name); },
         "When to start a node that is down; once and never take no --nodes, and serve the "
         "existing nodes that name --agent-dir")
      ->check(CLI::IsMember(policies))
      ->default_str("always");
  define_server_flags(app, options.server_arguments);
  for (const std::string_view name : kPerNodeSettings) {
    app.get_option(format_text("--{}", name))->group("");  // Hides it.
  }
  app.get_option("--agent-dir")
      ->description("Directory for the agent's socket and shared log (default: DIR/agent)");
  app.footer(
      "SIGTERM stops the nodes and then the agent. SIGUSR2 restarts only the agent. SIGHUP reloads "
      "the TLS certificates of all.");
}

// Returns the signal that ends the service.
uint32_t supervise_host(StartedHost& host, const FileDescriptor& signals) {
  while (true) {
    host.supervisor.run_until_readable(signals);
    signalfd_siginfo signal_info{};
    SLOTKV_CHECK(::read(signals.get(), &signal_info, sizeof(signal_info)) == sizeof(signal_info));
    if (signal_info.ssi_signo != SIGHUP) {
      return signal_info.ssi_signo;
    }
    for (const ServerProcess& process : host.supervisor.list_processes()) {
      process.send_signal(SIGHUP);
    }
    if (host.service->get_tls_contexts().clients.is_enabled()) {
      reload_certificates(host.settings, host.service->get_tls_contexts());
    }
  }
}

// Returns whether the agent is to restart, in which case its nodes still run.
Result<bool> serve_host(const AgentOptions& options) {
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard exit statuses.
  const sigset_t signal_set = make_signal_set({SIGTERM, SIGINT, SIGHUP, SIGUSR2});
  ::pthread_sigmask(SIG_BLOCK, &signal_set, nullptr);
  const FileDescriptor signals(::signalfd(-1, &signal_set, SFD_CLOEXEC));
  if (!signals) {
    return make_system_error("signalfd");
  }
  SLOTKV_ASSIGN_OR_RETURN(StartedHost host, start_host(options));
  start_allocator_thread();
  const std::jthread service_thread(
      std::bind_front(&AgentService::run_until_stopped, host.service.get()));
  log_info("slotkv-agent {} is running: pid={} agent-dir={}", SLOTKV_VERSION, ::getpid(),
           host.settings.agent_directory);

  if (supervise_host(host, signals) == SIGUSR2) {
    log_info("received SIGUSR2: restarting the agent while its nodes keep running");
    return true;
  }
  const std::vector<ServerProcess> processes = host.supervisor.list_processes();
  log_info("stopping {} nodes", processes.size());
  SLOTKV_RETURN_IF_ERROR(stop_servers(processes));
  ::unlink(host.files.get_pid_path().c_str());
  log_info("stopped");
  return false;
}

Status run_agent(const AgentOptions& options, std::vector<std::string> command) {
  SLOTKV_ASSIGN_OR_RETURN(const bool is_restarting, serve_host(options));
  if (!is_restarting) {
    return {};
  }
  command.front() = get_sibling_program("slotkv-agent");
  if (options.start_policy == StartPolicy::kOnce) {
    command.emplace_back("--start-nodes=never");
  }
  ::execv(command.front().c_str(), make_argument_pointers(command).data());
  return make_system_error("cannot start " + command.front());
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  CLI::App app(
      "Runs the slotkv nodes of one machine, with one log and one link to each other machine.",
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

#include "proxy_server/proxy_server.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "proxy/proxy.h"
#include "proxy/proxy_report.h"
#include "proxy_server/link_transport.h"
#include "runtime/core_binder.h"
#include "runtime/network/client_transport.h"
#include "runtime/process.h"
#include "runtime/stderr_log.h"
#include "runtime/termination_signals.h"
#include "runtime/time_slice.h"
#include "server/monitoring_endpoint.h"
#include "server/server_tls.h"
#include "server/users_file.h"
#include "util/heap.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

constexpr Duration kResolverPollInterval = 1ms;

// Replaces the socket of a process that has ended, but no other file.
Result<FileDescriptor> bind_unix_socket(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    return make_error("unix-socket={} exceeds {} bytes", path, sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  const auto* pointer = reinterpret_cast<const sockaddr*>(&address);
  constexpr int kType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  const FileDescriptor probe(::socket(AF_UNIX, kType, 0));
  if (struct stat status{}; ::lstat(path.c_str(), &status) == 0 && S_ISSOCK(status.st_mode) &&
                            ::connect(probe.get(), pointer, sizeof(address)) != 0 &&
                            errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
  FileDescriptor socket(::socket(AF_UNIX, kType, 0));
  if (::bind(socket.get(), pointer, sizeof(address)) != 0) {
    return make_system_error(format_text("cannot bind unix-socket={}", path));
  }
  return socket;
}

struct ProxyTlsContexts {
  TlsContext clients;
  TlsContext links;
};

Result<ProxyTlsContexts> load_proxy_tls(const ProxyOptions& options) {
  const NodeSettings& settings = options.settings.common;
  const TlsGroups groups =
      settings.uses_system_tls_groups ? TlsGroups::kSystem : TlsGroups::kPreferFast;
  ProxyTlsContexts contexts;
  if (options.uses_client_tls.value_or(false)) {
    SLOTKV_ASSIGN_OR_RETURN(
        contexts.clients,
        TlsContext::create_for_server(settings.tls, groups, settings.requires_client_certificate));
  }
  if (options.uses_link_tls.value_or(false)) {
    SLOTKV_ASSIGN_OR_RETURN(contexts.links, TlsContext::create_for_client(settings.tls, groups));
  }
  return contexts;
}

Status reload_proxy_tls(const ProxyOptions& options, const ProxyTlsContexts& contexts) {
  const TlsFiles& files = options.settings.common.tls;
  SLOTKV_RETURN_IF_ERROR(
      check_reloadable_files({files.certificate_file, files.key_file, files.ca_file}));
  SLOTKV_ASSIGN_OR_RETURN(const ProxyTlsContexts loaded, load_proxy_tls(options));
  for (const auto member : {&ProxyTlsContexts::clients, &ProxyTlsContexts::links}) {
    if ((contexts.*member).is_enabled()) {
      (contexts.*member).replace_configuration(loaded.*member);
    }
  }
  return {};
}

class ProxyLoop final : private ProcessMonitor {
 public:
  ProxyLoop(const ProxySettings& settings, Poller& poller, ClientTransport& clients,
            const TlsContext& link_tls)
      : poller_(poller),
        clients_(clients),
        links_(poller, link_tls),
        proxy_(settings, {clients, links_, *this}, read_monotonic_clock(), generate_random_seed()) {
  }

  ClientReceiver& get_client_receiver() { return proxy_; }

  Status start_monitoring(const Endpoint& endpoint) {
    SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address, resolve_endpoint(endpoint));
    SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, bind_socket(address));
    SLOTKV_ASSIGN_OR_RETURN(monitoring_, MonitoringEndpoint::start_endpoint(std::move(socket)));
    return monitoring_->attach_event_loop(poller_, /*token_id=*/0);
  }

  void run_until_stopped() {
    CoreBinder core_binder;
    while (!proxy_.is_shutdown_complete()) {
      core_binder.update_binding(proxy_.get_services().now);
      run_iteration(wait_for_events());
    }
  }

  // Any thread may call it. The loop wakes often enough by itself.
  void request_user_reload() { is_reload_requested_ = true; }

 private:
  Status replace_users(const NodeSettings& settings) {
    SLOTKV_RETURN_IF_ERROR(check_reloadable_files({settings.password_file, settings.users_file}));
    SLOTKV_ASSIGN_OR_RETURN(std::vector<UserCredential> credentials,
                            read_user_credentials(settings.password_file, settings.users_file));
    return proxy_.replace_credentials(std::move(credentials));
  }

  void reload_users() {
    const NodeSettings& settings = proxy_.get_services().settings.common;
    if (settings.password_file.empty() && settings.users_file.empty()) {
      return;
    }
    const Status status = replace_users(settings);
    status ? log_info("reloaded the users")
           : log_error("keeping the previous users: {}", status.get_error().message);
  }

  std::span<const PollEvent> wait_for_events() {
    const MonotonicTime now = read_monotonic_clock();
    const MonotonicTime wakeup = std::min(
        {proxy_.get_next_wakeup(), clients_.get_next_wakeup(),
         links_.has_unresolved_links() ? now + kResolverPollInterval : MonotonicTime::max()});
    // A full poll has left clients unread.
    const MonotonicTime client_time = was_poll_full_ ? now : proxy_.get_client_time();
    const std::span<const PollEvent> events =
        client_time > now
            ? poller_.wait_for_events(std::min(wakeup, client_time) - now, PollScope::kUrgent)
            : poller_.wait_for_events(wakeup - now);
    was_poll_full_ = events.size() == Poller::kMaxEventCount;
    return events;
  }

  void run_iteration(std::span<const PollEvent> events) {
    const MonotonicTime now = read_monotonic_clock();
    proxy_.set_time(now);
    links_.handle_events(events, proxy_.get_link_receiver());
    clients_.handle_events(events, now);
    for (const PollEvent& event : events) {
      if (event.token.source == EventSource::kSignal) [[unlikely]] {
        log_info("received {}: stopping", get_termination_signal_name());
        proxy_.begin_shutdown();
      } else if (event.token.source == EventSource::kMonitoring) [[unlikely]] {
        monitoring_->publish_report(build_proxy_report(proxy_.get_services()));
      }
    }
    if (is_reload_requested_ && is_reload_requested_.exchange(false)) [[unlikely]] {
      reload_users();
    }
    proxy_.run_iteration();
    links_.connect_links(now, proxy_.get_link_receiver());
  }

  uint64_t read_heap_bytes() override { return slotkv::read_heap_bytes(); }
  ProcessUsage read_process_usage() override { return slotkv::read_process_usage(); }
  MonotonicTime read_time() override { return read_monotonic_clock(); }

  Poller& poller_;
  ClientTransport& clients_;
  LinkTransport links_;
  Proxy proxy_;
  std::unique_ptr<MonitoringEndpoint> monitoring_;
  bool was_poll_full_ = false;
  std::atomic<bool> is_reload_requested_ = false;
};

}  // namespace

Status run_proxy_server(const ProxyOptions& options) {
  const NodeSettings& settings = options.settings.common;
  const uint64_t descriptor_limit = raise_descriptor_limit();
  SLOTKV_ASSIGN_OR_RETURN(const DescriptorBudget budget, divide_descriptors(descriptor_limit));
  reserve_descriptor_table(descriptor_limit);
  block_termination_signals();
  start_allocator_thread();
  SLOTKV_RETURN_IF_ERROR(start_log_thread());
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  SLOTKV_ASSIGN_OR_RETURN(const ProxyTlsContexts tls, load_proxy_tls(options));
  SLOTKV_ASSIGN_OR_RETURN(
      const SocketAddress address,
      resolve_numeric_endpoint({settings.bind_host, settings.address.client_port}));
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, bind_socket(address));
  ClientTransport clients(poller, tls.clients, budget.max_client_count);
  ProxySettings proxy_settings = options.settings;
  const ClockReading clocks = read_clocks();
  proxy_settings.wall_clock_offset =
      clocks.wall.time_since_epoch() - clocks.monotonic.time_since_epoch();
  proxy_settings.transaction_secret = generate_random_seed();
  const auto loop = std::make_unique<ProxyLoop>(proxy_settings, poller, clients, tls.links);
  if (settings.metrics_port != 0) {
    SLOTKV_RETURN_IF_ERROR(
        loop->start_monitoring({settings.metrics_bind_host, settings.metrics_port}));
  }
  if (!options.unix_socket.empty()) {
    SLOTKV_ASSIGN_OR_RETURN(FileDescriptor unix_socket, bind_unix_socket(options.unix_socket));
    SLOTKV_RETURN_IF_ERROR(
        clients.add_listener(std::move(unix_socket), loop->get_client_receiver()));
  }
  SLOTKV_RETURN_IF_ERROR(clients.add_listener(std::move(socket), loop->get_client_receiver()));
  if (!settings.pid_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(write_pid_file(settings.pid_file));
  }
  const auto reload_files = [&] {
    loop->request_user_reload();
    return reload_proxy_tls(options, tls);
  };
  SLOTKV_ASSIGN_OR_RETURN(const std::jthread reloader, start_certificate_reloader(reload_files));
  SLOTKV_RETURN_IF_ERROR(handle_termination_signals(poller, settings.pid_file));
  log_info("slotkv-proxy {} is listening on {} with port={}", SLOTKV_VERSION, settings.bind_host,
           settings.address.client_port);

  request_time_slice(kEventLoopTimeSlice);
  ::prctl(PR_SET_TIMERSLACK, 1us / 1ns);  // A late flush would miss the tick.
  loop->run_until_stopped();
  if (!options.unix_socket.empty()) {
    ::unlink(options.unix_socket.c_str());
  }
  if (!settings.pid_file.empty()) {
    retire_process_file(settings.pid_file);
  }
  log_info("stopped");
  return {};
}

}  // namespace slotkv

#include "server/monitoring_endpoint.h"

#include <sys/eventfd.h>

#include "runtime/process.h"

namespace slotkv {
namespace {

constexpr Duration kMinReportInterval = 50ms;
constexpr Duration kReportTimeout = 5s;

}  // namespace

Result<std::unique_ptr<MonitoringEndpoint>> MonitoringEndpoint::start_endpoint(
    FileDescriptor socket) {
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  auto endpoint = std::make_unique<MonitoringEndpoint>(std::move(poller), std::move(socket));
  SLOTKV_RETURN_IF_ERROR(endpoint->start_thread());
  return endpoint;
}

MonitoringEndpoint::MonitoringEndpoint(Poller poller, FileDescriptor socket)
    : poller_(std::move(poller)), http_(poller_, std::move(socket)) {}

Status MonitoringEndpoint::start_thread() {
  for (FileDescriptor* event : {&loop_event_, &thread_event_}) {
    *event = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!*event) {
      return make_system_error("eventfd");
    }
  }
  SLOTKV_RETURN_IF_ERROR(
      poller_.add_descriptor(thread_event_, {EventSource::kMonitoring}, EPOLLIN | EPOLLET));
  SLOTKV_RETURN_IF_ERROR(http_.start_listening());

  const auto run = [this](const std::stop_token& stop_token) {
    const std::stop_callback wake_thread(stop_token,
                                         [this] { ::eventfd_write(thread_event_.get(), 1); });
    while (!stop_token.stop_requested()) {
      run_iteration();
    }
  };
  SLOTKV_ASSIGN_OR_RETURN(thread_, start_thread_with_blocked_signals(run));
  return {};
}

Status MonitoringEndpoint::attach_event_loop(Poller& loop_poller, uint64_t token_id) {
  is_loading_ = false;
  return loop_poller.add_descriptor(loop_event_, {EventSource::kMonitoring, token_id},
                                    EPOLLIN | EPOLLET);
}

void MonitoringEndpoint::publish_report(MonitoringReport report) {
  // The event loop never waits for the other thread, which repeats an unanswered request.
  if (const std::unique_lock lock(report_mutex_, std::try_to_lock); lock) {
    report_ = std::move(report);
  }
  ::eventfd_write(thread_event_.get(), 1);
}

void MonitoringEndpoint::run_iteration() {
  const MonotonicTime wakeup = std::min(
      http_.get_next_wakeup(), has_waiting_request_ ? next_report_time_ : MonotonicTime::max());
  const std::span<const PollEvent> events =
      poller_.wait_for_events(wakeup - read_monotonic_clock());
  const MonotonicTime now = read_monotonic_clock();

  std::optional<MonitoringReport> report;
  {
    const std::scoped_lock lock(report_mutex_);
    report.swap(report_);
  }
  has_waiting_request_ = false;
  http_.handle_events(events, now, [&](std::string_view path, Duration age) {
    std::optional<HttpResponse> response = make_response(path, age, report);
    has_waiting_request_ |= !response;
    return response;
  });
  if (has_waiting_request_ && now >= next_report_time_) {
    next_report_time_ = now + kMinReportInterval;
    ::eventfd_write(loop_event_.get(), 1);
  }
}

std::optional<HttpResponse> MonitoringEndpoint::make_response(
    std::string_view path, Duration age, const std::optional<MonitoringReport>& report) const {
  if (path != "/metrics" && path != "/healthz" && path != "/readyz") {
    return HttpResponse{404, "the paths are /metrics, /healthz and /readyz\n"};
  }
  if (is_loading_) {
    return HttpResponse{path == "/healthz" ? 200U : 503U, "loading the data directory\n"};
  }
  if (!report) {
    if (age < kReportTimeout) {
      return std::nullopt;
    }
    return HttpResponse{
        503, format_text("the event loop has not answered for {} s\n", kReportTimeout / 1s)};
  }
  if (path == "/metrics") {
    return HttpResponse{200, report->metrics, "text/plain; version=0.0.4; charset=utf-8"};
  }
  if (path == "/readyz" && !report->readiness) {
    return HttpResponse{503, report->readiness.get_error().message + "\n"};
  }
  return HttpResponse{200, "ok\n"};
}

}  // namespace slotkv

#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "node/monitoring_report.h"
#include "runtime/network/http_server.h"

namespace slotkv {

// Serves /metrics, /healthz and /readyz on its own thread, so that it answers while the node loads
// its data or its event loop is blocked. For requests it asks the event loop for a report, at a
// limited rate. Without requests it costs the event loop nothing.
class MonitoringEndpoint {
 public:
  // `socket` is bound. Until attach_event_loop, the endpoint reports that the node is loading.
  static Result<std::unique_ptr<MonitoringEndpoint>> start_endpoint(FileDescriptor socket);

  MonitoringEndpoint(Poller poller, FileDescriptor socket);

  // From now on, the event loop answers each EventSource::kMonitoring event with `token_id` by
  // publish_report.
  Status attach_event_loop(Poller& loop_poller, uint64_t token_id);
  void publish_report(MonitoringReport report);

 private:
  Status start_thread();
  void run_iteration();
  // `report` is the one that has just arrived, if any.
  std::optional<HttpResponse> make_response(std::string_view path, Duration age,
                                            const std::optional<MonitoringReport>& report) const;

  Poller poller_;
  HttpServer http_;
  bool has_waiting_request_ = false;
  MonotonicTime next_report_time_;

  FileDescriptor loop_event_;
  FileDescriptor thread_event_;
  std::atomic<bool> is_loading_ = true;
  std::mutex report_mutex_;
  std::optional<MonitoringReport> report_;
  std::jthread thread_;
};

}  // namespace slotkv

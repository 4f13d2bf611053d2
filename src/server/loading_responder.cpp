#include "server/loading_responder.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "runtime/interruptible_sleep.h"
#include "runtime/process.h"
#include "util/reason_codes.h"

namespace slotkv {
namespace {

// The clients of a shorter load wait in the listen queue and see no error.
constexpr Duration kStartDelay = 100ms;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kPausePerConnection = 5ms;
constexpr Duration kMaxPause = 1s;
// A connection with this many unsent bytes is not read.
constexpr size_t kMaxUnsentBytes = 4 * kKiB;
// Small, because no client has authenticated. A larger request is answered and disconnected.
constexpr RequestLimits kRequestLimits{.max_argument_count = 1024,
                                       .max_argument_bytes = 16 * kKiB,
                                       .max_request_bytes = 32 * kKiB,
                                       .max_inline_bytes = 16 * kKiB};

}  // namespace

Result<std::jthread> LoadingResponder::start_thread(const FileDescriptor& socket, TlsContext tls,
                                                    size_t max_client_count) {
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create());
  auto responder =
      std::make_shared<LoadingResponder>(std::move(poller), std::move(tls), max_client_count);
  SLOTKV_RETURN_IF_ERROR(responder->clients_.add_listener(
      FileDescriptor(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)), *responder));
  return start_thread_with_blocked_signals(
      std::bind_front(&LoadingResponder::run_until_stopped, std::move(responder)));
}

void LoadingResponder::run_until_stopped(const std::stop_token& stop_token) {
  sleep_unless_stopped(stop_token, kStartDelay);
  MonotonicTime next_round_time;
  while (!stop_token.stop_requested()) {
    const std::span<const PollEvent> events = poller_.wait_for_events(kPollInterval);
    const MonotonicTime now = read_monotonic_clock();
    clients_.handle_events(events, now);
    if (now >= next_round_time) {
      next_round_time = now + std::min(kPausePerConnection * send_replies(), kMaxPause);
    }
  }
  send_replies();
  while (!connections_.empty()) {
    close_connection(connections_.begin()->first);
  }
}

void LoadingResponder::handle_client_input(ClientId id, std::string_view bytes) {
  auto& [input, parser, replies, has_input_ended] = connections_.at(id);
  input.append(bytes);
  for (std::vector<std::string_view> arguments; !input.empty() && !has_input_ended;
       arguments.clear()) {
    parser.release_arguments();
    const ParseResult result = parser.parse_request(input.get_view(), kRequestLimits, arguments);
    if (result.status == ParseStatus::kIncomplete) {
      break;
    }
    has_input_ended = result.status == ParseStatus::kInvalid;
    if (has_input_ended || !arguments.empty()) {
      replies.append(
          format_text("-CLUSTERDOWN The node is loading its data{}\r\n", kLoadingReason.suffix));
      waiting_client_ids_.insert(id);
    }
    input.consume_front(result.request_bytes);
  }
  clients_.set_client_reading(id, !has_input_ended && replies.size() < kMaxUnsentBytes);
}

void LoadingResponder::handle_client_end_of_input(ClientId id) {
  connections_.at(id).has_input_ended = true;
  waiting_client_ids_.insert(id);
}

int64_t LoadingResponder::send_replies() {
  const std::set<ClientId> client_ids = std::exchange(waiting_client_ids_, {});
  for (const ClientId id : client_ids) {
    Connection& connection = connections_.at(id);
    const ByteBuffer replies = std::exchange(connection.replies, {});
    const size_t sent_bytes = replies.empty() ? 0 : clients_.send_to_client(id, replies.get_view());
    if (connection.has_input_ended || sent_bytes < replies.size()) {
      close_connection(id);
    } else {
      clients_.set_client_reading(id, true);
    }
  }
  return std::ssize(client_ids);
}

void LoadingResponder::close_connection(ClientId id) {
  clients_.close_client(id);
  connections_.erase(id);
  waiting_client_ids_.erase(id);
}

}  // namespace slotkv

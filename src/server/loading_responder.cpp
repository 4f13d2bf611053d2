#include "server/loading_responder.h"

#include <vector>

#include "server/interruptible_sleep.h"

namespace slotkv {
namespace {

// The clients of a shorter load wait in the listen queue and see no error.
constexpr Duration kStartDelay = 100ms;
constexpr Duration kStopPollInterval = 5ms;
constexpr std::string_view kLoadingReply = "-CLUSTERDOWN The node is loading its data\r\n";
// Small, because no client has authenticated. A larger request is answered and disconnected.
constexpr RequestLimits kRequestLimits{.max_argument_count = 1024,
                                       .max_argument_bytes = 16 * kKiB,
                                       .max_request_bytes = 32 * kKiB,
                                       .max_inline_bytes = 16 * kKiB};

}  // namespace

void LoadingResponder::run_until_stopped(const std::stop_token& stop_token) {
  sleep_unless_stopped(stop_token, kStartDelay);
  while (!stop_token.stop_requested()) {
    const std::span<const PollEvent> events = poller_.wait_for_events(kStopPollInterval);
    clients_.handle_events(events, read_monotonic_clock(), *this);
  }
  while (!connections_.empty()) {
    close_connection(connections_.begin()->first);
  }
}

void LoadingResponder::handle_client_input(ClientId id, std::string_view bytes) {
  auto& [input, parser] = connections_.at(id);
  input.append(bytes);
  ByteBuffer replies;
  bool is_invalid = false;
  for (std::vector<std::string_view> arguments; !input.empty() && !is_invalid; arguments.clear()) {
    parser.release_arguments();
    const ParseResult result = parser.parse_request(input.get_view(), kRequestLimits, arguments);
    if (result.status == ParseStatus::kIncomplete) {
      break;
    }
    is_invalid = result.status == ParseStatus::kInvalid;
    if (is_invalid || !arguments.empty()) {
      replies.append(kLoadingReply);
    }
    input.consume_front(result.request_bytes);
  }
  const size_t sent_bytes = replies.empty() ? 0 : clients_.send_to_client(id, replies.get_view());
  if (is_invalid || sent_bytes < replies.size()) {
    close_connection(id);
  }
}

void LoadingResponder::close_connection(ClientId id) {
  clients_.close_client(id);
  connections_.erase(id);
}

}  // namespace slotkv

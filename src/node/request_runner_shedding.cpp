#include "node/request_runner.h"

namespace slotkv {
namespace {

constexpr size_t kMaxShedRequestsPerTurn = 1024;

}  // namespace

// Shed requests stay out of the window, so their keys are neither hashed nor prefetched, and they
// share the bookkeeping of one request.
Duration RequestRunner::shed_requests(ClientConnection& connection) {
  LoadShedder& shedder = clients_.get_load_shedder();
  uint64_t end_offset = connection.input_offset;
  Duration delay = shedder.measure_delay(connection, end_offset + 1);
  const bool is_primary = executor_.get_admission_state().role == ServingRole::kPrimary;
  // In the last two cases attempt_request makes the next request wait.
  if (!shedder.is_late(delay) || !connection.session.is_authenticated() ||
      (!is_primary && !connection.held_replies.empty()) ||
      clients_.get_memory_limiter().get_reply_allowance(connection) == 0) {
    return {};
  }
  const size_t reply_offset = connection.held_replies.size();
  ByteBuffer& output = reply_offset > 0 ? connection.held_replies : connection.output;
  std::string_view input = connection.input.get_view();
  size_t request_count = 0;
  for (; request_count < kMaxShedRequestsPerTurn && !input.empty(); ++request_count) {
    shed_arguments_.clear();
    const ParseResult result =
        connection.parser.parse_request(input, node_.settings.requests, shed_arguments_);
    if (result.status == ParseStatus::kInvalid) [[unlikely]] {
      connection.parser.reset();
    }
    if (result.status != ParseStatus::kComplete || shed_arguments_.empty()) {
      break;
    }
    delay = shedder.measure_delay(connection, end_offset + result.request_bytes);
    if (!shedder.should_shed(connection.session, find_requested_command(shed_arguments_), delay)) {
      break;
    }
    output.append(LoadShedder::kOverloadedReply);
    end_offset += result.request_bytes;
    input.remove_prefix(result.request_bytes);
  }
  if (shed_arguments_.capacity() > kMaxShedRequestsPerTurn) [[unlikely]] {
    shed_arguments_ = std::vector<std::string_view>();
  }
  if (request_count > 0) {
    if (reply_offset > 0) {
      hold_reply(connection, reply_offset, {});
    }
    clients_.charge_output(connection);
    node_.statistics.shed_request_count += request_count;
    WaitQueue::finish_request(connection, end_offset, /*shares_timeout=*/false);
    connection.input.consume_front(end_offset - connection.input_offset);
    connection.input_offset = end_offset;
  }
  return delay;
}

}  // namespace slotkv

// A change of the libraries or settings in a RequestPipeline. See commands/client_presence.h.

#include "proxy/request_pipeline.h"

namespace slotkv {

std::string RequestPipeline::encode_presence(const PendingRequest& request, const NodeLink& link) {
  presence_id_ = presence_id_ != 0 ? presence_id_ : proxy_.random.draw_below(INT64_MAX) + 1;
  const std::string client_id = std::to_string(presence_id_);
  if (request.retry->overtaking_link_id != link.get_id()) {
    return encode_command({"CLIENT", "PRESENCE", client_id});
  }
  const std::string node_time = std::to_string(request.retry->node_time);
  const Duration age = proxy_.now - connection_.session.presence.time;
  return proxy_.clients.detect_hangup(connection_)
             ? encode_command(
                   {"CLIENT", "PRESENCE", client_id, node_time, std::to_string(age.count())})
             : encode_command({"CLIENT", "PRESENCE", client_id, node_time});
}

bool RequestPipeline::repeat_overtaken_change(PendingRequest& request, std::string_view reply) {
  if (!reply.starts_with('-') || !reply.substr(1).starts_with(kOvertakenChangeError)) {
    return false;
  }
  reply.remove_prefix(1 + kOvertakenChangeError.size());
  RetryState& retry = request.retry.get_mutable();
  retry.overtaking_link_id = request.circuit->link_id;
  retry.node_time = parse_int64(reply.substr(0, reply.find('\r'))).value_or(0);
  requeue_request(request, "concurrent changes overtake this one");
  return true;
}

// Such a node cannot compare a change with the presence of its client, nor cancel one. So a change
// waits for those of clients that have hung up, and after its own hangup is sent only shortly after
// the connect or the preceding change.
std::optional<bool> RequestPipeline::check_change_for_version_4_node(PendingRequest& request) {
  constexpr Duration kMaxHalfCloseDelay = 50ms;
  if (proxy_.now - std::max(connection_.session.presence.time, last_change_time_) >
          kMaxHalfCloseDelay &&
      proxy_.clients.detect_hangup(connection_)) {
    fail_request(request,
                 "-TRYAGAIN The change was not applied, because its client has hung up\r\n");
    return true;
  }
  if (std::ranges::any_of(proxy_.circuits, [](const ShardCircuit& circuit) {
        const PendingRequest* sent = circuit.find_first_request();
        return circuit.has_hung_up() && sent != nullptr && sent->route.changes_catalog;
      })) {
    register_as_waiting();
    return false;
  }
  last_change_time_ = proxy_.now;
  return std::nullopt;
}

}  // namespace slotkv

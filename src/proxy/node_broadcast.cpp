#include "proxy/node_broadcast.h"

namespace slotkv {
namespace {

constexpr Duration kMaxBroadcastSilence = 500ms;

}  // namespace

NodeBroadcast::NodeCall::~NodeCall() {
  if (stream != nullptr) {
    stream->link.close_stream(*stream);
  }
}

NodeBroadcast::NodeBroadcast(ProxyServices& proxy, ClientConnection& connection,
                             Arguments arguments)
    : proxy_(proxy), connection_(connection) {
  proxy.broadcasts.push_back(this);
  for (auto& [endpoint, link] : proxy.links.get_links()) {
    if (link.can_open_stream()) {
      NodeCall& call = calls_.emplace_back();
      call.stream = &link.open_stream(call);
      link.send_data(*call.stream,
                     {.user_index = static_cast<uint16_t>(connection.session.credential_index)},
                     encode_command(arguments));
    }
  }
}

std::optional<std::string_view> NodeBroadcast::find_reply() const {
  std::string_view reply;
  bool has_succeeded = false;
  for (const NodeCall& call : calls_) {
    if (call.reply.ends_with("\r\n")) {
      reply = reply.starts_with('-') ? reply : call.reply;
      has_succeeded |= !call.reply.starts_with('-');
    } else if (call.stream != nullptr && call.stream->link.get_silence() < kMaxBroadcastSilence) {
      return std::nullopt;
    }
  }
  if (calls_.empty()) {
    return "-CLUSTERDOWN No node answers the proxy\r\n";
  }
  return reply.empty() || (has_succeeded && reply.starts_with('-'))
             ? "-UNKNOWN Not every node has confirmed the command; some may have applied it\r\n"
             : reply;
}

void NodeBroadcast::check_completion() {
  if (find_reply()) {
    proxy_.clients.wake_connection(connection_);
  }
}

}  // namespace slotkv

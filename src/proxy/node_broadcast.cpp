#include "proxy/node_broadcast.h"

namespace slotkv {
namespace {

constexpr Duration kMaxBroadcastSilence = 500ms;

}  // namespace

NodeBroadcast::NodeCall::~NodeCall() {
  if (circuit != nullptr) {
    circuit->link.close_circuit(*circuit);
  }
}

NodeBroadcast::NodeBroadcast(ProxyServices& proxy, ClientConnection& connection,
                             Arguments arguments)
    : proxy_(proxy),
      connection_(connection),
      command_(encode_command(arguments)),
      deadline_(proxy.now + proxy.settings.retry_timeout) {
  proxy.broadcasts.push_back(this);
  send_missing_calls();
}

void NodeBroadcast::send_missing_calls() {
  for (const NodeRecord* member : proxy_.routes.list_members()) {
    const auto entry = proxy_.links.get_links().find(member->address.get_client_endpoint());
    if (entry == proxy_.links.get_links().end() || !entry->second.can_open_circuit()) {
      continue;
    }
    auto& [endpoint, link] = *entry;
    if (NodeCall& call = calls_[endpoint]; call.circuit == nullptr && !call.has_reply()) {
      call.reply.clear();
      call.circuit = &link.open_circuit(call);
      link.send_data(*call.circuit,
                     {.user_index = static_cast<uint16_t>(connection_.session.credential_index)},
                     command_);
    }
  }
}

std::optional<std::string_view> NodeBroadcast::find_reply() const {
  std::string_view reply;
  bool has_succeeded = false;
  bool is_complete = proxy_.routes.is_complete() && !proxy_.routes.find_slot_without_owner();
  for (const NodeRecord* member : proxy_.routes.list_members()) {
    const auto entry = calls_.find(member->address.get_client_endpoint());
    const NodeCall* call = entry == calls_.end() ? nullptr : &entry->second;
    if (call != nullptr && call->has_reply()) {
      reply = reply.starts_with('-') ? reply : call->reply;
      has_succeeded |= !call->reply.starts_with('-');
    } else if (!member->is_down || (call != nullptr && call->circuit != nullptr &&
                                    call->circuit->link.get_silence() < kMaxBroadcastSilence)) {
      is_complete = false;
    }
  }
  if (!is_complete && proxy_.now < deadline_) {
    return std::nullopt;
  }
  if (calls_.empty()) {
    return "-CLUSTERDOWN No node answers the proxy\r\n";
  }
  return !is_complete || reply.empty() || (has_succeeded && reply.starts_with('-'))
             ? "-UNKNOWN Not every node has confirmed the command; some may have applied it\r\n"
             : reply;
}

void NodeBroadcast::check_completion() {
  send_missing_calls();
  if (find_reply()) {
    proxy_.clients.wake_connection(connection_);
  }
}

}  // namespace slotkv

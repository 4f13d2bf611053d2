#pragma once

#include <map>

#include "proxy/proxy_services.h"

namespace slotkv {

// Sends one idempotent command, whose reply is a single line, to every member of every shard. Only
// a member that its primary reports as down may miss it.
class NodeBroadcast {
 public:
  NodeBroadcast(ProxyServices& proxy, ClientConnection& connection, Arguments arguments);
  NodeBroadcast(const NodeBroadcast&) = delete;
  NodeBroadcast& operator=(const NodeBroadcast&) = delete;
  ~NodeBroadcast() { std::erase(proxy_.broadcasts, this); }

  // Returns the common reply once no member is missing, or an error after the retry timeout.
  std::optional<std::string_view> find_reply() const;
  // Sends the command over new links, and wakes the connection if there is a reply.
  void check_completion();

 private:
  struct NodeCall final : CircuitReceiver {
    NodeCall() = default;
    NodeCall(const NodeCall&) = delete;
    NodeCall& operator=(const NodeCall&) = delete;
    ~NodeCall();

    void handle_circuit_data(LinkCircuit& source, std::string_view bytes,
                             ReadPosition /*position*/) override {
      if (!source.link.is_alias()) {  // Otherwise the reply may be from another node.
        reply += bytes;
      }
    }
    void handle_circuit_closed(bool /*is_clean*/) override { circuit = nullptr; }
    bool has_reply() const { return reply.ends_with("\r\n"); }

    LinkCircuit* circuit = nullptr;
    std::string reply;
  };

  void send_missing_calls();

  ProxyServices& proxy_;
  ClientConnection& connection_;
  std::string command_;
  MonotonicTime deadline_;
  std::map<Endpoint, NodeCall> calls_;
};

}  // namespace slotkv

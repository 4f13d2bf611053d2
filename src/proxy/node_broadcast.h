#pragma once

#include <deque>

#include "proxy/proxy_services.h"

namespace slotkv {

// Sends one command, whose reply is a single line, to every node that answers.
class NodeBroadcast {
 public:
  NodeBroadcast(ProxyServices& proxy, ClientConnection& connection, Arguments arguments);
  NodeBroadcast(const NodeBroadcast&) = delete;
  NodeBroadcast& operator=(const NodeBroadcast&) = delete;
  ~NodeBroadcast() { std::erase(proxy_.broadcasts, this); }

  // Returns the common reply, or UNKNOWN, once no node that answers is missing.
  std::optional<std::string_view> find_reply() const;
  // Wakes the connection if there is a reply.
  void check_completion();

 private:
  struct NodeCall final : StreamReceiver {
    NodeCall() = default;
    NodeCall(const NodeCall&) = delete;
    NodeCall& operator=(const NodeCall&) = delete;
    ~NodeCall();

    void handle_stream_data(LinkStream& /*stream*/, std::string_view bytes,
                            ReadPosition /*position*/) override {
      reply += bytes;
    }
    void handle_stream_closed(bool /*is_clean*/) override { stream = nullptr; }

    LinkStream* stream = nullptr;
    std::string reply;
  };

  ProxyServices& proxy_;
  ClientConnection& connection_;
  std::deque<NodeCall> calls_;
};

}  // namespace slotkv

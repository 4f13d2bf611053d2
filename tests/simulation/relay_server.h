#pragma once

#include <map>

#include "agent/proxy_relay.h"
#include "simulation/socket_server.h"

namespace slotkv::simulation {

inline constexpr uint16_t kRelayPort = 6999;

// The sockets of a simulated agent's ProxyRelay.
class RelayServer final : public SocketServer, ClientIo {
 public:
  void start_listening(ProxyRelay& relay);
  // Resets all connections.
  void stop_listening();
  void read_connections();

  const std::string& get_name() const override { return name_; }
  ClientId accept_socket(std::shared_ptr<Socket> socket) override;
  void post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) override;

 private:
  size_t send_to_client(ClientId id, std::string_view bytes) override;
  size_t send_parts_to_client(ClientId /*id*/,
                              std::span<const std::string_view> /*parts*/) override {
    return 0;
  }
  void set_client_reading(ClientId /*id*/, bool /*is_enabled*/) override {}
  void close_client(ClientId id) override;

  std::string name_ = "relay";
  ProxyRelay* relay_ = nullptr;
  uint64_t last_id_ = 0;
  std::map<ClientId, std::shared_ptr<Socket>> sockets_;
  std::vector<std::pair<ClientId, std::function<void(ClientReceiver&)>>> inputs_;
};

}  // namespace slotkv::simulation

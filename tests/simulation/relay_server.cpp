#include "simulation/relay_server.h"

#include "simulation/socket.h"

namespace slotkv::simulation {

void RelayServer::start_listening(ProxyRelay& relay) {
  relay_ = &relay;
  relay.set_listener(*this, kRelayPort);
}

void RelayServer::stop_listening() {
  relay_ = nullptr;
  for (const auto& [id, socket] : std::exchange(sockets_, {})) {
    socket->close_from_server();
  }
}

void RelayServer::read_connections() {
  for (const auto& [id, input] : std::exchange(inputs_, {})) {
    if (sockets_.contains(id)) {
      input(*relay_);
    }
  }
}

ClientId RelayServer::accept_socket(std::shared_ptr<Socket> socket) {
  if (relay_ == nullptr) {
    return {};
  }
  const ClientId id{++last_id_};
  sockets_[id] = std::move(socket);
  post_client_input(id, [id](ClientReceiver& relay) { relay.handle_client_connected(id, ""); });
  return id;
}

void RelayServer::post_client_input(ClientId id, std::function<void(ClientReceiver&)> input) {
  inputs_.emplace_back(id, std::move(input));
}

size_t RelayServer::send_to_client(ClientId id, std::string_view bytes) {
  return sockets_.at(id)->accept_from_server(bytes);
}

void RelayServer::close_client(ClientId id) { sockets_.extract(id).mapped()->close_from_server(); }

}  // namespace slotkv::simulation

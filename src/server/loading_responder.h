#pragma once

#include <map>
#include <set>
#include <thread>

#include "protocol/request_parser.h"
#include "runtime/network/client_transport.h"

namespace slotkv {

// Answers every request with CLUSTERDOWN while another thread loads the data directory.
//
// Its connections are closed rather than passed on to the node: a client whose AUTH or MULTI was
// refused must not have the rest of its pipeline executed.
//
// Many clients retry or reconnect as soon as they are refused, which takes CPU time from the load.
// So replies are sent in rounds, and the pause after a round grows with its number of connections.
class LoadingResponder final : private ClientReceiver {
 public:
  // Listens on the bound `socket` until the returned thread is stopped. The clients that arrive
  // later wait in its listen queue.
  static Result<std::jthread> start_thread(const FileDescriptor& socket, TlsContext tls,
                                           size_t max_client_count);

  LoadingResponder(Poller poller, TlsContext tls, size_t max_client_count)
      : poller_(std::move(poller)), clients_(poller_, std::move(tls), max_client_count) {}

 private:
  struct Connection {
    ByteBuffer input;
    RequestParser parser;
    ByteBuffer replies;
    bool has_input_ended = false;  // Or was invalid. The connection closes after its replies.
  };

  void run_until_stopped(const std::stop_token& stop_token);
  void handle_client_connected(ClientId id, std::string /*remote_address*/) override {
    connections_.try_emplace(id);
  }
  void handle_client_input(ClientId id, std::string_view bytes) override;
  void handle_client_writable(ClientId /*id*/) override {}
  void handle_client_end_of_input(ClientId id) override;
  void handle_client_error(ClientId id) override { close_connection(id); }
  // Returns the number of connections that were answered or closed.
  int64_t send_replies();
  void close_connection(ClientId id);

  Poller poller_;
  ClientTransport clients_;
  std::map<ClientId, Connection> connections_;
  std::set<ClientId> waiting_client_ids_;  // For the next round.
};

}  // namespace slotkv

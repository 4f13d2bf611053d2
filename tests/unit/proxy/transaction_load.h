#pragma once

#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {

// Clients of a proxy that run transactions without a pause, each with one in flight.
class TransactionLoad {
 public:
  using Generator = std::function<std::vector<Command>(uint64_t number)>;

  TransactionLoad(World& world, ProxyMachine& proxy, size_t client_count, Generator generate)
      : world_(world), generate_(std::move(generate)) {
    for (size_t index = 0; index < client_count; ++index) {
      clients_.push_back({proxy.connect()});
    }
  }

  void run_on_each_client(const Command& command) {
    for (Client& client : clients_) {
      ASSERT_EQ(client.connection.run_command(command), "OK");
    }
  }

  // It starts at most `max_start_count` transactions, which keeps the clients out of lockstep.
  void advance_clients(size_t max_start_count = 1) {
    for (Client& client : clients_) {
      while (client.missing_reply_count > 0 && client.connection.has_reply()) {
        const std::string reply = client.connection.receive_text();
        if (--client.missing_reply_count == 0) {
          EXPECT_THAT(reply, StartsWith("["));
          if (check_reply) {
            check_reply(reply);
          }
          max_latency = std::max(max_latency, world_.get_elapsed() - client.send_time);
          ++commit_count;
        }
      }
      if (client.missing_reply_count == 0 && max_start_count > 0) {
        --max_start_count;
        client.send_time = world_.get_elapsed();
        client.missing_reply_count = send_transaction(client.connection, generate_(++last_number_));
      }
    }
  }
  // Returns the number of replies.
  static size_t send_transaction(BlockingClient& client, const std::vector<Command>& commands) {
    client.send_command({"MULTI"});
    std::ranges::for_each(commands, [&](const Command& command) { client.send_command(command); });
    client.send_command({"EXEC"});
    return commands.size() + 2;
  }

  std::function<void(const std::string&)> check_reply;  // May be empty.
  uint64_t commit_count = 0;
  Duration max_latency{};

 private:
  struct Client {
    BlockingClient connection;
    size_t missing_reply_count = 0;
    Duration send_time{};
  };

  World& world_;
  Generator generate_;
  std::vector<Client> clients_;
  uint64_t last_number_ = 0;
};

}  // namespace slotkv::simulation

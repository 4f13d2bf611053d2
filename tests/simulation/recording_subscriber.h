#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulation/blocking_client.h"

namespace slotkv::simulation {

// A connection that records replies and messages alike, as format_reply prints them.
class RecordingSubscriber {
 public:
  // Sends the inline `request`, and discards the reply.
  RecordingSubscriber(World& world, auto& server, std::string_view request)
      : world_(world), socket_(Socket::connect_to(world, server)) {
    socket_->set_push_handler(
        [texts = texts_](const Reply& push) { texts->push_back(format_reply(push)); });
    send_request(request);
    SLOTKV_CHECK(world.run_until([this] { return count_texts() > 0; }, 2s, 20us));
    SLOTKV_CHECK(!texts_->front().starts_with('-'));
    texts_->clear();
  }

  Socket& get_socket() { return *socket_; }
  size_t count_texts() const { return texts_->size(); }
  void send_request(std::string_view request) {
    socket_->send_bytes(format_text("{}\r\n", request), 0, {});
  }
  // Advances the simulation by `duration`, and returns what has arrived since the last call.
  std::vector<std::string> take_texts(Duration duration = 50ms) {
    world_.run_for(duration);
    return std::exchange(*texts_, {});
  }

 private:
  World& world_;
  std::shared_ptr<Socket> socket_;
  std::shared_ptr<std::vector<std::string>> texts_ = std::make_shared<std::vector<std::string>>();
};

}  // namespace slotkv::simulation

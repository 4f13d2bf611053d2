#include "client/stop_signal.h"

#include <atomic>
#include <csignal>

namespace slotkv::client {
namespace {

std::atomic<bool> has_stop_signal = false;

}  // namespace

void install_stop_signal_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { has_stop_signal = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
}

bool has_received_stop_signal() { return has_stop_signal; }

}  // namespace slotkv::client

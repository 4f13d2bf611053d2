#pragma once

namespace slotkv::client {

// Makes the next SIGINT or SIGTERM set a flag. Repeating the signal terminates the process.
void install_stop_signal_handler();

bool has_received_stop_signal();

}  // namespace slotkv::client

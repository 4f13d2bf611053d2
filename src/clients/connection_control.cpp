#include "clients/connection_control.h"

#include <algorithm>

namespace slotkv {

std::vector<ClientConnection*> list_largest_first(const ClientConnectionMap& connections,
                                                  ByteCharge ClientConnection::* charge) {
  std::vector<ClientConnection*> users;
  for (const auto& [id, connection] : connections) {
    if (!connection->is_aborted && (connection.get()->*charge).get_bytes() > 0) {
      users.push_back(connection.get());
    }
  }
  std::ranges::sort(users, std::greater(), [&](const ClientConnection* connection) {
    return std::pair((connection->*charge).get_bytes(), connection->session.id);
  });
  return users;
}

}  // namespace slotkv

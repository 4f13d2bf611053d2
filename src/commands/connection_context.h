#pragma once

#include <vector>

#include "commands/command_table.h"
#include "commands/session.h"
#include "config/node_settings.h"

namespace slotkv {

class TrackingTable;

struct ClientSummary {
  const Session* session = nullptr;
  size_t input_bytes = 0;
  size_t output_bytes = 0;
};

// The client connections of a node or a proxy.
class ClientDirectory {
 public:
  virtual ~ClientDirectory() = default;

  virtual std::vector<ClientSummary> list_clients() const = 0;
  // Returns null if the connection does not exist or is closing.
  virtual const Session* find_session(ClientId id) = 0;
  virtual SubscriptionTable& get_subscriptions() = 0;
  virtual TrackingTable& get_tracking_table() = 0;
  // Closes the connection at the end of the batch.
  virtual void kill_client(ClientId id) = 0;
  // Returns whether the client was in a blocking command, which then ends.
  virtual bool unblock_client(ClientId id, UnblockReason reason) = 0;
};

// For commands that need no shard, so that a proxy runs them too.
struct ConnectionContext {
  Arguments arguments;
  Session& session;
  const NodeSettings& settings;
  ClientDirectory& clients;
  MonotonicTime now;
  std::string_view server_mode;
  bool is_primary = true;
};

}  // namespace slotkv

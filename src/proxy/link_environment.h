#pragma once

#include "protocol/link_chunk.h"
#include "proxy/link_io.h"
#include "proxy/proxy_settings.h"
#include "proxy/proxy_statistics.h"
#include "topology/map_update.h"

namespace slotkv {

class NodeLink;
class ServerConnection;

class LinkObserver {
 public:
  // Dials the endpoint of `link`, which is the connection's only link at first.
  virtual ServerConnection& open_connection(NodeLink& link) = 0;
  // Returns the connection that the links to that server share, which may be `connection`.
  virtual ServerConnection& select_shared_connection(ServerConnection& connection,
                                                     uint64_t server_id) = 0;
  // The result of get_flush_time has decreased. `is_new` says that there was no output before.
  virtual void schedule_flush(ServerConnection& connection, bool is_new) = 0;
  // The result of needs_timers has become true, and `link` is in no list.
  virtual void activate_link(NodeLink& link) = 0;
  // The result of is_usable has changed.
  virtual void handle_usability_change(NodeLink& link) = 0;
  // The result of get_departures has changed.
  virtual void handle_departure_change(const NodeLink& link) = 0;
  // The result of denies_reads has become true.
  virtual void handle_denied_user() = 0;
  // The result of get_script_flush_sequence has changed.
  virtual void handle_script_flush() = 0;
  // An error closes the link.
  virtual Status handle_map_update(const MapUpdate& update) = 0;

 protected:
  ~LinkObserver() = default;
};

// What all links of a proxy share.
struct LinkEnvironment {
  const ProxySettings& settings;
  ProxyStatistics& statistics;
  LinkIo& io;
  LinkObserver& observer;
  const MonotonicTime& now;
};

}  // namespace slotkv

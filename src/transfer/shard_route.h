#pragma once

#include <optional>

#include "transfer/transfer_messages.h"

namespace slotkv {

// The paths between this primary and that of one other shard. Each direction is either direct or
// passes through a *relay*, which is a replica of the receiving shard. One broken link cannot
// affect both.
//
// While either side has traffic, both send probes on every path. The receiver, which alone sees
// what arrives, selects the path and reports it in its own probes. No safety property depends on
// it.
class ShardRoute {
 public:
  static constexpr Duration kProbeInterval = 50ms;
  // The selected path is replaced if it is silent for this long while another one delivers.
  static constexpr Duration kPathTimeout = 3 * kProbeInterval;
  // Probing continues for this long after the last message, unless the shard's migrations end. It
  // exceeds every retry interval.
  static constexpr Duration kIdleTimeout = 1s;

  // The node that has sent the shard's message with the highest term, if there is one.
  const std::optional<Endpoint>& get_primary() const { return primary_; }
  const std::optional<Endpoint>& get_outgoing_relay() const { return outgoing_relay_; }

  // Starts or extends probing. Not for probes themselves.
  void handle_sent_message(MonotonicTime now);
  void handle_received_message(const TransferMessage& message, const Endpoint& last_hop,
                               MonotonicTime now);
  // A path that is delivering a large message is not silent.
  void handle_partial_message(const Endpoint& last_hop, MonotonicTime now);

  MonotonicTime get_next_probe_time() const { return next_probe_time_; }
  // Returns the probe that is due, and schedules the next one.
  RouteProbe take_probe(MonotonicTime now, bool has_migrations);

 private:
  uint64_t term_ = 0;
  std::optional<Endpoint> primary_;
  std::optional<Endpoint> outgoing_relay_;
  std::optional<Endpoint> incoming_relay_;
  MonotonicTime incoming_path_deadline_ = MonotonicTime::min();
  MonotonicTime idle_deadline_ = MonotonicTime::min();
  MonotonicTime next_probe_time_ = MonotonicTime::max();
};

}  // namespace slotkv

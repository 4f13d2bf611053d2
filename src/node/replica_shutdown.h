#pragma once

#include <optional>
#include <set>

#include "metrics/node_statistics.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"

namespace slotkv {

// The orderly stop of one replica: a primary transfers leadership, and held replies are resolved.
class ReplicaShutdown {
 public:
  ReplicaShutdown(ReplicatedLog& log, const ClusterMap& cluster_map,
                  const NodeStatistics& statistics)
      : log_(log), cluster_map_(cluster_map), statistics_(statistics) {}

  void begin_shutdown(MonotonicTime now);
  bool is_stopping() const { return deadline_.has_value(); }
  // Becomes true within a bounded time after begin_shutdown.
  bool is_complete() const { return is_exit_prepared_ && !log_.is_recording_clean_stop(); }

  void handle_member_disconnect(const Endpoint& peer);
  // `has_successor` means that another member is the primary, and that no reply is held. Runs
  // before the log's timers.
  void prepare_exit_if_finished(MonotonicTime now, bool has_successor);
  // Runs in every batch of a primary, because a leadership transfer can fail and a stopping node
  // can win a later election.
  void transfer_leadership(MonotonicTime now);
  MonotonicTime get_next_wakeup(MonotonicTime now, bool has_successor) const;

 private:
  bool has_finished_serving(MonotonicTime now, bool has_successor) const;

  ReplicatedLog& log_;
  const ClusterMap& cluster_map_;
  const NodeStatistics& statistics_;
  std::optional<MonotonicTime> deadline_;
  std::optional<uint64_t> redirect_count_;  // Since there is a successor.
  MonotonicTime redirect_deadline_ = MonotonicTime::min();
  bool is_exit_prepared_ = false;
  std::set<Endpoint> stopped_peers_;  // Since begin_shutdown.
};

}  // namespace slotkv

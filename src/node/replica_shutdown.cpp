#include "node/replica_shutdown.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr Duration kShutdownTimeout = 2s;
// A former primary redirects the writes that are on their way. Closing their connections at once
// would leave their outcome unknown to the clients.
constexpr Duration kMaxRedirectDuration = 500ms;
constexpr Duration kMaxRedirectGap = 50ms;

}  // namespace

void ReplicaShutdown::begin_shutdown(MonotonicTime now) {
  if (!deadline_) {
    deadline_ = now + (log_.get_serving_role() == ServingRole::kPrimary ? kShutdownTimeout : 0s);
  }
}

void ReplicaShutdown::handle_member_disconnect(const Endpoint& peer) {
  if (deadline_) {
    stopped_peers_.insert(peer);
  }
}

// With a voter down, a reboot would stop the shard unless the primary can confirm this disk.
void ReplicaShutdown::prepare_exit_if_finished(MonotonicTime now, bool has_successor) {
  if (deadline_ && has_successor) [[unlikely]] {
    deadline_ = std::min(*deadline_, now + kMaxRedirectDuration);
    if (std::exchange(redirect_count_, statistics_.redirect_count) != statistics_.redirect_count) {
      redirect_deadline_ = now + kMaxRedirectGap;
    }
  }
  if (is_exit_prepared_ || !has_finished_serving(now, has_successor)) [[likely]] {
    return;
  }
  is_exit_prepared_ = true;
  const ShardRecord* shard = cluster_map_.find_shard(log_.get_shard_id());
  if (shard != nullptr && std::ranges::any_of(shard->nodes, [&](const NodeRecord& node) {
        return node.is_voter && node.is_down && node.id != log_.get_node_id();
      })) {
    log_.request_clean_stop();
  }
}

void ReplicaShutdown::transfer_leadership(MonotonicTime now) {
  if (!deadline_) [[likely]] {
    return;
  }
  if (const Status status = log_.transfer_leadership({}); !status) {
    log_warning("stopping without a successor: {}", status.get_error().message);
    deadline_ = now;
  }
}

MonotonicTime ReplicaShutdown::get_next_wakeup(MonotonicTime now, bool has_successor) const {
  if (!deadline_ || is_exit_prepared_) {
    return MonotonicTime::max();
  }
  if (has_finished_serving(now, has_successor)) {
    return now;
  }
  return has_successor ? std::min(*deadline_, redirect_deadline_) : *deadline_;
}

bool ReplicaShutdown::has_finished_serving(MonotonicTime now, bool has_successor) const {
  return deadline_ && (now >= *deadline_ || (has_successor && now >= redirect_deadline_) ||
                       stopped_peers_.size() + 1 >= log_.get_committed_membership().members.size());
}

}  // namespace slotkv

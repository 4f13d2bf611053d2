#pragma once

// Holds all keys of a cluster in memory, and advances them through consistent *positions*: the
// states that a continuous backup would restore.

#include <boost/unordered/unordered_flat_set.hpp>
#include <list>

#include "cli/backup/cluster_cut.h"
#include "cli/backup/map_poller.h"
#include "cli/mirror/shard_feed.h"
#include "util/retry_backoff.h"

namespace slotkv::cli {

struct FeedPosition {
  UnixTime time;                        // It has every write until this time.
  std::vector<const Keyspace*> owners;  // By slot.
  // Together a superset of what has changed since the previous position.
  boost::unordered_flat_set<std::string> changed_keys;
  SlotSet changed_slots;
  std::vector<std::string> libraries;
  SlotSet reserved_slots;
  std::string import_records;  // The encoded SlotRecords of all slots.
  // The sequence of read-only=yes. Zero if a write could still commit, as a prepared one or one of
  // the cluster's own mirror.
  uint64_t fence_sequence = 0;
};

class ClusterFeed {
 public:
  using PositionVisitor = std::function<Status(const FeedPosition&)>;

  // A thread uses `cluster` for the lifetime of the object.
  explicit ClusterFeed(ClusterClient& cluster);

  // Applies what the streams have received, and replaces those that have failed. Never waits.
  void advance_shards();
  // Calls `visitor` if the shards are at a new position, and returns its status.
  Status visit_position(const PositionVisitor& visitor);
  // All later positions include the writes that have run before this call.
  void require_current_writes() { barrier_time_ = read_monotonic_clock(); }
  void mark_all_slots_changed() { position_.changed_slots = {{kAllSlots}}; }
  // Returns an upper bound of the shards' time minus the local monotonic time, once one is known.
  std::optional<Duration> estimate_clock_offset() const;
  std::shared_ptr<const ClusterMap> get_map() const { return poller_.get_map(); }

 private:
  struct Shard {
    std::unique_ptr<ShardFeed> feed;
    std::deque<StreamBatch> later_batches;  // Those after `watermark_` or the common instant.
    UnixTime end_time;
    std::optional<MonotonicTime> end_commit_time;
    MonotonicTime catch_up_time;
    std::optional<Duration> clock_offset;  // The last known one, which outlasts the stream.
    RetryBackoff backoff{100ms, 1s};
    std::string last_error;
  };

  // Returns the earliest commit time of a write after `watermark_`. See backup/commit_order.h.
  MonotonicTime find_common_instant() const;
  void update_streams();
  void collect_progress(ShardId shard_id, Shard& shard);
  // The shard has no state until it is copied again.
  void drop_stream(ShardId shard_id, const std::string& cause);
  void record_changes(ShardId shard_id, std::string_view effects);
  void record_changed_key(std::string_view key);
  bool has_required_states();
  // Applies `cut` to the states as open batches, and completes `position_`.
  bool resolve_cut(const ClusterCut& cut);

  client::ConnectionOptions connection_options_;
  const uint64_t hash_seed_;
  MapPoller poller_;
  std::shared_ptr<const ClusterMap> map_;
  std::map<ShardId, Shard> shards_;
  std::list<std::unique_ptr<ShardFeed>> stopping_feeds_;

  // Both have the shards whose copy is whole.
  ControlStates states_;
  std::map<ShardId, ShardTimeline> timelines_;

  UnixTime watermark_;      // The lowest end time among `states_`.
  UnixTime min_watermark_;  // For the next position. No state has a later write.
  UnixTime min_position_time_;
  std::optional<MonotonicTime> barrier_time_;
  std::set<ShardId> replaced_shard_ids_;  // Any of their keys may have changed.
  size_t changed_key_bytes_ = 0;
  bool has_current_import_records_ = false;
  bool is_source_complete_ = true;  // The last result of check_standby_complete.
  FeedPosition position_;           // The next one.
};

}  // namespace slotkv::cli

// Each shard has one stream, which continues on each new primary and after a restart. A second one
// replaces it when its writes have outgrown its copy, or when it cannot continue. The earlier file
// stays until the retention has passed.

#include "cli/backup/cluster_follower.h"

#include <list>

#include "cli/backup/archive_clock.h"
#include "cli/backup/archive_index.h"
#include "cli/backup/map_poller.h"
#include "cli/backup/restore_time.h"
#include "cli/backup/stream_recorder.h"
#include "cli/console.h"
#include "cli/random_id.h"
#include "client/stop_signal.h"
#include "util/mirror_names.h"
#include "util/retry_backoff.h"

namespace slotkv::cli {
namespace {

constexpr Duration kIndexInterval = 200ms;
constexpr Duration kStreamReplyTimeout = 10s;
constexpr Duration kStopTimeout = 2s;
// These bound the writes that a restore replays, and the share of the copies in the archive.
constexpr uint64_t kMaxStreamBytesPerCopyByte = 5;
constexpr uint64_t kMinRenewedStreamBytes = 256 * kMiB;

// Returns the streams of each shard that can continue, and that no later one has replaced yet.
std::map<ShardId, std::vector<const ArchivedStream*>> list_open_streams(const ArchiveIndex& index) {
  std::map<ShardId, std::vector<const ArchivedStream*>> open_streams;
  for (const ArchivedStream& stream : index.streams) {
    std::vector<const ArchivedStream*>& streams = open_streams[stream.shard_id];
    std::erase_if(streams, [&](const ArchivedStream* earlier) {
      return earlier->times.end >= stream.times.start;
    });
    if (stream.position) {
      streams.push_back(&stream);
    }
  }
  return open_streams;
}

class ClusterFollower {
 public:
  ClusterFollower(FileSystem& directory, const BackupOptions& options,
                  client::ConnectionOptions connection_options, ArchiveIndex index,
                  Duration clock_offset)
      : directory_(directory),
        options_(options),
        connection_options_(std::move(connection_options)),
        index_(std::move(index)),
        ranges_(list_restorable_ranges(index_)),
        reported_ranges_(ranges_),
        clock_offset_(clock_offset) {}

  Status follow_shards(const MapPoller& poller) {
    // A shard without slots may still have outcomes, unless it is added later.
    for (const auto& [shard_id, record] : poller.get_map()->get_shards()) {
      require_shard(shard_id);
    }
    for (; !client::has_received_stop_signal(); std::this_thread::sleep_for(kIndexInterval)) {
      const std::shared_ptr<const ClusterMap> map = poller.get_map();
      SLOTKV_RETURN_IF_ERROR(update_archive(*map));
      start_streams(*map);
    }
    for (auto& [shard_id, shard] : shards_) {
      std::ranges::for_each(shard.recorders, &StreamRecorder::request_stop);
    }
    // Includes the writes that were acknowledged before the signal, unless a primary is silent.
    const MonotonicTime deadline = read_monotonic_clock() + kStopTimeout;
    while (count_recorders() > 0 && read_monotonic_clock() < deadline) {
      std::this_thread::sleep_for(kIndexInterval);
      SLOTKV_RETURN_IF_ERROR(update_archive(*poller.get_map()));
    }
    print_line("Stopped. {}", ranges_.empty() ? "No time is restorable yet"
                                              : "The newest restorable time is " +
                                                    describe_restore_time(ranges_.back().end));
    return {};
  }

 private:
  struct FollowedShard {
    std::list<StreamRecorder> recorders;
    Endpoint primary;                      // According to the last map.
    uint64_t new_stream_id = 0;            // Of the recorder that the index does not list yet.
    bool is_copying = false;               // That recorder has not copied all keys yet.
    bool has_new_copy = false;             // From this run. It replaces a file that may be damaged.
    std::optional<UnixTime> drained_time;  // The latest time with Progress::is_drained.
    std::optional<MonotonicTime> removal_time;  // When the map has first shown that.
    RetryBackoff backoff{100ms, 1s};
    std::string last_error;
  };

  size_t count_recorders() const {
    size_t count = 0;
    for (const auto& [shard_id, shard] : shards_) {
      count += shard.recorders.size();
    }
    return count;
  }

  // Must precede the computation of ranges from the progress that has named the shard.
  // `max_start_time` precedes the record that has named it.
  void require_shard(ShardId shard_id, UnixTime max_start_time = UnixTime::max()) {
    if (std::ranges::find(index_.shards, shard_id, &ArchivedShard::id) == index_.shards.end()) {
      const UnixTime start_time = ranges_.empty() ? UnixTime{} : ranges_.back().end + 1ms;
      index_.shards.push_back({shard_id, {std::min(start_time, max_start_time), kOpenEndTime}});
    }
  }

  Status update_archive(const ClusterMap& map) {
    std::vector<std::string> obsolete_names;
    released_recorders_.remove_if(std::mem_fn(&StreamRecorder::has_ended));
    for (auto& [shard_id, shard] : shards_) {
      if (const ShardRecord* record = map.find_shard(shard_id)) {
        const Endpoint primary = record->get_primary().address.get_client_endpoint();
        if (std::exchange(shard.primary, primary) != primary) {
          shard.backoff.clear_failures();
        }
      }
      SLOTKV_RETURN_IF_ERROR(poll_recorders(shard, obsolete_names));
    }
    for (const OwnedRange& range : map.list_owned_ranges()) {
      require_shard(range.owner);
    }
    release_removed_shards(map);
    ranges_ = list_restorable_ranges(index_);
    const bool is_incomplete = has_incomplete_time(
        index_, {ranges_.empty() ? UnixTime{} : ranges_.back().end, UnixTime::max()});
    if (!std::exchange(is_standby_incomplete_, is_incomplete) && is_incomplete) {
      print_warning("new times are not restorable while {}", kIncompleteStandbyReason);
    }
    drop_expired_streams(obsolete_names);
    SLOTKV_RETURN_IF_ERROR(write_archive_index(directory_, index_));
    for (const std::string& name : obsolete_names) {
      SLOTKV_RETURN_IF_ERROR(directory_.remove_file(name));
    }
    // A stream that is behind the one that replaces it may still close a gap.
    if (std::ranges::none_of(list_open_streams(index_), [&](const auto& shard) {
          return shard.second.size() > 1 && map.find_shard(shard.first) != nullptr;
        })) {
      report_new_range(std::exchange(reported_ranges_, ranges_));
    }
    return {};
  }

  Status poll_recorders(FollowedShard& shard, std::vector<std::string>& obsolete_names) {
    for (auto recorder = shard.recorders.begin(); recorder != shard.recorders.end();) {
      // A former primary may never answer.
      const bool has_ended = recorder->has_ended() || recorder->get_primary() != shard.primary;
      if (has_ended) {
        recorder->release_file();
      }
      const StreamRecorder::Progress progress = recorder->get_progress();
      if (progress.has_file_error) {
        return progress.status;
      }
      const bool is_restorable = progress.stream.is_restorable();
      if (is_restorable) {
        store_progress(shard, progress);
      }
      if (progress.stream.id == shard.new_stream_id) {
        shard.is_copying = progress.stream.mark_count == 0 && !has_ended;
        shard.new_stream_id = is_restorable || has_ended ? 0 : shard.new_stream_id;
        shard.has_new_copy |= is_restorable;
      }
      if (has_ended && !progress.status) {
        record_failure(shard, progress);
      } else if (progress.catch_up_time != MonotonicTime{} && shard.has_new_copy &&
                 !is_due_for_renewal(progress.stream)) {
        shard.backoff.clear_failures();
        shard.last_error.clear();
      }
      if (has_ended && !is_restorable) {
        obsolete_names.push_back(progress.stream.get_file_name());
      }
      if (const auto current = recorder++; has_ended) {
        released_recorders_.splice(released_recorders_.end(), shard.recorders, current);
      }
    }
    return {};
  }

  void store_progress(FollowedShard& shard, const StreamRecorder::Progress& progress) {
    const auto streams = index_.streams | std::views::reverse;
    // A resumed stream can be behind the restorable ranges.
    UnixTime first_new_time = UnixTime::max();
    if (const auto stream = std::ranges::find(streams, progress.stream.id, &ArchivedStream::id);
        stream != streams.end()) {
      first_new_time = std::exchange(*stream, progress.stream).times.end + 1ms;
    } else {
      index_.streams.push_back(progress.stream);
    }
    latest_catch_up_ =
        std::max(latest_catch_up_, {progress.catch_up_time, progress.stream.times.end});
    if (progress.is_drained) {
      shard.drained_time = std::max(shard.drained_time, std::optional(progress.stream.times.end));
    }
    for (const ShardId owner_id : progress.slot_owner_ids) {
      require_shard(owner_id, first_new_time);
    }
  }

  bool is_due_for_renewal(const ArchivedStream& stream) const {
    return stream.times.end - stream.times.start > index_.retention / 2 ||
           stream.file_bytes >
               std::max(kMaxStreamBytesPerCopyByte * stream.copy_bytes, kMinRenewedStreamBytes);
  }

  static void record_failure(FollowedShard& shard, const StreamRecorder::Progress& progress) {
    shard.backoff.record_failure(read_monotonic_clock());
    const std::string& message = progress.status.get_error().message;
    if (std::exchange(shard.last_error, message) != message) {
      print_warning("the stream of shard {} has failed: {}",
                    abbreviate_id(progress.stream.shard_id), message);
    }
  }

  UnixTime find_last_time(ShardId shard_id) const {
    UnixTime time;
    for (const ArchivedStream& stream : index_.streams) {
      if (stream.shard_id == shard_id) {
        time = std::max(time, stream.times.end);
      }
    }
    return time;
  }

  // A shard whose stream has failed before it was drained stays required until a shard time that is
  // known to follow its removal.
  void release_removed_shards(const ClusterMap& map) {
    for (auto& [shard_id, required_times] : index_.shards) {
      if (required_times.end != kOpenEndTime || !map.is_shard_removed(shard_id)) {
        continue;
      }
      FollowedShard& shard = shards_[shard_id];
      shard.removal_time = shard.removal_time.value_or(read_monotonic_clock());
      if (!shard.recorders.empty()) {
        std::ranges::for_each(shard.recorders, &StreamRecorder::request_stop);
      } else if (shard.drained_time == find_last_time(shard_id)) {
        required_times.end = *shard.drained_time;
      } else if (latest_catch_up_.first > *shard.removal_time) {
        required_times.end = latest_catch_up_.second + kShardClockMargin;
      }
    }
  }

  void drop_expired_streams(std::vector<std::string>& obsolete_names) {
    const std::vector<TimeRange> retained_ranges = list_retained_ranges(index_);
    std::set<uint64_t> superseded_ids;
    for (const ArchivedStream& stream : index_.streams) {
      if (is_superseded_incomplete_stream(index_, stream)) {
        superseded_ids.insert(stream.id);
      }
    }
    std::erase_if(index_.streams, [&](const ArchivedStream& stream) {
      const auto overlaps_stream = [&](TimeRange range) {
        return stream.times.end >= range.start && stream.times.start <= range.end;
      };
      const bool is_expired = (std::ranges::none_of(retained_ranges, overlaps_stream) ||
                               superseded_ids.contains(stream.id)) &&
                              !is_recording(stream);
      if (is_expired) {
        obsolete_names.push_back(stream.get_file_name());
      }
      return is_expired;
    });
  }

  bool is_recording(const ArchivedStream& stream) {
    return std::ranges::count(shards_[stream.shard_id].recorders, stream.id,
                              &StreamRecorder::get_stream_id) > 0;
  }

  void report_new_range(const std::vector<TimeRange>& old_ranges) const {
    if (ranges_.empty() || (!old_ranges.empty() && ranges_.back().start <= old_ranges.back().end)) {
      return;
    }
    if (!old_ranges.empty()) {
      print_warning(
          "{}", describe_gap(index_, {old_ranges.back().end + 1ms, ranges_.back().start - 1ms}));
    }
    print_line("Restorable from {}", describe_restore_time(ranges_.back().start));
  }

  void start_streams(const ClusterMap& map) {
    auto open_streams = list_open_streams(index_);
    size_t copy_count =
        std::ranges::count_if(shards_, [](const auto& shard) { return shard.second.is_copying; });
    // A shard without a stream precedes the renewals, because it causes a gap.
    for (const bool is_renewal : {false, true}) {
      for (const auto& [shard_id, record] : map.get_shards()) {
        FollowedShard& shard = shards_[shard_id];
        const std::vector<const ArchivedStream*>& streams = open_streams[shard_id];
        if (read_monotonic_clock() < shard.backoff.get_retry_time()) {
          continue;
        }
        shard.primary = record.get_primary().address.get_client_endpoint();
        continue_streams(shard, streams);
        const bool is_due =
            streams.empty() ||
            (is_renewal && (!shard.has_new_copy || is_due_for_renewal(*streams.back())));
        if (is_due && shard.new_stream_id == 0 && copy_count < options_.parallel_shard_count) {
          shard.new_stream_id = draw_random_id();
          shard.is_copying = true;
          ++copy_count;
          start_recorder(shard, {.id = shard.new_stream_id, .shard_id = shard_id});
        }
      }
    }
  }

  // Gives each of `open_streams` a recorder, and stops those of the streams that they replace.
  void continue_streams(FollowedShard& shard,
                        const std::vector<const ArchivedStream*>& open_streams) {
    for (StreamRecorder& recorder : shard.recorders) {
      if (const uint64_t id = recorder.get_stream_id();
          id != shard.new_stream_id &&
          std::ranges::count(open_streams, id, &ArchivedStream::id) == 0) {
        recorder.request_stop();
      }
    }
    for (const ArchivedStream* stream : open_streams) {
      if (!is_recording(*stream)) {
        start_recorder(shard, *stream);
      }
    }
  }

  void start_recorder(FollowedShard& shard, const ArchivedStream& stream) {
    shard.recorders.emplace_back(directory_, connection_options_, stream, shard.primary,
                                 clock_offset_);
  }

  static constexpr UnixTime kOpenEndTime = make_unix_time(int64_t{1} << 47);

  FileSystem& directory_;
  const BackupOptions& options_;
  const client::ConnectionOptions connection_options_;
  ArchiveIndex index_;
  std::vector<TimeRange> ranges_;
  std::vector<TimeRange> reported_ranges_;
  bool is_standby_incomplete_ = false;  // After the last of `ranges_`.
  const Duration clock_offset_;         // Of the archive's clock from the local monotonic one.
  std::map<ShardId, FollowedShard> shards_;
  std::list<StreamRecorder> released_recorders_;        // Until their threads end.
  std::pair<MonotonicTime, UnixTime> latest_catch_up_;  // Of any stream, with its end at that read.
};

// Also deletes the files of the copies that an earlier run has not finished.
Result<ArchiveIndex> open_archive_index(FileSystem& directory, const std::string& path,
                                        ClusterId cluster_id) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<std::string> names, directory.list_names());
  std::erase_if(names, std::not_fn(is_stream_file_name));
  if (names.empty() && !has_archive_index(path)) {
    return ArchiveIndex{cluster_id};
  }
  SLOTKV_ASSIGN_OR_RETURN(ArchiveIndex index, read_archive_index(path));
  if (index.cluster_id != cluster_id) {
    return make_error("{} holds the continuous backup of cluster {}, not of cluster {}", path,
                      format_identifier(index.cluster_id), format_identifier(cluster_id));
  }
  std::set<std::string> unlisted_names(names.begin(), names.end());
  for (const ArchivedStream& stream : index.streams) {
    unlisted_names.erase(stream.get_file_name());
  }
  for (const std::string& name : unlisted_names) {
    SLOTKV_RETURN_IF_ERROR(directory.remove_file(name));
  }
  return index;
}

}  // namespace

Status follow_cluster(ClusterClient& cluster, FileSystem& directory, const BackupOptions& options) {
  SLOTKV_RETURN_IF_ERROR(check_feature_enabled(cluster, kResumableBackupFeature));
  SLOTKV_ASSIGN_OR_RETURN(
      ArchiveIndex index,
      open_archive_index(directory, options.output_directory, cluster.get_map().get_cluster_id()));
  if (options.retention_seconds) {
    index.retention = *options.retention_seconds * 1s;
  }
  SLOTKV_ASSIGN_OR_RETURN(const Duration clock_offset,
                          measure_archive_clock_offset(cluster, index));
  client::install_stop_signal_handler();
  client::ConnectionOptions connection_options = cluster.get_connections().get_options();
  connection_options.reply_timeout = kStreamReplyTimeout;
  ClusterFollower follower(directory, options, std::move(connection_options), std::move(index),
                           clock_offset);
  return follower.follow_shards(MapPoller(cluster));
}

}  // namespace slotkv::cli

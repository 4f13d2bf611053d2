#include "cli/backup/archive_restore.h"

#include "cli/backup/cluster_cut.h"
#include "cli/backup/cluster_events.h"
#include "cli/backup/commit_order.h"
#include "cli/backup/restore_time.h"
#include "cli/backup/stream_chunk.h"
#include "cli/backup/stream_file.h"
#include "cli/cluster/node_state.h"
#include "cli/console.h"
#include "cli/task_group.h"
#include "util/mirror_names.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

// A shard's state may end this long before the restore point, if its clock was behind another's.
constexpr Milliseconds kMaxCutSpread = 5s;
constexpr size_t kRestoreThreadCount = 8;
constexpr size_t kMaxEarlierPrepareCount = 16384;  // For each shard.

std::string describe_newest_time(const ArchiveIndex& index, UnixTime time) {
  std::string text = "the newest restorable time is " + describe_restore_time(time);
  if (has_incomplete_time(index, {time, UnixTime::max()})) {
    text += format_text(". After that, {}", kIncompleteStandbyReason);
  }
  return text;
}

Result<TimeRange> find_restorable_range(const ArchiveIndex& index,
                                        const std::vector<TimeRange>& ranges, UnixTime time) {
  const auto range = std::ranges::lower_bound(ranges, time, {}, &TimeRange::end);
  if (range != ranges.end() && range->contains(time)) {
    return *range;
  }
  std::string reason;
  if (range == ranges.end()) {
    reason = describe_newest_time(index, ranges.back().end);
  } else if (range == ranges.begin()) {
    reason = "the oldest restorable time is " + describe_restore_time(range->start);
  } else {
    reason = "it is in the " + describe_gap(index, {range[-1].end + 1ms, range->start - 1ms});
  }
  return make_error("{} is not restorable: {}", describe_restore_time(time), reason);
}

// Prefers a stream that includes `time`, and then the latest copy.
RestorePoint select_streams(const ArchiveIndex& index, UnixTime time) {
  RestorePoint point{time, "at " + describe_restore_time(time)};
  const auto get_rank = [&](const ArchivedStream& stream) {
    return std::pair(stream.times.contains(time), stream.times.start);
  };
  for (const ArchivedStream& stream : index.streams) {
    if (TimeRange{stream.times.start, stream.times.end + kShardClockMargin}.contains(time)) {
      ArchivedStream& selected_stream =
          point.sources.try_emplace(stream.shard_id, stream).first->second.stream;
      if (get_rank(stream) > get_rank(selected_stream)) {
        selected_stream = stream;
      }
    }
  }
  for (const auto& [shard_id, required_times] : index.shards) {
    if (required_times.end < time) {
      point.removed_shard_ids.insert(shard_id);
    }
  }
  return point;
}

void end_before_part(const ClusterEvent& event, UnixTime shard_time, RestorePoint::Source& source) {
  for (const StreamEvent& part : source.stream.events) {
    if (part.time == shard_time && part.kind == event.kind && part.name == event.name &&
        part.command_id == event.command_id) {
      source.max_mark_count = std::min(source.max_mark_count, part.mark_count);
      source.ends_at_event = true;
    }
  }
}

// The event's times differ by the shards' clocks, so each shard that it has reached promptly ends
// just before its own part. No other shard passes a part of this or a later event.
Result<RestorePoint> select_point_before(const ArchiveIndex& index,
                                         const std::vector<TimeRange>& ranges, UnixTime time) {
  std::vector<ClusterEvent> events = list_cluster_events(index);
  std::erase_if(events, [&](const ClusterEvent& event) { return event.time != time; });
  if (events.empty()) {
    return make_error("`slotkv backup-status` lists no event at {}", describe_restore_time(time));
  }
  SLOTKV_ASSIGN_OR_RETURN(const TimeRange range, find_restorable_range(index, ranges, time));
  RestorePoint point = select_streams(index, time);
  point.description = format_text("before the {} at {}", events.front().describe_kind(),
                                  describe_restore_time(time));
  point.precedes_event = true;
  for (const ClusterEvent& event : events) {
    for (const auto& [shard_id, shard_time] : event.shard_times) {
      const auto source = point.sources.find(shard_id);
      if (source != point.sources.end() && shard_time <= time + kShardClockMargin) {
        point.time = std::clamp(shard_time, point.time, range.end);
        end_before_part(event, shard_time, source->second);
      }
    }
  }
  for (auto& [shard_id, source] : point.sources) {
    for (const StreamEvent& part : source.stream.events) {
      if (!source.ends_at_event && part.time >= time &&
          (part.mark_count > 0 || part.kind == ArchiveEventKind::kFlush)) {
        source.max_mark_count = std::min(source.max_mark_count, part.mark_count);
      }
    }
    if (source.max_mark_count == 0) {
      return make_error("the state {} is not restorable: shard {} was copied after it",
                        point.description, abbreviate_id(shard_id));
    }
  }
  return point;
}

// Spools a stream through the restore point, and collects the batches near that.
class StreamLoader {
 public:
  StreamLoader(const RestorePoint& point, const RestorePoint::Source& source, EffectSpool& spool,
               ShardTimeline& timeline, CommitBounds& bounds)
      : point_(point), source_(source), spool_(spool), timeline_(timeline), bounds_(bounds) {}

  Status load_stream(StreamFileReader& reader, const TaskGroup& tasks) {
    const ArchivedStream& stream = source_.stream;
    timeline_.has_recovered = stream.has_recovered;
    bounds_.ends_at_event = source_.ends_at_event;
    // The stream of a removed shard ends earlier, and no write follows it.
    if (stream.times.end >= point_.time && stream.end_commit_time != MonotonicTime{}) {
      bounds_.next_time = stream.end_commit_time;
    }
    EffectSplitter splitter;
    while (!is_finished_ && !reader.is_at_end()) {
      SLOTKV_RETURN_IF_ERROR(tasks.check_cancellation());
      SLOTKV_ASSIGN_OR_RETURN(const std::string_view chunk, reader.read_chunk());
      SLOTKV_RETURN_IF_ERROR(
          splitter.split_bytes(chunk, std::bind_front(&StreamLoader::handle_effect, this)));
    }
    return {};
  }

 private:
  Status handle_effect(const Effect& effect, std::string_view bytes) {
    if (is_finished_) {
      return {};
    }
    if (const std::optional<StreamMark> mark = decode_stream_mark(effect)) {
      handle_batch({std::exchange(control_effects_, {}), spool_.get_end_offset(), mark->time,
                    mark->details ? std::optional(mark->details->commit_time) : std::nullopt});
      return {};
    }
    if (is_control_effect(effect)) {
      control_effects_ += bytes;
    }
    return spool_.append_effect(effect, bytes);
  }

  void handle_batch(StreamBatch batch) {
    // Commit times can place a batch before an event, although its shard's clock is ahead.
    const UnixTime end_time =
        point_.time + (point_.precedes_event && batch.commit_time ? kShardClockMargin : 0ms);
    const uint64_t mark_index = mark_count_++;
    if (mark_index > 0 && (mark_index == source_.max_mark_count || batch.time > end_time)) {
      is_finished_ = true;
      bounds_.next_time = batch.commit_time;
    } else if (const bool is_recent = batch.time >= point_.time - kMaxCutSpread;
               is_recent && mark_index > 0) {
      timeline_.batches.push_back(std::move(batch));
    } else {
      timeline_.offset = batch.end_offset;
      bounds_.initial_time = batch.commit_time;
      bounds_.has_recent_copy = is_recent;
      record_earlier_prepares(batch);
    }
  }

  // The outcome of a released prepare can be on its way for long.
  void record_earlier_prepares(const StreamBatch& batch) {
    std::deque<TransactionId>& ids = timeline_.earlier_prepare_ids;
    visit_effects(batch.control_effects, [&](const Effect& effect) {
      const std::optional<TransactionChange> change = decode_transaction_change(effect);
      if (const auto* removal = change ? std::get_if<PrepareRemoval>(&change->record) : nullptr) {
        ids.push_back(removal->id);
      }
    });
    while (ids.size() > kMaxEarlierPrepareCount) {
      ids.pop_front();
    }
  }

  const RestorePoint& point_;
  const RestorePoint::Source& source_;
  EffectSpool& spool_;
  ShardTimeline& timeline_;
  CommitBounds& bounds_;
  uint64_t mark_count_ = 0;
  std::string control_effects_;  // Since the last mark.
  bool is_finished_ = false;
};

class ArchiveRestorer {
 public:
  explicit ArchiveRestorer(const RestorePoint& point) : point_(point) {}

  Status load_streams(const std::filesystem::path& archive_directory,
                      const std::string& spool_directory) {
    // All files are opened first, because a follower deletes those that leave the retention.
    std::map<ShardId, StreamFileReader> readers;
    for (const auto& [shard_id, source] : point_.sources) {
      SLOTKV_ASSIGN_OR_RETURN(readers[shard_id],
                              StreamFileReader::open_file(archive_directory, source.stream));
      spools_[shard_id] = std::make_unique<EffectSpool>(
          EffectSpool::compute_partition_count(source.stream.file_bytes));
      SLOTKV_RETURN_IF_ERROR(spools_[shard_id]->open_file(spool_directory, "--spool-dir"));
      timelines_[shard_id] = {};
      commit_bounds_[shard_id] = {};
      states_[shard_id] = nullptr;
    }
    return run_for_all_shards([&](ShardId shard_id) -> Status {
      EffectSpool& spool = *spools_.at(shard_id);
      ShardTimeline& timeline = timelines_.at(shard_id);
      CommitBounds& bounds = commit_bounds_.at(shard_id);
      SLOTKV_RETURN_IF_ERROR(
          StreamLoader(point_, point_.sources.at(shard_id), spool, timeline, bounds)
              .load_stream(readers.at(shard_id), tasks_));
      SLOTKV_ASSIGN_OR_RETURN(states_.at(shard_id), spool.build_control_state(timeline.offset));
      if (states_.at(shard_id)->count_slots(SlotState::kAbsent) == kSlotCount) {
        bounds.initial_time.reset();  // The state has no client's write.
      }
      return {};
    });
  }

  Result<ClusterCut> compute_cut(const SlotSet& required_slots) {
    SLOTKV_RETURN_IF_ERROR(truncate_to_common_instant(timelines_, commit_bounds_, point_.time));
    SLOTKV_RETURN_IF_ERROR(advance_to_causal_cut(timelines_, states_, point_.removed_shard_ids));
    ClusterCut cut;
    for (const auto& [shard_id, timeline] : timelines_) {
      cut[shard_id] = {timeline.offset, point_.time};
      if (!timeline.batches.empty()) {
        print_line("Shard {} ends {} ms earlier, before a write that depends on a later one",
                   abbreviate_id(shard_id),
                   std::max(point_.time - timeline.batches.front().time, 0ms) / 1ms);
      }
    }
    // The index shows that an absent shard was removed, or had not had a slot yet.
    std::set<ShardId> absent_shard_ids;
    SLOTKV_RETURN_IF_ERROR(assign_cut_slots(states_, list_missing_deciders(states_), cut,
                                            absent_shard_ids, required_slots));
    SLOTKV_RETURN_IF_ERROR(check_reserved_slots(list_reserved_slots(cut), required_slots));
    return cut;
  }

  Result<BackupManifest> write_files(const ClusterCut& cut, FileSystem& directory) {
    BackupManifest manifest{.slot_groups = list_slot_groups(cut)};
    SLOTKV_RETURN_IF_ERROR(run_for_all_shards([&](ShardId shard_id) -> Status {
      const std::unique_ptr<EffectSpool> spool = std::move(spools_.at(shard_id));
      SLOTKV_RETURN_IF_ERROR(write_shard_file(directory, shard_id, cut.at(shard_id), *spool));
      return {};
    }));
    SLOTKV_ASSIGN_OR_RETURN(manifest.file_names, directory.list_names());
    std::erase_if(manifest.file_names, [](const auto& name) { return !name.ends_with(".rdb"); });
    return manifest;
  }

 private:
  Status run_for_all_shards(const std::function<Status(ShardId)>& action) {
    const auto keys = std::views::keys(point_.sources);
    const std::vector<ShardId> shard_ids(keys.begin(), keys.end());
    return tasks_.run_indexed_tasks(shard_ids.size(), kRestoreThreadCount,
                                    [&](size_t index) { return action(shard_ids[index]); });
  }

  const RestorePoint& point_;
  TaskGroup tasks_;
  std::map<ShardId, std::unique_ptr<EffectSpool>> spools_;
  std::map<ShardId, ShardTimeline> timelines_;
  std::map<ShardId, CommitBounds> commit_bounds_;
  ControlStates states_;
};

}  // namespace

Result<RestorePoint> select_restore_point(const ArchiveIndex& index,
                                          std::optional<UnixTime> until_time,
                                          std::optional<UnixTime> event_time,
                                          const SlotSet& required_slots) {
  const std::vector<TimeRange> ranges = list_restorable_ranges(index);
  if (ranges.empty()) {
    return make_error("the continuous backup has no restorable time: {}",
                      describe_empty_archive(index));
  }
  if (event_time) {
    return select_point_before(index, ranges, *event_time);
  }
  const UnixTime time =
      until_time.value_or(find_newest_time(index, required_slots).value_or(ranges.back().end));
  if (!until_time && time < ranges.back().end) {
    print_warning(
        "some slots are lost or reserved after {}. Omit them with --slots to restore the others "
        "as of {}",
        describe_restore_time(time), describe_restore_time(ranges.back().end));
  }
  if (!until_time && has_incomplete_time(index, {ranges.back().end, UnixTime::max()})) {
    print_warning("{}", describe_newest_time(index, ranges.back().end));
  }
  SLOTKV_RETURN_IF_ERROR(find_restorable_range(index, ranges, time));
  return select_streams(index, time);
}

Result<BackupManifest> write_restored_files(const std::filesystem::path& archive_directory,
                                            const RestorePoint& point,
                                            const SlotSet& required_slots,
                                            const std::string& output_directory) {
  SLOTKV_ASSIGN_OR_RETURN(const auto directory, open_posix_file_system(output_directory));
  ArchiveRestorer restorer(point);
  SLOTKV_RETURN_IF_ERROR(restorer.load_streams(archive_directory, output_directory));
  SLOTKV_ASSIGN_OR_RETURN(const ClusterCut cut, restorer.compute_cut(required_slots));
  return restorer.write_files(cut, *directory);
}

}  // namespace slotkv::cli

#include "cli/mirror/shard_feed.h"

namespace slotkv::cli {
namespace {

constexpr Duration kFeedReadInterval = 40ms;
constexpr size_t kMaxQueuedBatchBytes = 256 * kMiB;

}  // namespace

ShardFeed::ShardFeed(client::ConnectionOptions options, ShardId shard_id, Endpoint primary,
                     uint64_t hash_seed)
    : primary_(std::move(primary)),
      copy_(std::make_unique<Keyspace>(hash_seed)),
      thread_([this, options = std::move(options), shard_id](const std::stop_token& stop_token) {
        Status status = read_stream(options, shard_id, stop_token);
        const std::scoped_lock lock(mutex_);
        progress_.status = std::move(status);
        has_ended_ = true;
      }) {}

ShardFeed::Progress ShardFeed::take_progress() {
  const std::scoped_lock lock(mutex_);
  queued_bytes_ = 0;
  return {std::move(progress_.copy), progress_.start_time,
          progress_.has_recovered,   std::exchange(progress_.batches, {}),
          progress_.end_time,        progress_.catch_up_time,
          progress_.end_commit_time, progress_.status};
}

Status ShardFeed::read_stream(const client::ConnectionOptions& options, ShardId shard_id,
                              const std::stop_token& stop_token) {
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary_, options));
  SLOTKV_ASSIGN_OR_RETURN(StreamStart start, begin_continuous_stream(connection, shard_id));
  has_recovered_ = start.has_recovered;
  EffectSplitter splitter;
  // A chunk may have been buffered before its read, but not before an earlier read that has emptied
  // the buffer.
  MonotonicTime read_time = MonotonicTime::min();
  MonotonicTime emptying_read_time = MonotonicTime::min();
  for (StreamChunk chunk = std::move(start.chunk); !stop_token.stop_requested();) {
    SLOTKV_RETURN_IF_ERROR(start.has_details ? sample_node_clock(connection, clock_mapping_)
                                             : Status{});
    SLOTKV_RETURN_IF_ERROR(
        splitter.split_bytes(chunk.bytes, std::bind_front(&ShardFeed::handle_effect, this)));
    if (copy_) {
      SLOTKV_RETURN_IF_ERROR(copy_->apply_effects(std::exchange(unmarked_effects_, {})));
    } else if (chunk.snapshot_time) {
      const std::scoped_lock lock(mutex_);
      progress_.end_time = std::max(progress_.end_time, *chunk.snapshot_time);
      progress_.catch_up_time = std::exchange(emptying_read_time, read_time);
      if (start.has_details) {
        progress_.end_commit_time = std::max(progress_.end_commit_time, std::optional(read_time));
        if (read_time != MonotonicTime::min()) {
          clock_mapping_.record_catch_up(*chunk.snapshot_time, read_time);
        }
      }
    }
    if (chunk.snapshot_time) {
      std::this_thread::sleep_for(kFeedReadInterval);
    }
    read_time = read_monotonic_clock();
    SLOTKV_ASSIGN_OR_RETURN(chunk, read_stream_chunk(connection));
  }
  return {};
}

Status ShardFeed::handle_effect(const Effect& effect, std::string_view bytes) {
  const std::optional<StreamMark> mark = decode_stream_mark(effect);
  if (!mark) {
    if (!effect.is_notification() && effect.kind != EffectKind::kReplies) {
      unmarked_effects_ += bytes;
    }
    return {};
  }
  std::string effects = std::exchange(unmarked_effects_, {});
  SLOTKV_RETURN_IF_ERROR(copy_ ? copy_->apply_effects(effects) : Status{});
  const std::scoped_lock lock(mutex_);
  const std::optional<MonotonicTime> commit_time =
      mark->details ? clock_mapping_.convert_commit_time(mark->details->commit_time, mark->time)
                    : std::nullopt;
  progress_.end_commit_time = std::max(progress_.end_commit_time, commit_time);
  if (copy_) {
    progress_.copy = std::move(copy_);
    progress_.start_time = mark->time;
    progress_.has_recovered = has_recovered_;
  } else if (queued_bytes_ > kMaxQueuedBatchBytes) {
    return make_error("the unprocessed writes exceed {} bytes", kMaxQueuedBatchBytes);
  } else {
    queued_bytes_ += effects.size();
    progress_.batches.push_back(
        {.control_effects = std::move(effects),
         .time = mark->time,
         .commit_time = commit_time ? progress_.end_commit_time : commit_time});
  }
  progress_.end_time = std::max(progress_.end_time, mark->time - 1ms);
  return {};
}

}  // namespace slotkv::cli

#include "node/commit_pacer.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

constexpr int kSmoothingFactor = 8;
constexpr int kMaxWritesPerCommit = 3;
// A slower disk counts as if its writes took this many batch intervals.
constexpr int kMaxIntervalsPerWrite = 2;
// A shorter write is not worth an additional sleep.
constexpr Duration kMinWriteDuration = 100us;
// With fewer, many reads arrive before the next write, and need not wait for its commit.
constexpr double kMinRequestsPerWrite = 10;
// With more, the write is a small part of their cost, and they gain by running during another.
constexpr double kMaxRequestsPerWrite = 48;
constexpr int kMaxConcurrencyCredit = 8;

}  // namespace

void CommitPacer::record_progress(const std::optional<CommitProgress>& progress,
                                  MonotonicTime now) {
  if (!progress) {
    *this = {};
    return;
  }
  update_averages(*progress);
  uncommitted_index_ = progress->commit_index < progress->last_index
                           ? std::optional(progress->last_index)
                           : std::nullopt;
  if (awaited_index_ && progress->commit_index >= *awaited_index_) {
    awaited_index_.reset();
    next_batch_time_ = now + delay_after_commit_;
  }
}

void CommitPacer::update_averages(const CommitProgress& progress) {
  if (sampled_progress_ && sampled_progress_->write_count == progress.write_count) {
    return;
  }
  const std::optional<CommitProgress> previous = std::exchange(sampled_progress_, progress);
  // CONFIG RESETSTAT lowers request_count.
  if (!previous || progress.request_count < previous->request_count) {
    return;
  }
  const auto add_sample = [](auto& average, auto sample) {
    average += (sample - average) / kSmoothingFactor;
  };
  // The limits keep a stalled write, or a long time without writes, from outweighing the rest.
  const Duration max_duration = 2 * write_duration_ + kMinWriteDuration;
  add_sample(write_duration_,
             std::min(progress.write_duration - previous->write_duration, max_duration));
  add_sample(request_count_,
             std::min(static_cast<double>(progress.request_count - previous->request_count),
                      2 * kMaxRequestsPerWrite));
}

bool CommitPacer::should_delay_after(const BatchSummary& batch) const {
  return uncommitted_index_ && !batch.is_full() && concurrency_credit_ > 0 &&
         write_duration_ >= kMinWriteDuration && request_count_ >= kMinRequestsPerWrite &&
         request_count_ <= kMaxRequestsPerWrite;
}

void CommitPacer::record_batch(const BatchSummary& batch, Duration interval) {
  concurrency_credit_ =
      batch.input_count > 1 ? kMaxConcurrencyCredit : std::max(concurrency_credit_ - 1, 0);
  const Duration unit = should_delay_after(batch)
                            ? std::min(write_duration_, kMaxIntervalsPerWrite * interval)
                            : Duration{};
  awaited_index_ = uncommitted_index_;
  delay_after_commit_ = unit / 4;
  next_batch_time_ = batch.start_time + kMaxWritesPerCommit * unit;
}

}  // namespace slotkv

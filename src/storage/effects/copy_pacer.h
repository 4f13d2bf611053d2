#pragma once

#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// What a node has measured at the end of one batch of requests.
struct BatchSample {
  MonotonicTime end_time;
  Duration duration{};
  // The start of the oldest batch whose replies and messages are still held.
  MonotonicTime oldest_held_time = MonotonicTime::max();
};

// Decides when one copier has fallen behind the writes. See docs/internals/copying.md.
//
// Each written byte may add one byte to the copier, now or when the cursor reaches it. It adds
// kDebtPerWrittenByte to a debt that reading repays. If writers wait while is_backlogged, a copier
// of D bytes therefore ends after at most 1.5 D bytes, plus the last batch.
class CopyPacer {
 public:
  static constexpr uint64_t kDebtPerWrittenByte = 3;

  void record_write(size_t byte_count) { debt_bytes_ += kDebtPerWrittenByte * byte_count; }
  // Takes the size of all effects of a batch or log entry, whichever slots they change.
  void record_effects(size_t byte_count) { batch_effect_bytes_ += byte_count; }
  void record_read(size_t byte_count, bool is_caught_up);
  void record_batch(const BatchSample& batch);
  // The least silence of the reader after which the copier delays no writer.
  void set_min_stall_timeout(Duration timeout) { min_stall_timeout_ = timeout; }
  // Makes is_backlogged true until `end_time`.
  void throttle_writers_until(MonotonicTime end_time) { throttled_until_ = end_time; }
  // Makes is_backlogged false for ever.
  void disable_throttling() { may_throttle_ = false; }

  uint64_t get_debt_bytes() const { return debt_bytes_; }
  uint64_t get_debt_since_read() const { return debt_bytes_ - debt_bytes_at_read_; }
  bool exceeds_debt_limit() const;
  // Whether the heaviest writers should wait.
  bool is_backlogged() const {
    return may_throttle_ && !is_reader_stalled_ && (exceeds_debt_limit() || has_reserved_time_);
  }

 private:
  void detect_stalled_reader(const BatchSample& batch);

  uint64_t debt_bytes_ = 0;
  uint64_t debt_bytes_at_read_ = 0;
  size_t batch_effect_bytes_ = 0;
  MonotonicTime reserved_until_;  // The end of the copier's turn after a long batch.
  MonotonicTime throttled_until_ = MonotonicTime::min();
  bool has_reserved_time_ = false;
  MonotonicTime last_batch_time_;
  MonotonicTime last_read_time_;
  Duration idle_duration_{};  // Since then, without the time for which the node delayed the reader.
  Duration min_stall_timeout_ = 500ms;
  Duration stall_timeout_{};
  bool has_unrecorded_read_ = true;
  bool is_reader_stalled_ = false;
  bool may_throttle_ = true;
};

}  // namespace slotkv

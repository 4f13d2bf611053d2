#pragma once

#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// What a node has measured at the end of one batch of requests.
struct BatchSample {
  MonotonicTime end_time;
  Duration duration{};
  size_t uncommitted_bytes = 0;  // Of all batches that await their commit.
};

// Decides when one stream has fallen behind the writes. See docs/streams.md.
//
// Each written byte may add one byte to the stream, now or when the cursor reaches it. It adds
// kDebtPerWrittenByte to a debt that reading repays. If writers wait while is_backlogged, a stream
// of D bytes therefore ends after at most 1.5 D bytes, plus the last batch.
class StreamPacer {
 public:
  static constexpr uint64_t kDebtPerWrittenByte = 3;

  void record_write(size_t byte_count) { debt_bytes_ += kDebtPerWrittenByte * byte_count; }
  void record_read(size_t byte_count, bool is_caught_up);
  void record_batch(const BatchSample& batch, bool is_caught_up);
  // Makes is_backlogged true until `end_time`, even if the stream has caught up.
  void throttle_writers_until(MonotonicTime end_time) { throttled_until_ = end_time; }

  // A reader should read this much in addition to its own pace.
  uint64_t get_debt_bytes() const { return debt_bytes_; }
  bool exceeds_debt_limit() const;
  // Whether the heaviest writers should wait.
  bool is_backlogged() const {
    return !is_reader_stalled_ && (exceeds_debt_limit() || has_reserved_time_);
  }

 private:
  uint64_t debt_bytes_ = 0;
  MonotonicTime reserved_until_;  // The end of the stream's turn after a long batch.
  MonotonicTime throttled_until_ = MonotonicTime::min();
  bool has_reserved_time_ = false;
  MonotonicTime idle_since_;
  bool has_unrecorded_read_ = true;
  bool is_reader_stalled_ = false;
};

}  // namespace slotkv

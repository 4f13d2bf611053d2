#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace slotkv {

struct PendingRequest;

// The result of the last dispatch of a request whose slots are on one shard and are not departing.
// While the routes of that shard and the condition of `kind` are unchanged, the next dispatch would
// have the same result.
struct CachedDispatch {
  enum class Kind : uint8_t {
    kUnknown,
    // These reserve no shard.
    kAnswered,
    kSent,
    kDeciding,  // A sent cross-shard request.
    // These reserve none either, because of PendingRequest::bypasses_circuits.
    kReadAwaitsParts,
    kReadAwaitsPredecessor,
    kReadAwaitsAttempt,
    // These reserve `shard_index`.
    kAwaitsShard,        // Held while that is reserved.
    kAwaitsPredecessor,  // Held while its Predecessors are unanswered.
    kAwaitsAttempt,      // Idle while RequestPipeline::is_attempt_held.
    kAwaitsParts,
    kAwaitsDecider,  // It has all votes, and is held while its shard is reserved but not delayed.
  };

  bool is_sent() const { return kind == Kind::kSent || kind == Kind::kDeciding; }
  bool reserves_shard() const { return kind >= Kind::kAwaitsShard; }

  PendingRequest* request = nullptr;
  uint64_t map_version = 0;
  uint16_t shard_index = 0;
  uint16_t running_part_count = 0;
  uint16_t predecessor_distance = 0;  // The difference of the two PendingRequest::number.
  Kind kind = Kind::kUnknown;
  bool awaits_prefix : 1 = false;  // Otherwise the distance is that of Predecessors::single.
  bool may_write : 1 = false;
  bool has_script : 1 = false;
};

// One CachedDispatch for each request of a pipeline, by PendingRequest::number. A dispatch visits
// thousands of them after each reply, so they are contiguous. See journal/deep-pipelines.md.
class DispatchCache {
 public:
  // The result is valid until an entry is added or removed.
  CachedDispatch& get_entry(uint64_t number) { return entries_[number - first_number_]; }
  // Exceeds the number of the last entry if all are answered.
  // A request can become unanswered again only while an earlier one is unanswered.
  uint64_t get_first_unanswered_number() const {
    first_unanswered_number_ = std::max(first_unanswered_number_, first_number_);
    while (first_unanswered_number_ - first_number_ < entries_.size() &&
           entries_[first_unanswered_number_ - first_number_].kind ==
               CachedDispatch::Kind::kAnswered) {
      ++first_unanswered_number_;
    }
    return first_unanswered_number_;
  }
  const PendingRequest& get_first_unanswered() const {
    return *entries_[get_first_unanswered_number() - first_number_].request;
  }
  bool is_answered(uint64_t number) const {
    return number < first_number_ ||
           entries_[number - first_number_].kind == CachedDispatch::Kind::kAnswered;
  }
  void append_entry(PendingRequest& request) { entries_.emplace_back().request = &request; }
  // Takes amortized constant time.
  void remove_entries_before(uint64_t number) {
    const size_t removed_count = number - first_number_;
    if (2 * removed_count < entries_.size()) {
      return;
    }
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(removed_count));
    first_number_ = number;
    if (entries_.empty() && entries_.capacity() > kMaxIdleCapacity) {
      entries_.shrink_to_fit();
    }
  }

 private:
  static constexpr size_t kMaxIdleCapacity = 128;

  std::vector<CachedDispatch> entries_;
  uint64_t first_number_ = 1;
  mutable uint64_t first_unanswered_number_ = 1;  // A lower bound.
};

}  // namespace slotkv

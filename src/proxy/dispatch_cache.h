#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "proxy/cross_shard/predecessors.h"
#include "proxy/number_bitmap.h"

namespace slotkv {

struct PendingRequest;

// The result of the last dispatch of a request whose slots are on one shard and are not departing.
// While the routes of that shard and the condition of `kind` are unchanged, the next dispatch would
// have the same result.
struct CachedDispatch {
  enum class Kind : uint8_t {
    kUnknown,
    // These reserve no shard.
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
  bool awaits_prefix : 1 = false;  // Otherwise the distance is that of a single predecessor.
  bool may_write : 1 = false;
  bool has_script : 1 = false;
};

// One CachedDispatch for each request of a pipeline, by PendingRequest::number. A dispatch visits
// the unanswered ones after each reply. Those can be a few among thousands, so bitmaps list them.
// See journal/deep-pipelines.md.
class DispatchCache {
 public:
  // The result is valid until an entry is added or removed.
  const CachedDispatch& get_entry(uint64_t number) const {
    return entries_[number - first_number_];
  }
  // Requires an unanswered request.
  void set_entry(uint64_t number, const CachedDispatch& entry) {
    entries_[number - first_number_] = entry;
    entry.is_sent() ? unsent_.erase_number(number) : unsent_.insert_number(number);
  }
  void mark_as_answered(uint64_t number) {
    unanswered_.erase_number(number);
    unsent_.erase_number(number);
  }
  // The request is unanswered, and its next dispatch may have any result.
  void invalidate_entry(uint64_t number) {
    unanswered_.insert_number(number);
    unsent_.insert_number(number);
    entries_[number - first_number_].kind = CachedDispatch::Kind::kUnknown;
  }

  uint64_t get_end_number() const { return first_number_ + entries_.size(); }
  // Returns the first unanswered request from `number` on, or else get_end_number.
  uint64_t find_unanswered_number(uint64_t number) const {
    return unanswered_.find_number(number, get_end_number());
  }
  // The same, but skips the entries for which is_sent is true.
  uint64_t find_unsent_number(uint64_t number) const {
    return unsent_.find_number(number, get_end_number());
  }
  // A request can become unanswered again only while an earlier one is unanswered.
  uint64_t get_first_unanswered_number() const {
    first_unanswered_number_ =
        find_unanswered_number(std::max(first_unanswered_number_, first_number_));
    return first_unanswered_number_;
  }
  const PendingRequest& get_first_unanswered() const {
    return *entries_[get_first_unanswered_number() - first_number_].request;
  }
  bool is_answered(uint64_t number) const {
    return number < first_number_ || !unanswered_.contains(number);
  }
  void remove_answered_requests(Predecessors& predecessors) const {
    if (predecessors.prefix_end < get_first_unanswered_number()) {
      predecessors.prefix_end = 0;
    }
    auto& singles = predecessors.singles;
    const auto is_removed = std::bind_front(&DispatchCache::is_answered, this);
    singles.erase(std::ranges::remove_if(singles, is_removed).begin(), singles.end());
  }
  void append_entry(PendingRequest& request) {
    entries_.emplace_back().request = &request;
    invalidate_entry(get_end_number() - 1);
  }
  // Takes amortized constant time.
  void remove_entries_before(uint64_t number) {
    const size_t removed_count = number - first_number_;
    if (2 * removed_count < entries_.size()) {
      return;
    }
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(removed_count));
    unanswered_.remove_numbers_before(number);
    unsent_.remove_numbers_before(number);
    first_number_ = number;
    if (entries_.empty() && entries_.capacity() > kMaxIdleCapacity) {
      entries_.shrink_to_fit();
    }
  }

 private:
  static constexpr size_t kMaxIdleCapacity = 128;

  std::vector<CachedDispatch> entries_;
  NumberBitmap unanswered_;
  NumberBitmap unsent_;  // A subset of those.
  uint64_t first_number_ = 1;
  mutable uint64_t first_unanswered_number_ = 1;  // A lower bound.
};

}  // namespace slotkv

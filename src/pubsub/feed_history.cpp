#include "pubsub/feed_history.h"

#include <algorithm>

#include "pubsub/prepare_markers.h"

namespace slotkv {

void FeedHistory::append_entry(const LogEntry& entry, bool has_notifications) {
  const LogPosition position = entry.get_position();
  if (position.index != applied_position_.index + 1) [[unlikely]] {
    skip_to({position.term, LogIndex{position.index.value - 1}});
  }
  if (std::exchange(applied_position_, position).term != position.term) [[unlikely]] {
    term_starts_.push_back(position);
  }
  if (!has_notifications) [[likely]] {
    return;
  }
  evict_entries(max_bytes_);
  Entry& added = entries_.emplace_back(Entry{
      .index = position.index, .shard_time = entry.get_header().shard_time, .offset = end_offset_});
  bool follows_notification = false;
  visit_encoded_effects(entry.get_payload(), [&](const Effect& effect, std::string_view encoded) {
    if (effect.is_notification() || (follows_notification && find_removed_prepare(effect))) {
      added.effects += encoded;
      follows_notification = effect.is_notification();
    }
  });
  added.effects.shrink_to_fit();
  end_offset_ += sizeof(Entry) + added.effects.size();
  ++unstamped_count_;
}

void FeedHistory::skip_to(LogPosition position) {
  if (std::exchange(applied_position_, position) == position) {
    return;
  }
  entries_.clear();
  unstamped_count_ = 0;
  start_index_ = position.index;
  term_starts_ = {position};
}

Term FeedHistory::find_term(LogIndex index) const {
  return std::prev(std::ranges::upper_bound(term_starts_.begin() + 1, term_starts_.end(), index, {},
                                            &LogPosition::index))
      ->term;
}

void FeedHistory::stamp_entries(KeyEventFlags event_flags) {
  for (; unstamped_count_ > 0; --unstamped_count_) {
    entries_[entries_.size() - unstamped_count_].event_flags = event_flags;
  }
}

void FeedHistory::evict_entries(size_t max_bytes, LogIndex last_index) {
  while (!entries_.empty() && end_offset_ - entries_.front().offset > max_bytes &&
         entries_.front().index <= last_index) {
    start_index_ = entries_.front().index;
    entries_.pop_front();
    unstamped_count_ = std::min(unstamped_count_, entries_.size());
  }
}

FeedHistory::Iterator FeedHistory::find_entry_after(LogIndex index) const {
  return entries_.empty() || entries_.back().index <= index
             ? entries_.end()
             : std::ranges::upper_bound(entries_, index, {}, &Entry::index);
}

size_t FeedHistory::count_bytes_after(LogIndex index) const {
  const auto entry = find_entry_after(index);
  return entry == entries_.end() ? 0 : end_offset_ - entry->offset;
}

}  // namespace slotkv

#include "pubsub/publication_history.h"

#include <ranges>

namespace slotkv {
namespace {

// About 1,000 channels, which each change of a feed's filter scans.
constexpr size_t kMaxHistoryBytes = 64 * kKiB;

}  // namespace

void PublicationHistory::record_message(const PublishedMessage& message, MonotonicTime now) {
  if (!publications_.empty() && publications_.back().channel == message.channel &&
      publications_.back().is_sharded == message.is_sharded) {
    publications_.back().time = now;
    return;
  }
  publications_.push_back({std::string(message.channel), message.is_sharded, now});
  byte_count_ += sizeof(Publication) + message.channel.size();
  for (; byte_count_ > kMaxHistoryBytes; publications_.pop_front()) {
    byte_count_ -= sizeof(Publication) + publications_.front().channel.size();
    last_evicted_time_ = publications_.front().time;
  }
}

std::optional<MonotonicTime> PublicationHistory::find_last_omission(
    const ChannelFilter& old_filter, const ChannelFilter& new_filter) const {
  if (old_filter == new_filter) {
    return std::nullopt;
  }
  for (const Publication& publication : std::views::reverse(publications_)) {
    const PublishedMessage message{.channel = publication.channel,
                                   .is_sharded = publication.is_sharded};
    if (new_filter.may_match(message) && !old_filter.may_match(message)) {
      return publication.time;
    }
  }
  return last_evicted_time_;
}

}  // namespace slotkv

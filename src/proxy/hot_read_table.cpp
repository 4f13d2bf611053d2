#include "proxy/hot_read_table.h"

#include "storage/slot_key.h"

namespace slotkv {
namespace {

// A lower rate would rarely put two requests into one tick.
constexpr uint32_t kMinReplyCount = 32;
constexpr Duration kCountingWindow = 10ms;
constexpr Duration kHotDuration = 1s;
constexpr size_t kMaxHotReadCount = 256;

}  // namespace

uint64_t HotReadTable::hash_request(std::string_view request) {
  return KeyHasher(0).hash_bytes(request);
}

bool HotReadTable::count_reply(uint64_t request_hash, MonotonicTime now) {
  Candidate& candidate = candidates_[request_hash % candidates_.size()];
  if (candidate.request_hash != request_hash || now - candidate.start_time > kCountingWindow) {
    candidate = {.request_hash = request_hash, .start_time = now};
  }
  return ++candidate.reply_count == kMinReplyCount;
}

void HotReadTable::mark_as_hot(uint64_t request_hash, size_t reply_bytes, MonotonicTime now) {
  if (reads_.size() < kMaxHotReadCount || reads_.contains(request_hash)) {
    reads_[request_hash] = {reply_bytes, now + kHotDuration};
  }
}

void HotReadTable::remove_expired_reads(MonotonicTime now) {
  erase_if(reads_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace slotkv

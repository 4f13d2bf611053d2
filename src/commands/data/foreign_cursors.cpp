#include "commands/data/foreign_cursors.h"

#include <utility>

namespace slotkv {
namespace {

// A client that draws one of three members for each call exceeds it once in 2^31 steps.
constexpr uint32_t kMaxDeferralCount = 32;
constexpr size_t kMaxRecentCursorCount = 16384;

}  // namespace

bool ForeignCursors::defer_call(uint64_t cursor_hash) {
  if (recent_counts_.size() >= kMaxRecentCursorCount) {
    older_counts_ = std::exchange(recent_counts_, {});
  }
  uint32_t& count = recent_counts_[cursor_hash];
  if (const auto older = older_counts_.find(cursor_hash); older != older_counts_.end()) {
    count = older->second;
    older_counts_.erase(older);
  }
  if (++count <= kMaxDeferralCount) {
    return true;
  }
  recent_counts_.erase(cursor_hash);
  return false;
}

}  // namespace slotkv

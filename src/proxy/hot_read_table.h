#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// Finds the requests that are frequent and have large replies. Those are worth sharing. A request
// is identified by a hash of its bytes, so the caller must compare them before it shares a reply.
class HotReadTable {
 public:
  static constexpr size_t kMaxRequestBytes = 512;
  static constexpr size_t kMinReplyBytes = kKiB;
  static constexpr size_t kMaxReplyBytes = 256 * kKiB;

  static uint64_t hash_request(std::string_view request);

  bool is_empty() const { return reads_.empty(); }
  // Counts an unshared reply. Returns true once the request is frequent enough for mark_as_hot.
  bool count_reply(uint64_t request_hash, MonotonicTime now);
  // It stays hot for a second, unless the table is full.
  void mark_as_hot(uint64_t request_hash, size_t reply_bytes, MonotonicTime now);
  // Returns the size of the last reply, or zero unless the request is hot.
  size_t find_reply_bytes(uint64_t request_hash) const {
    const auto entry = reads_.find(request_hash);
    return entry != reads_.end() ? entry->second.reply_bytes : 0;
  }
  void remove_read(uint64_t request_hash) { reads_.erase(request_hash); }
  void remove_expired_reads(MonotonicTime now);

 private:
  struct HotRead {
    size_t reply_bytes = 0;
    MonotonicTime expiry_time;
  };
  struct Candidate {
    uint64_t request_hash = 0;
    uint32_t reply_count = 0;
    MonotonicTime start_time;
  };

  boost::unordered_flat_map<uint64_t, HotRead> reads_;
  std::array<Candidate, 256> candidates_{};  // By the hash. A collision restarts the count.
};

}  // namespace slotkv

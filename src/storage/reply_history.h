#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "util/byte_buffer.h"
#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// The replies to the recent writes of proxies, which travel in the log entries of those writes. A
// proxy that has lost a reply asks the shard's next primary for it. See docs/guide/proxy.md.
//
// It has the record of every write that an entry after its start index contains. A *record* is a
// u64 write ID and a sized reply, which is empty if the reply was too large.
class ReplyHistory {
 public:
  static constexpr size_t kMaxReplyBytes = 4 * kKiB;
  static constexpr size_t kMaxBytes = 8 * kMiB;
  // Longer replies have their own limit, so that they evict no record.
  static constexpr size_t kMaxLargeReplyBytes = 4 * kMiB;
  static constexpr size_t kMaxLargeBytes = 32 * kMiB;
  static constexpr Duration kMaxAge = 30s;

  // Lowers kMaxBytes and kMaxLargeBytes, in proportion, to a sum of `byte_count`.
  void set_capacity(size_t byte_count) {
    max_block_bytes_ = byte_count / (1 + kMaxLargeBytes / kMaxBytes);
    max_large_bytes_ = byte_count - max_block_bytes_;
  }

  // On a primary.

  // The write has added effects to the open batch. An empty `reply` is an unavailable one.
  void add_write(uint64_t term, uint64_t write_id, std::string_view reply);
  // The write has changed nothing. Its record waits for the term's next entry, and may be dropped.
  void add_unchanging_write(uint64_t term, uint64_t write_id, std::string_view reply);
  // Returns the records for the entry that is proposed next, valid until the next call.
  std::string_view seal_proposal(uint64_t term);
  // The oldest sealed proposal has committed.
  void confirm_proposal(uint64_t index, UnixTime time);
  void roll_back_proposals();

  // On any member.

  // Takes each committed entry that confirm_proposal does not. It restarts the history unless
  // `index` is the next one.
  void append_entry(uint64_t index, UnixTime time, std::string_view records);
  // Forgets all replies and proposals, and keeps the capacity.
  void clear();
  // The log continues after `index`, as when a snapshot has replaced the state.
  void skip_to(uint64_t index);

  // Returns the reply for each of `write_ids`, which no entry through `min_index` contains. It is
  // absent if the write has changed nothing so far, and empty if it is unknown. Includes the
  // proposals.
  std::vector<std::optional<std::string>> find_replies(std::span<const uint64_t> write_ids,
                                                       uint64_t min_index) const;

 private:
  struct Block {
    uint64_t last_index = 0;
    UnixTime last_time;
    std::string records;
  };

  struct LargeReply {
    uint64_t write_id = 0;
    UnixTime time;
    std::string reply;
  };

  void begin_term(uint64_t term);
  // Stores the large replies among `records`, and returns the records with those replies emptied.
  ByteBuffer extract_large_replies(std::string_view records, UnixTime time);

  size_t max_block_bytes_ = kMaxBytes;
  size_t max_large_bytes_ = kMaxLargeBytes;
  uint64_t open_term_ = 0;
  ByteBuffer open_records_;
  size_t open_large_bytes_ = 0;  // Of the large replies among them.
  ByteBuffer proposed_records_;
  std::deque<size_t> proposal_sizes_;
  std::deque<Block> blocks_;
  size_t block_bytes_ = 0;
  std::deque<LargeReply> large_replies_;
  size_t large_reply_bytes_ = 0;
  uint64_t start_index_ = 0;
  uint64_t last_index_ = 0;
};

}  // namespace slotkv

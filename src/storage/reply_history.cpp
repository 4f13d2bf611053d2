#include "storage/reply_history.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr size_t kBlockBytes = 16 * kKiB;
// Beyond this size of an entry's records, a write that has changed nothing gets none.
constexpr size_t kMaxOpenUnchangingBytes = 16 * kKiB;
// Denied holds and failed assertions are below it. A read-only transaction is rarely worth more.
constexpr size_t kMaxUnchangingReplyBytes = 192;
constexpr size_t kMaxIdleCapacity = kMiB;

template <typename Visitor>
void visit_records(std::string_view records, const Visitor& visitor) {
  for (ByteReader reader(records); !reader.is_at_end() && !reader.has_failed();) {
    const auto write_id = reader.read_fixed<uint64_t>();
    visitor(write_id, reader.read_sized_bytes());
  }
}

}  // namespace

// The replies of an earlier term may have observed entries that were rolled back.
void ReplyHistory::begin_term(uint64_t term) {
  if (std::exchange(open_term_, term) != term) [[unlikely]] {
    open_records_.clear();
    open_large_bytes_ = 0;
  }
}

void ReplyHistory::add_write(uint64_t term, uint64_t write_id, std::string_view reply) {
  begin_term(term);
  const bool is_large = reply.size() > kMaxReplyBytes;
  const bool is_stored = is_large ? reply.size() <= kMaxLargeReplyBytes &&
                                        open_large_bytes_ + reply.size() <= max_large_bytes_ / 2
                                  : open_records_.size() - open_large_bytes_ < max_block_bytes_;
  open_large_bytes_ += is_large && is_stored ? reply.size() : 0;
  append_fixed(open_records_, write_id);
  append_sized_bytes(open_records_, is_stored ? reply : std::string_view());
}

void ReplyHistory::add_unchanging_write(uint64_t term, uint64_t write_id, std::string_view reply) {
  begin_term(term);
  if (!reply.empty() && reply.size() <= kMaxUnchangingReplyBytes &&
      open_records_.size() - open_large_bytes_ < kMaxOpenUnchangingBytes) {
    add_write(term, write_id, reply);
  }
}

std::string_view ReplyHistory::seal_proposal(uint64_t term) {
  begin_term(term);
  const size_t offset = proposed_records_.size();
  proposal_sizes_.push_back(open_records_.size());
  proposed_records_.append(open_records_.get_view());
  open_records_.clear();
  if (std::exchange(open_large_bytes_, 0) > kMaxIdleCapacity) [[unlikely]] {
    open_records_ = {};
  }
  return proposed_records_.get_view().substr(offset);
}

void ReplyHistory::confirm_proposal(uint64_t index, UnixTime time) {
  append_entry(index, time, proposed_records_.get_view().substr(0, proposal_sizes_.front()));
  proposed_records_.consume_front(proposal_sizes_.front());
  proposal_sizes_.pop_front();
  if (proposed_records_.empty() && proposed_records_.capacity() > kMaxIdleCapacity) [[unlikely]] {
    proposed_records_ = {};
  }
}

void ReplyHistory::roll_back_proposals() {
  open_records_ = {};
  open_large_bytes_ = 0;
  proposed_records_ = {};
  proposal_sizes_.clear();
}

void ReplyHistory::append_entry(uint64_t index, UnixTime time, std::string_view records) {
  skip_to(index - 1);
  last_index_ = index;
  while (!blocks_.empty() &&
         (block_bytes_ > max_block_bytes_ || time - blocks_.front().last_time > kMaxAge)) {
    start_index_ = blocks_.front().last_index;
    block_bytes_ -= blocks_.front().records.capacity();
    blocks_.pop_front();
  }
  ByteBuffer small_records;
  if (records.size() > kMaxReplyBytes) {
    small_records = extract_large_replies(records, time);
    records = small_records.get_view();
  }
  for (; !large_replies_.empty() &&
         (large_reply_bytes_ > max_large_bytes_ || time - large_replies_.front().time > kMaxAge);
       large_replies_.pop_front()) {
    large_reply_bytes_ -= large_replies_.front().reply.size();
  }
  if (records.empty()) {
    return;
  }
  if (blocks_.empty() ||
      blocks_.back().records.size() + records.size() > blocks_.back().records.capacity()) {
    blocks_.emplace_back().records.reserve(std::max(kBlockBytes, records.size()));
    block_bytes_ += blocks_.back().records.capacity();
  }
  Block& block = blocks_.back();
  block.last_index = index;
  block.last_time = time;
  block.records += records;
}

ByteBuffer ReplyHistory::extract_large_replies(std::string_view records, UnixTime time) {
  ByteBuffer small_records;
  visit_records(records, [&](uint64_t write_id, std::string_view reply) {
    if (reply.size() > kMaxReplyBytes) {
      large_reply_bytes_ += reply.size();
      large_replies_.push_back({write_id, time, std::string(std::exchange(reply, {}))});
    }
    append_fixed(small_records, write_id);
    append_sized_bytes(small_records, reply);
  });
  return small_records;
}

void ReplyHistory::clear() {
  const size_t capacity = max_block_bytes_ + max_large_bytes_;
  *this = {};
  set_capacity(capacity);
}

void ReplyHistory::skip_to(uint64_t index) {
  if (std::exchange(last_index_, index) != index) [[unlikely]] {
    blocks_.clear();
    block_bytes_ = 0;
    large_replies_.clear();
    large_reply_bytes_ = 0;
    start_index_ = index;
  }
}

std::vector<std::optional<std::string>> ReplyHistory::find_replies(
    std::span<const uint64_t> write_ids, uint64_t min_index) const {
  std::vector<std::optional<std::string>> replies(
      write_ids.size(), start_index_ <= min_index ? std::nullopt : std::optional<std::string>(""));
  boost::unordered_flat_map<uint64_t, size_t> reply_indexes;
  for (size_t index = 0; index < write_ids.size(); ++index) {
    reply_indexes.emplace(write_ids[index], index);
  }
  const auto match_record = [&](uint64_t write_id, std::string_view reply) {
    if (const auto entry = reply_indexes.find(write_id); entry != reply_indexes.end()) {
      replies[entry->second] = reply;
    }
  };
  for (auto block = std::ranges::upper_bound(blocks_, min_index, {}, &Block::last_index);
       block != blocks_.end(); ++block) {
    visit_records(block->records, match_record);
  }
  for (const LargeReply& large : large_replies_) {
    match_record(large.write_id, large.reply);
  }
  visit_records(proposed_records_.get_view(), match_record);
  return replies;
}

}  // namespace slotkv

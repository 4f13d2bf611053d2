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

}  // namespace

// The replies of an earlier term may have observed entries that were rolled back.
void ReplyHistory::begin_term(uint64_t term) {
  if (std::exchange(open_term_, term) != term) [[unlikely]] {
    open_records_.clear();
  }
}

void ReplyHistory::add_write(uint64_t term, uint64_t write_id, std::string_view reply) {
  begin_term(term);
  const bool is_stored = reply.size() <= kMaxReplyBytes && open_records_.size() < kMaxBytes;
  append_fixed(open_records_, write_id);
  append_sized_bytes(open_records_, is_stored ? reply : std::string_view());
}

void ReplyHistory::add_unchanging_write(uint64_t term, uint64_t write_id, std::string_view reply) {
  begin_term(term);
  if (!reply.empty() && reply.size() <= kMaxUnchangingReplyBytes &&
      open_records_.size() < kMaxOpenUnchangingBytes) {
    add_write(term, write_id, reply);
  }
}

std::string_view ReplyHistory::seal_proposal(uint64_t term) {
  begin_term(term);
  const size_t offset = proposed_records_.size();
  proposal_sizes_.push_back(open_records_.size());
  proposed_records_.append(open_records_.get_view());
  open_records_.clear();
  return proposed_records_.get_view().substr(offset);
}

void ReplyHistory::confirm_proposal(uint64_t index, UnixTime time) {
  append_entry(index, time, proposed_records_.get_view().substr(0, proposal_sizes_.front()));
  proposed_records_.consume_front(proposal_sizes_.front());
  proposal_sizes_.pop_front();
}

void ReplyHistory::roll_back_proposals() {
  open_records_ = {};
  proposed_records_ = {};
  proposal_sizes_.clear();
}

void ReplyHistory::append_entry(uint64_t index, UnixTime time, std::string_view records) {
  skip_to(index - 1);
  last_index_ = index;
  while (!blocks_.empty() &&
         (block_bytes_ > kMaxBytes || time - blocks_.front().last_time > kMaxAge)) {
    start_index_ = blocks_.front().last_index;
    block_bytes_ -= blocks_.front().records.capacity();
    blocks_.pop_front();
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

void ReplyHistory::skip_to(uint64_t index) {
  if (std::exchange(last_index_, index) != index) [[unlikely]] {
    blocks_.clear();
    block_bytes_ = 0;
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
  const auto search_records = [&](std::string_view records) {
    for (ByteReader reader(records); !reader.is_at_end() && !reader.has_failed();) {
      const auto entry = reply_indexes.find(reader.read_fixed<uint64_t>());
      const std::string_view reply = reader.read_sized_bytes();
      if (entry != reply_indexes.end()) {
        replies[entry->second] = reply;
      }
    }
  };
  for (auto block = std::ranges::upper_bound(blocks_, min_index, {}, &Block::last_index);
       block != blocks_.end(); ++block) {
    search_records(block->records);
  }
  search_records(proposed_records_.get_view());
  return replies;
}

}  // namespace slotkv

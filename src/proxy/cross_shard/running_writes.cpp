#include "proxy/cross_shard/running_writes.h"

#include "proxy/request_pipeline.h"

namespace slotkv {

void RunningWrites::Member::begin_write() {
  is_writing_ = layout_.keys.size() <= kMaxRecordedKeyCount;
  for (const KeyLayout::Key& key : layout_.keys) {
    if (is_writing_ && key.placement.shard_index != layout_.decider_index && !key.is_shared) {
      writes_.writes_by_key_hash_.try_emplace(key.hash, this);
    }
  }
}

void RunningWrites::Member::end_write() {
  if (!std::exchange(is_writing_, false)) {
    return;
  }
  // The placements may have changed since begin_write.
  auto& entries = writes_.writes_by_key_hash_;
  for (const KeyLayout::Key& key : layout_.keys) {
    if (const auto entry = entries.find(key.hash);
        entry != entries.end() && entry->second == this) {
      entries.erase(entry);
    }
  }
  waiting_reads_.clear_and_dispose([](Member* read) { read->pipeline_.defer_advance(); });
}

bool RunningWrites::Member::admit_read() {
  if (has_waited_ || layout_.keys.size() > kMaxRecordedKeyCount) {
    return !is_linked();
  }
  const auto& entries = writes_.writes_by_key_hash_;
  for (const KeyLayout::Key& key : layout_.keys) {
    if (const auto entry = entries.find(key.hash);
        entry != entries.end() &&
        entry->second->has_key_outside(*this, key.placement.shard_index)) {
      entry->second->waiting_reads_.push_back(*this);
      has_waited_ = true;
      return false;
    }
  }
  return true;
}

// Whether this write and `read` have a common key that is not on the shard at `shard_index`.
bool RunningWrites::Member::has_key_outside(const Member& read, ShardIndex shard_index) const {
  return std::ranges::any_of(read.layout_.keys, [&](const KeyLayout::Key& key) {
    return key.placement.shard_index != shard_index &&
           std::ranges::count(layout_.keys, key.hash, &KeyLayout::Key::hash) > 0;
  });
}

}  // namespace slotkv

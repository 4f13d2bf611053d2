#include "replication/memory_log.h"

#include <algorithm>

namespace slotkv {
namespace {

// The reference counts and the allocator's header of an entry's bytes.
constexpr uint64_t kAllocationOverheadBytes = 48;

}  // namespace

const MemoryLog::Record& MemoryLog::get_record(LogIndex index) const {
  SLOTKV_CHECK(index > base_.index && index <= last_.index);
  return records_[index - base_.index - 1];
}

LogPosition MemoryLog::get_position(LogIndex index) const {
  if (index == last_.index) {
    return last_;
  }
  return index == base_.index ? base_ : get_entry(index).get_position();
}

uint64_t MemoryLog::get_end_offset(LogIndex index) const {
  if (index == last_.index) {
    return last_offset_;
  }
  return index == base_.index ? base_offset_ : get_record(index).end_offset;
}

bool MemoryLog::contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= last_.index &&
         get_position(position.index) == position;
}

uint64_t MemoryLog::count_bytes(LogIndex previous, LogIndex last) const {
  return get_end_offset(last) - get_end_offset(previous);
}

LogIndex MemoryLog::find_batch_end(LogIndex previous, uint64_t max_bytes) const {
  LogIndex end = std::min(previous + 1, last_.index);
  while (end < last_.index && count_bytes(previous, end + 1) <= max_bytes) {
    ++end;
  }
  return end;
}

uint64_t MemoryLog::get_memory_bytes() const {
  return count_bytes(base_.index, last_.index) +
         (last_.index - base_.index) * (sizeof(Record) + kAllocationOverheadBytes);
}

void MemoryLog::append_entry(LogEntry entry) {
  SLOTKV_CHECK(entry.get_position().index == last_.index + 1);
  last_offset_ += entry.get_encoded().size();
  last_ = entry.get_position();
  records_.push_back({std::move(entry), last_offset_});
}

void MemoryLog::truncate_after(LogIndex index) {
  last_offset_ = get_end_offset(index);
  last_ = get_position(index);
  while (records_.size() > index - base_.index) {
    records_.pop_back();
  }
}

void MemoryLog::drop_first_entry() {
  const Record& first = get_record(base_.index + 1);
  base_ = first.entry.get_position();
  base_offset_ = first.end_offset;
  records_.pop_front();
}

void MemoryLog::reset_to(LogPosition base) {
  base_offset_ = last_offset_;
  base_ = last_ = base;
  records_.clear();
}

}  // namespace slotkv

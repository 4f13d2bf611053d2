#include "commands/change_history.h"

#include "storage/key_writer.h"

namespace slotkv {
namespace {

constexpr size_t kMinLargeEntryBytes = 4 * kMiB;
constexpr size_t kAllocationOverheadBytes = 32;

}  // namespace

// A prompt replica receives an entry between its request and its reply. For a late one, the shard
// clock shows the delay, apart from the millisecond to which the entry's time is rounded down.
void ChangeHistory::record_receipt(std::span<const LogEntry> entries, UnixTime shard_time) {
  const MonotonicTime now = read_clock_();
  for (const LogEntry& entry : entries) {
    const Milliseconds delay = shard_time - entry.get_header().shard_time - 1ms;
    receipt_times_.try_emplace(entry.get_position(), now - std::max(delay, 0ms));
  }
}

std::optional<MonotonicTime> ChangeHistory::take_receipt_time(LogPosition position) {
  receipt_times_.erase(receipt_times_.begin(), receipt_times_.lower_bound(position));
  const auto receipt = receipt_times_.extract(position);
  return receipt ? std::optional(receipt.mapped()) : std::nullopt;
}

void ChangeHistory::append_entry(const LogEntry& entry, const AppendOptions& options) {
  if (!options.is_retained && reader_index_ == kNoReaderIndex && changes_.empty()) [[likely]] {
    base_ = entry.get_position();
    return;
  }
  changes_.push_back(
      {entry, options.is_own_proposal ? read_clock_() : take_receipt_time(entry.get_position())});
  count_entry(entry, 1);
  for (; !changes_.empty() && must_drop_first_entry(options); changes_.pop_front()) {
    base_ = changes_.front().entry.get_position();
    count_entry(changes_.front().entry, -1);
  }
}

bool ChangeHistory::must_drop_first_entry(const AppendOptions& options) const {
  if (base_.index < reader_index_) {
    return !options.is_retained || byte_count_ > options.max_bytes;
  }
  // One command can write more than max_bytes.
  return byte_count_ - std::min<uint64_t>(large_entry_bytes_, kMaxUnitEffectBytes) >
         options.max_bytes;
}

void ChangeHistory::count_entry(const LogEntry& entry, int change) {
  const uint64_t entry_bytes = entry.get_encoded().size();
  byte_count_ += change * (entry_bytes + sizeof(Change) + kAllocationOverheadBytes);
  large_entry_bytes_ += entry_bytes >= kMinLargeEntryBytes ? change * entry_bytes : 0;
}

void ChangeHistory::reset_to(LogPosition base) {
  changes_.clear();
  receipt_times_.clear();
  base_ = base;
  byte_count_ = large_entry_bytes_ = 0;
}

bool ChangeHistory::can_continue_after(LogPosition position) const {
  return position == base_ || (position.index > base_.index && position.index <= get_last_index() &&
                               get_change(position.index).entry.get_position() == position);
}

}  // namespace slotkv

#include "transaction/read_validations.h"

namespace slotkv {

void ReadValidations::add_read(TransactionId id, KeyReader& reader, std::span<const SlotKey> keys,
                               MonotonicTime deadline, size_t& total_bytes) {
  Read& read = reads_[id];
  read.deadline = deadline;
  size_t byte_count = sizeof(Read) + read.charge.get_bytes();
  for (const SlotKey& key : keys) {
    read.watches.emplace_back(reader, key);
    byte_count += measure_bytes(key);
  }
  read.charge.set_bytes(total_bytes, byte_count);
}

const std::vector<KeyWatch>* ReadValidations::find_watches(TransactionId id) const {
  const auto read = reads_.find(id);
  return read == reads_.end() ? nullptr : &read->second.watches;
}

void ReadValidations::remove_expired_reads(MonotonicTime now) {
  constexpr Duration kSweepInterval = 100ms;
  if (!reads_.empty() && now >= sweep_time_) {
    sweep_time_ = now + kSweepInterval;
    std::erase_if(reads_, [now](const auto& read) { return read.second.deadline <= now; });
  }
}

}  // namespace slotkv

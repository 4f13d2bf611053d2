#pragma once

#include <map>
#include <vector>

#include "storage/key_watch.h"
#include "util/byte_charge.h"
#include "util/transaction_id.h"

namespace slotkv {

// The keys of each kRead part that awaits its kValidate. Must not outlive the Keyspace.
class ReadValidations {
 public:
  static size_t measure_bytes(const SlotKey& key) {
    constexpr size_t kOverheadBytes = 256;
    return key.get_name().size() + kOverheadBytes;
  }

  // Their memory is charged to `total_bytes`, which must outlive this object.
  void add_read(TransactionId id, KeyReader& reader, std::span<const SlotKey> keys,
                MonotonicTime deadline, size_t& total_bytes);
  // Returns null for an unknown read.
  const std::vector<KeyWatch>* find_watches(TransactionId id) const;
  void remove_read(TransactionId id) { reads_.erase(id); }
  void remove_expired_reads(MonotonicTime now);

 private:
  struct Read {
    std::vector<KeyWatch> watches;
    MonotonicTime deadline;
    ByteCharge charge;
  };

  std::map<TransactionId, Read> reads_;
  MonotonicTime sweep_time_;
};

}  // namespace slotkv

#pragma once

#include <cstddef>
#include <vector>

#include "commands/request_list.h"
#include "storage/key_watch.h"
#include "util/byte_buffer.h"
#include "util/byte_charge.h"

namespace slotkv {

// One connection's MULTI queue and watched keys. Their memory is charged to the node-wide counter
// `total_bytes`, which must outlive this object.
class TransactionQueue {
 public:
  bool is_open() const { return is_open_; }
  // Whether a command could not be queued, so that EXEC must discard the transaction.
  bool has_failed() const { return has_failed_; }
  size_t count_requests() const { return request_count_; }
  size_t count_watches() const { return watches_.size(); }
  size_t get_memory_bytes() const {
    return request_charge_.get_bytes() + watch_charge_.get_bytes();
  }

  void open_transaction() { is_open_ = true; }
  // Frees the queue of an open transaction. Does nothing outside MULTI.
  void fail_transaction();
  void queue_request(Arguments arguments, size_t& total_bytes);
  // Appends the queued requests, which stay valid until the queue changes.
  void resolve_requests(const KeyHasher& hasher, RequestList& requests) const;

  void watch_key(KeyReader& reader, const SlotKey& key, size_t& total_bytes);
  bool has_changed_watch(KeyReader& reader) const;
  void clear_watches();

  // Leaves MULTI and clears the watches.
  void reset();

 private:
  void clear_requests();

  bool is_open_ = false;
  bool has_failed_ = false;
  size_t request_count_ = 0;
  size_t argument_count_ = 0;
  ByteBuffer encoded_requests_;
  ByteCharge request_charge_;
  std::vector<KeyWatch> watches_;
  ByteCharge watch_charge_;
};

}  // namespace slotkv

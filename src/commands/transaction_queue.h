#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>

#include "commands/request_list.h"
#include "storage/key_watch.h"
#include "util/byte_buffer.h"
#include "util/byte_charge.h"

namespace slotkv {

// One connection's MULTI queue and watched keys. Their memory is charged to the node-wide counter
// `total_bytes`, which must outlive this object.
class TransactionQueue {
 public:
  using WatchSet = boost::unordered_flat_set<KeyWatch, SlotKeyHash, SlotKeyEqual>;

  bool is_open() const { return is_open_; }
  // Whether a command could not be queued, so that EXEC must discard the transaction.
  bool has_failed() const { return has_failed_; }
  size_t count_requests() const { return request_count_; }
  size_t count_watches() const { return watches_.size(); }
  const WatchSet& get_watches() const { return watches_; }
  size_t get_memory_bytes() const {
    return request_charge_.get_bytes() + watch_charge_.get_bytes();
  }

  // A proxy keeps the requests in its input and the watches on the nodes, so it only counts them.
  struct ForwardedState {
    size_t request_count = 0;
    size_t request_bytes = 0;
    boost::unordered_flat_set<uint64_t> watched_hashes;
  };
  const ForwardedState& get_forwarded_state() const { return forwarded_; }
  void count_forwarded_request(size_t request_bytes) {
    ++forwarded_.request_count;
    forwarded_.request_bytes += request_bytes;
  }
  // Stops counting at the number of watches that `max_bytes` can hold on a node.
  void count_forwarded_watches(std::span<const SlotKey> keys, size_t max_bytes);

  void open_transaction() { is_open_ = true; }
  // Frees the queue of an open transaction. Does nothing outside MULTI.
  void fail_transaction();
  // Returns what queue_request adds to get_memory_bytes.
  static size_t measure_request_bytes(Arguments arguments);
  void queue_request(Arguments arguments, size_t& total_bytes);
  // Appends the queued requests, which stay valid until the queue changes.
  void resolve_requests(const KeyHasher& hasher, RequestList& requests) const;

  // Returns at least what watch_keys adds to get_memory_bytes, if that is within `max_bytes`.
  // Only otherwise does the result exceed `max_bytes`.
  size_t measure_watch_bytes(std::span<const SlotKey> keys, size_t max_bytes) const;
  // A key that is already watched keeps its earlier watch. Returns the generation of the watches,
  // which is odd.
  uint32_t watch_keys(KeyReader& reader, std::span<const SlotKey> keys, size_t& total_bytes);
  // A WATCH has been refused after all. The watches end if that holds for all of `generation`.
  void withdraw_watch(uint32_t generation);
  // A WATCH has not fitted into memory. Until the watches end, its keys count as changed.
  void fail_watch() { has_failed_watch_ = true; }
  bool has_changed_watch(KeyReader& reader) const;
  void clear_watches();

  // Leaves MULTI and clears the watches.
  void reset();

 private:
  void clear_requests();

  bool is_open_ = false;
  bool has_failed_ = false;
  bool has_failed_watch_ = false;
  size_t request_count_ = 0;
  ByteBuffer encoded_requests_;
  ByteCharge request_charge_;
  WatchSet watches_;
  uint32_t watch_generation_ = 1;
  size_t watch_request_count_ = 0;
  ByteCharge watch_charge_;
  ForwardedState forwarded_;
};

}  // namespace slotkv

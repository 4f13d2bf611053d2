#include "commands/transaction_queue.h"

#include <algorithm>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr size_t kMaxRetainedQueueBytes = 2 * kKiB;

size_t get_watch_bytes(const SlotKey& key) {
  // A WatchedKey, and its cells in the tables of the registry and the connection at their lowest
  // load.
  constexpr size_t kOverheadBytes = 224;
  return key.get_name().size() + kOverheadBytes;
}

}  // namespace

void TransactionQueue::count_forwarded_watches(std::span<const SlotKey> keys, size_t max_bytes) {
  for (const SlotKey& key : keys) {
    if (forwarded_.watched_hashes.size() < max_bytes / get_watch_bytes(key)) {
      forwarded_.watched_hashes.insert(key.get_hash());
    }
  }
}

void TransactionQueue::fail_transaction() {
  has_failed_ = is_open_;
  clear_requests();
}

size_t TransactionQueue::measure_request_bytes(Arguments arguments) {
  // EXEC needs a Request, and a view and possibly a key for each argument.
  size_t byte_count =
      sizeof(Request) + arguments.size() * (sizeof(std::string_view) + sizeof(SlotKey));
  for (const std::string_view argument : arguments) {
    byte_count += argument.size();
  }
  return byte_count;
}

void TransactionQueue::queue_request(Arguments arguments, size_t& total_bytes) {
  if (has_failed_) {
    return;
  }
  append_varint(encoded_requests_, arguments.size());
  for (const std::string_view argument : arguments) {
    append_sized_bytes(encoded_requests_, argument);
  }
  ++request_count_;
  request_charge_.set_bytes(total_bytes,
                            request_charge_.get_bytes() + measure_request_bytes(arguments));
}

void TransactionQueue::resolve_requests(const KeyHasher& hasher, RequestList& requests) const {
  for (ByteReader reader(encoded_requests_.get_view()); !reader.is_at_end();) {
    for (uint64_t remaining = reader.read_varint(); remaining > 0; --remaining) {
      requests.get_argument_sink().push_back(reader.read_sized_bytes());
    }
    requests.finish_request(hasher);
  }
}

size_t TransactionQueue::measure_watch_bytes(std::span<const SlotKey> keys,
                                             size_t max_bytes) const {
  size_t byte_count = 0;
  for (const SlotKey& key : keys) {
    byte_count += get_watch_bytes(key);
  }
  if (byte_count <= max_bytes) [[likely]] {
    return byte_count;
  }
  byte_count = 0;
  boost::unordered_flat_set<uint64_t> hashes;
  for (auto key = keys.begin(); key != keys.end() && byte_count <= max_bytes; ++key) {
    if (hashes.insert(key->get_hash()).second && !watches_.contains(*key)) {
      byte_count += get_watch_bytes(*key);
    }
  }
  return byte_count;
}

uint32_t TransactionQueue::watch_keys(KeyReader& reader, std::span<const SlotKey> keys,
                                      size_t& total_bytes) {
  for (const SlotKey& key : keys) {
    if (!watches_.contains(key)) {
      watches_.insert(KeyWatch(reader, key));
      watch_charge_.set_bytes(total_bytes, watch_charge_.get_bytes() + get_watch_bytes(key));
    }
  }
  ++watch_request_count_;
  return watch_generation_;
}

void TransactionQueue::withdraw_watch(uint32_t generation) {
  if (generation == watch_generation_ && --watch_request_count_ == 0 && !has_failed_watch_) {
    clear_watches();
  }
}

bool TransactionQueue::has_changed_watch(KeyReader& reader) const {
  return has_failed_watch_ || std::ranges::any_of(watches_, [&](const KeyWatch& watch) {
           return watch.has_changed(reader);
         });
}

void TransactionQueue::clear_watches() {
  has_failed_watch_ = false;
  if (!forwarded_.watched_hashes.empty()) {
    forwarded_.watched_hashes = decltype(forwarded_.watched_hashes)();
  }
  if (watches_.empty()) {
    return;
  }
  watches_ = WatchSet();
  watch_generation_ += 2;
  watch_request_count_ = 0;
  watch_charge_.release_bytes(watch_charge_.get_bytes());
}

void TransactionQueue::reset() {
  is_open_ = false;
  has_failed_ = false;
  clear_requests();
  clear_watches();
}

void TransactionQueue::clear_requests() {
  request_count_ = forwarded_.request_count = forwarded_.request_bytes = 0;
  encoded_requests_.clear();
  if (encoded_requests_.capacity() > kMaxRetainedQueueBytes) {
    encoded_requests_.shrink_to_fit();
  }
  request_charge_.release_bytes(request_charge_.get_bytes());
}

}  // namespace slotkv

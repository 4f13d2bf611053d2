#include "commands/transaction_queue.h"

#include <algorithm>

#include "util/byte_codec.h"

namespace slotkv {
namespace {

constexpr size_t kMaxRetainedQueueBytes = 2 * kKiB;
constexpr size_t kWatchOverheadBytes = 128;

}  // namespace

void TransactionQueue::fail_transaction() {
  has_failed_ = is_open_;
  clear_requests();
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
  argument_count_ += arguments.size();
  // EXEC needs a view, and possibly a key, for each argument.
  const size_t resolved_bytes = argument_count_ * (sizeof(std::string_view) + sizeof(SlotKey));
  request_charge_.set_bytes(total_bytes, encoded_requests_.size() + resolved_bytes);
}

void TransactionQueue::resolve_requests(const KeyHasher& hasher, RequestList& requests) const {
  for (ByteReader reader(encoded_requests_.get_view()); !reader.is_at_end();) {
    for (uint64_t remaining = reader.read_varint(); remaining > 0; --remaining) {
      requests.get_argument_sink().push_back(reader.read_sized_bytes());
    }
    requests.finish_request(hasher);
  }
}

void TransactionQueue::watch_key(KeyReader& reader, const SlotKey& key, size_t& total_bytes) {
  watches_.emplace_back(reader, key);
  watch_charge_.set_bytes(total_bytes,
                          watch_charge_.get_bytes() + key.get_name().size() + kWatchOverheadBytes);
}

bool TransactionQueue::has_changed_watch(KeyReader& reader) const {
  return std::ranges::any_of(watches_,
                             [&](const KeyWatch& watch) { return watch.has_changed(reader); });
}

void TransactionQueue::clear_watches() {
  watches_ = std::vector<KeyWatch>();
  watch_charge_.release_bytes(watch_charge_.get_bytes());
}

void TransactionQueue::reset() {
  is_open_ = false;
  has_failed_ = false;
  clear_requests();
  clear_watches();
}

void TransactionQueue::clear_requests() {
  request_count_ = 0;
  argument_count_ = 0;
  encoded_requests_.clear();
  if (encoded_requests_.capacity() > kMaxRetainedQueueBytes) {
    encoded_requests_.shrink_to_fit();
  }
  request_charge_.release_bytes(request_charge_.get_bytes());
}

}  // namespace slotkv

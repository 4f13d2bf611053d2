#include "proxy/cross_shard/key_order.h"

#include <algorithm>
#include <utility>

namespace slotkv {

Predecessors KeyOrder::add_circuit_use(uint64_t number, uint64_t key_hash) {
  Uses& uses = get_uses(key_hash);
  uses.last_number = number;
  uses.sharing_decider = 0;
  if (uses.last_remote_number == number) {
    return {};
  }
  return uses.is_last_remote_single ? Predecessors{.single = uses.last_remote_number}
                                    : Predecessors{uses.last_remote_number};
}

Predecessors KeyOrder::add_remote_use(uint64_t number, uint64_t key_hash,
                                      uint16_t sharing_decider) {
  Uses& uses = get_uses(key_hash);
  if (uses.last_number == number) {
    return {};
  }
  const bool follows_single_use = sharing_decider == 0 && uses.is_last_remote_single &&
                                  uses.last_remote_number == uses.last_number;
  uses.is_last_remote_single = sharing_decider == 0;
  if (sharing_decider == 0 || sharing_decider != uses.sharing_decider) {
    uses.sharing_predecessor = uses.last_number;
    uses.sharing_decider = sharing_decider;
  }
  last_remote_number_ = uses.last_number = uses.last_remote_number = number;
  return follows_single_use
             ? Predecessors{last_unrecorded_number_, uses.sharing_predecessor}
             : Predecessors{std::max(uses.sharing_predecessor, last_unrecorded_number_)};
}

Predecessors KeyOrder::add_whole_shard_use(uint64_t number, uint16_t shard_index) {
  return add_circuit_use(number, shard_index);
}

Predecessors KeyOrder::add_remote_part(uint64_t number, uint16_t shard_index) {
  Uses& uses = get_uses(shard_index);
  uses.last_remote_number = number;
  return {uses.last_number == number ? 0 : uses.last_number};
}

KeyOrder::Uses& KeyOrder::get_uses(uint64_t key_hash) {
  const auto [entry, is_new] = uses_.try_emplace(key_hash);
  if (is_new) {
    if (const auto old_entry = old_uses_.find(key_hash); old_entry != old_uses_.end()) {
      entry->second = old_entry->second;
    }
  }
  return entry->second;
}

void KeyOrder::remove_answered_uses(uint64_t first_unanswered_number, uint64_t next_number) {
  if (first_unanswered_number < old_end_number_ || uses_.size() < kMinRemovalSize) {
    return;
  }
  uses_.swap(old_uses_);
  uses_.clear();
  if (uses_.bucket_count() > 8 * old_uses_.size()) {
    uses_.rehash(2 * old_uses_.size());
  }
  old_end_number_ = next_number;
}

}  // namespace slotkv

#include "proxy/cross_shard/key_order.h"

#include <utility>

namespace slotkv {

void KeyOrder::add_circuit_use(User& user, uint64_t key_hash) {
  KeyUses& uses = get_key_uses(key_hash);
  if (uses.last_number == user.number) {
    return;
  }
  uses.previous_number = std::exchange(uses.last_number, user.number);
  uses.sharing_decider = 0;
  uses.is_last_repeatable = user.is_repeatable;
  uses.is_last_remote_single ? user.predecessors.add_single(uses.last_remote_number)
                             : user.predecessors.add_prefix(uses.last_remote_number);
}

void KeyOrder::add_remote_use(User& user, uint64_t key_hash, uint16_t sharing_decider) {
  KeyUses& uses = get_key_uses(key_hash);
  if (uses.last_number == user.number) {
    return;
  }
  Predecessors& predecessors = user.predecessors;
  predecessors.add_prefix(last_unrecorded_number_);
  const bool joins_shared_uses = sharing_decider != 0 && sharing_decider == uses.sharing_decider;
  const bool is_last_remote = uses.last_remote_number == uses.last_number;
  if (joins_shared_uses) {
    predecessors.add_prefix(uses.previous_number);
  } else if (sharing_decider != 0 ||
             (is_last_remote ? !uses.is_last_remote_single : uses.is_last_repeatable)) {
    predecessors.add_prefix(uses.last_number);
  } else {
    // A remote use has itself awaited the earlier uses, and a use of the circuit has not.
    predecessors.add_prefix(is_last_remote ? 0 : uses.previous_number);
    predecessors.add_single(uses.last_number);
  }
  uses.previous_number = joins_shared_uses ? uses.previous_number : uses.last_number;
  uses.sharing_decider = sharing_decider;
  uses.is_last_remote_single = sharing_decider == 0;
  last_remote_number_ = uses.last_number = uses.last_remote_number = user.number;
}

void KeyOrder::add_whole_shard_use(User& user, uint16_t shard_index) {
  ShardUses& uses = shard_uses_[shard_index];
  user.predecessors.merge(uses.remote_parts, first_unanswered_number_);
  user.is_repeatable ? uses.whole_shard_uses.add_prefix(user.number)
                     : uses.whole_shard_uses.add_single(user.number);
}

void KeyOrder::add_remote_part(User& user, uint16_t shard_index) {
  ShardUses& uses = shard_uses_[shard_index];
  user.predecessors.merge(uses.whole_shard_uses, first_unanswered_number_);
  uses.remote_parts.add_single(user.number);
}

KeyOrder::KeyUses& KeyOrder::get_key_uses(uint64_t key_hash) {
  const auto [entry, is_new] = uses_.try_emplace(key_hash);
  if (is_new) {
    if (const auto old_entry = old_uses_.find(key_hash); old_entry != old_uses_.end()) {
      entry->second = old_entry->second;
    }
  }
  return entry->second;
}

void KeyOrder::remove_answered_uses(uint64_t first_unanswered_number, uint64_t next_number) {
  first_unanswered_number_ = first_unanswered_number;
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

#include "proxy/cross_shard/key_order.h"

#include <algorithm>
#include <utility>

namespace slotkv {

uint64_t KeyOrder::add_circuit_use(uint64_t number, uint64_t key_hash) {
  Uses& uses = uses_[key_hash];
  uses.last_number = number;
  uses.sharing_decider = 0;
  return uses.last_remote_number == number ? 0 : uses.last_remote_number;
}

uint64_t KeyOrder::add_remote_use(uint64_t number, uint64_t key_hash, uint16_t sharing_decider) {
  Uses& uses = uses_[key_hash];
  if (uses.last_number == number) {
    return 0;
  }
  if (sharing_decider == 0 || sharing_decider != uses.sharing_decider) {
    uses.sharing_predecessor = uses.last_number;
    uses.sharing_decider = sharing_decider;
  }
  last_remote_number_ = uses.last_number = uses.last_remote_number = number;
  return std::max(uses.sharing_predecessor, last_unrecorded_number_);
}

uint64_t KeyOrder::add_whole_shard_use(uint64_t number, uint16_t shard_index) {
  return add_circuit_use(number, shard_index);
}

uint64_t KeyOrder::add_remote_part(uint64_t number, uint16_t shard_index) {
  Uses& uses = uses_[shard_index];
  uses.last_remote_number = number;
  return uses.last_number == number ? 0 : uses.last_number;
}

void KeyOrder::remove_answered_uses(uint64_t first_unanswered_number) {
  if (uses_.size() < removal_size_) {
    return;
  }
  erase_if(uses_, [&](const auto& entry) {
    return std::max(entry.second.last_number, entry.second.last_remote_number) <
           first_unanswered_number;
  });
  removal_size_ = std::max(kMinRemovalSize, 4 * uses_.size());
}

}  // namespace slotkv

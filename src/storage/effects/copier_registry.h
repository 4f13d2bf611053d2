#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/effects/effect.h"
#include "storage/slot_key.h"

namespace slotkv {

struct BatchSample;
class SlotCopier;

// The open copiers of one Keyspace, which receive each of its effects once and in order.
class CopierRegistry {
 public:
  bool is_empty() const { return copiers_.empty(); }
  void add_copier(SlotCopier& copier) { copiers_.push_back(&copier); }
  void remove_copier(SlotCopier& copier) { std::erase(copiers_, &copier); }

  // Precedes the effects of a batch or log entry of `effect_bytes`.
  void begin_batch(size_t effect_bytes);
  void forward_effect(const Effect& effect, const std::optional<SlotKey>& key);
  // Precedes a kPublishStagedSlot effect. The keyspace must reflect exactly the forwarded effects.
  void prepare_publication(const Effect& effect);
  void break_copiers(std::string_view reason);

  // Forwards the part of the open batch that earlier calls have not.
  void forward_open_effects(std::string_view open_effects, const KeyHasher& hasher);
  // The open batch was rolled back to `effect_bytes`.
  void truncate_open_batch(size_t effect_bytes) {
    if (effect_bytes < forwarded_open_bytes_) [[unlikely]] {
      forwarded_open_bytes_ = effect_bytes;
      break_copiers("the publication of staged keys was rolled back");
    }
  }
  void close_open_batch() { forwarded_open_bytes_ = 0; }

  void record_batch(const BatchSample& batch);
  void set_replica_backlogged(bool is_backlogged) { is_replica_backlogged_ = is_backlogged; }
  bool is_backlogged() const {
    return is_replica_backlogged_ || (!is_empty() && has_backlogged_copier());
  }

 private:
  bool has_backlogged_copier() const;

  std::vector<SlotCopier*> copiers_;
  size_t forwarded_open_bytes_ = 0;
  bool is_replica_backlogged_ = false;
};

}  // namespace slotkv

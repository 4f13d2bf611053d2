#include "storage/watch_registry.h"

namespace slotkv {

const WatchRegistry::WatchedKey& WatchRegistry::add_watch(const SlotKey& key) {
  auto iterator = keys_.find(key);
  if (iterator == keys_.end()) {
    iterator = keys_.insert(KeyOwner{std::make_unique<WatchedKey>(hasher_, key.get_name())}).first;
    keys_by_slot_.resize(kSlotCount);
    keys_by_slot_[key.get_slot().value].push_back(*iterator->watched);
  }
  ++iterator->watched->watch_count;
  return *iterator->watched;
}

void WatchRegistry::remove_watch(const WatchedKey& watched_key) {
  constexpr size_t kMaxIdleBucketCount = 16384;
  const auto iterator = keys_.find(watched_key.key);
  if (--iterator->watched->watch_count > 0) {
    return;
  }
  keys_.erase(iterator);
  if (keys_.bucket_count() > kMaxIdleBucketCount + 16 * keys_.size()) {
    keys_.rehash(0);
  }
}

void WatchRegistry::increment_version(const SlotKey& key) {
  const auto iterator = keys_.find(key);
  if (iterator == keys_.end()) {
    return;
  }
  ++iterator->watched->version;
  auto undo = [this, name = std::string(key.get_name())] {
    if (const auto owner = keys_.find(hasher_.make_key(name)); owner != keys_.end()) {
      --owner->watched->version;
    }
  };
  undo_log_.record_action(std::move(undo), key.get_name().size());
}

void WatchRegistry::signal_slot(Slot slot, const EntryTable* table) {
  if (keys_.empty()) {
    return;
  }
  for (const WatchedKey& watched : keys_by_slot_[slot.value]) {
    if (table == nullptr || table->find_entry(watched.name, watched.key.get_hash()) != nullptr) {
      increment_version(watched.key);
    }
  }
}

}  // namespace slotkv

#include "storage/watch_registry.h"

namespace slotkv {

WatchRegistry::KeyMap::iterator WatchRegistry::find_watched_key(SlotAndHash id,
                                                                std::string_view name) {
  for (auto iterator = keys_.lower_bound(id); iterator != keys_.end() && iterator->first == id;
       ++iterator) {
    if (iterator->second.name == name) {
      return iterator;
    }
  }
  return keys_.end();
}

const WatchRegistry::WatchedKey& WatchRegistry::add_watch(const SlotKey& key) {
  const SlotAndHash id(key.get_slot(), key.get_hash());
  auto iterator = find_watched_key(id, key.get_name());
  if (iterator == keys_.end()) {
    iterator = keys_.emplace(id, WatchedKey{.name = std::string(key.get_name())});
  }
  ++iterator->second.watch_count;
  return iterator->second;
}

void WatchRegistry::remove_watch(const SlotKey& key) {
  const auto iterator = find_watched_key({key.get_slot(), key.get_hash()}, key.get_name());
  if (--iterator->second.watch_count == 0) {
    keys_.erase(iterator);
  }
}

void WatchRegistry::increment_version(KeyMap::iterator iterator) {
  if (iterator == keys_.end()) {
    return;
  }
  ++iterator->second.version;
  undo_log_.record_action([this, id = iterator->first, name = iterator->second.name] {
    if (const auto watched = find_watched_key(id, name); watched != keys_.end()) {
      --watched->second.version;
    }
  });
}

void WatchRegistry::signal_slot(Slot slot, const EntryTable* table) {
  for (auto iterator = keys_.lower_bound({slot, 0});
       iterator != keys_.end() && iterator->first.first == slot; ++iterator) {
    if (table == nullptr ||
        table->find_entry(iterator->second.name, iterator->first.second) != nullptr) {
      increment_version(iterator);
    }
  }
}

}  // namespace slotkv

#pragma once

#include <map>
#include <string>

#include "storage/effects/undo_log.h"

namespace slotkv {

// Counts the writes to each watched key. Undoing a write restores the count, so a transaction that
// is rolled back fails no watcher. Deletions are not counted: KeyWatch sees them as a change of
// liveness, which ignores the reclaiming of a key that was already expired.
class WatchRegistry {
 public:
  struct WatchedKey {
    std::string name;
    uint64_t version = 0;
    size_t watch_count = 0;
  };

  explicit WatchRegistry(UndoLog& undo_log) : undo_log_(undo_log) {}

  // The result stays valid until the matching remove_watch.
  const WatchedKey& add_watch(const SlotKey& key);
  void remove_watch(const SlotKey& key);

  void signal_key(const SlotKey& key) {
    if (!keys_.empty()) [[unlikely]] {
      increment_version(find_watched_key({key.get_slot(), key.get_hash()}, key.get_name()));
    }
  }
  // Signals the watched keys of `slot`: those that `table` holds, or all if it is null.
  void signal_slot(Slot slot, const EntryTable* table);

  // Cannot be undone.
  void signal_all_keys() { ++generation_; }
  uint64_t get_generation() const { return generation_; }

 private:
  using SlotAndHash = std::pair<Slot, uint64_t>;
  using KeyMap = std::multimap<SlotAndHash, WatchedKey>;

  KeyMap::iterator find_watched_key(SlotAndHash id, std::string_view name);
  void increment_version(KeyMap::iterator iterator);

  UndoLog& undo_log_;
  KeyMap keys_;
  uint64_t generation_ = 0;
};

}  // namespace slotkv

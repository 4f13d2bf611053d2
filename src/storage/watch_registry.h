#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <string>

#include "storage/effects/undo_log.h"

namespace slotkv {

// Counts the writes to each watched key. Undoing a write restores the count, so a transaction that
// is rolled back fails no watcher. Deletions of keys and hash fields are not counted: KeyWatch sees
// them as a change of liveness, which ignores the reclaiming of what was already expired.
class WatchRegistry {
 public:
  struct WatchedKey : boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    WatchedKey(const KeyHasher& hasher, std::string_view key_name)
        : name(key_name), key(hasher.make_key(name)) {}
    WatchedKey(const WatchedKey&) = delete;
    WatchedKey& operator=(const WatchedKey&) = delete;

    std::string name;
    SlotKey key;  // Points into `name`.
    uint64_t version = 0;
    size_t watch_count = 0;
  };

  WatchRegistry(const KeyHasher& hasher, UndoLog& undo_log)
      : hasher_(hasher), undo_log_(undo_log) {}

  // The result stays valid until the matching remove_watch.
  const WatchedKey& add_watch(const SlotKey& key);
  void remove_watch(const WatchedKey& watched_key);

  void signal_key(const SlotKey& key) {
    if (!keys_.empty()) [[unlikely]] {
      increment_version(key);
    }
  }
  // Signals the watched keys of `slot`: those that `table` holds, or all if it is null.
  void signal_slot(Slot slot, const EntryTable* table);

  // Cannot be undone.
  void signal_all_keys() { ++generation_; }
  uint64_t get_generation() const { return generation_; }

 private:
  struct KeyOwner {
    const SlotKey& get_slot_key() const { return watched->key; }

    std::unique_ptr<WatchedKey> watched;
  };
  using KeyList = boost::intrusive::list<WatchedKey, boost::intrusive::constant_time_size<false>>;

  void increment_version(const SlotKey& key);

  const KeyHasher& hasher_;
  UndoLog& undo_log_;
  std::vector<KeyList> keys_by_slot_;  // Empty until first used.
  boost::unordered_flat_set<KeyOwner, SlotKeyHash, SlotKeyEqual> keys_;
  uint64_t generation_ = 0;
};

}  // namespace slotkv

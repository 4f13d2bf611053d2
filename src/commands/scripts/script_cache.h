#pragma once

#include <list>
#include <unordered_map>

#include "commands/scripts/script.h"

namespace slotkv {

// The sources of a node's scripts. At the size limit it evicts the least recently used script, and
// a pinned one only if no other is left. Pointers are valid until the next insertion.
class ScriptCache {
 public:
  // Both mark the script as used. `digest` may have any letter case.
  const Script* find_by_digest(std::string_view digest);
  const Script* find_by_source(std::string_view source);

  // `script` must not be in the cache. It is kept even if it alone exceeds `max_bytes`.
  const Script& insert_script(Script script, size_t max_bytes);
  void pin_script(const Script& script);

  size_t count_scripts() const { return by_digest_.size(); }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    Script script;
    bool is_pinned = false;
  };
  using EntryList = std::list<Entry>;  // The least recently used is first.
  using Index = std::unordered_map<std::string_view, EntryList::iterator>;

  const Script* find_script(const Index& index, std::string_view key);
  EntryList& get_list(const Entry& entry) { return entry.is_pinned ? pinned_ : unpinned_; }
  void evict_script();

  EntryList pinned_;
  EntryList unpinned_;
  Index by_digest_;
  Index by_source_;  // Saves EVAL the SHA-1 computation.
  size_t memory_bytes_ = 0;
};

}  // namespace slotkv

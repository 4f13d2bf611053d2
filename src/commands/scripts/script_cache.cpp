#include "commands/scripts/script_cache.h"

namespace slotkv {
namespace {

constexpr size_t kDigestSize = 40;
constexpr size_t kEntryOverheadBytes = 320;  // The digest, a list node and two index nodes.

size_t get_charged_bytes(const Script& script) {
  return script.source.size() + kEntryOverheadBytes;
}

}  // namespace

const Script* ScriptCache::find_by_digest(std::string_view digest) {
  if (digest.size() != kDigestSize) {
    return nullptr;
  }
  const Script* script = find_script(by_digest_, digest);
  return script != nullptr ? script : find_script(by_digest_, to_lower_case(digest));
}

const Script* ScriptCache::find_by_source(std::string_view source) {
  return find_script(by_source_, source);
}

const Script& ScriptCache::insert_script(Script script, size_t max_bytes) {
  memory_bytes_ += get_charged_bytes(script);
  while (memory_bytes_ > max_bytes && count_scripts() > 0) {
    evict_script();
  }
  const auto entry = unpinned_.insert(unpinned_.end(), {std::move(script)});
  by_digest_.emplace(entry->script.digest, entry);
  by_source_.emplace(entry->script.source, entry);
  return entry->script;
}

void ScriptCache::pin_script(const Script& script) {
  const EntryList::iterator entry = by_source_.at(script.source);
  pinned_.splice(pinned_.end(), get_list(*entry), entry);
  entry->is_pinned = true;
}

const Script* ScriptCache::find_script(const Index& index, std::string_view key) {
  const auto position = index.find(key);
  if (position == index.end()) {
    return nullptr;
  }
  const auto entry = position->second;
  EntryList& list = get_list(*entry);
  list.splice(list.end(), list, entry);
  return &entry->script;
}

void ScriptCache::evict_script() {
  EntryList& list = unpinned_.empty() ? pinned_ : unpinned_;
  const Script& script = list.front().script;
  memory_bytes_ -= get_charged_bytes(script);
  by_digest_.erase(script.digest);
  by_source_.erase(script.source);
  list.pop_front();
}

}  // namespace slotkv

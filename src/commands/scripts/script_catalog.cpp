#include "commands/scripts/script_catalog.h"

#include <algorithm>
#include <ranges>

#include "storage/slot_key.h"

namespace slotkv {
namespace {

// Bounds the number of entries, all of which each change visits.
constexpr size_t kEntryOverheadBytes = kKiB;
constexpr size_t kFunctionOverheadBytes = 128;

uint64_t hash_entry(const CatalogEntry& entry) {
  return KeyHasher(entry.version.content_hash + entry.version.sequence).hash_bytes(entry.key);
}

size_t get_script_bytes(const CatalogEntry& entry) {
  return entry.get_prefix() == kScriptKeyPrefix && !entry.is_flush() ? entry.get_charged_bytes()
                                                                     : 0;
}

}  // namespace

size_t CatalogEntry::get_charged_bytes() const {
  size_t bytes = kEntryOverheadBytes + key.size() + source.size();
  for (const FunctionSpec& function : functions) {
    bytes += kFunctionOverheadBytes + function.name.size() +
             (function.description ? function.description->size() : 0);
  }
  return bytes;
}

void ScriptCatalog::set_entry(CatalogEntry entry, uint64_t library_id, MonotonicTime store_time) {
  const auto previous = items_.find(entry.key);
  if (previous != items_.end() && previous->second.entry.version == entry.version) {
    return;
  }
  Item item{.is_acknowledged = has_content(entry) && previous->second.is_acknowledged,
            .store_time = store_time};
  if (!entry.functions.empty()) {
    item.library = {
        .id = library_id, .source = entry.source, .shebang_bytes = entry.source.find('\n')};
  }
  erase_entry(entry.key);
  toggle_digests(entry);
  keys_by_version_.emplace(entry.version, entry.key);
  script_bytes_ += get_script_bytes(entry);
  memory_bytes_ += entry.get_charged_bytes() + item.library.source.size();
  const std::string key = entry.key;
  item.entry = std::move(entry);
  items_.emplace(key, std::move(item));
}

void ScriptCatalog::erase_entry(std::string_view key) {
  if (key.starts_with(kLibraryKeyPrefix)) {
    functions_.reset();
  }
  if (const auto position = items_.find(key); position != items_.end()) {
    const Item& item = position->second;
    toggle_digests(item.entry);
    keys_by_version_.erase({item.entry.version, item.entry.key});
    script_bytes_ -= get_script_bytes(item.entry);
    memory_bytes_ -= item.entry.get_charged_bytes() + item.library.source.size();
    items_.erase(position);
  }
}

void ScriptCatalog::toggle_digests(const CatalogEntry& entry) {
  const uint64_t hash = hash_entry(entry);
  digest_ ^= hash;
  sequenced_digest_ ^= entry.is_sequenced() ? hash : 0;
}

void ScriptCatalog::mark_acknowledged(const CatalogEntry& entry, uint64_t client_id) {
  if (const auto position = items_.find(entry.key); position != items_.end()) {
    Item& item = position->second;
    item.is_acknowledged |= has_content(entry);
    item.client_id = item.entry.version == entry.version ? client_id : item.client_id;
  }
}

const ScriptCatalog::Item* ScriptCatalog::find_item(std::string_view prefix,
                                                    std::string_view name) const {
  const auto position = items_.find(std::string(prefix).append(name));
  return name.empty() || position == items_.end() ? nullptr : &position->second;
}

std::vector<const ScriptCatalog::Item*> ScriptCatalog::list_libraries() const {
  std::vector<const Item*> libraries;
  std::set<std::string> defined_names;
  for (const auto& [version, key] : keys_by_version_ | std::views::reverse) {
    if (!key.starts_with(kLibraryKeyPrefix)) {
      continue;
    }
    const Item& item = items_.at(key);
    std::set<std::string> names;
    for (const FunctionSpec& function : item.entry.functions) {
      names.insert(to_lower_case(function.name));
    }
    if (!names.empty() && std::ranges::none_of(names, [&](const std::string& name) {
          return defined_names.contains(name);
        })) {
      defined_names.merge(names);
      libraries.push_back(&item);
    }
  }
  std::ranges::sort(libraries, {}, [](const Item* item) { return item->entry.get_name(); });
  return libraries;
}

const ScriptCatalog::Function* ScriptCatalog::find_function(std::string_view name) const {
  if (!functions_) [[unlikely]] {
    functions_.emplace();
    for (const Item* item : list_libraries()) {
      for (const FunctionSpec& spec : item->entry.functions) {
        functions_->emplace(spec.name, Function{item->library, spec});
      }
    }
  }
  auto position = functions_->find(name);
  if (position == functions_->end()) {
    position = std::ranges::find_if(
        *functions_, [name](const auto& entry) { return equals_ignoring_case(entry.first, name); });
  }
  return position != functions_->end() ? &position->second : nullptr;
}

bool ScriptCatalog::is_new_entry(const CatalogEntry& entry) const {
  const auto position = items_.find(entry.key);
  return entry.version >= get_flush_version(entry.get_prefix()) &&
         (position == items_.end() || position->second.entry.version < entry.version);
}

CatalogVersion ScriptCatalog::find_current_version(const CatalogEntry& entry) const {
  const auto position = items_.find(entry.key);
  return position != items_.end() ? position->second.entry.version
                                  : get_flush_version(entry.get_prefix());
}

bool ScriptCatalog::has_content(const CatalogEntry& entry) const {
  const Item* item = find_item(entry.get_prefix(), entry.get_name());
  return item != nullptr && item->entry.source == entry.source;
}

// With `presence.can_renew`, an entry of equal content counts too: it costs only a round trip.
bool ScriptCatalog::is_overtaken(const CatalogEntry& entry, const ClientPresence& presence) const {
  const auto is_later = [&](const Item& item) {
    return item.store_time >= presence.time &&
           (presence.can_renew || item.entry.source != entry.source) &&
           (presence.client_id == 0 || item.client_id != presence.client_id);
  };
  if (entry.is_flush()) {
    return std::ranges::any_of(items_, [&](const auto& element) {
      return element.first.starts_with(entry.key) && is_later(element.second);
    });
  }
  auto position = items_.find(entry.key);
  position = position != items_.end() ? position : items_.find(entry.get_prefix());
  return position != items_.end() && is_later(position->second);
}

std::vector<std::string> ScriptCatalog::list_obsolete_keys() const {
  std::vector<std::string> keys;
  size_t script_bytes = script_bytes_;
  const CatalogVersion script_flush_version = get_flush_version(kScriptKeyPrefix);
  const CatalogVersion library_flush_version = get_flush_version(kLibraryKeyPrefix);
  for (const auto& [version, key] : keys_by_version_) {
    const bool has_excess = script_bytes > kMaxCatalogBytes;
    if (!has_excess && version >= std::max(script_flush_version, library_flush_version)) {
      break;
    }
    if (key.starts_with(kSettingKeyPrefix)) {
      continue;
    }
    const bool is_script = key.starts_with(kScriptKeyPrefix);
    if (version < (is_script ? script_flush_version : library_flush_version) ||
        (has_excess && is_script && key != kScriptKeyPrefix)) {
      script_bytes -= get_script_bytes(items_.at(key).entry);
      keys.push_back(key);
    }
  }
  return keys;
}

CatalogVersion ScriptCatalog::get_flush_version(std::string_view prefix) const {
  const auto position = items_.find(prefix);
  return position != items_.end() ? position->second.entry.version : CatalogVersion{};
}

uint64_t ScriptCatalog::find_max_sequence() const {
  return keys_by_version_.empty() ? 0 : keys_by_version_.rbegin()->first.sequence;
}

}  // namespace slotkv

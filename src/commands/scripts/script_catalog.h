#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "commands/client_presence.h"
#include "commands/scripts/script.h"

namespace slotkv {

// An entry is stored in the control record kCatalogRecordPrefix + its key.
inline constexpr std::string_view kCatalogRecordPrefix = "catalog/";
// The shard was added to a running cluster, and has not received the catalog yet.
inline constexpr std::string_view kIncompleteCatalogRecordName = "incomplete-catalog";
inline constexpr std::string_view kIncompleteCatalogReason =
    "the new shard has not received the cluster's settings and libraries from another shard";

// The key of a script continues with its digest, and that of a library with its name. The prefix
// alone is the key of the last flush, which removes all earlier entries of that kind.
inline constexpr std::string_view kScriptKeyPrefix = "script/";
inline constexpr std::string_view kLibraryKeyPrefix = "library/";
// The key of a cluster setting continues with its name. See commands/cluster/cluster_settings.h.
inline constexpr std::string_view kSettingKeyPrefix = "setting/";

// For the scripts, and for the libraries, in CatalogEntry::get_charged_bytes.
inline constexpr size_t kMaxCatalogBytes = 4 * kMiB;

// Orders all changes. `sequence` exceeds that of every change that was acknowledged earlier.
struct CatalogVersion {
  uint64_t sequence = 0;
  uint64_t content_hash = 0;  // Orders concurrent changes. Equal ones have the same version.

  friend auto operator<=>(const CatalogVersion&, const CatalogVersion&) = default;
};

// The field order is part of the disk and peer formats.
struct CatalogEntry {
  std::string key;
  CatalogVersion version;
  std::string source;  // Empty for a flush, a deleted library and an unset setting.
  std::vector<FunctionSpec> functions;

  std::string_view get_prefix() const { return std::string_view(key).substr(0, key.find('/') + 1); }
  std::string_view get_name() const { return std::string_view(key).substr(key.find('/') + 1); }
  bool is_flush() const { return get_name().empty(); }
  // Whether its changes pass the sequencer. See node/catalog_replicator.h.
  bool is_sequenced() const { return get_prefix() != kScriptKeyPrefix; }
  size_t get_charged_bytes() const;
  bool is_valid() const {
    return get_prefix() == kScriptKeyPrefix || get_prefix() == kLibraryKeyPrefix ||
           get_prefix() == kSettingKeyPrefix;
  }
};

class ScriptCatalog;

// A command's request to add `entries` to the catalog of every shard.
struct CatalogChange {
  enum class State : uint8_t { kCompiling, kPending, kStored, kRefused, kUnknown, kUnsupported };
  using Validator = std::function<Status(const std::vector<CatalogEntry>&, const ScriptCatalog&)>;

  std::vector<CatalogEntry> entries;  // Without versions.
  bool skips_silent_shards = false;
  // Optional. It runs again whenever another change precedes this one.
  Validator validate_entries;
  std::deque<std::string> uncompiled_sources;  // Libraries that are not in `entries` yet.
  bool is_proxied = false;
  ClientPresence presence;
  bool has_client_hung_up = false;  // It has closed or half-closed its connection.
  State state = State::kPending;
  Status validation_status;  // The error of kRefused.
};

// The loaded scripts, function libraries and settings of the cluster: an index of this shard's
// catalog records. The entry with the higher version wins, so merging is commutative and
// idempotent.
class ScriptCatalog {
 public:
  struct Item {
    CatalogEntry entry;
    Script library;  // Only of a library.
    // This node has acknowledged a command that stored this content.
    bool is_acknowledged = false;
    MonotonicTime store_time;  // When this node got this version.
    uint64_t client_id = 0;    // If this node has acknowledged this version. See ClientPresence.
  };
  struct Function {
    const Script& library;
    const FunctionSpec& spec;
  };
  using ItemMap = std::map<std::string, Item, std::less<>>;

  // Mirrors a record. `library_id` is a new Script::id.
  void set_entry(CatalogEntry entry, uint64_t library_id, MonotonicTime store_time = {});
  void erase_entry(std::string_view key);
  void mark_acknowledged(const CatalogEntry& entry, uint64_t client_id);

  const ItemMap& get_items() const { return items_; }
  const Item* find_item(std::string_view prefix, std::string_view name) const;
  // Sorted by name. Omits the deleted ones, and each that shares a function name with a later
  // listed one, which only concurrent changes cause. So the result can always be loaded again.
  std::vector<const Item*> list_libraries() const;
  // Searches the libraries of list_libraries.
  const Function* find_function(std::string_view name) const;

  // Whether merging `entry` would change the catalog.
  bool is_new_entry(const CatalogEntry& entry) const;
  // Returns the version of the entry or flush that determines the key of `entry`, or zero.
  CatalogVersion find_current_version(const CatalogEntry& entry) const;
  // Whether the catalog has the content of `entry`, at any version.
  bool has_content(const CatalogEntry& entry) const;
  // Whether `entry` would undo a change that may have followed the departure of its client.
  bool is_overtaken(const CatalogEntry& entry, const ClientPresence& presence) const;
  // The entries that precede a flush, and the oldest scripts beyond kMaxCatalogBytes.
  std::vector<std::string> list_obsolete_keys() const;
  CatalogVersion get_flush_version(std::string_view prefix) const;
  uint64_t find_max_sequence() const;
  // Equal for equal catalogs, and zero for an empty one.
  uint64_t get_digest() const { return digest_; }
  // The same for the entries with CatalogEntry::is_sequenced.
  uint64_t get_sequenced_digest() const { return sequenced_digest_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  void toggle_digests(const CatalogEntry& entry);

  ItemMap items_;
  std::set<std::pair<CatalogVersion, std::string>> keys_by_version_;
  size_t script_bytes_ = 0;  // Charged for the scripts, without their flush.
  uint64_t digest_ = 0;
  uint64_t sequenced_digest_ = 0;
  size_t memory_bytes_ = 0;
  mutable std::optional<std::map<std::string_view, Function>> functions_;  // Built on demand.
};

}  // namespace slotkv

#pragma once

#include <span>
#include <string_view>

#include "storage/key_reader.h"

namespace slotkv {

// The primitives that change keys. Each one records an effect and an undo record in the Keyspace,
// and aborts the process if a served key's slot is not stable. Arguments may point into entries.
//
// A deadline at or before `now` is stored like any other, so callers need no special case for it:
// a served key is then expired, and a staged key stays visible.
class KeyWriter : public KeyReader {
 public:
  // With a nonzero `staging_id`, find_key and the primitives address that staging area, and the
  // keyspace-wide operations must not be called.
  KeyWriter(Keyspace& keyspace, UnixTime now, StagingId staging_id = {})
      : KeyReader(keyspace, now, staging_id), keyspace_(keyspace) {}

  // Once the changes from here on exceed the effect limit, they only record how to undo them, and
  // the caller must roll them back. Each element's effect repeats its key, so the effects of one
  // command could otherwise exhaust memory.
  void begin_unit() { unit_start_ = keyspace_.get_savepoint(); }

  // Creates the key or replaces its value, whatever its type.
  void set_string(const SlotKey& key, std::string_view value, UnixTime deadline);
  // Overwrites part of a live string, extending it with zero bytes as needed. Repeated appends take
  // amortized time proportional to bytes.size().
  void write_string_range(const SlotKey& key, size_t offset, std::string_view bytes);

  // Returns whether the key was live.
  bool delete_key(const SlotKey& key);
  // The key must be live.
  void set_deadline(const SlotKey& key, UnixTime deadline);
  // Replaces `destination` with the value and deadline of the live, distinct key `source`.
  void copy_key(const SlotKey& source, const SlotKey& destination);
  // Equals copy_key followed by deleting `source`, but takes constant time for a large value.
  void rename_key(const SlotKey& source, const SlotKey& destination);

  // The key must be a live hash, or not live, which creates a hash. Returns whether the field is
  // new.
  bool set_hash_field(const SlotKey& key, std::string_view name, std::string_view value);
  // Equals set_hash_field for each pair, but creates a small hash with a single effect. Returns the
  // number of new fields.
  size_t set_hash_fields(const SlotKey& key, std::span<const std::string_view> names_and_values);
  // The key must be a live hash, or not live. Deleting the last field deletes the key. Returns
  // whether the field existed.
  bool delete_hash_field(const SlotKey& key, std::string_view name);

  // These follow the rules of the hash primitives. Adding an existing set member changes nothing.
  bool add_set_member(const SlotKey& key, std::string_view name);
  bool delete_set_member(const SlotKey& key, std::string_view name);
  // `score` must not be NaN.
  bool set_sorted_set_score(const SlotKey& key, std::string_view name, double score);
  bool delete_sorted_set_member(const SlotKey& key, std::string_view name);

  // Replaces the key with a persistent set or sorted set, or deletes it if `members` is empty.
  // The names must not point into the key's entry. A sorted set is built fastest in rank order.
  void set_members(const SlotKey& key, ValueType type, std::span<const ScoredMember> members);
  // Deletes distinct, existing members of a live set or sorted set, under the same rule for names.
  void delete_members(const SlotKey& key, ValueType type, std::span<const ScoredMember> members);

  // The key must be a live list, or not live, which creates a list. `index` is at most its length.
  void insert_list_item(const SlotKey& key, size_t index, std::string_view item);
  // For both, the key must be a live list that has the indexes. Erasing every item deletes the key.
  void set_list_item(const SlotKey& key, size_t index, std::string_view item);
  void erase_list_items(const SlotKey& key, size_t index, size_t count);

  // Empties every stable slot. No slot may be migrating.
  void delete_all_keys();

 private:
  class ElementWriter;

  // Returns whether the effect added an element.
  bool execute_effect(const SlotKey& key, Effect&& effect);
  void delete_expired_key(const SlotKey& key);
  void delete_stored_key(const SlotKey& key);
  void copy_large_collection(const Entry& source, const SlotKey& destination);
  bool set_element(const SlotKey& key, ValueType type, CollectionElement element);
  bool delete_element(const SlotKey& key, ValueType type, std::string_view name);

  Keyspace& keyspace_;
  std::optional<Savepoint> unit_start_;
};

}  // namespace slotkv

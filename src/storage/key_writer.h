#pragma once

#include <span>
#include <stdexcept>
#include <string_view>

#include "storage/key_reader.h"

namespace slotkv {

// The memory that one *unit*, a command, transaction or script, may add to the node. It keeps what
// it replaces or deletes until it commits, so removing data does not offset its allocations.
struct UnitLimits {
  uint64_t max_value_bytes = 0;  // Keys, values and tables.
  uint64_t max_total_bytes = 0;  // Those, the undo records and the copies of the effects.
};

// The control records that say where served keys came from. delete_all_keys clears both.
inline constexpr std::string_view kKeyOriginsRecordName = "transfer/origins";  // Format version 3.
inline constexpr std::string_view kSlotImportsRecordName = "transfer/slot-imports";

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

  using KeyReader::get_staging_id;

  // Applies `limits` and kMaxUnitEffectBytes to the changes from here on, all of which must be made
  // within run_within_limits.
  void begin_unit(const UnitLimits& limits) {
    limits_ = limits;
    max_effect_bytes_ = keyspace_.open_effects_.size() + kMaxUnitEffectBytes;
    max_reachable_bytes_ = get_reachable_bytes() + limits.max_value_bytes;
    max_total_bytes_ = get_total_bytes() + limits.max_total_bytes;
    initial_served_bytes_ = get_served_bytes();
    removal_growth_bytes_ = 0;
  }
  // The size of the open batch's effects at the last begin_unit.
  size_t get_unit_effect_offset() const { return max_effect_bytes_ - kMaxUnitEffectBytes; }
  // Calls `write`, and unwinds it from the first primitive that exceeds a limit of the unit. The
  // caller must then roll the unit back. One command can otherwise allocate a multiple of the
  // machine's memory, since each of its elements may copy the key.
  template <typename Function>
  Status run_within_limits(const Function& write) {
    try {
      write();
      return {};
    } catch (const LimitExceeded& exception) {
      return Error{exception.what()};
    }
  }
  // Whether the unit has enlarged the served data, other than by removing something.
  bool has_grown_served_data() const {
    return get_served_bytes() > initial_served_bytes_ + removal_growth_bytes_;
  }
  // What the unit's removals have added to the served data.
  uint64_t get_removal_growth_bytes() const { return removal_growth_bytes_; }

  // A handler names each of its keyspace events after the change, in Valkey's order. The primitives
  // record `new`, and `expired` for a key that they replace. A staged key has no events.
  void record_event(KeyEvent event, const SlotKey& key) {
    if (keyspace_.records_events(get_event_spec(event).event_class) && !get_staging_id())
        [[unlikely]] {
      append_event(event, key);
    }
  }
  // Records `event`, which has removed elements, and then `del` if the key has none left.
  void record_removal_event(KeyEvent event, const SlotKey& key) {
    record_event(event, key);
    if (keyspace_.records_events(kGenericEvents) && find_stored_entry(key) == nullptr)
        [[unlikely]] {
      record_event(KeyEvent::kDel, key);
    }
  }

  // Follows the deletion of keys or fields that have got a deadline in the past.
  void count_forced_expiries(ExpiryCounts counts) {
    if (!get_staging_id()) {
      keyspace_.count_forced_expiries(counts);
    }
  }

  // No event is recorded during its lifetime.
  class EventSuppression {
   public:
    explicit EventSuppression(KeyWriter& writer)
        : classes_(writer.keyspace_.event_classes_), old_classes_(std::exchange(classes_, 0)) {}
    EventSuppression(const EventSuppression&) = delete;
    EventSuppression& operator=(const EventSuppression&) = delete;
    ~EventSuppression() { classes_ = old_classes_; }

   private:
    KeyEventFlags& classes_;
    KeyEventFlags old_classes_;
  };

  // Creates the key or replaces its value, whatever its type.
  void set_string(const SlotKey& key, std::string_view value, UnixTime deadline);
  // Overwrites part of a live string, extending it with zero bytes as needed. Repeated appends take
  // amortized time proportional to bytes.size().
  void write_string_range(const SlotKey& key, size_t offset, std::string_view bytes);
  // Replaces `count` bytes of a live string with `bytes`, which must not be empty or point into it.
  void splice_string(const SlotKey& key, size_t offset, size_t count, std::string_view bytes);

  // Returns whether the key was live.
  bool delete_key(const SlotKey& key);
  // Records `expired` if it deletes the key, and returns the entry that is left. A handler must
  // call this before it suppresses events, or records some without a change.
  const Entry* delete_expired_key(const SlotKey& key);
  // The key must be live.
  void set_deadline(const SlotKey& key, UnixTime deadline);
  // Replaces `destination` with the value and deadline of the live, distinct key `source`.
  void copy_key(const SlotKey& source, const SlotKey& destination);
  // Equals copy_key followed by deleting `source`, but takes constant time for a large value.
  void rename_key(const SlotKey& source, const SlotKey& destination);

  // The key must be a live hash, or not live, which creates a hash. Returns whether the field is
  // new. A field deadline must satisfy check_field_liveness.
  bool set_hash_field(const SlotKey& key, std::string_view name, std::string_view value,
                      UnixTime deadline = kNoDeadline);
  // Equals set_hash_field for each pair, but creates a small hash with a single effect. Returns the
  // number of new fields.
  size_t set_hash_fields(const SlotKey& key, std::span<const std::string_view> names_and_values,
                         UnixTime deadline = kNoDeadline);
  // The field must be live.
  void set_field_deadline(const SlotKey& key, std::string_view name, UnixTime deadline);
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
  // The functions with a `type` also serve StreamEditor.
  void insert_list_item(const SlotKey& key, size_t index, std::string_view item,
                        ValueType type = ValueType::kList);
  // The same for `count` items, which append_batched_element has encoded in `batch`.
  void insert_item_batch(const SlotKey& key, size_t index, std::string_view batch, size_t count,
                         ValueType type);
  // For both, the key must be a live list that has the indexes. Erasing every item deletes the key.
  void set_list_item(const SlotKey& key, size_t index, std::string_view item);
  void erase_list_items(const SlotKey& key, size_t index, size_t count,
                        ValueType type = ValueType::kList);
  // Replaces the last bytes of an item, at most kMaxItemSuffixBytes. Requires kStreamsFeature.
  void overwrite_item_suffix(const SlotKey& key, size_t index, std::string_view bytes,
                             ValueType type);

  // Empties every stable slot. No slot may be migrating.
  void delete_all_keys();
  // For the records that share the fate of keys.
  Keyspace& get_mutable_keyspace() { return keyspace_; }

 private:
  class ElementWriter;
  struct LimitExceeded : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  uint64_t get_served_bytes() const { return keyspace_.get_served_counters().memory_bytes; }
  uint64_t get_reachable_bytes() const {
    return keyspace_.get_allocated_bytes() - keyspace_.state_.undo_log.get_garbage_bytes();
  }
  uint64_t get_total_bytes() const {
    constexpr size_t kEffectCopyCount = 3;  // The open batch, the log entry and the disk write.
    return get_reachable_bytes() + keyspace_.get_undo_record_bytes() +
           kEffectCopyCount * keyspace_.open_effects_.size();
  }
  void enforce_limits() const;
  // Unwinds like a limit if a cross-shard transaction holds a lock of the served `key`.
  void enforce_lock(const SlotKey& key) const;
  [[noreturn, gnu::cold]] void throw_limit_error() const;

  void append_event(KeyEvent event, const SlotKey& key);
  // Precedes a change of `key`, after which it exists if `is_stored_afterwards`.
  void record_implicit_events(const SlotKey& key, bool is_stored_afterwards);
  // Returns whether the effect added an element.
  bool execute_effect(const SlotKey& key, Effect&& effect);
  // Calls `remove`, which only removes or moves elements.
  template <typename Function>
  void run_removal(const Function& remove);
  void execute_removal(const SlotKey& key, Effect&& effect);
  void delete_stored_key(const SlotKey& key, bool is_rebuilt);
  void copy_large_collection(const Entry& source, const SlotKey& destination);
  // Precedes the replacement of a field. Returns whether it is stored but expired.
  bool record_expired_field(const Entry& hash, std::string_view name);
  bool set_element(const SlotKey& key, ValueType type, CollectionElement element);
  bool delete_element(const SlotKey& key, ValueType type, std::string_view name);

  Keyspace& keyspace_;
  UnitLimits limits_;
  // The values that the keyspace's counters may reach during the unit.
  size_t max_effect_bytes_ = SIZE_MAX;
  uint64_t max_reachable_bytes_ = UINT64_MAX;
  uint64_t max_total_bytes_ = UINT64_MAX;
  uint64_t initial_served_bytes_ = 0;
  uint64_t removal_growth_bytes_ = 0;
};

}  // namespace slotkv

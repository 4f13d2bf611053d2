#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/keyspace.h"
#include "storage/table/entry.h"
#include "util/glob.h"
#include "util/work_limiter.h"

namespace slotkv {

// The deadlines on which a reader's results depend: they hold at every instant in
// [latest_expired, earliest_live).
struct ExpiryDependency {
  UnixTime latest_expired = UnixTime::min();
  UnixTime earliest_live = kNoDeadline;  // After a count, only a lower bound.
};

// Counts the results of KeyReader::find_key, and the passes over all keys that match a filter.
struct LookupCounts {
  uint64_t hit_count = 0;
  uint64_t miss_count = 0;
  uint64_t full_scan_count = 0;
};

// The keys whose existence the result of a scan or a sample depends on.
struct ListingScope {
  SlotRange slots = kAllSlots;
  const Entry* sample = nullptr;  // If not null, only this key.
};

struct KeyFilter {
  std::optional<GlobPattern> pattern;
  std::optional<ValueType> type;
};

// Read-only access to the live keys of the stable and migrating slots at the instant `now`. A key
// is expired if its deadline is at or before `now`. Cheap to construct.
class KeyReader {
 public:
  KeyReader(const Keyspace& keyspace, UnixTime now) : keyspace_(keyspace), now_(now) {}

  const Keyspace& get_keyspace() const { return keyspace_; }

  // Scans report their work to `limiter`, and so do the commands whose work can exceed the size of
  // their keys. Either may then unwind, as WorkLimiter describes.
  void set_work_limiter(WorkLimiter* limiter) { work_limiter_ = limiter; }
  void report_work(size_t step_count, size_t byte_count) const {
    if (work_limiter_ != nullptr) {
      work_limiter_->add_steps(step_count, byte_count);
    }
  }

  // The most elements that a command may collect in its working memory.
  size_t get_max_element_count() const {
    return work_limiter_ != nullptr ? work_limiter_->get_max_element_count()
                                    : kMaxCollectedElementCount;
  }

  // Returns null if the key is absent or expired.
  const Entry* find_key(const SlotKey& key) {
    const Entry* entry = find_stored_entry(key);
    if (entry == nullptr || !check_liveness(*entry)) {
      ++lookups_.miss_count;
      return nullptr;
    }
    ++lookups_.hit_count;
    depend_on_live_deadline(entry->get_deadline());
    return entry;
  }

  // Returns the live fields of the live hash `entry`, and depends on the deadlines of all fields.
  HashView view_hash(const Entry& entry) {
    return entry.is_expiring_hash() ? view_expiring_hash(entry) : HashView(entry);
  }
  // Returns a live field of `entry`, a live hash or null. Depends on no other field's deadline.
  std::optional<HashField> find_hash_field(const Entry* entry, std::string_view name) {
    if (entry == nullptr) {
      return std::nullopt;
    }
    if (entry->is_expiring_hash()) [[unlikely]] {
      return find_expiring_field(*entry, name);
    }
    const std::optional<std::string_view> value = HashView(*entry).find_field(name);
    return value ? std::optional(HashField{{name, *value}}) : std::nullopt;
  }
  // Returns whether a field with `deadline` is live, and depends on that. Staged fields always are.
  bool check_field_liveness(UnixTime deadline);

  // Both are exact. Without a forecast, they take time proportional to the keys that have expired
  // since the expiry index last advanced.
  uint64_t count_keys();
  uint64_t count_keys_in_slot(Slot slot);

  // Examines about `count` keys, appends the matching ones to `entries` and returns the next
  // cursor, or zero at the end. A key that is live during a whole iteration is returned at least
  // once. A call with cursor zero and count SIZE_MAX returns every key exactly once.
  uint64_t scan_keys(uint64_t cursor, size_t count, const KeyFilter& filter,
                     std::vector<const Entry*>& entries);
  uint64_t scan_slot(Slot slot, uint64_t cursor, size_t count, const KeyFilter& filter,
                     std::vector<const Entry*>& entries);

  // Returns every live key that matches. This and sample_key scan all keys only if the pattern has
  // no index yet (pattern_index.h).
  std::vector<const Entry*> list_keys(std::string_view pattern);
  // Samples uniformly among the matching live keys. Returns null only if there is none.
  const Entry* sample_key(const KeyFilter& filter, Random& random);

  const ExpiryDependency& get_expiry_dependency() const { return dependency_; }
  void set_expiry_dependency(const ExpiryDependency& dependency) { dependency_ = dependency; }
  // Of the last scan_keys or sample_key.
  const ListingScope& get_listing_scope() const { return listing_scope_; }
  const LookupCounts& get_lookup_counts() const { return lookups_; }
  void reset_lookup_counts() { lookups_ = {}; }

 protected:
  KeyReader(const Keyspace& keyspace, UnixTime now, StagingId staging_id)
      : keyspace_(keyspace), now_(now), staging_id_(staging_id) {}

  StagingId get_staging_id() const { return staging_id_; }
  // The result may be expired.
  const Entry* find_stored_entry(const SlotKey& key) const {
    return get_tables().find_entry(staging_id_, key);
  }
  // Returns whether `entry` is live, and otherwise records the dependency on its deadline.
  bool check_liveness(const Entry& entry) {
    if (!entry.is_expired(now_) || staging_id_) [[likely]] {
      return true;
    }
    dependency_.latest_expired = std::max(dependency_.latest_expired, entry.get_deadline());
    return false;
  }

 private:
  friend class KeyWatch;

  const TableStore& get_tables() const { return keyspace_.state_.tables; }
  void depend_on_live_deadline(UnixTime deadline) {
    dependency_.earliest_live = std::min(dependency_.earliest_live, deadline);
  }
  HashView view_expiring_hash(const Entry& entry);
  std::optional<HashField> find_expiring_field(const Entry& entry, std::string_view name);
  void depend_on_marks();
  // Every expired key under `summary` must be marked.
  uint64_t count_unmarked_keys(const SlotSummary& summary);
  uint64_t depend_on_count(const LiveKeyCount& count);
  void mark_all_expired_keys();
  uint64_t scan_table(const EntryTable& table, uint64_t position, size_t& count,
                      const KeyFilter& filter, std::vector<const Entry*>& entries);
  const Entry* sample_live_entry(Random& random, size_t& expired_count);
  void visit_matching_keys(const KeyFilter& filter, const PatternIndexCache::Visitor& visitor);
  // The first two are uniform whenever they succeed, and may return null although a key matches.
  const Entry* sample_key_from_index(const KeyFilter& filter, Random& random);
  const Entry* sample_key_by_rejection(const KeyFilter& filter, Random& random);
  const Entry* sample_key_by_scan(const KeyFilter& filter, Random& random);

  const Keyspace& keyspace_;
  UnixTime now_;
  StagingId staging_id_;
  ExpiryDependency dependency_;
  ListingScope listing_scope_;
  LookupCounts lookups_;
  WorkLimiter* work_limiter_ = nullptr;
};

}  // namespace slotkv

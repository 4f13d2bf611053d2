#pragma once

// Read access to hashes, sets, sorted sets and lists. A collection is never empty. Views and the
// bytes that they return are valid until the next mutation of the keyspace.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "util/clock.h"
#include "util/random.h"

namespace slotkv {

class Entry;

// Every collection stores elements: a hash field and its value, a sorted-set member and its encoded
// score, or a set member or list item as `name` with an empty `value`.
struct CollectionElement {
  std::string_view name;
  std::string_view value;
};

struct HashField : CollectionElement {
  UnixTime deadline = kNoDeadline;  // Never before the epoch.

  bool is_expired(UnixTime now) const { return deadline <= now; }
};

struct ScoredMember {
  std::string_view name;
  double score = 0;
};

enum class VisitOrder : uint8_t { kAscending, kDescending };

// Calls `visitor` with consecutive groups of `members`, after it has started to load their names.
// A group is small enough for prefetch_members.
void visit_member_groups(std::span<const ScoredMember> members,
                         const std::function<void(std::span<const ScoredMember>)>& visitor);
// Overlaps the cache misses of looking up one group in `collection`, which may be null.
void prefetch_members(const Entry* collection, std::span<const ScoredMember> group);

// Each scan function visits about `count` elements and returns the next cursor, or zero at the end.
// An element that is present during a whole iteration is visited at least once. Each sample
// function draws uniformly.

// Omits the fields that are expired at `now`. Commands get it from KeyReader::view_hash.
class HashView {
 public:
  explicit HashView(const Entry& entry, UnixTime now = UnixTime::min())
      : entry_(&entry), now_(now) {}

  bool has_field_deadlines() const;
  size_t count_fields() const;
  std::optional<std::string_view> find_field(std::string_view name) const;
  void visit_fields(const std::function<void(const HashField&)>& visitor) const;
  uint64_t scan_fields(uint64_t cursor, size_t count,
                       const std::function<void(const HashField&)>& visitor) const;
  HashField sample_field(Random& random) const;

 private:
  const Entry* entry_;
  UnixTime now_;
};

class SetView {
 public:
  explicit SetView(const Entry& entry) : fields_(entry) {}

  size_t count_members() const { return fields_.count_fields(); }
  bool has_member(std::string_view name) const { return fields_.find_field(name).has_value(); }
  void visit_members(const std::function<void(std::string_view)>& visitor) const;
  uint64_t scan_members(uint64_t cursor, size_t count,
                        const std::function<void(std::string_view)>& visitor) const;
  std::string_view sample_member(Random& random) const { return fields_.sample_field(random).name; }

 private:
  HashView fields_;
};

// Members are ranked from zero by ascending (score, name). Lookups take logarithmic time.
class SortedSetView {
 public:
  explicit SortedSetView(const Entry& entry) : entry_(&entry) {}

  size_t count_members() const;
  std::optional<double> find_score(std::string_view name) const;
  std::optional<size_t> find_rank(std::string_view name) const;
  ScoredMember get_member(size_t rank) const;
  // Returns the rank of the first member for which `is_before` is false, or count_members(). As
  // with std::partition_point, it should be true for a prefix, such as the members below a score.
  size_t find_partition_rank(const std::function<bool(ScoredMember)>& is_before) const;
  // Visits the existing ranks [first_rank, first_rank + count), from either end.
  void visit_members(size_t first_rank, size_t count, VisitOrder order,
                     const std::function<void(ScoredMember)>& visitor) const;
  uint64_t scan_members(uint64_t cursor, size_t count,
                        const std::function<void(ScoredMember)>& visitor) const;
  ScoredMember sample_member(Random& random) const;

 private:
  const Entry* entry_;
};

struct IndexedItem {
  size_t index = 0;
  std::string_view item;  // Empty at the end of the list.
};

using ItemPredicate = std::function<bool(std::string_view)>;

// Access by index takes logarithmic time.
class ListView {
 public:
  explicit ListView(const Entry& entry) : entry_(&entry) {}

  size_t count_items() const;
  std::string_view get_item(size_t index) const;
  // Returns the first item for which `is_before`, which must be true for a prefix, is false. Takes
  // logarithmic time, and less for an item near the front.
  IndexedItem find_partition_item(const ItemPredicate& is_before) const;
  // Visits the existing indexes [first_index, first_index + count), from either end, until
  // `visitor` returns false.
  void visit_items(size_t first_index, size_t count, VisitOrder order,
                   const std::function<bool(std::string_view)>& visitor) const;

 private:
  const Entry* entry_;
};

}  // namespace slotkv

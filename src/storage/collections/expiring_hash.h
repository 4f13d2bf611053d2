#pragma once

#include "storage/table/entry.h"

namespace slotkv {

// The field deadlines on both sides of an instant.
struct AdjacentDeadlines {
  UnixTime latest_expired = UnixTime::min();
  UnixTime earliest_live = kNoDeadline;
};

// Reads an entry that satisfies is_expiring_hash, at the instant `now`. HashView and Entry delegate
// to it. The cost of a call does not depend on how many fields of a large hash are expired.
class ExpiringHash {
 public:
  using Visitor = std::function<void(const HashField&)>;

  ExpiringHash(const Entry& entry, UnixTime now) : entry_(entry), now_(now) {}

  // The result may be expired.
  std::optional<HashField> find_stored_field(std::string_view name) const;
  // Returns kNoDeadline if a field is persistent, or if there is none.
  UnixTime find_last_deadline() const;
  AdjacentDeadlines find_adjacent_deadlines() const;

  size_t count_live_fields() const;
  void visit_live_fields(const Visitor& visitor) const;
  // Draws uniformly. A field must be live.
  HashField sample_live_field(Random& random) const;
  // Appends up to `max_count` expired fields to `fields`.
  void collect_expired_fields(size_t max_count, std::vector<HashField>& fields) const;

 private:
  // For a large hash. They precede the live fields in its sequence.
  size_t count_expired_fields() const;

  const Entry& entry_;
  UnixTime now_;
};

}  // namespace slotkv

#include "storage/publication_expiries.h"

#include "storage/table/entry.h"
#include "util/byte_size.h"

namespace slotkv {
namespace {

constexpr size_t kMaxStagedKeyCount = 131'072;
constexpr size_t kMaxNameBytes = 16 * kMiB;

// Appends the due entries of `served` whose key is live in `staged`. `candidates` has all keys
// that are in both.
void collect_replaced_entries(const EntryTable& served, const EntryTable& staged,
                              const EntryTable& candidates, const KeyHasher& hasher, UnixTime now,
                              std::vector<const Entry*>& entries) {
  const auto check_key = [&](const Entry& entry) {
    const uint64_t hash = hasher.hash_bytes(entry.get_key());
    const Entry* served_entry = served.find_entry(entry.get_key(), hash);
    const Entry* staged_entry = staged.find_entry(entry.get_key(), hash);
    if (served_entry != nullptr && served_entry->get_next_deadline() <= now &&
        staged_entry != nullptr && !staged_entry->is_expired(now)) {
      entries.push_back(served_entry);
    }
  };
  if (candidates.count_entries() < served.count_marked_entries()) {
    return candidates.visit_entries(check_key);
  }
  std::vector<const Entry*> due_entries;
  served.collect_due_entries(now, due_entries);
  for (const Entry* entry : due_entries) {
    check_key(*entry);
  }
}

}  // namespace

std::optional<PublicationExpiries> find_publication_expiries(const KeyspaceState& state,
                                                             StagingId staging_id,
                                                             const SlotSet& slots, UnixTime now) {
  const KeyHasher& hasher = state.context.hasher;
  PublicationExpiries expiries;
  for (const Slot slot : slots.list_slots()) {
    const EntryTable* staged = state.tables.find_table({slot, staging_id});
    if (staged == nullptr) {
      continue;
    }
    staged->collect_due_entries(now, expiries.staged_entries);
    if (const auto* candidates = state.tables.find_conflict_candidates({slot, staging_id}, {})) {
      collect_replaced_entries(*state.tables.find_served_table(slot), *staged, *candidates, hasher,
                               now, expiries.served_entries);
    }
    if (expiries.staged_entries.size() > kMaxStagedKeyCount ||
        expiries.served_entries.size() > kMaxAnnouncedKeyCount) {
      return std::nullopt;
    }
  }
  size_t name_bytes = 0;
  for (const auto* entries : {&expiries.staged_entries, &expiries.served_entries}) {
    for (const Entry* entry : *entries) {
      name_bytes += entry->get_key().size();
      if (!entry->is_expired(now) || name_bytes > kMaxNameBytes) {
        return std::nullopt;
      }
    }
  }
  // The publication itself discards those that meet a live key, and reports the conflict.
  std::erase_if(expiries.staged_entries, [&](const Entry* entry) {
    const Entry* served = state.tables.find_entry({}, hasher.make_key(entry->get_key()));
    return served != nullptr && !served->is_expired(now);
  });
  return expiries;
}

}  // namespace slotkv

#include "storage/table/key_prefetcher.h"

namespace slotkv {

void KeyPrefetcher::finish_keys() {
  const std::span<Lookup> lookups = prefetch_tables();
  for (const Lookup& lookup : lookups) {
    lookup.table->prefetch_segment(lookup.hash);
  }
  for (Lookup& lookup : lookups) {
    lookup.bucket = &lookup.table->get_home_bucket(lookup.hash);
    prefetch_line(lookup.bucket);
    if (lookup.is_write) {
      lookup.table->prefetch_group_bound(lookup.hash);
    }
  }
  size_t overflow_count = 0;
  for (const Lookup& lookup : lookups) {
    if (!lookup.bucket->prefetch_match(lookup.hash)) {
      prefetch_line(lookup.bucket + 1);  // A search or an insertion may continue there.
      if (lookup.bucket->has_overflow()) {
        lookups[overflow_count++] = lookup;
      }
    } else if (lookup.is_write) {
      SlabAllocator::prefetch_slab_header(
          lookup.bucket->get_entry(*lookup.bucket->match_hash(lookup.hash)));
    }
  }
  for (const Lookup& lookup : lookups.first(overflow_count)) {
    lookup.table->get_overflow_bucket(lookup.hash).prefetch_match(lookup.hash);
  }
}

std::span<KeyPrefetcher::Lookup> KeyPrefetcher::prefetch_tables() {
  size_t kept_count = 0;
  for (const Lookup& lookup : std::span(lookups_).first(std::exchange(lookup_count_, 0))) {
    const EntryTable* table = tables_.find_table({lookup.slot, lookup.staging_id});
    if (table == nullptr) {
      continue;
    }
    table->prefetch_header();
    if (lookup.is_write) {
      table->prefetch_counters();
      tables_.get_summary_tree().prefetch_path(lookup.slot);
    }
    lookups_[kept_count].hash = lookup.hash;
    lookups_[kept_count].is_write = lookup.is_write;
    lookups_[kept_count++].table = table;
  }
  return std::span(lookups_).first(kept_count);
}

}  // namespace slotkv

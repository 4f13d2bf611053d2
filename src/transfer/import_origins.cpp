#include "transfer/import_origins.h"

#include "storage/key_writer.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

void erase_slots(SlotOrigin& entry, const SlotSet& slots) {
  entry.slots.erase_set(slots);
  entry.populated_slots.erase_set(slots);
}

void insert_slots(SlotOrigin& entry, const SlotOrigin& other) {
  entry.slots.insert_set(other.slots);
  entry.populated_slots.insert_set(other.populated_slots);
}

void insert_origin(std::vector<SlotOrigin>& entries, const SlotOrigin& entry) {
  const auto position = std::ranges::find(entries, entry.origin, &SlotOrigin::origin);
  if (position == entries.end()) {
    entries.push_back(entry);
  } else {
    insert_slots(*position, entry);
  }
}

void evict_oldest_origins(std::vector<SlotOrigin>& entries) {
  size_t remaining_bytes = encode_value(entries).size();
  SlotOrigin evicted;
  auto position = entries.begin();
  while (position != entries.end() &&
         remaining_bytes + encode_value(evicted).size() > kMaxOriginRecordBytes) {
    remaining_bytes -= encode_value(*position).size();
    insert_slots(evicted, *position++);
  }
  if (position != entries.begin()) {
    entries.insert(entries.erase(entries.begin(), position), std::move(evicted));
  }
}

void write_import_origins(Keyspace& keyspace, std::vector<SlotOrigin> entries) {
  std::erase_if(entries, [](const SlotOrigin& entry) { return entry.slots.is_empty(); });
  if (entries.empty()) {
    return keyspace.delete_record(kKeyOriginsRecordName);
  }
  evict_oldest_origins(entries);
  keyspace.set_record(kKeyOriginsRecordName, encode_value(entries));
}

}  // namespace

std::vector<SlotOrigin> read_import_origins(const Keyspace& keyspace) {
  const auto record = keyspace.get_records().find(kKeyOriginsRecordName);
  if (record == keyspace.get_records().end()) {
    return {};
  }
  const SlotSet all_slots{{kAllSlots}};
  return decode_value<std::vector<SlotOrigin>>(record->second)
      .value_or(std::vector<SlotOrigin>{{{}, all_slots, all_slots}});
}

Status check_import_not_superseded(const Keyspace& keyspace, const ImportJob& job) {
  if (!job.origin) {
    return {};
  }
  for (const SlotOrigin& entry : read_import_origins(keyspace)) {
    if (entry.origin.name == job.origin->name && entry.origin.sequence >= job.origin->sequence &&
        entry.slots.overlaps(job.slots)) {
      return make_error("another run has finished slots {} with origin sequence {}",
                        sanitize_text(format_slot_set(intersect_slots(entry.slots, job.slots))),
                        entry.origin.sequence);
    }
  }
  return {};
}

void add_import_origin(Keyspace& keyspace, const ImportJob& job) {
  if (!job.origin) {
    return;
  }
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  for (SlotOrigin& entry : entries) {
    if (entry.origin.name == job.origin->name) {
      erase_slots(entry, job.slots);
    }
  }
  const auto has_staged_keys = [&](Slot slot) {
    return keyspace.get_slot_counters(slot, get_staging_id(job.number)).key_count > 0;
  };
  insert_origin(entries, {*job.origin, job.slots, filter_slots(job.slots, has_staged_keys)});
  write_import_origins(keyspace, std::move(entries));
}

std::vector<SlotOrigin> extract_import_origins(Keyspace& keyspace, const SlotSet& slots) {
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  SlotSet other_slots{{kAllSlots}};
  other_slots.erase_set(slots);
  std::vector<SlotOrigin> extracted_entries;
  for (SlotOrigin& entry : entries) {
    if (entry.slots.overlaps(slots)) {
      erase_slots(extracted_entries.emplace_back(entry), other_slots);
      erase_slots(entry, slots);
    }
  }
  if (!extracted_entries.empty()) {
    write_import_origins(keyspace, std::move(entries));
  }
  return extracted_entries;
}

void merge_import_origins(Keyspace& keyspace, const std::vector<SlotOrigin>& arriving_origins) {
  if (arriving_origins.empty()) {
    return;
  }
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  for (const SlotOrigin& entry : arriving_origins) {
    insert_origin(entries, entry);
  }
  write_import_origins(keyspace, std::move(entries));
}

}  // namespace slotkv

#include "transfer/import_origins.h"

#include <xxhash.h>

#include <set>

#include "storage/key_writer.h"
#include "util/serialization.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

bool is_cli_job_without_origin(std::string_view id) {
  return id.starts_with(kCliJobIdPrefix) &&
         id.find('-', kCliJobIdPrefix.size()) == kCliJobIdPrefix.size() + kCliAliasBytes &&
         id.find(kCliOriginAnnotation) == std::string_view::npos;
}

void erase_slots(SlotOrigin& entry, const SlotSet& slots) {
  entry.slots.erase_set(slots);
  entry.populated_slots.erase_set(slots);
}

SlotOrigin select_slots(const SlotOrigin& entry, const SlotSet& slots) {
  return {entry.origin, intersect_slots(entry.slots, slots),
          intersect_slots(entry.populated_slots, slots), entry.is_uncertain};
}

SlotOrigin make_uncertain(const SlotOrigin& entry) {
  return {{entry.origin.name, entry.origin.sequence}, entry.slots, {}, /*is_uncertain=*/true};
}

std::vector<std::string_view> split_aliases(std::string_view name) {
  std::vector<std::string_view> aliases;
  while (!name.empty()) {
    const std::string_view alias = name.substr(0, name.find(' '));
    name.remove_prefix(std::min(name.size(), alias.size() + 1));
    if (!alias.empty()) {
      aliases.push_back(alias);
    }
  }
  return aliases;
}

// `aliases` is sorted.
bool has_any_alias(const SlotOrigin& entry, const std::vector<std::string_view>& aliases) {
  return std::ranges::any_of(split_aliases(entry.origin.name), [&](std::string_view alias) {
    return std::ranges::binary_search(aliases, alias);
  });
}

std::vector<std::string_view> sort_aliases(std::string_view name) {
  std::vector<std::string_view> aliases = split_aliases(name);
  std::ranges::sort(aliases);
  return aliases;
}

void insert_origin(std::vector<SlotOrigin>& entries, const SlotOrigin& entry) {
  const auto position = std::ranges::find_if(entries, [&](const SlotOrigin& other) {
    return other.origin == entry.origin && other.is_uncertain == entry.is_uncertain;
  });
  if (position == entries.end()) {
    entries.push_back(entry);
  } else {
    position->slots.insert_set(entry.slots);
    position->populated_slots.insert_set(entry.populated_slots);
  }
}

void limit_certain_origins(std::vector<SlotOrigin>& entries) {
  // A handoff appends older origins, so `sequence` takes precedence over the index.
  std::vector<std::pair<uint64_t, size_t>> sequences_and_indexes;
  sequences_and_indexes.reserve(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    sequences_and_indexes.emplace_back(entries[index].origin.sequence, index);
  }
  std::ranges::sort(sequences_and_indexes, std::greater());
  size_t byte_count = 0;
  for (const auto& [sequence, index] : sequences_and_indexes) {
    SlotOrigin& entry = entries[index];
    byte_count += entry.is_uncertain ? 0 : encode_value(entry).size();
    if (byte_count > kMaxOriginClassBytes) {
      entry = make_uncertain(entry);
    }
  }
}

void limit_uncertain_origins(std::vector<SlotOrigin>& entries) {
  const auto is_mergeable = [](const SlotOrigin& entry) {
    return entry.is_uncertain && !entry.origin.name.empty();
  };
  size_t remaining_bytes = 0;
  for (const SlotOrigin& entry : entries) {
    remaining_bytes += is_mergeable(entry) ? encode_value(entry).size() : 0;
  }
  if (remaining_bytes <= kMaxOriginClassBytes) {
    return;
  }
  SlotOrigin merged{.is_uncertain = true};
  std::set<std::string_view> aliases;
  // The margin lets later commits pass without another merge.
  constexpr size_t kMaxRemainingBytes = (kMaxOriginClassBytes - kMaxMergedOriginNameBytes) / 2;
  for (SlotOrigin& entry : entries) {
    if (is_mergeable(entry) && remaining_bytes > kMaxRemainingBytes) {
      remaining_bytes -= encode_value(entry).size();
      for (const std::string_view alias : split_aliases(entry.origin.name)) {
        if (aliases.insert(alias).second) {
          merged.origin.name.append(aliases.size() > 1 ? " " : "").append(alias);
        }
      }
      merged.origin.sequence = std::max(merged.origin.sequence, entry.origin.sequence);
      merged.slots.insert_set(std::exchange(entry.slots, {}));
    }
  }
  if (merged.origin.name.size() > kMaxMergedOriginNameBytes) {
    merged.origin = {};
    insert_origin(entries, merged);
  } else {
    entries.insert(entries.begin(), std::move(merged));
  }
}

void write_import_origins(Keyspace& keyspace, std::vector<SlotOrigin> entries) {
  const auto has_no_slots = [](const SlotOrigin& entry) { return entry.slots.is_empty(); };
  std::erase_if(entries, has_no_slots);
  if (entries.empty()) {
    return keyspace.delete_record(kKeyOriginsRecordName);
  }
  limit_certain_origins(entries);
  limit_uncertain_origins(entries);
  std::erase_if(entries, has_no_slots);
  keyspace.set_record(kKeyOriginsRecordName, encode_value(entries));
}

}  // namespace

std::vector<SlotOrigin> read_import_origins(const Keyspace& keyspace) {
  const auto record = keyspace.get_records().find(kKeyOriginsRecordName);
  if (record == keyspace.get_records().end()) {
    return {};
  }
  return decode_value<std::vector<SlotOrigin>>(record->second)
      .value_or(std::vector<SlotOrigin>{{.slots = {{kAllSlots}}, .is_uncertain = true}});
}

uint64_t compute_origins_digest(const Keyspace& keyspace, const JobTable& jobs,
                                const SlotSet& slots) {
  std::string bytes = encode_value(slots);
  for (const SlotOrigin& entry : read_import_origins(keyspace)) {
    if (entry.slots.overlaps(slots)) {
      bytes += encode_value(select_slots(entry, slots));
    }
  }
  for (const EndedImport& job : jobs.ended_imports.get_records()) {
    if (job.is_committed && is_cli_job_without_origin(job.id) && job.slots.overlaps(slots)) {
      bytes += job.id;
    }
  }
  return XXH3_64bits(bytes.data(), bytes.size()) >> 1;
}

Status check_import_not_superseded(const Keyspace& keyspace, const JobTable& jobs,
                                   std::string_view job_id, const SlotSet& slots,
                                   const std::optional<ImportOrigin>& origin,
                                   std::optional<uint64_t> expected_digest) {
  if (!origin && !is_cli_job_without_origin(job_id)) {
    return {};
  }
  const std::vector<std::string_view> aliases =
      origin ? sort_aliases(origin->name) : std::vector<std::string_view>{};
  for (const SlotOrigin& entry : read_import_origins(keyspace)) {
    // A derived origin has sequence zero.
    const bool supersedes_job =
        origin ? entry.origin.sequence >= origin->sequence && has_any_alias(entry, aliases)
               : entry.origin.sequence > 0;
    if (supersedes_job && entry.slots.overlaps(slots)) {
      return make_error("another run has finished slots {} with origin sequence {}{}",
                        sanitize_text(format_slot_set(intersect_slots(entry.slots, slots))),
                        entry.origin.sequence,
                        origin ? "" : ": upgrade slotkv and all shards to import them again");
    }
  }
  if (expected_digest && *expected_digest != compute_origins_digest(keyspace, jobs, slots)) {
    return Error{"the origins or the owner of its slots have changed since they were read"};
  }
  return {};
}

void add_import_origin(Keyspace& keyspace, const ImportJob& job) {
  if (!job.origin) {
    return;
  }
  const SlotSet populated_slots = filter_slots(job.slots, [&](Slot slot) {
    return keyspace.get_slot_counters(slot, get_staging_id(job.number)).key_count > 0;
  });
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  std::vector<SlotOrigin> overwritten_entries;
  const std::vector<std::string_view> aliases = sort_aliases(job.origin->name);
  for (SlotOrigin& entry : entries) {
    if (entry.is_uncertain ||
        !(has_any_alias(entry, aliases) || (job.policy == MergePolicy::kReplaceLiveKeys &&
                                            entry.populated_slots.overlaps(populated_slots)))) {
      continue;
    }
    // It is dropped only if the new origin has its aliases and accounts for its remaining keys.
    SlotOrigin part = select_slots(entry, job.slots);
    part.populated_slots.erase_set(populated_slots);
    if (part.origin.name != job.origin->name || !part.populated_slots.is_empty()) {
      overwritten_entries.push_back(make_uncertain(part));
    }
    erase_slots(entry, job.slots);
  }
  for (const SlotOrigin& entry : overwritten_entries) {
    insert_origin(entries, entry);
  }
  insert_origin(entries, {*job.origin, job.slots, populated_slots});
  write_import_origins(keyspace, std::move(entries));
}

void delete_unnamed_import_origin(Keyspace& keyspace) {
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  if (std::erase_if(entries, [](const auto& entry) { return entry.origin.name.empty(); }) > 0) {
    write_import_origins(keyspace, std::move(entries));
  }
}

std::vector<SlotOrigin> extract_import_origins(Keyspace& keyspace, const SlotSet& slots) {
  std::vector<SlotOrigin> entries = read_import_origins(keyspace);
  std::vector<SlotOrigin> extracted_entries;
  for (SlotOrigin& entry : entries) {
    if (entry.slots.overlaps(slots)) {
      extracted_entries.push_back(select_slots(entry, slots));
      erase_slots(entry, slots);
    }
  }
  if (!extracted_entries.empty()) {
    write_import_origins(keyspace, std::move(entries));
  }
  return extracted_entries;
}

void derive_import_origins(const JobTable& jobs, const SlotSet& slots,
                           std::vector<SlotOrigin>& entries) {
  for (const EndedImport& job : jobs.ended_imports.get_records()) {
    if (job.is_committed && job.published.key_count > 0 && is_cli_job_without_origin(job.id) &&
        job.slots.overlaps(slots)) {
      insert_origin(entries, {.origin = {job.id.substr(kCliJobIdPrefix.size(), kCliAliasBytes)},
                              .slots = intersect_slots(job.slots, slots),
                              .is_uncertain = true});
    }
  }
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

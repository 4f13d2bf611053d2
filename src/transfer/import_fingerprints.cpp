#include "transfer/import_fingerprints.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>
#include <set>
#include <unordered_set>

#include "transfer/control_records.h"
#include "util/byte_codec.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// A page is the control record named kPagePrefix + "<slots>/<page index>".
constexpr std::string_view kPagePrefix = "transfer/fingerprints/";
// Gives all page indexes equally many digits, so that the records sort by them.
constexpr int64_t kFirstPageIndex = 100'000'000;
constexpr size_t kFingerprintBytes = sizeof(uint64_t);
// Bounds what one commit rewrites, unless the page's name is longer.
constexpr size_t kMinPageCapacityBytes = 128 * kFingerprintBytes;
// The memory of a control record besides its name and value.
constexpr size_t kRecordOverheadBytes = 128;
// The *excess* of a page is what its name costs beyond its fingerprints. A full page has none, so
// the pages take at most 16 bytes for each fingerprint, plus their excess.
struct ExcessLimits {
  size_t max_exact_bytes;  // Up to this total, a commit stores its slots.
  size_t max_bytes;        // Compaction restores this total.
};
constexpr size_t kMaxShortNameBytes = 128;
constexpr ExcessLimits kShortNameLimits{4 * kMiB, 8 * kMiB};  // Allows a page for each slot.
constexpr ExcessLimits kLongNameLimits{256 * kKiB, 2 * kMiB};
// Half of the limit of a control record's value.
constexpr size_t kMaxHandoffBytes = 32 * kMiB;

size_t compute_excess_bytes(std::string_view name, std::string_view page) {
  return subtract_saturating(name.size() + kRecordOverheadBytes, page.size());
}

const ExcessLimits& get_excess_limits(std::string_view name) {
  return name.rfind('/') <= kMaxShortNameBytes ? kShortNameLimits : kLongNameLimits;
}

// Covers the pages to which `limits` applies.
size_t sum_excess_bytes(const Keyspace& keyspace, const ExcessLimits& limits) {
  size_t excess_bytes = 0;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    excess_bytes += &get_excess_limits(name) == &limits ? compute_excess_bytes(name, page) : 0;
  }
  return excess_bytes;
}

SlotSet make_full_slot_set() { return {{{make_slot(0), make_slot(kSlotCount - 1)}}}; }

// Examines only the slots in `slot_sets`, since a scan of all slots would dominate a small job.
SlotSet list_owned_slots(const Keyspace& keyspace, const std::ranges::range auto& slot_sets) {
  SlotSet candidates;
  for (const SlotSet& slots : slot_sets) {
    candidates.insert_set(slots);
  }
  return filter_slots(
      candidates, [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kAbsent; });
}

std::string make_fingerprint(std::string_view id) {
  ByteBuffer bytes;
  append_fixed(bytes, uint64_t{XXH3_64bits(id.data(), id.size())});
  return std::string(bytes.get_view());
}

// Stored beside a fingerprint that has lost its slots.
std::string make_unscoped_marker(std::string fingerprint) {
  for (char& byte : fingerprint) {
    byte = static_cast<char>(~byte);
  }
  return fingerprint;
}

std::string format_page_prefix(const SlotSet& slots) {
  return format_text("{}{}/", kPagePrefix, format_slot_set(slots));
}

SlotSet parse_page_slots(std::string_view record_name) {
  const Result<SlotSet> slots = parse_slot_set(
      record_name.substr(kPagePrefix.size(), record_name.rfind('/') - kPagePrefix.size()));
  return slots ? *slots : SlotSet{};
}

bool contains_fingerprint(std::string_view page, std::string_view fingerprint) {
  for (size_t offset = 0; offset + kFingerprintBytes <= page.size(); offset += kFingerprintBytes) {
    if (std::memcmp(&page[offset], fingerprint.data(), kFingerprintBytes) == 0) {
      return true;
    }
  }
  return false;
}

std::vector<std::string> split_page(std::string_view page) {
  std::vector<std::string> fingerprints;
  for (size_t offset = 0; offset + kFingerprintBytes <= page.size(); offset += kFingerprintBytes) {
    fingerprints.emplace_back(page.substr(offset, kFingerprintBytes));
  }
  return fingerprints;
}

std::unordered_set<std::string> read_fingerprints(const Keyspace& keyspace, const SlotSet& slots) {
  std::unordered_set<std::string> fingerprints;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, format_page_prefix(slots))) {
    std::ranges::move(split_page(page), std::inserter(fingerprints, fingerprints.end()));
  }
  return fingerprints;
}

// Leaves only the last page of `slots` partly filled.
void append_fingerprints(Keyspace& keyspace, const SlotSet& slots, std::string_view fingerprints) {
  if (fingerprints.empty() || slots.is_empty()) {
    return;
  }
  const std::string prefix = format_page_prefix(slots);
  const size_t capacity_bytes =
      std::max(kMinPageCapacityBytes,
               (prefix.size() + 2 * kRecordOverheadBytes) / kFingerprintBytes * kFingerprintBytes);
  int64_t page_index = kFirstPageIndex;
  std::string page;
  if (const auto records = find_records_with_prefix(keyspace, prefix); !records.empty()) {
    page_index = parse_int64(records.back().first.substr(prefix.size())).value_or(0);
    page = records.back().second;
  }
  for (; !fingerprints.empty(); ++page_index, page.clear()) {
    const std::string_view part =
        fingerprints.substr(0, subtract_saturating(capacity_bytes, page.size()));
    if (!part.empty()) {
      keyspace.set_record(format_text("{}{}", prefix, page_index), page.append(part));
      fingerprints.remove_prefix(part.size());
    }
  }
}

void store_unscoped_fingerprints(Keyspace& keyspace, std::string_view fingerprints) {
  if (fingerprints.empty()) {
    return;
  }
  const std::vector<std::string> candidates = split_page(fingerprints);
  std::set<std::string_view> missing_fingerprints(candidates.begin(), candidates.end());
  for (const auto& [name, page] :
       find_records_with_prefix(keyspace, format_page_prefix(make_full_slot_set()))) {
    for (const std::string& fingerprint : split_page(page)) {
      missing_fingerprints.erase(fingerprint);
    }
  }
  std::string bytes;
  for (const std::string_view fingerprint : missing_fingerprints) {
    bytes.append(fingerprint).append(make_unscoped_marker(std::string(fingerprint)));
  }
  append_fingerprints(keyspace, make_full_slot_set(), bytes);
}

void store_fingerprints(Keyspace& keyspace, std::span<const EndedImport* const> jobs) {
  const SlotSet owned_slots =
      list_owned_slots(keyspace, std::views::transform(jobs, &EndedImport::slots));
  std::string unscoped_fingerprints;
  for (const EndedImport* job : jobs) {
    if (!owned_slots.overlaps(job->slots)) {
      continue;
    }
    const ExcessLimits& limits = get_excess_limits(format_page_prefix(job->slots));
    if (sum_excess_bytes(keyspace, limits) < limits.max_exact_bytes) {
      append_fingerprints(keyspace, job->slots, make_fingerprint(job->id));
    } else {
      unscoped_fingerprints += make_fingerprint(job->id);
    }
  }
  store_unscoped_fingerprints(keyspace, unscoped_fingerprints);
}

}  // namespace

void add_import_fingerprint(Keyspace& keyspace, const EndedImport& job) {
  if (check_import_not_committed(keyspace, job.id, job.slots)) {
    store_fingerprints(keyspace, std::array{&job});
  }
}

void restore_import_fingerprints(Keyspace& keyspace, std::span<const EndedImport* const> jobs) {
  std::unordered_set<std::string> missing_fingerprints;
  for (const EndedImport* job : jobs) {
    missing_fingerprints.insert(make_fingerprint(job->id));
  }
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    for (const std::string& fingerprint : split_page(page)) {
      missing_fingerprints.erase(fingerprint);
    }
  }
  std::vector<const EndedImport*> missing_jobs;
  std::ranges::copy_if(jobs, std::back_inserter(missing_jobs), [&](const EndedImport* job) {
    return missing_fingerprints.contains(make_fingerprint(job->id));
  });
  store_fingerprints(keyspace, missing_jobs);
}

Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots) {
  const std::string fingerprint = make_fingerprint(id);
  const std::string full_prefix = format_page_prefix(make_full_slot_set());
  bool has_full_slot_set = false;
  bool is_committed = false;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    if (contains_fingerprint(page, fingerprint) && slots.overlaps(parse_page_slots(name))) {
      (name.starts_with(full_prefix) ? has_full_slot_set : is_committed) = true;
    }
  }
  if (!is_committed && !has_full_slot_set) {
    return {};
  }
  const auto has_marker = [marker = make_unscoped_marker(fingerprint)](const auto& record) {
    return contains_fingerprint(record.second, marker);
  };
  if (!is_committed &&
      std::ranges::any_of(find_records_with_prefix(keyspace, full_prefix), has_marker)) {
    return make_error("import ID '{}' was used for slots that are no longer recorded",
                      sanitize_text(id));
  }
  return make_error("import '{}' is already committed", sanitize_text(id));
}

SlotSet find_slots_with_fingerprints(const Keyspace& keyspace) {
  std::vector<bool> has_fingerprint(kSlotCount);
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    const SlotSet slots = parse_page_slots(name);
    for (const SlotRange range : slots.ranges) {
      std::fill(has_fingerprint.begin() + range.first.value,
                has_fingerprint.begin() + range.last.value + 1, true);
    }
  }
  return filter_all_slots([&](Slot slot) -> bool { return has_fingerprint[slot.value]; });
}

size_t count_import_fingerprints(const Keyspace& keyspace) {
  size_t count = 0;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    count += page.size() / kFingerprintBytes;
  }
  return count;
}

void delete_import_fingerprints(Keyspace& keyspace) {
  delete_records_with_prefix(keyspace, kPagePrefix);
}

bool compact_import_fingerprints(Keyspace& keyspace, size_t max_bytes) {
  std::vector<std::string> names;
  std::string fingerprints;
  size_t freed_bytes = 0;
  for (const ExcessLimits* limits : {&kLongNameLimits, &kShortNameLimits}) {
    if (sum_excess_bytes(keyspace, *limits) < limits->max_bytes) {
      continue;
    }
    for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
      const size_t excess_bytes = compute_excess_bytes(name, page);
      if (freed_bytes < max_bytes && excess_bytes > 0 && &get_excess_limits(name) == limits &&
          !name.starts_with(format_page_prefix(make_full_slot_set()))) {
        names.emplace_back(name);
        freed_bytes += excess_bytes + page.size();
        fingerprints += page;
      }
    }
  }
  for (const std::string& name : names) {
    keyspace.delete_record(name);
  }
  store_unscoped_fingerprints(keyspace, fingerprints);
  return !names.empty();
}

Status check_fingerprints_fit_handoff(const Keyspace& keyspace) {
  size_t byte_count = 0;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    byte_count += name.size() + page.size();
  }
  if (byte_count > kMaxHandoffBytes) {
    return make_error(
        "the IDs of committed imports take {} bytes, but a handoff carries at most {}; once no "
        "source can retry them, run IMPORT FORGET",
        byte_count, kMaxHandoffBytes);
  }
  return {};
}

std::vector<ImportFingerprintPage> read_import_fingerprints(const Keyspace& keyspace,
                                                            const SlotSet& slots) {
  std::vector<ImportFingerprintPage> pages;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    if (SlotSet job_slots = parse_page_slots(name); slots.overlaps(job_slots)) {
      pages.push_back({std::move(job_slots), page});
    }
  }
  return pages;
}

std::vector<ImportFingerprintPage> extract_import_fingerprints(Keyspace& keyspace,
                                                               const SlotSet& slots) {
  std::vector<ImportFingerprintPage> pages = read_import_fingerprints(keyspace, slots);
  const SlotSet owned_slots =
      list_owned_slots(keyspace, std::views::transform(pages, &ImportFingerprintPage::slots));
  for (const ImportFingerprintPage& page : pages) {
    if (!owned_slots.overlaps(page.slots)) {
      delete_records_with_prefix(keyspace, format_page_prefix(page.slots));
    }
  }
  return pages;
}

void merge_import_fingerprints(Keyspace& keyspace, std::span<const ImportFingerprintPage> pages) {
  const SlotSet* indexed_slots = nullptr;  // Pages with equal slots are adjacent.
  std::unordered_set<std::string> stored_fingerprints;
  for (const ImportFingerprintPage& page : pages) {
    if (indexed_slots == nullptr || *indexed_slots != page.slots) {
      indexed_slots = &page.slots;
      stored_fingerprints = read_fingerprints(keyspace, page.slots);
    }
    std::string new_fingerprints;
    for (const std::string& fingerprint : split_page(page.fingerprints)) {
      if (!stored_fingerprints.contains(fingerprint)) {
        new_fingerprints += fingerprint;
      }
    }
    append_fingerprints(keyspace, page.slots, new_fingerprints);
  }
}

}  // namespace slotkv

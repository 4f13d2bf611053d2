#include "transfer/import_fingerprints.h"

#include <algorithm>
#include <cstring>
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
// Bounds what one commit rewrites.
constexpr size_t kMaxPageBytes = 128 * kFingerprintBytes;

std::string make_fingerprint(std::string_view id) {
  ByteBuffer bytes;
  append_fixed(bytes, uint64_t{XXH3_64bits(id.data(), id.size())});
  return std::string(bytes.get_view());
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

void append_fingerprints(Keyspace& keyspace, const SlotSet& slots,
                         const std::string& fingerprints) {
  const std::string prefix = format_page_prefix(slots);
  const auto records = find_records_with_prefix(keyspace, prefix);
  int64_t page_index = kFirstPageIndex;
  if (!records.empty()) {
    const auto [last_name, last_page] = records.back();
    if (last_page.size() + fingerprints.size() <= kMaxPageBytes) {
      return keyspace.set_record(last_name, last_page + fingerprints);
    }
    page_index = parse_int64(last_name.substr(prefix.size())).value_or(0) + 1;
  }
  keyspace.set_record(format_text("{}{}", prefix, page_index), fingerprints);
}

}  // namespace

void add_import_fingerprint(Keyspace& keyspace, std::string_view id, const SlotSet& slots) {
  if (check_import_not_committed(keyspace, id, slots)) {
    append_fingerprints(keyspace, slots, make_fingerprint(id));
  }
}

Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots) {
  const std::string fingerprint = make_fingerprint(id);
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    if (contains_fingerprint(page, fingerprint) && slots.overlaps(parse_page_slots(name))) {
      return make_error("import '{}' is already committed", sanitize_text(id));
    }
  }
  return {};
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

std::vector<ImportFingerprintPage> extract_import_fingerprints(Keyspace& keyspace,
                                                               const SlotSet& slots) {
  const auto records = find_records_with_prefix(keyspace, kPagePrefix);
  if (records.empty()) {
    return {};
  }
  const SlotSet owned_slots = filter_all_slots(
      [&](Slot slot) { return keyspace.get_slot_state(slot) != SlotState::kAbsent; });
  std::vector<ImportFingerprintPage> pages;
  std::vector<std::string> names;
  for (const auto& [name, page] : records) {
    if (SlotSet job_slots = parse_page_slots(name); slots.overlaps(job_slots)) {
      if (!owned_slots.overlaps(job_slots)) {
        names.push_back(name);
      }
      pages.push_back({std::move(job_slots), page});
    }
  }
  for (const std::string& name : names) {
    keyspace.delete_record(name);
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
    if (!new_fingerprints.empty()) {
      append_fingerprints(keyspace, page.slots, new_fingerprints);
    }
  }
}

}  // namespace slotkv

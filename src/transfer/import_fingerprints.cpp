#include "transfer/import_fingerprints.h"

#include <cstring>

#include "transfer/control_records.h"
#include "util/byte_codec.h"

namespace slotkv {
namespace {

// A page is the control record named kPagePrefix + "<slot>/<page index>".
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

Slot parse_page_slot(std::string_view record_name) {
  return parse_slot(
             record_name.substr(kPagePrefix.size(), record_name.rfind('/') - kPagePrefix.size()))
      .value_or(Slot{});
}

bool contains_fingerprint(std::string_view page, std::string_view fingerprint) {
  for (size_t offset = 0; offset + kFingerprintBytes <= page.size(); offset += kFingerprintBytes) {
    if (std::memcmp(&page[offset], fingerprint.data(), kFingerprintBytes) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

void add_import_fingerprint(Keyspace& keyspace, std::string_view id, const SlotSet& slots) {
  if (check_import_not_committed(keyspace, id, slots)) {
    append_import_fingerprints(keyspace, {slots.ranges.front().first, make_fingerprint(id)});
  }
}

Status check_import_not_committed(const Keyspace& keyspace, std::string_view id,
                                  const SlotSet& slots) {
  const std::string fingerprint = make_fingerprint(id);
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    if (contains_fingerprint(page, fingerprint) && slots.contains(parse_page_slot(name))) {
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
  std::vector<ImportFingerprintPage> pages;
  std::vector<std::string> names;
  for (const auto& [name, page] : find_records_with_prefix(keyspace, kPagePrefix)) {
    if (const Slot slot = parse_page_slot(name); slots.contains(slot)) {
      pages.push_back({slot, page});
      names.push_back(name);
    }
  }
  for (const std::string& name : names) {
    keyspace.delete_record(name);
  }
  return pages;
}

void append_import_fingerprints(Keyspace& keyspace, const ImportFingerprintPage& page) {
  const std::string prefix = format_text("{}{}/", kPagePrefix, page.slot.value);
  const auto records = find_records_with_prefix(keyspace, prefix);
  int64_t page_index = kFirstPageIndex;
  if (!records.empty()) {
    const auto [last_name, last_page] = records.back();
    if (last_page.size() + page.fingerprints.size() <= kMaxPageBytes) {
      return keyspace.set_record(last_name, last_page + page.fingerprints);
    }
    page_index = parse_int64(last_name.substr(prefix.size())).value_or(0) + 1;
  }
  keyspace.set_record(format_text("{}{}", prefix, page_index), page.fingerprints);
}

}  // namespace slotkv

#include "commands/data/string_updates.h"

#include <boost/container/small_vector.hpp>

#include "commands/data/family_support.h"
#include "util/byte_vector.h"

namespace slotkv {
namespace {

// The approximate cost of one more effect and its undo record, without the key.
constexpr size_t kRangeOverheadBytes = 64;

using ByteRanges = boost::container::small_vector<IndexRange, 4>;

// Returns the first index from `offset` at which the values differ, or the size of `old_value`.
size_t find_mismatch(std::string_view old_value, std::string_view new_value, size_t offset) {
  while (offset + 8 <= old_value.size() && load_unaligned<uint64_t>(&old_value[offset]) ==
                                               load_unaligned<uint64_t>(&new_value[offset])) {
    offset += 8;
  }
  while (offset < old_value.size() && old_value[offset] == new_value[offset]) {
    ++offset;
  }
  return offset;
}

// Returns ranges, at least `gap_bytes` apart, that cover the differences of two values of one size.
ByteRanges find_changed_ranges(std::string_view old_value, std::string_view new_value,
                               size_t gap_bytes) {
  ByteRanges ranges;
  for (size_t first = find_mismatch(old_value, new_value, 0); first < old_value.size();) {
    size_t end = first + 1;
    while (old_value.substr(end, gap_bytes) != new_value.substr(end, gap_bytes)) {
      end = std::min(end + gap_bytes, old_value.size());
    }
    while (old_value[end - 1] == new_value[end - 1]) {
      --end;
    }
    ranges.push_back({first, end - first});
    first = find_mismatch(old_value, new_value, end);
  }
  return ranges;
}

}  // namespace

bool write_string_changes(KeyWriter& writer, const SlotKey& key, const Entry* entry,
                          std::string_view value) {
  const std::string_view old_value = get_string_or_empty(entry);
  if (entry == nullptr || value.size() < old_value.size()) {
    writer.set_string(key, value, get_kept_deadline(entry));
    return true;
  }
  ByteRanges ranges = find_changed_ranges(old_value, value.substr(0, old_value.size()),
                                          key.get_name().size() + kRangeOverheadBytes);
  if (value.size() > old_value.size()) {
    ranges.push_back({old_value.size(), value.size() - old_value.size()});
  }
  for (const IndexRange range : ranges) {
    writer.write_string_range(key, range.first, value.substr(range.first, range.count));
  }
  return !ranges.empty();
}

}  // namespace slotkv

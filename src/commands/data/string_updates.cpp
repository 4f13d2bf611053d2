#include "commands/data/string_updates.h"

#include <boost/container/small_vector.hpp>

#include "commands/data/family_support.h"
#include "util/byte_vector.h"

namespace slotkv {
namespace {

// The approximate cost of one more effect and its undo record, without the key.
constexpr size_t kRangeOverheadBytes = 192;
// Ranges that are closer than this, plus the size of the key, share an effect.
constexpr size_t kMinGapBytes = 64;
constexpr size_t kComparisonBlockBytes = 1024;

using ByteRanges = boost::container::small_vector<IndexRange, 4>;

// Returns the first index from `offset` at which the values differ, or the size of `old_value`.
size_t find_mismatch(std::string_view old_value, std::string_view new_value, size_t offset) {
  while (offset + kComparisonBlockBytes <= old_value.size() &&
         std::memcmp(&old_value[offset], &new_value[offset], kComparisonBlockBytes) == 0) {
    offset += kComparisonBlockBytes;
  }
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

// A replacement keeps the old value for undo, whereas range writes also copy their old bytes.
bool is_replacement_cheaper(const ByteRanges& ranges, size_t key_bytes, size_t value_bytes) {
  const size_t overhead_bytes = key_bytes + kRangeOverheadBytes;
  size_t range_bytes = 0;
  for (const IndexRange range : ranges) {
    range_bytes += 2 * range.count + overhead_bytes;
  }
  return value_bytes + overhead_bytes < range_bytes;
}

size_t count_common_suffix(std::string_view left, std::string_view right) {
  const size_t max_count = std::min(left.size(), right.size());
  size_t count = 0;
  while (count + 8 <= max_count && load_unaligned<uint64_t>(left.end() - count - 8) ==
                                       load_unaligned<uint64_t>(right.end() - count - 8)) {
    count += 8;
  }
  while (count < max_count && left[left.size() - count - 1] == right[right.size() - count - 1]) {
    ++count;
  }
  return count;
}

// A splice must insert something, so the common prefix and suffix leave one byte of `new_value`.
void splice_difference(KeyWriter& writer, const SlotKey& key, std::string_view old_value,
                       std::string_view new_value) {
  const size_t offset = find_mismatch(old_value.substr(0, new_value.size() - 1), new_value, 0);
  const size_t common_bytes =
      offset + count_common_suffix(old_value.substr(offset), new_value.substr(offset + 1));
  writer.splice_string(key, offset, old_value.size() - common_bytes,
                       new_value.substr(offset, new_value.size() - common_bytes));
}

}  // namespace

bool write_string_changes(WriteContext& context, const Entry* entry, std::string_view value) {
  const std::string_view old_value = get_string_or_empty(entry);
  KeyWriter& writer = context.writer;
  const SlotKey& key = context.keys[0];
  if (entry != nullptr && value.size() != old_value.size()) {
    splice_difference(writer, key, old_value, value);
    return true;
  }
  if (entry == nullptr) {
    writer.set_string(key, value, get_kept_deadline(entry));
    return true;
  }
  ByteRanges ranges = find_changed_ranges(old_value, value.substr(0, old_value.size()),
                                          key.get_name().size() + kMinGapBytes);
  if (value.size() > old_value.size()) {
    ranges.push_back({old_value.size(), value.size() - old_value.size()});
  }
  if (is_replacement_cheaper(ranges, key.get_name().size(), value.size())) {
    writer.set_string(key, value, entry->get_deadline());
    return true;
  }
  for (const IndexRange range : ranges) {
    writer.write_string_range(key, range.first, value.substr(range.first, range.count));
  }
  return !ranges.empty();
}

}  // namespace slotkv

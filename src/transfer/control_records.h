#pragma once

#include <ranges>

#include "storage/keyspace.h"
#include "util/text.h"

namespace slotkv {

// The control records whose names start with `prefix`, which must end with '/'. Ascending.
inline auto find_records_with_prefix(const Keyspace& keyspace, std::string_view prefix) {
  std::string upper_bound(prefix);
  ++upper_bound.back();
  const RecordMap& records = keyspace.get_records();
  return std::ranges::subrange(records.lower_bound(prefix), records.lower_bound(upper_bound));
}

inline void delete_records_with_prefix(Keyspace& keyspace, std::string_view prefix) {
  const auto records = find_records_with_prefix(keyspace, prefix);
  for (auto position = records.begin(); position != records.end();) {
    const std::string name = (position++)->first;
    keyspace.delete_record(name);
  }
}

// The value is the highest number of an outgoing migration that the shard has decided.
inline constexpr std::string_view kMaxDecidedJobRecord = "transfer/max-decided-job";

// Returns the decimal value of the record `name`, or zero if it does not exist.
inline uint64_t read_number_record(const Keyspace& keyspace, std::string_view name) {
  const auto record = keyspace.get_records().find(name);
  return record == keyspace.get_records().end()
             ? 0
             : static_cast<uint64_t>(parse_int64(record->second).value_or(0));
}

// Sets the record `name` to `value` if that exceeds its current value.
inline void raise_number_record(Keyspace& keyspace, std::string_view name, uint64_t value) {
  if (value > read_number_record(keyspace, name)) {
    keyspace.set_record(name, std::to_string(value));
  }
}

}  // namespace slotkv

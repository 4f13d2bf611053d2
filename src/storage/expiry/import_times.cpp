#include "storage/expiry/import_times.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

struct ImportedRange {
  SlotRange slots;
  UnixTime time;
};

}  // namespace

std::string encode_import_times(const ImportTimes& times) {
  std::vector<ImportedRange> ranges;
  for (const auto& [slot, time] : times) {
    if (ranges.empty() || ranges.back().time != time ||
        ranges.back().slots.last.value + 1 != slot.value) {
      ranges.push_back({{slot, slot}, time});
    }
    ranges.back().slots.last = slot;
  }
  return encode_value(ranges);
}

ImportTimes decode_import_times(std::string_view value) {
  using Ranges = std::vector<ImportedRange>;
  ImportTimes times;
  for (const auto& [slots, time] : decode_value<Ranges>(value).value_or(Ranges())) {
    for (size_t index = slots.first.value; index <= slots.last.value; ++index) {
      times.emplace_hint(times.end(), make_slot(index), time);
    }
  }
  return times;
}

}  // namespace slotkv

#include "transfer/group_records.h"

#include "transfer/control_records.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kGroupPrefix = "transfer/group/";

// Only slots are unique across shards, so an arriving group cannot overwrite another one.
std::string make_group_record_name(const SlotGroup& group) {
  return format_text("{}{:05}", kGroupPrefix, group.slots.ranges.front().first.value);
}

}  // namespace

std::vector<SlotGroup> read_slot_groups(const Keyspace& keyspace, const SlotSet& slots) {
  std::vector<SlotGroup> groups;
  for (const auto& [name, value] : find_records_with_prefix(keyspace, kGroupPrefix)) {
    if (std::optional<SlotGroup> group = decode_value<SlotGroup>(value);
        group && group->slots.overlaps(slots)) {
      groups.push_back(std::move(*group));
    }
  }
  return groups;
}

void write_slot_group(Keyspace& keyspace, const SlotGroup& group) {
  keyspace.set_record(make_group_record_name(group), encode_value(group));
}

std::vector<SlotGroup> extract_slot_groups(Keyspace& keyspace, const SlotSet& slots) {
  std::vector<SlotGroup> groups = read_slot_groups(keyspace, slots);
  for (const SlotGroup& group : groups) {
    keyspace.delete_record(make_group_record_name(group));
  }
  return groups;
}

}  // namespace slotkv

#include "rdb/entry_elements.h"

#include "rdb/stream_parts.h"

namespace slotkv {

bool insert_rdb_element(KeyWriter& writer, const SlotKey& key, ValueType type,
                        const RdbElement& element, size_t index, UnixTime deadline) {
  switch (type) {
    case ValueType::kHash:
      return !writer.check_field_liveness(element.field_deadline) ||
             writer.set_hash_field(key, element.text, element.field_value, element.field_deadline);
    case ValueType::kSet:
      return writer.add_set_member(key, element.text);
    case ValueType::kSortedSet:  // The addition converts -0 to 0, as ZADD does.
      return writer.set_sorted_set_score(key, element.text, element.score + 0.0);
    case ValueType::kStream:
      return restore_stream_part(writer, key, element.text);
    case ValueType::kList:
      writer.insert_list_item(key, index, element.text);
      break;
    case ValueType::kString:
      writer.set_string(key, element.text, deadline);
      break;
  }
  return true;
}

void visit_rdb_elements(const Entry& entry, const RdbElementVisitor& visitor) {
  switch (entry.get_type()) {
    case ValueType::kString:
      return visitor({entry.get_string()});
    case ValueType::kHash:
      return HashView(entry).visit_fields([&](const HashField& field) {
        visitor({.text = field.name, .field_value = field.value, .field_deadline = field.deadline});
      });
    case ValueType::kSet:
      return entry.get_set().visit_members([&](std::string_view member) { visitor({member}); });
    case ValueType::kSortedSet:
      return entry.get_sorted_set().visit_members(
          0, entry.get_sorted_set().count_members(), VisitOrder::kAscending,
          [&](ScoredMember member) { visitor({.text = member.name, .score = member.score}); });
    case ValueType::kStream:
      return visit_stream_parts(StreamView(entry), visitor);
    case ValueType::kList:
      entry.get_list().visit_items(0, entry.get_list().count_items(), VisitOrder::kAscending,
                                   [&](std::string_view item) {
                                     visitor({item});
                                     return true;
                                   });
  }
}

}  // namespace slotkv

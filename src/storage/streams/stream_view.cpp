#include "storage/streams/stream_view.h"

#include "util/check.h"

namespace slotkv {
namespace {

using enum StreamRecordKind;

PendingEntry decode_pending_entry(std::string_view record) {
  return {decode_record_state<Delivery>(record), decode_key_id(get_record_key(record))};
}

StreamRecord make_pending_prefix(const GroupState& group, const ConsumerState* consumer) {
  return consumer == nullptr ? StreamRecord(kPending, group.number)
                             : StreamRecord(kOwnership, group.number, consumer->number);
}

}  // namespace

size_t StreamView::get_entries_index() const {
  if (entries_index_ == 0) {
    entries_index_ = entry_->get_list().find_partition_item(std::not_fn(is_entry_record)).index;
  }
  return entries_index_;
}

IndexedItem StreamView::find_lower_bound(const StreamRecord& key) const {
  return entry_->get_list().find_partition_item([bytes = key.get_view()](std::string_view record) {
    // Most comparisons end at the kind.
    return record[0] != bytes[0] ? static_cast<uint8_t>(record[0]) < static_cast<uint8_t>(bytes[0])
                                 : get_record_key(record) < bytes;
  });
}

IndexedItem StreamView::find_entry_record(StreamId id) const {
  return entry_->get_list().find_partition_item([this, &id](std::string_view record) {
    ByteReader reader(record);
    return !is_entry_record(record) || read_entry_id(reader) < id;
  });
}

StreamView::RecordRange StreamView::find_prefix_range(const StreamRecord& prefix) const {
  const size_t first_index = find_lower_bound(prefix).index;
  const IndexedItem end =
      entry_->get_list().find_partition_item([bytes = prefix.get_view()](std::string_view record) {
        return record.substr(0, bytes.size()) <= bytes;
      });
  return {first_index, end.index - first_index};
}

void StreamView::visit_records(size_t first_index, const StreamRecord& prefix,
                               const std::function<bool(IndexedItem)>& visitor) const {
  entry_->get_list().visit_items(first_index, count_records() - first_index, VisitOrder::kAscending,
                                 [&, index = first_index](std::string_view record) mutable {
                                   return record.starts_with(prefix.get_view()) &&
                                          visitor({index++, record});
                                 });
}

StreamId StreamView::read_entry_id(ByteReader& reader) const {
  reader.read_fixed<uint8_t>();
  return {header_.base_milliseconds + reader.read_varint(), reader.read_varint()};
}

std::optional<size_t> StreamView::get_schema_index(std::string_view record) {
  const size_t offset = static_cast<uint8_t>(record[0]) - static_cast<size_t>(kEntry);
  return offset == 0 ? std::nullopt : std::optional(offset - 1);
}

std::string_view StreamView::get_schema_names(size_t schema_index) const {
  return get_record(1 + schema_index).substr(2);  // The kind and the index take one byte each.
}

StreamEntry StreamView::decode_entry(std::string_view record, std::string_view schema_names) const {
  ByteReader reader(record);
  return {read_entry_id(reader),
          get_schema_index(record) ? schema_names : reader.read_sized_bytes(),
          reader.get_remaining()};
}

StreamId StreamView::get_top_id() const {
  const std::string_view record = get_record(count_records() - 1);
  return is_entry_record(record) ? decode_entry(record).id : StreamId{};
}

StreamSummary StreamView::get_summary() const {
  const size_t length = count_entries();
  return {.length = length,
          .added_count = header_.removed_count + length,
          .first_id = length > 0 ? decode_entry(get_record(get_entries_index())).id : StreamId{},
          .last_id = get_last_id(),
          .max_deleted_id = header_.max_deleted_id};
}

std::optional<StreamEntry> StreamView::find_entry(StreamId id) const {
  const std::string_view record = find_entry_record(id).item;
  if (record.empty() || decode_entry(record).id != id) {
    return std::nullopt;
  }
  const std::optional<size_t> schema_index = get_schema_index(record);
  return decode_entry(record, schema_index ? get_schema_names(*schema_index) : "");
}

void StreamView::visit_entries(size_t first_rank, size_t count, VisitOrder order,
                               const EntryVisitor& visitor) const {
  struct {
    const EntryVisitor& visitor;
    std::optional<size_t> schema_index;
    std::string_view schema_names;
  } state{visitor};
  entry_->get_list().visit_items(
      get_entries_index() + first_rank, count, order, [this, &state](std::string_view record) {
        if (const auto index = get_schema_index(record); index && index != state.schema_index) {
          state.schema_index = index;
          state.schema_names = get_schema_names(*index);
        }
        return state.visitor(decode_entry(record, state.schema_names));
      });
}

template <typename State>
std::optional<NamedStreamRecord<State>> StreamView::find_named_record(const StreamRecord& key,
                                                                      std::string_view name) const {
  const auto [index, record] = find_lower_bound(key);
  if (get_record_key(record) != key.get_view()) {
    return std::nullopt;
  }
  return NamedStreamRecord<State>{decode_record_state<State>(record), index, name};
}

template <typename State>
std::vector<NamedStreamRecord<State>> StreamView::list_named_records(
    const StreamRecord& prefix) const {
  std::vector<NamedStreamRecord<State>> records;
  visit_records(find_lower_bound(prefix).index, prefix, [&](IndexedItem record) {
    records.push_back({decode_record_state<State>(record.item), record.index,
                       get_record_key(record.item).substr(prefix.get_view().size())});
    return true;
  });
  return records;
}

std::optional<StreamGroup> StreamView::find_group(std::string_view name) const {
  return find_named_record<GroupState>(StreamRecord(kGroup, name), name);
}

std::vector<StreamGroup> StreamView::list_groups() const {
  return list_named_records<GroupState>(StreamRecord(kGroup));
}

std::optional<StreamConsumer> StreamView::find_consumer(const GroupState& group,
                                                        std::string_view name) const {
  return find_named_record<ConsumerState>(StreamRecord(kConsumer, group.number, name), name);
}

std::vector<StreamConsumer> StreamView::list_consumers(const GroupState& group) const {
  return list_named_records<ConsumerState>(StreamRecord(kConsumer, group.number));
}

size_t StreamView::count_consumers(const GroupState& group) const {
  return find_prefix_range(StreamRecord(kConsumer, group.number)).count;
}

std::string_view StreamView::get_consumer_name(const GroupState& group,
                                               uint64_t consumer_number) const {
  const StreamRecord prefix(kConsumerName, group.number, consumer_number);
  return find_lower_bound(prefix).item.substr(prefix.get_view().size());
}

std::optional<PendingEntry> StreamView::find_pending_entry(const GroupState& group,
                                                           StreamId id) const {
  const StreamRecord key(kPending, group.number, id);
  const std::string_view record = find_lower_bound(key).item;
  return record.starts_with(key.get_view()) ? std::optional(decode_pending_entry(record))
                                            : std::nullopt;
}

StreamId StreamView::get_last_pending_id(const GroupState& group) const {
  const RecordRange range = find_prefix_range(StreamRecord(kPending, group.number));
  return decode_pending_entry(get_record(range.first_index + range.count - 1)).id;
}

size_t StreamView::count_pending_entries(const GroupState& group,
                                         const ConsumerState* consumer) const {
  return find_prefix_range(make_pending_prefix(group, consumer)).count;
}

void StreamView::visit_pending_entries(const GroupState& group, const ConsumerState* consumer,
                                       StreamId first_id, const PendingVisitor& visitor) const {
  const StreamRecord prefix = make_pending_prefix(group, consumer);
  StreamRecord first_key = prefix;
  first_key.append_field(first_id);
  visit_records(find_lower_bound(first_key).index, prefix, [&](IndexedItem record) {
    if (consumer == nullptr) {
      return visitor(decode_pending_entry(record.item));
    }
    const std::optional<PendingEntry> entry = find_pending_entry(group, decode_key_id(record.item));
    SLOTKV_CHECK(entry);
    return visitor(*entry);
  });
}

}  // namespace slotkv

#include "storage/streams/stream_editor.h"

#include "storage/effects/effect.h"

namespace slotkv {
namespace {

using enum StreamRecordKind;

constexpr ValueType kType = ValueType::kStream;
// Schemas are kept until the stream is empty, so only short names that repeat get one.
constexpr size_t kMaxSchemaBytes = 4 * kKiB;
constexpr size_t kRecentEntryCount = 16;
constexpr size_t kMaxBatchRecordCount = 4096;

const Entry& create_stream(KeyWriter& writer, const SlotKey& key) {
  const StreamRecord header(kHeader, view_state_bytes(StreamHeader{}));
  writer.insert_list_item(key, 0, header.get_view(), kType);
  return *writer.find_key(key);
}

}  // namespace

StreamEditor::StreamEditor(KeyWriter& writer, const SlotKey& key, const Entry* entry)
    : StreamView(entry != nullptr ? *entry : create_stream(writer, key)),
      writer_(writer),
      key_(key) {}

template <typename Function>
void StreamEditor::apply_change(ptrdiff_t added_count, const Function& change) {
  const bool is_large = entry_->is_large();  // A change replaces an inline entry.
  change();
  entry_ = is_large ? entry_ : writer_.find_key(key_);
  entries_index_ += entries_index_ == 0 ? 0 : added_count;
}

size_t StreamEditor::insert_record(const StreamRecord& key, std::string_view state) {
  const size_t index = find_lower_bound(key).index;
  StreamRecord record = key;
  record.append_field(state);
  apply_change(1, [&] { writer_.insert_list_item(key_, index, record.get_view(), kType); });
  return index;
}

void StreamEditor::insert_id_records(size_t index, const StreamRecord& prefix,
                                     std::span<const StreamId> ids, std::string_view state) {
  ByteBuffer batch;
  for (const StreamId id : ids) {
    StreamRecord record = prefix;
    record.append_field(id);
    record.append_field(state);
    if (ids.size() == 1) {
      return apply_change(1,
                          [&] { writer_.insert_list_item(key_, index, record.get_view(), kType); });
    }
    append_batched_element({record.get_view(), {}}, batch);
  }
  apply_change(std::ssize(ids), [&] {
    writer_.insert_item_batch(key_, index, batch.get_view(), ids.size(), kType);
  });
}

void StreamEditor::erase_records(RecordRange range) {
  apply_change(-static_cast<ptrdiff_t>(range.count),
               [&] { writer_.erase_list_items(key_, range.first_index, range.count, kType); });
}

void StreamEditor::store_state(size_t index, std::string_view state) {
  const std::string_view record = get_record(index);
  const std::string_view old_state = record.substr(record.size() - state.size());
  state.remove_prefix(std::ranges::mismatch(state, old_state).in1 - state.begin());
  if (!state.empty()) {
    apply_change(0, [&] { writer_.overwrite_item_suffix(key_, index, state, kType); });
  }
}

std::optional<size_t> StreamEditor::select_schema(std::string_view names) {
  const std::string_view last_record = get_record(count_records() - 1);
  const bool is_empty = !is_entry_record(last_record);
  if (const auto index = is_empty ? std::nullopt : get_schema_index(last_record);
      index && get_schema_names(*index) == names) [[likely]] {
    return index;
  }
  if (names.size() > kMaxSchemaBytes) {
    return std::nullopt;
  }
  size_t schema_count = find_lower_bound(StreamRecord(kGroup)).index - 1;
  for (size_t index = 0; index < schema_count; ++index) {
    if (get_schema_names(index) == names) {
      return index;
    }
  }
  bool is_repeated = false;
  if (is_empty) {
    erase_records({1, std::exchange(schema_count, 0)});
  } else if (schema_count < kMaxStreamSchemaCount) {
    const size_t count = std::min(count_entries(), kRecentEntryCount);
    visit_entries(count_entries() - count, count, VisitOrder::kDescending,
                  [&](const StreamEntry& entry) { return !(is_repeated = entry.names == names); });
  }
  if (!is_empty && !is_repeated) {
    return std::nullopt;
  }
  insert_record(StreamRecord(kSchema, schema_count, names));
  return schema_count;
}

void StreamEditor::append_entry(StreamId id, StreamFields fields) {
  StreamRecord names_record(kSchema);
  append_entry_names(fields, names_record);
  const std::string_view names = names_record.get_view().substr(1);
  const std::optional<size_t> schema_index = select_schema(names);
  if (!is_entry_record(get_record(count_records() - 1))) {
    header_.base_milliseconds = id.milliseconds;
    store_header();
  }
  const size_t kind = static_cast<size_t>(kEntry) + (schema_index ? 1 + *schema_index : 0);
  StreamRecord record(static_cast<StreamRecordKind>(kind),
                      id.milliseconds - header_.base_milliseconds, id.sequence);
  if (!schema_index) {
    record.append_field(names.size());
    record.append_field(names);
  }
  for (size_t index = 1; index < fields.size(); index += 2) {
    append_entry_value(fields[index], record);
  }
  apply_change(0,
               [&] { writer_.insert_list_item(key_, count_records(), record.get_view(), kType); });
}

void StreamEditor::erase_entries(size_t index, size_t count) {
  if (index + count == count_records()) {
    header_.min_last_id = get_last_id();
  }
  header_.removed_count += count;
  store_header();
  apply_change(0, [&] { writer_.erase_list_items(key_, index, count, kType); });
}

void StreamEditor::trim_entries(size_t count) { erase_entries(get_entries_index(), count); }

bool StreamEditor::delete_entry(StreamId id) {
  const auto [index, record] = find_entry_record(id);
  if (record.empty() || decode_entry(record).id != id) {
    return false;
  }
  header_.max_deleted_id = std::max(header_.max_deleted_id, id);
  erase_entries(index, 1);
  return true;
}

void StreamEditor::set_counters(StreamId last_id, uint64_t added_count, StreamId max_deleted_id) {
  header_.min_last_id = last_id;
  header_.removed_count = added_count - count_entries();
  header_.max_deleted_id = max_deleted_id;
  store_header();
}

void StreamEditor::create_group(std::string_view name, GroupState group) {
  group.number = header_.next_number++;
  store_header();
  insert_record(StreamRecord(kGroup, name), view_state_bytes(group));
}

StreamConsumer StreamEditor::create_consumer(const GroupState& group, std::string_view name,
                                             ConsumerState consumer) {
  consumer.number = header_.next_number++;
  store_header();
  insert_record(StreamRecord(kConsumerName, group.number, consumer.number, name));
  return {consumer,
          insert_record(StreamRecord(kConsumer, group.number, name), view_state_bytes(consumer)),
          name};
}

void StreamEditor::update_group(const StreamGroup& group) {
  store_state(group.index, view_state_bytes<GroupState>(group));
}

void StreamEditor::update_consumer(const StreamConsumer& consumer) {
  store_state(consumer.index, view_state_bytes<ConsumerState>(consumer));
}

void StreamEditor::delete_group(const StreamGroup& group) {
  for (const StreamRecordKind kind : {kOwnership, kPending, kConsumerName, kConsumer}) {
    erase_records(find_prefix_range(StreamRecord(kind, group.number)));
  }
  erase_records({group.index, 1});
}

size_t StreamEditor::delete_consumer(const GroupState& group, const StreamConsumer& consumer) {
  const StreamRecord prefix(kOwnership, group.number, consumer.number);
  std::vector<StreamId> ids;
  visit_records(find_lower_bound(prefix).index, prefix, [&](IndexedItem record) {
    ids.push_back(decode_key_id(record.item));
    return true;
  });
  delete_pending_entries(group, ids);
  erase_records(find_prefix_range(StreamRecord(kConsumerName, group.number, consumer.number)));
  erase_records({consumer.index, 1});
  return ids.size();
}

void StreamEditor::set_pending_entry(const GroupState& group, StreamId id,
                                     const Delivery& delivery) {
  const StreamRecord key(kPending, group.number, id);
  const auto [index, record] = find_lower_bound(key);
  if (!record.starts_with(key.get_view())) {
    insert_record(key, view_state_bytes(delivery));
  } else {
    const uint64_t old_owner = decode_record_state<Delivery>(record).consumer_number;
    store_state(index, view_state_bytes(delivery));
    if (old_owner == delivery.consumer_number) {
      return;
    }
    erase_records(
        {find_lower_bound(StreamRecord(kOwnership, group.number, old_owner, id)).index, 1});
  }
  insert_record(StreamRecord(kOwnership, group.number, delivery.consumer_number, id));
}

void StreamEditor::set_pending_entries(const GroupState& group, std::span<const StreamId> ids,
                                       const Delivery& delivery) {
  const StreamRecord prefix(kPending, group.number);
  while (!ids.empty()) {
    const std::span batch = ids.first(std::min(ids.size(), kMaxBatchRecordCount));
    ids = ids.subspan(batch.size());
    const auto [index, next_record] =
        find_lower_bound(StreamRecord(kPending, group.number, batch.front()));
    if (next_record.starts_with(prefix.get_view())) {
      for (const StreamId id : batch) {
        set_pending_entry(group, id, delivery);
      }
      continue;
    }
    // The IDs follow all pending entries of the group, so their records are adjacent.
    insert_id_records(index, prefix, batch, view_state_bytes(delivery));
    const uint64_t owner = delivery.consumer_number;
    insert_id_records(
        find_lower_bound(StreamRecord(kOwnership, group.number, owner, batch.front())).index,
        StreamRecord(kOwnership, group.number, owner), batch, {});
  }
}

size_t StreamEditor::delete_pending_entries(const GroupState& group,
                                            std::span<const StreamId> ids) {
  size_t deleted_count = 0;
  for (size_t count = 0; !ids.empty(); ids = ids.subspan(std::max<size_t>(count, 1))) {
    const StreamRecord key(kPending, group.number, ids.front());
    const auto [index, first_record] = find_lower_bound(key);
    count = first_record.starts_with(key.get_view()) ? 1 : 0;
    if (count == 0) {
      continue;
    }
    // Adjacent pending entries of one consumer also have adjacent kOwnership records.
    const uint64_t owner = decode_record_state<Delivery>(first_record).consumer_number;
    if (ids.size() > 1) {
      visit_records(index + 1, StreamRecord(kPending, group.number), [&](IndexedItem record) {
        const bool is_match = decode_key_id(get_record_key(record.item)) == ids[count] &&
                              decode_record_state<Delivery>(record.item).consumer_number == owner;
        return is_match && ++count < ids.size();
      });
    }
    erase_records(
        {find_lower_bound(StreamRecord(kOwnership, group.number, owner, ids.front())).index,
         count});
    erase_records({index, count});
    deleted_count += count;
  }
  return deleted_count;
}

}  // namespace slotkv

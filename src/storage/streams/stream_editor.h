#pragma once

#include "storage/key_writer.h"
#include "storage/streams/stream_view.h"

namespace slotkv {

// Changes one stream through list effects, and remains a valid view of it. Nothing else may change
// the key during its lifetime. No argument may point into the stream. Requires kStreamsFeature.
class StreamEditor : public StreamView {
 public:
  // `entry` is the live stream at `key`, or null to create an empty one.
  StreamEditor(KeyWriter& writer, const SlotKey& key, const Entry* entry);

  // `id` must exceed get_last_id(), and `fields` must satisfy fits_stream_entry.
  void append_entry(StreamId id, StreamFields fields);
  // Removes the first `count` entries, in logarithmic time.
  void trim_entries(size_t count);
  // Returns whether the entry existed.
  bool delete_entry(StreamId id);
  // `last_id` must be at least get_top_id().
  void set_counters(StreamId last_id, uint64_t added_count, StreamId max_deleted_id);

  // The `name` must be new, and have at most kMaxStreamNameBytes. Both assign the `number`.
  void create_group(std::string_view name, GroupState group);
  StreamConsumer create_consumer(const GroupState& group, std::string_view name,
                                 ConsumerState consumer);
  // Both store the state of their argument, if it has changed.
  void update_group(const StreamGroup& group);
  void update_consumer(const StreamConsumer& consumer);
  // Takes logarithmic time.
  void delete_group(const StreamGroup& group);
  // Also deletes its pending entries, and returns their number.
  size_t delete_consumer(const GroupState& group, const StreamConsumer& consumer);

  // Adds or replaces the pending entries with the ascending `ids`.
  void set_pending_entries(const GroupState& group, std::span<const StreamId> ids,
                           const Delivery& delivery);
  // Deletes the pending entries among the ascending `ids`, and returns their number.
  size_t delete_pending_entries(const GroupState& group, std::span<const StreamId> ids);

 private:
  // Returns the index of the schema with `names`. Creates it if a recent entry has those names.
  std::optional<size_t> select_schema(std::string_view names);
  void erase_entries(size_t index, size_t count);
  void set_pending_entry(const GroupState& group, StreamId id, const Delivery& delivery);

  // Calls `change`, which adds `added_count` records before the entries.
  template <typename Function>
  void apply_change(ptrdiff_t added_count, const Function& change);
  // Inserts `record`, which is not an entry, in order, and returns its index.
  size_t insert_record(const StreamRecord& key, std::string_view state = {});
  // Inserts at `index` one record for each of `ids`, between `prefix` and `state`.
  void insert_id_records(size_t index, const StreamRecord& prefix, std::span<const StreamId> ids,
                         std::string_view state);
  // `range` must not contain entries.
  void erase_records(RecordRange range);
  void store_state(size_t index, std::string_view state);
  void store_header() { store_state(0, view_state_bytes(header_)); }

  KeyWriter& writer_;
  const SlotKey& key_;
};

}  // namespace slotkv

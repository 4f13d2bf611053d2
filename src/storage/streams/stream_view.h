#pragma once

#include <vector>

#include "storage/streams/stream_summary.h"

namespace slotkv {

// A group or consumer. `index` locates its record until a group, consumer or entry is added to the
// stream, or a group or consumer is deleted. `name` is valid until the next mutation.
template <typename State>
struct NamedStreamRecord : State {
  size_t index = 0;
  std::string_view name;
};
using StreamGroup = NamedStreamRecord<GroupState>;
using StreamConsumer = NamedStreamRecord<ConsumerState>;

struct PendingEntry : Delivery {
  StreamId id;
};

// Read access to a stream, valid until the next mutation of the keyspace. Entries are ranked from
// zero by ascending ID. Lookups and counts take logarithmic time. A visitor returns false to stop.
class StreamView {
 public:
  using EntryVisitor = std::function<bool(const StreamEntry&)>;
  using PendingVisitor = std::function<bool(const PendingEntry&)>;

  explicit StreamView(const Entry& entry)
      : entry_(&entry), header_(decode_record_state<StreamHeader>(get_record(0))) {}

  size_t count_entries() const { return count_records() - get_entries_index(); }
  // Returns the ID of the last entry, or 0-0.
  StreamId get_top_id() const;
  StreamId get_last_id() const { return std::max(header_.min_last_id, get_top_id()); }
  StreamSummary get_summary() const;

  // Each returns the number of entries whose IDs are below, or at most, `id`.
  size_t count_entries_before(StreamId id) const {
    return find_entry_record(id).index - get_entries_index();
  }
  size_t count_entries_through(StreamId id) const {
    return id == kMaxStreamId ? count_entries() : count_entries_before(id.get_next());
  }
  std::optional<StreamEntry> find_entry(StreamId id) const;
  // Visits the existing ranks [first_rank, first_rank + count), from either end.
  void visit_entries(size_t first_rank, size_t count, VisitOrder order,
                     const EntryVisitor& visitor) const;
  // Returns the stored size of the existing entry at `rank`.
  size_t get_entry_bytes(size_t rank) const {
    return get_record(get_entries_index() + rank).size();
  }

  // Groups and consumers are listed by ascending name.
  std::optional<StreamGroup> find_group(std::string_view name) const;
  std::vector<StreamGroup> list_groups() const;
  std::optional<StreamConsumer> find_consumer(const GroupState& group, std::string_view name) const;
  std::vector<StreamConsumer> list_consumers(const GroupState& group) const;
  size_t count_consumers(const GroupState& group) const;
  std::string_view get_consumer_name(const GroupState& group, uint64_t consumer_number) const;

  std::optional<PendingEntry> find_pending_entry(const GroupState& group, StreamId id) const;
  // Requires a pending entry.
  StreamId get_last_pending_id(const GroupState& group) const;
  // Both cover the pending entries of `group`, or only those of `consumer` unless it is null.
  size_t count_pending_entries(const GroupState& group,
                               const ConsumerState* consumer = nullptr) const;
  void visit_pending_entries(const GroupState& group, const ConsumerState* consumer,
                             StreamId first_id, const PendingVisitor& visitor) const;

 protected:
  struct RecordRange {
    size_t first_index;
    size_t count;
  };

  size_t count_records() const { return entry_->get_list().count_items(); }
  std::string_view get_record(size_t index) const { return entry_->get_list().get_item(index); }
  size_t get_entries_index() const;
  // Returns the first record whose key is at least `key`.
  IndexedItem find_lower_bound(const StreamRecord& key) const;
  // Returns the first entry whose ID is at least `id`.
  IndexedItem find_entry_record(StreamId id) const;
  RecordRange find_prefix_range(const StreamRecord& prefix) const;
  // Visits the records from `first_index` on while they start with `prefix`.
  void visit_records(size_t first_index, const StreamRecord& prefix,
                     const std::function<bool(IndexedItem)>& visitor) const;

  static bool is_entry_record(std::string_view record) {
    return record.empty() || static_cast<StreamRecordKind>(record[0]) >= StreamRecordKind::kEntry;
  }
  // The index of the schema of an entry's `record`, if it has one.
  static std::optional<size_t> get_schema_index(std::string_view record);
  std::string_view get_schema_names(size_t schema_index) const;
  // `schema_names` are those of the record's schema, if it has one.
  StreamEntry decode_entry(std::string_view record, std::string_view schema_names = {}) const;

  const Entry* entry_;
  StreamHeader header_;
  mutable size_t entries_index_ = 0;  // Of the first entry's record, or zero if it is not known.

 private:
  StreamId read_entry_id(ByteReader& reader) const;
  template <typename State>
  std::optional<NamedStreamRecord<State>> find_named_record(const StreamRecord& key,
                                                            std::string_view name) const;
  template <typename State>
  std::vector<NamedStreamRecord<State>> list_named_records(const StreamRecord& prefix) const;
};

}  // namespace slotkv

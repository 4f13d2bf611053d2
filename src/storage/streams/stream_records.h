#pragma once

// A stream is stored as a list of *records* in ascending order, so it has the effects, undo,
// copying and compaction of a list. docs/internals/storage.md specifies the format.
//
// A record's first byte is its kind. An entry follows all other kinds. Any other record is a key,
// which orders it, and then a state of fixed size, which changes in place.

#include <span>
#include <string>

#include "storage/streams/stream_id.h"
#include "storage/table/entry.h"

namespace slotkv {

// The values are stored on disk. The comments name the fields of the key.
enum class StreamRecordKind : uint8_t {
  kHeader,        // None. It is always the first record, so the list is never empty.
  kSchema,        // Its index, and field names that entries share.
  kGroup,         // Name.
  kConsumer,      // Group number, name.
  kConsumerName,  // Group number, consumer number, name.
  kPending,       // Group number, ID.
  kOwnership,     // Group number, consumer number, ID. There is one for each kPending record.
  kEntry = 8,     // An entry that has its own field names. kEntry + 1 + N uses schema N.
};

inline constexpr size_t kMaxStreamSchemaCount = 64;
inline constexpr size_t kMaxStreamFieldCount = size_t{1} << 20;  // In one entry.
inline constexpr size_t kMaxStreamNameBytes = kMaxKeyBytes;      // Of a group or consumer.
inline constexpr int64_t kUnknownReadCount = -1;

struct StreamHeader {
  StreamId min_last_id;  // The last generated ID, unless the last entry's is greater.
  StreamId max_deleted_id;
  uint64_t removed_count = 0;      // The entries ever added, less the present ones.
  uint64_t base_milliseconds = 0;  // Entries store their time relative to it.
  uint64_t next_number = 0;        // For the next group or consumer.
};

struct GroupState {
  uint64_t number = 0;
  StreamId last_delivered_id;
  int64_t read_count = kUnknownReadCount;  // Of the entries ever added, through that ID.
};

struct ConsumerState {
  static constexpr int64_t kNeverActive = -1;

  uint64_t number = 0;
  int64_t seen_time_ms = 0;               // Of its last attempt to read or claim.
  int64_t active_time_ms = kNeverActive;  // Of its last successful attempt.
};

// The state of a pending entry: one that a consumer has received and not acknowledged.
struct Delivery {
  uint64_t consumer_number = 0;
  int64_t time_ms = 0;
  uint64_t count = 1;
};

template <typename State>
std::string_view view_state_bytes(const State& state) {
  static_assert(std::has_unique_object_representations_v<State>);
  return {reinterpret_cast<const char*>(&state), sizeof(state)};
}

template <typename State>
State decode_record_state(std::string_view record) {
  State state;
  std::memcpy(&state, record.substr(record.size() - sizeof(State)).data(), sizeof(State));
  return state;
}

// Returns `record` without its state. An entry is returned whole.
inline std::string_view get_record_key(std::string_view record) {
  static constexpr std::array<uint8_t, 6> kStateBytes{sizeof(StreamHeader),  0, sizeof(GroupState),
                                                      sizeof(ConsumerState), 0, sizeof(Delivery)};
  const size_t kind = record.empty() ? kStateBytes.size() : static_cast<uint8_t>(record.front());
  return kind < kStateBytes.size() ? record.substr(0, record.size() - kStateBytes[kind]) : record;
}

// Builds a record, its key or a prefix of that. A number is a varint, and an ID is big-endian.
class StreamRecord {
 public:
  explicit StreamRecord(StreamRecordKind kind, const auto&... fields) {
    inline_bytes_[0] = static_cast<char>(kind);
    (append_field(fields), ...);
  }
  StreamRecord(const StreamRecord& other) : size_(0) { append_field(other.get_view()); }
  StreamRecord& operator=(const StreamRecord&) = delete;

  void append_field(std::string_view text) {
    if (size_ + text.size() <= kInlineCapacity) [[likely]] {
      std::copy_n(text.data(), text.size(), inline_bytes_.data() + size_);
    } else {
      long_bytes_.append(inline_bytes_.data(), long_bytes_.empty() ? size_ : 0).append(text);
    }
    size_ += text.size();
  }
  void append_field(uint64_t number) {
    if (size_ + kMaxVarintBytes <= kInlineCapacity) [[likely]] {
      size_ = store_varint(inline_bytes_.data() + size_, number) - inline_bytes_.data();
    } else {
      std::array<char, kMaxVarintBytes> bytes;
      append_field(std::string_view(bytes.data(), store_varint(bytes.data(), number)));
    }
  }
  void append_field(StreamId id) {
    append_field(view_state_bytes(
        StreamId{__builtin_bswap64(id.milliseconds), __builtin_bswap64(id.sequence)}));
  }

  std::string_view get_view() const {
    return {size_ <= kInlineCapacity ? inline_bytes_.data() : long_bytes_.data(), size_};
  }

 private:
  static constexpr size_t kInlineCapacity = 512;

  size_t size_ = 1;
  std::array<char, kInlineCapacity> inline_bytes_;
  std::string long_bytes_;  // Replaces `inline_bytes_` beyond their capacity.
};

// Returns the ID that ends `key`.
inline StreamId decode_key_id(std::string_view key) {
  const auto id = decode_record_state<StreamId>(key);
  return {__builtin_bswap64(id.milliseconds), __builtin_bswap64(id.sequence)};
}

// An entry's field names and values, alternating.
using StreamFields = std::span<const std::string_view>;

// Returns whether an entry with `fields` fits a record, and a part of XRESTORE.
bool fits_stream_entry(StreamFields fields);

// Valid until the next mutation of the keyspace.
struct StreamEntry {
  StreamId id;
  std::string_view names;   // Their count, then each with its size.
  std::string_view values;  // In the encoding of append_entry_value.

  size_t count_fields() const { return ByteReader(names).read_varint(); }
  // Calls `visitor` with each name and value, which is valid only during the call.
  void visit_fields(const std::function<void(std::string_view, std::string_view)>& visitor) const;
};

// Appends the `names` of a StreamEntry.
void append_entry_names(StreamFields fields, StreamRecord& output);
// Appends `value`, as a binary integer if it is the canonical text of one.
void append_entry_value(std::string_view value, StreamRecord& output);
// Consumes one result of append_entry_value.
void skip_entry_value(ByteReader& reader);

}  // namespace slotkv

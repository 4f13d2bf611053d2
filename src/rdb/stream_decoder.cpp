#include "rdb/stream_decoder.h"

#include <set>

#include "rdb/compact_encodings.h"
#include "rdb/stream_format.h"
#include "rdb/stream_parts.h"
#include "util/text.h"

namespace slotkv {
namespace {

constexpr size_t kNoOwner = SIZE_MAX;

class StreamDecoder {
 public:
  StreamDecoder(RdbInput& input, RdbTag tag, const RdbElementVisitor& visitor)
      : input_(input), tag_(tag), parts_(visitor) {}

  bool decode_stream() {
    input_.read_sequence([&] { decode_node(); });
    decode_counters();
    input_.read_sequence([&] { decode_group(); });
    if (tag_ >= RdbTag::kStream4) {
      skip_idempotency_state();
    }
    return is_within_limits_;
  }

 private:
  StreamId read_id() { return {input_.read_length(), input_.read_length()}; }
  StreamId read_raw_id() {
    return {__builtin_bswap64(input_.read_fixed<uint64_t>()),
            __builtin_bswap64(input_.read_fixed<uint64_t>())};
  }
  // `names` holds the earlier names, which the new one must not repeat.
  const std::string& read_name(std::set<std::string>& names) {
    std::string name;
    is_within_limits_ &= input_.read_string(kMaxStreamNameBytes, name);
    const auto [position, is_new] = names.insert(std::move(name));
    if (!is_new && is_within_limits_) {
      input_.mark_corrupt("a stream repeats the name of a group or consumer");
    }
    return *position;
  }

  void decode_node() {
    std::string id_bytes;
    if (!input_.read_string(sizeof(StreamId), id_bytes) || id_bytes.size() != sizeof(StreamId)) {
      return input_.mark_corrupt("the ID of a stream node does not have 16 bytes");
    }
    is_within_limits_ &= input_.read_string(kMaxRdbContainerBytes, listpack_);
    if (!is_within_limits_ || input_.has_failed()) {
      return;
    }
    items_.clear();
    const bool is_valid = decode_listpack(
        listpack_, [this](std::string_view item) { append_sized_bytes(items_, item); });
    if (!is_valid || !decode_node_items(decode_key_id(id_bytes), ByteReader(items_.get_view()))) {
      input_.mark_corrupt("malformed listpack of a stream");
    }
  }

  static uint64_t read_number(ByteReader& items) {
    const std::optional<int64_t> number = parse_int64(items.read_sized_bytes());
    if (!number) {
      items.mark_failed();
    }
    return number.value_or(0);
  }

  // Reads a field count, and returns zero if it exceeds the limit.
  size_t read_field_count(ByteReader& items) {
    const uint64_t count = read_number(items);
    if (count == 0 || count > items.get_remaining().size()) {
      items.mark_failed();
      return 0;
    }
    is_within_limits_ &= count <= kMaxStreamFieldCount;
    return is_within_limits_ ? count : 0;
  }

  bool decode_node_items(StreamId node_id, ByteReader items) {
    read_number(items);  // The counts of live and deleted entries.
    read_number(items);
    std::vector<std::string_view> names(read_field_count(items));
    std::ranges::generate(names, [&] { return items.read_sized_bytes(); });
    read_number(items);
    std::vector<std::string_view> fields;
    while (!items.is_at_end() && is_within_limits_ && !input_.has_failed()) {
      const uint64_t flags = read_number(items);
      const StreamId id{node_id.milliseconds + read_number(items),
                        node_id.sequence + read_number(items)};
      const bool shares_names = (flags & kRdbSharedNamesFlag) != 0;
      fields.resize(2 * (shares_names ? names.size() : read_field_count(items)));
      for (size_t index = 0; index < fields.size(); index += 2) {
        fields[index] = shares_names ? names[index / 2] : items.read_sized_bytes();
        fields[index + 1] = items.read_sized_bytes();
      }
      read_number(items);
      if (!items.has_failed() && (flags & kRdbDeletedEntryFlag) == 0) {
        add_entry(id, fields);
      }
    }
    return !items.has_failed() || !is_within_limits_;
  }

  void add_entry(StreamId id, StreamFields fields) {
    if (id <= std::exchange(top_id_, id)) {
      return input_.mark_corrupt("the IDs of a stream do not ascend");
    }
    summary_.first_id = summary_.length++ == 0 ? id : summary_.first_id;
    is_within_limits_ &= fits_stream_entry(fields);
    if (is_within_limits_) {
      parts_.write_entry(id, fields);
    }
  }

  void decode_counters() {
    const uint64_t length = summary_.added_count = input_.read_length();
    summary_.last_id = read_id();
    if (tag_ >= RdbTag::kStream2) {
      read_id();  // That of the first entry.
      summary_.max_deleted_id = read_id();
      summary_.added_count = input_.read_length();
    }
    if (is_within_limits_ && (length != summary_.length || summary_.last_id < top_id_)) {
      input_.mark_corrupt("the length or last ID of a stream disagrees with its entries");
    }
    parts_.write_counters(summary_);
  }

  void decode_group() {
    const std::string& group_name = read_name(group_names_);
    GroupState group{.last_delivered_id = read_id()};
    group.read_count = tag_ >= RdbTag::kStream2
                           ? static_cast<int64_t>(input_.read_length())
                           : summary_.estimate_read_count(group.last_delivered_id);
    parts_.write_group(group_name, group);

    // The consumer number of an entry is an index into `owner_names`.
    std::vector<PendingEntry> entries;
    input_.read_sequence([&] {
      const StreamId id = read_raw_id();
      entries.push_back({{kNoOwner, input_.read_fixed<int64_t>(), input_.read_length()}, id});
    });
    std::ranges::sort(entries, {}, &PendingEntry::id);
    std::set<std::string> consumer_names;
    std::vector<std::string_view> owner_names;
    input_.read_sequence([&] {
      owner_names.emplace_back(read_name(consumer_names));
      ConsumerState consumer{.seen_time_ms = input_.read_fixed<int64_t>()};
      consumer.active_time_ms =
          tag_ >= RdbTag::kStream3 ? input_.read_fixed<int64_t>() : consumer.seen_time_ms;
      parts_.write_consumer(group_name, owner_names.back(), consumer);
      read_owned_ids(entries, owner_names.size() - 1);
    });
    // The entries that XNACK of Redis has released go to the consumer with an empty name.
    if (tag_ >= RdbTag::kStream5 && read_owned_ids(entries, owner_names.size()) > 0) {
      owner_names.emplace_back();
      if (!consumer_names.contains("")) {
        parts_.write_consumer(group_name, "", {});
      }
    }
    for (const PendingEntry& entry : entries) {
      if (entry.consumer_number == kNoOwner) {
        return input_.mark_corrupt("a pending entry of a stream has no consumer");
      }
      parts_.write_pending_entry(group_name, owner_names[entry.consumer_number], entry);
    }
  }

  // Reads IDs, gives their `entries` to `owner`, and returns their number.
  size_t read_owned_ids(std::vector<PendingEntry>& entries, size_t owner) {
    size_t count = 0;
    input_.read_sequence([&] {
      const StreamId id = read_raw_id();
      const auto entry = std::ranges::lower_bound(entries, id, {}, &PendingEntry::id);
      if (entry == entries.end() || entry->id != id || entry->consumer_number != kNoOwner) {
        return input_.mark_corrupt(
            "a consumer of a stream has an ID that is not its pending entry");
      }
      entry->consumer_number = owner;
      ++count;
    });
    return count;
  }

  // Only XADD with the IDMP options of Redis, which slotkv lacks, could use this state.
  void skip_idempotency_state() {
    input_.skip_lengths(2);     // Limits.
    input_.read_sequence([&] {  // Producers.
      input_.skip_string();
      input_.read_sequence([&] {
        input_.skip_string();
        input_.skip_lengths(2);
      });
    });
    input_.skip_lengths(2);  // Counters.
  }

  RdbInput& input_;
  RdbTag tag_;
  StreamPartWriter parts_;
  bool is_within_limits_ = true;
  StreamSummary summary_;
  StreamId top_id_;
  std::set<std::string> group_names_;
  std::string listpack_;
  ByteBuffer items_;  // The items of `listpack_`, each with its size.
};

}  // namespace

bool decode_rdb_stream(RdbInput& input, RdbTag tag, const RdbElementVisitor& visitor) {
  return StreamDecoder(input, tag, visitor).decode_stream();
}

}  // namespace slotkv

#include "storage/streams/stream_validation.h"

#include <set>

#include "storage/streams/stream_view.h"

namespace slotkv {
namespace {

using enum StreamRecordKind;

// Returns the number of the field `names` of an entry, or nothing if they are malformed.
std::optional<uint64_t> count_field_names(std::string_view names) {
  ByteReader reader(names);
  const uint64_t count = reader.read_varint();
  for (uint64_t index = 0; index < count && !reader.has_failed(); ++index) {
    reader.read_sized_bytes();
  }
  return reader.has_failed() || !reader.is_at_end() ? std::nullopt : std::optional(count);
}

// Takes the records in their stored order, in which each follows those that it refers to.
class StreamValidator {
 public:
  bool add_record(std::string_view record) {
    if (record.empty()) {
      return false;
    }
    const auto kind = static_cast<StreamRecordKind>(record.front());
    if ((kind == kHeader) == header_.has_value()) {
      return false;
    }
    if (kind >= kEntry) {
      return add_entry(record);
    }
    // A record that is shorter than its state is its own key.
    const std::string_view key = get_record_key(record);
    const bool has_state =
        kind == kHeader || kind == kGroup || kind == kConsumer || kind == kPending;
    if (last_id_ || key <= last_key_ || (has_state && key.size() == record.size())) {
      return false;
    }
    last_key_ = key;
    switch (kind) {
      case kHeader:
        header_ = decode_record_state<StreamHeader>(record);
        return key.size() == 1;
      case kSchema:
        return add_schema(record);
      case kGroup:
        return add_number(decode_record_state<GroupState>(record).number, group_numbers_);
      case kConsumer:
        return add_consumer(key, decode_record_state<ConsumerState>(record));
      case kPending:
        return add_pending_entry(key, decode_record_state<Delivery>(record));
      default:
        return expected_records_.erase(std::string(record)) == 1;
    }
  }

  bool is_complete() const { return header_ && expected_records_.empty(); }

 private:
  template <typename Number>
  bool add_number(Number number, std::set<Number>& numbers) const {
    return get_own_number(number) < header_->next_number && numbers.insert(number).second;
  }
  static uint64_t get_own_number(uint64_t number) { return number; }
  static uint64_t get_own_number(std::pair<uint64_t, uint64_t> numbers) { return numbers.second; }

  bool add_schema(std::string_view record) {
    if (record.size() < 2 || static_cast<uint8_t>(record[1]) != schema_field_counts_.size() ||
        schema_field_counts_.size() == kMaxStreamSchemaCount) {
      return false;
    }
    return schema_field_counts_.emplace_back(count_field_names(record.substr(2))).has_value();
  }

  bool add_consumer(std::string_view key, const ConsumerState& consumer) {
    ByteReader reader(key.substr(1));
    const uint64_t group_number = reader.read_varint();
    const std::string_view name = reader.get_remaining();
    expected_records_.emplace(
        StreamRecord(kConsumerName, group_number, consumer.number, name).get_view());
    return group_numbers_.contains(group_number) &&
           key == StreamRecord(kConsumer, group_number, name).get_view() &&
           add_number(std::pair(group_number, consumer.number), consumer_numbers_);
  }

  bool add_pending_entry(std::string_view key, const Delivery& delivery) {
    if (key.size() <= sizeof(StreamId)) {
      return false;
    }
    const uint64_t group_number = ByteReader(key.substr(1)).read_varint();
    const StreamId id = decode_key_id(key);
    expected_records_.emplace(
        StreamRecord(kOwnership, group_number, delivery.consumer_number, id).get_view());
    return consumer_numbers_.contains({group_number, delivery.consumer_number}) &&
           key == StreamRecord(kPending, group_number, id).get_view();
  }

  bool add_entry(std::string_view record) {
    ByteReader reader(record);
    const size_t schema_number = reader.read_fixed<uint8_t>() - static_cast<size_t>(kEntry);
    const StreamId id{header_->base_milliseconds + reader.read_varint(), reader.read_varint()};
    if (std::exchange(last_id_, id) >= id || schema_number > schema_field_counts_.size()) {
      return false;
    }
    const std::optional<uint64_t> field_count = schema_number == 0
                                                    ? count_field_names(reader.read_sized_bytes())
                                                    : schema_field_counts_[schema_number - 1];
    for (uint64_t index = 0; index < field_count.value_or(0) && !reader.has_failed(); ++index) {
      skip_entry_value(reader);
    }
    return field_count && !reader.has_failed() && reader.is_at_end();
  }

  std::optional<StreamHeader> header_;
  std::string_view last_key_;
  std::optional<StreamId> last_id_;
  std::vector<std::optional<uint64_t>> schema_field_counts_;
  std::set<uint64_t> group_numbers_;
  std::set<std::pair<uint64_t, uint64_t>> consumer_numbers_;  // With those of their groups.
  std::set<std::string> expected_records_;  // The missing kConsumerName and kOwnership records.
};

}  // namespace

bool is_valid_stream(const Entry& stream) {
  const ListView records = stream.get_list();
  StreamValidator validator;
  bool is_valid = true;
  records.visit_items(
      0, records.count_items(), VisitOrder::kAscending,
      [&](std::string_view record) { return is_valid = validator.add_record(record); });
  return is_valid && validator.is_complete();
}

}  // namespace slotkv

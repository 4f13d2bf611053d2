#include "transfer/record_table.h"

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {

template <typename Record>
const Record& RecordTable<Record>::store_record(Record record) {
  keyspace_.set_record(format_text("{}{}", prefix_, record.number.value), encode_value(record));
  return cache_record(std::move(record));
}

template <typename Record>
void RecordTable<Record>::erase_record(JobNumber number) {
  keyspace_.delete_record(format_text("{}{}", prefix_, number.value));
  remove_from_index(number);
  records_.erase(number);
}

template <typename Record>
void RecordTable<Record>::reload_record(std::string_view name) {
  if (!name.starts_with(prefix_)) {
    return;
  }
  const JobNumber number{
      static_cast<uint64_t>(parse_int64(name.substr(prefix_.size())).value_or(0))};
  const RecordMap& stored = keyspace_.get_records();
  if (const auto position = stored.find(name); position != stored.end()) {
    std::optional<Record> record = decode_value<Record>(position->second);
    if (record && record->number == number) {
      cache_record(std::move(*record));
      return;
    }
    log_error("ignoring the malformed control record '{}'", name);
  }
  remove_from_index(number);
  records_.erase(number);
}

template <typename Record>
const Record& RecordTable<Record>::cache_record(Record record) {
  const JobNumber number = record.number;
  remove_from_index(number);
  numbers_by_id_[record.id] = number;
  return records_[number] = std::move(record);
}

template <typename Record>
void RecordTable<Record>::remove_from_index(JobNumber number) {
  // Changes are reloaded in any order, so the ID may already belong to another record.
  if (const Record* record = find_by_number(number); record && find_by_id(record->id) == record) {
    numbers_by_id_.erase(record->id);
  }
}

template class RecordTable<OutgoingMigration>;
template class RecordTable<IncomingMigration>;
template class RecordTable<RetainedCopy>;
template class RecordTable<EndedMigration>;
template class RecordTable<ImportJob>;
template class RecordTable<EndedImport>;

}  // namespace slotkv

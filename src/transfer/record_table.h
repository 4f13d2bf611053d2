#pragma once

#include <map>
#include <ranges>
#include <string_view>

#include "transfer/job_records.h"

namespace slotkv {

// A write-through cache of the control records named `prefix` + job number. A reference to a record
// stays valid until that record is erased. Instantiated for the records of job_records.h.
template <typename Record>
class RecordTable {
 public:
  // `prefix` must outlive the table.
  RecordTable(Keyspace& keyspace, std::string_view prefix) : keyspace_(keyspace), prefix_(prefix) {}

  bool is_empty() const { return records_.empty(); }
  size_t count_records() const { return records_.size(); }
  // Oldest first.
  auto get_records() const { return std::views::values(records_); }

  const Record* find_by_number(JobNumber number) const {
    const auto position = records_.find(number);
    return position == records_.end() ? nullptr : &position->second;
  }
  template <typename Id>
  const Record* find_by_id(const Id& id) const {
    const auto position = numbers_by_id_.find(id);
    return position == numbers_by_id_.end() ? nullptr : find_by_number(position->second);
  }
  // Returns the oldest record that satisfies `predicate`.
  template <typename Predicate>
  const Record* find_record(Predicate predicate) const {
    for (const Record& record : get_records()) {
      if (predicate(record)) {
        return &record;
      }
    }
    return nullptr;
  }
  // Oldest first. `visitor` may erase the record that it receives.
  template <typename Visitor>
  void visit_records(Visitor visitor) {
    for (auto position = records_.cbegin(); position != records_.cend();) {
      visitor((position++)->second);
    }
  }

  const Record& store_record(Record record);
  template <typename Modifier>
  void modify_record(const Record& record, Modifier modifier) {
    Record modified = record;
    modifier(modified);
    store_record(std::move(modified));
  }
  void erase_record(JobNumber number);
  // Reads the control record `name` from the keyspace again, if it belongs to this table.
  void reload_record(std::string_view name);

 private:
  const Record& cache_record(Record record);
  void remove_from_index(JobNumber number);

  Keyspace& keyspace_;
  std::string_view prefix_;
  std::map<JobNumber, Record> records_;
  std::map<decltype(Record::id), JobNumber, std::less<>> numbers_by_id_;
};

}  // namespace slotkv

#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/keyspace.h"

namespace slotkv {

// Uses the one member that matches `type`. Set members are fields with empty values.
struct ModelValue {
  ValueType type = ValueType::kString;
  UnixTime deadline = kNoDeadline;
  std::string bytes;
  std::map<std::string, std::string> fields;
  std::map<std::string, UnixTime> field_deadlines;  // Of the fields that have one.
  std::map<std::string, double> scores;
  std::vector<std::string> items;
};

struct ModelKey {
  StagingId staging_id;
  std::string name;

  friend auto operator<=>(const ModelKey&, const ModelKey&) = default;
};

// The expected contents of a Keyspace at `now`. Copies share their values.
struct KeyspaceModel {
  UnixTime now;
  std::map<ModelKey, std::shared_ptr<const ModelValue>> values;  // No expired served keys.
  std::map<Slot, SlotStatus> statuses;
  RecordMap records;

  void erase_expired_keys();
};

// Adds a test failure for each read of `keyspace` that disagrees with `model`.
void expect_equal_contents(Keyspace& keyspace, const KeyspaceModel& model, Random& random);

}  // namespace slotkv

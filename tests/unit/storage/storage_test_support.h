#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "storage/key_writer.h"

namespace slotkv {

inline constexpr SlotStatus kStableStatus{SlotState::kStable, SlotEpoch{1}, ShardId{7}};
inline constexpr SlotStatus kMigratingStatus{SlotState::kMigrating, SlotEpoch{1}, ShardId{7}};
inline constexpr SlotStatus kDepartedStatus{SlotState::kAbsent, SlotEpoch{2}, ShardId{8}};
inline constexpr StagingId kTestStagingId{42};
inline constexpr UnixTime kStartTime = make_unix_time(1'800'000'000'000);

inline testing::AssertionResult is_ok(const Status& status) {
  return status ? testing::AssertionSuccess()
                : testing::AssertionFailure() << status.get_error().message;
}

// Seals and confirms the open batch, which must be the only one, and returns its effects.
inline std::string commit_batch(Keyspace& keyspace) {
  std::string effects(keyspace.get_open_effects());
  keyspace.seal_batch();
  keyspace.confirm_oldest_batch();
  return effects;
}

inline void own_all_slots(Keyspace& keyspace) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    keyspace.set_slot_status(make_slot(index), kStableStatus);
  }
  commit_batch(keyspace);
}

inline std::vector<std::string> list_sorted_keys(KeyReader reader, size_t count_per_call = SIZE_MAX,
                                                 const KeyFilter& filter = {}) {
  std::vector<const Entry*> entries;
  uint64_t cursor = 0;
  do {
    cursor = reader.scan_keys(cursor, count_per_call, filter, entries);
  } while (cursor != 0);
  std::vector<std::string> keys;
  keys.reserve(entries.size());
  for (const Entry* entry : entries) {
    keys.emplace_back(entry->get_key());
  }
  std::ranges::sort(keys);
  return keys;
}

// A keyspace that owns every slot, and a writer at kStartTime.
class KeyspaceFixture : public testing::Test {
 protected:
  KeyspaceFixture() { own_all_slots(keyspace); }

  SlotKey make_key(std::string_view name) const { return keyspace.get_hasher().make_key(name); }
  KeyReader make_reader(Milliseconds elapsed = 0ms) const {
    return {keyspace, kStartTime + elapsed};
  }

  // Writes the keys `prefix`0, `prefix`1 and so on.
  void write_keys(std::string_view prefix, size_t key_count, UnixTime deadline = kNoDeadline) {
    for (size_t index = 0; index < key_count; ++index) {
      writer.set_string(make_key(format_text("{}{}", prefix, index)), "value", deadline);
    }
  }

  void TearDown() override { EXPECT_TRUE(is_ok(keyspace.verify_invariants())); }

  Keyspace keyspace{/*hash_seed=*/1};
  KeyWriter writer{keyspace, kStartTime};
  KeyWriter staging_writer{keyspace, kStartTime, kTestStagingId};
};

}  // namespace slotkv

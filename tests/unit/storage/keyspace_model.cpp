#include "unit/storage/keyspace_model.h"

#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

void expect_equal_hash(HashView hash, const ModelValue& expected, Random& random) {
  std::map<std::string, std::string> fields;
  uint64_t cursor = 0;
  do {
    cursor = hash.scan_fields(cursor, 1 + random.draw_below(200), [&](HashField field) {
      EXPECT_TRUE(fields.emplace(field.name, field.value).second);
      EXPECT_EQ(hash.find_field(field.name), field.value);
      const auto deadline = expected.field_deadlines.find(std::string(field.name));
      EXPECT_EQ(field.deadline,
                deadline == expected.field_deadlines.end() ? kNoDeadline : deadline->second);
    });
  } while (cursor != 0);
  EXPECT_EQ(fields, expected.fields);
  fields.clear();
  hash.visit_fields(
      [&](HashField field) { EXPECT_TRUE(fields.emplace(field.name, field.value).second); });
  EXPECT_EQ(fields, expected.fields);
  EXPECT_EQ(hash.count_fields(), expected.fields.size());
  EXPECT_EQ(hash.find_field("absent"), std::nullopt);
  EXPECT_TRUE(fields.contains(std::string(hash.sample_field(random).name)));
}

void expect_equal_set(SetView set, const ModelValue& expected, Random& random) {
  std::map<std::string, std::string> members;
  set.visit_members([&](std::string_view name) { EXPECT_TRUE(members.emplace(name, "").second); });
  EXPECT_EQ(members, expected.fields);
  EXPECT_EQ(set.count_members(), expected.fields.size());
  EXPECT_TRUE(set.has_member(set.sample_member(random)));
  EXPECT_FALSE(set.has_member("absent"));
}

// Checks the whole of `expected` in ascending order and a random range in descending order.
template <typename Item, typename Function>
void expect_equal_ranges(const std::vector<Item>& expected, Random& random,
                         const Function& read_range) {
  EXPECT_EQ(read_range(0, expected.size(), VisitOrder::kAscending), expected);
  const size_t first_index = random.draw_below(expected.size());
  const auto range = std::span(expected).subspan(
      first_index, random.draw_below(expected.size() - first_index + 1));
  EXPECT_EQ(read_range(first_index, range.size(), VisitOrder::kDescending),
            std::vector<Item>(range.rbegin(), range.rend()));
}

void expect_equal_sorted_set(SortedSetView set, const ModelValue& expected, Random& random) {
  using Members = std::vector<std::pair<double, std::string>>;
  Members members;
  for (const auto& [name, score] : expected.scores) {
    members.emplace_back(score, name);
  }
  std::ranges::sort(members);
  ASSERT_EQ(set.count_members(), members.size());
  expect_equal_ranges(members, random, [&](size_t first_rank, size_t count, VisitOrder order) {
    Members range;
    set.visit_members(first_rank, count, order,
                      [&](ScoredMember member) { range.emplace_back(member.score, member.name); });
    return range;
  });
  const size_t rank = random.draw_below(members.size());
  const double score = members[rank].first;
  EXPECT_EQ(set.find_rank(members[rank].second), rank);
  EXPECT_EQ(set.find_score(members[rank].second), score);
  EXPECT_EQ(set.get_member(rank).name, members[rank].second);
  EXPECT_EQ(
      set.find_partition_rank([&](ScoredMember member) { return member.score <= score; }),
      std::ranges::count_if(members, [&](const auto& member) { return member.first <= score; }));
  EXPECT_EQ(set.find_rank("absent"), std::nullopt);
}

void expect_equal_list(ListView list, const ModelValue& expected, Random& random) {
  ASSERT_EQ(list.count_items(), expected.items.size());
  expect_equal_ranges(expected.items, random,
                      [&](size_t first_index, size_t count, VisitOrder order) {
                        std::vector<std::string> range;
                        list.visit_items(first_index, count, order, [&](std::string_view item) {
                          range.emplace_back(item);
                          return true;
                        });
                        return range;
                      });
  const size_t index = random.draw_below(expected.items.size());
  EXPECT_EQ(list.get_item(index), expected.items[index]);
}

void expect_equal_value(KeyReader& reader, const Entry* entry, const ModelValue& expected,
                        Random& random) {
  ASSERT_NE(entry, nullptr);
  ASSERT_EQ(entry->get_type(), expected.type);
  EXPECT_EQ(entry->get_key_deadline(), expected.deadline);
  switch (expected.type) {
    case ValueType::kString:
      EXPECT_EQ(entry->get_string(), expected.bytes);
      return;
    case ValueType::kHash:
      return expect_equal_hash(reader.view_hash(*entry), expected, random);
    case ValueType::kSet:
      return expect_equal_set(entry->get_set(), expected, random);
    case ValueType::kSortedSet:
      return expect_equal_sorted_set(entry->get_sorted_set(), expected, random);
    case ValueType::kList:
    case ValueType::kStream:
      return expect_equal_list(entry->get_list(), expected, random);
  }
}

}  // namespace

void KeyspaceModel::erase_expired_keys() {
  for (auto& [key, value] : values) {
    const auto is_expired = [this](const auto& field) { return field.second <= now; };
    if (!key.staging_id && std::ranges::any_of(value->field_deadlines, is_expired)) {
      const auto live_value = std::make_shared<ModelValue>(*value);
      std::erase_if(live_value->field_deadlines, [&](const auto& field) {
        return is_expired(field) && live_value->fields.erase(field.first) == 1;
      });
      live_value->deadline = live_value->fields.empty() ? now : value->deadline;
      value = live_value;
    }
  }
  std::erase_if(values, [this](const auto& item) {
    return !item.first.staging_id && item.second->deadline <= now;
  });
}

void expect_equal_contents(Keyspace& keyspace, const KeyspaceModel& model, Random& random) {
  ASSERT_TRUE(is_ok(keyspace.verify_invariants()));
  std::vector<std::string> served_keys;
  std::map<Slot, size_t> slot_key_counts;
  std::map<StagingId, size_t> staged_key_counts;
  for (const auto& [key, value] : model.values) {
    SCOPED_TRACE(key.name);
    KeyWriter reader(keyspace, model.now, key.staging_id);
    expect_equal_value(reader, reader.find_key(keyspace.get_hasher().make_key(key.name)), *value,
                       random);
    if (key.staging_id) {
      ++staged_key_counts[key.staging_id];
    } else {
      served_keys.push_back(key.name);
      ++slot_key_counts[compute_slot(key.name)];
    }
  }
  KeyReader reader(keyspace, model.now);
  EXPECT_EQ(list_sorted_keys(reader, 1 + random.draw_below(100)), served_keys);
  const Entry* sample = reader.sample_key({}, random);
  EXPECT_TRUE(sample == nullptr ? served_keys.empty()
                                : std::ranges::binary_search(served_keys, sample->get_key()));
  for (const auto& [slot, status] : model.statuses) {
    EXPECT_EQ(keyspace.get_slot_status(slot), status);
    EXPECT_EQ(reader.count_keys_in_slot(slot), slot_key_counts[slot]);
  }
  EXPECT_EQ(reader.count_keys(), served_keys.size());
  uint64_t staged_bytes = 0;
  uint64_t retained_bytes = 0;
  for (const auto& [staging_id, key_count] : staged_key_counts) {
    EXPECT_EQ(keyspace.get_staging_counters(staging_id).key_count, key_count);
    (is_retained(staging_id) ? retained_bytes : staged_bytes) +=
        keyspace.get_staging_counters(staging_id).memory_bytes;
  }
  EXPECT_EQ(keyspace.get_memory_usage().staged_bytes, staged_bytes);
  EXPECT_EQ(keyspace.get_memory_usage().retained_bytes, retained_bytes);
  EXPECT_EQ(keyspace.get_records(), model.records);
}

}  // namespace slotkv

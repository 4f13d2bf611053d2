#include "unit/storage/random_workload.h"

#include <gtest/gtest.h>

#include "storage/effects/effect_kinds.h"
#include "util/glob.h"

namespace slotkv {

RandomWorkload::RandomWorkload(const WorkloadShape& shape, Keyspace& keyspace, KeyspaceModel& model,
                               Random& random)
    : shape_(shape), keyspace_(keyspace), model_(model), random_(random) {
  for (size_t tag = 0; tag < kSlotTagCount; ++tag) {
    set_slot_state(get_slot(tag), SlotState::kStable);
  }
}

// The sizes cross the limits of packed elements and of inline strings.
std::string RandomWorkload::draw_bytes() {
  const uint64_t size_class = random_.draw_below(100);
  const size_t max_size = size_class == 0 ? 20000 : (size_class < 4 ? 400 : 20);
  const std::string pattern = std::to_string(random_());
  std::string bytes(random_.draw_below(max_size), '\0');
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = pattern[index % pattern.size()];
  }
  return bytes;
}

UnixTime RandomWorkload::draw_deadline() {
  switch (random_.draw_below(32)) {
    case 0:
      return make_unix_time(-5);
    case 1:
      return kNoDeadline - 1ms;
    default:
      return random_.draw_boolean(0.4) ? kNoDeadline
                                       : model_.now + Milliseconds(random_.draw_below(300));
  }
}

std::string RandomWorkload::draw_element_name() {
  const uint64_t index = random_.draw_below(shape_.elements_per_key);
  return index == 0 ? "" : std::to_string(index) + std::string(index == 3 ? 300 : 0, '.');
}

std::optional<ModelKey> RandomWorkload::draw_writable_key(StagingId staging_id) {
  const size_t tag = random_.draw_below(kSlotTagCount);
  if (!staging_id && model_.statuses[get_slot(tag)].state != SlotState::kStable) {
    if (random_.draw_boolean(0.1)) {
      set_slot_state(get_slot(tag), SlotState::kStable);
    }
    return std::nullopt;
  }
  return ModelKey{staging_id,
                  format_text("{{{}}}{}", tag, random_.draw_below(shape_.keys_per_slot))};
}

void RandomWorkload::run_operation() {
  if (random_.draw_boolean(shape_.structural_probability)) {
    run_structural_operation();
  } else if (random_.draw_boolean(0.01)) {
    keyspace_.reclaim_expired_keys(model_.now, 1 + random_.draw_below(10));
  } else if (random_.draw_boolean(0.02)) {
    EXPECT_EQ(KeyReader(keyspace_, model_.now).count_keys(),
              std::distance(model_.values.begin(), model_.values.lower_bound({StagingId{1}, ""})));
  } else if (random_.draw_boolean(0.02)) {
    check_pattern_queries();
  } else if (const auto key =
                 draw_writable_key(random_.draw_boolean(0.3) ? draw_staging_id() : StagingId{})) {
    run_key_operation(*key);
    const auto item = model_.values.find(*key);
    if (item != model_.values.end() && !key->staging_id && item->second->deadline <= model_.now) {
      model_.values.erase(item);
    }
  }
}

// The patterns repeat, so their indexes must follow every kind of change and its rollback.
void RandomWorkload::check_pattern_queries() {
  constexpr auto kPatterns =
      std::to_array<std::string_view>({"*", "{1}*", "*1", "\\{[02]}?", "{0}2"});
  const std::string_view pattern = kPatterns[random_.draw_below(kPatterns.size())];
  std::vector<std::string_view> expected_keys;
  for (const auto& [key, value] : model_.values) {
    if (!key.staging_id && matches_glob(pattern, key.name)) {
      expected_keys.push_back(key.name);
    }
  }
  KeyReader reader(keyspace_, model_.now);
  const Entry* sample = reader.sample_key({.pattern = pattern}, random_);
  EXPECT_TRUE(sample == nullptr ? expected_keys.empty()
                                : std::ranges::binary_search(expected_keys, sample->get_key()))
      << pattern;
  std::vector<std::string_view> keys;
  for (const Entry* entry : reader.list_keys(pattern)) {
    keys.push_back(entry->get_key());
  }
  std::ranges::sort(keys);
  EXPECT_EQ(keys, expected_keys) << pattern;
}

void RandomWorkload::run_key_operation(const ModelKey& key) {
  KeyWriter writer(keyspace_, model_.now, key.staging_id);
  const SlotKey slot_key = keyspace_.get_hasher().make_key(key.name);
  const uint64_t choice = random_.draw_below(20);
  if (choice == 0) {
    EXPECT_EQ(writer.delete_key(slot_key), model_.values.erase(key) == 1);
  } else if (choice == 1 || (choice < 6 && !model_.values.contains(key))) {
    const ModelValue value{.deadline = draw_deadline(), .bytes = draw_bytes()};
    writer.set_string(slot_key, value.bytes, value.deadline);
    model_.values[key] = std::make_shared<ModelValue>(value);
  } else if (!model_.values.contains(key)) {
    modify_value(
        writer, key,
        {.type = shape_.has_field_deadlines ? ValueType::kHash
                                            : static_cast<ValueType>(1 + random_.draw_below(5))});
  } else if (choice == 2) {
    move_or_copy_key(writer, key);
  } else if (choice < 6) {
    const auto value = std::make_shared<ModelValue>(*model_.values[key]);
    value->deadline = draw_deadline();
    writer.set_deadline(slot_key, value->deadline);
    model_.values[key] = value;
  } else {
    modify_value(writer, key, *model_.values[key]);
  }
}

void RandomWorkload::move_or_copy_key(KeyWriter& writer, const ModelKey& source) {
  const std::optional<ModelKey> destination = draw_writable_key(source.staging_id);
  if (!destination || destination == source) {
    return;
  }
  const KeyHasher& hasher = keyspace_.get_hasher();
  model_.values[*destination] = model_.values[source];
  if (random_.draw_boolean(0.5)) {
    writer.copy_key(hasher.make_key(source.name), hasher.make_key(destination->name));
  } else {
    writer.rename_key(hasher.make_key(source.name), hasher.make_key(destination->name));
    model_.values.erase(source);
  }
}

void RandomWorkload::modify_value(KeyWriter& writer, const ModelKey& key, ModelValue value) {
  const Operand operand{writer, keyspace_.get_hasher().make_key(key.name), value};
  const double insertion_probability = random_.draw_fraction() * 1.3;
  size_t step_count =
      random_.draw_boolean(0.1) ? 1 + random_.draw_below(shape_.elements_per_key) : 1;
  if (value.type == ValueType::kString) {
    modify_string(operand);
    step_count = 0;
  }
  for (; step_count > 0; --step_count) {
    if (is_item_sequence(value.type)) {
      modify_list(operand, random_.draw_boolean(insertion_probability));
    } else if (shape_.has_field_deadlines && random_.draw_boolean(insertion_probability)) {
      modify_field_deadline(operand);
    } else {
      modify_named_element(operand, random_.draw_boolean(insertion_probability));
    }
    if (value.fields.empty() && value.scores.empty() && value.items.empty()) {
      model_.values.erase(key);
      return;
    }
  }
  model_.values[key] = std::make_shared<ModelValue>(std::move(value));
}

void RandomWorkload::modify_string(const Operand& operand) {
  std::string& expected = operand.value.bytes;
  if (random_.draw_boolean(0.3)) {
    const size_t offset = random_.draw_below(expected.size() + 1);
    const size_t count = random_.draw_below(expected.size() - offset + 1) >> random_.draw_below(8);
    const std::string bytes = draw_bytes() + "x";
    operand.writer.splice_string(operand.key, offset, count, bytes);
    expected.replace(offset, count, bytes);
    return;
  }
  const size_t offset = random_.draw_below(expected.size() + 600);
  const bool is_aliased = expected.size() < 20000 && random_.draw_boolean(0.2);
  const std::string bytes = is_aliased ? expected : draw_bytes();
  operand.writer.write_string_range(
      operand.key, offset, is_aliased ? operand.writer.find_key(operand.key)->get_string() : bytes);
  expected.resize(std::max(expected.size(), offset + bytes.size()));
  expected.replace(offset, bytes.size(), bytes);
}

void RandomWorkload::modify_named_element(const Operand& operand, bool is_insertion) {
  const auto& [writer, key, value] = operand;
  const std::string name = draw_element_name();
  const bool was_present = value.fields.erase(name) + value.scores.erase(name) == 1;
  value.field_deadlines.erase(name);
  bool result = false;
  if (value.type == ValueType::kHash) {
    result = is_insertion ? writer.set_hash_field(key, name, value.fields[name] = draw_bytes())
                          : writer.delete_hash_field(key, name);
  } else if (value.type == ValueType::kSet) {
    result = is_insertion ? writer.add_set_member(key, value.fields.try_emplace(name).first->first)
                          : writer.delete_set_member(key, name);
  } else {
    const double score = static_cast<double>(random_.draw_below(100)) / 4 - 10;
    result = is_insertion ? writer.set_sorted_set_score(key, name, value.scores[name] = score)
                          : writer.delete_sorted_set_member(key, name);
  }
  EXPECT_EQ(result, is_insertion != was_present);
}

void RandomWorkload::modify_field_deadline(const Operand& operand) {
  const auto& [writer, key, value] = operand;
  const std::string name = draw_element_name();
  const UnixTime deadline = std::max(draw_deadline(), model_.now + 1ms);
  const bool is_new = !value.fields.contains(name);
  if (is_new || random_.draw_boolean(0.3)) {
    EXPECT_EQ(writer.set_hash_field(key, name, value.fields[name] = draw_bytes(), deadline),
              is_new);
  } else {
    writer.set_field_deadline(key, name, deadline);
  }
  value.field_deadlines[name] = deadline;
}

void RandomWorkload::modify_list(const Operand& operand, bool is_insertion) {
  std::vector<std::string>& items = operand.value.items;
  const size_t index = random_.draw_below(items.size() + 1);
  const auto iterator = items.begin() + static_cast<ptrdiff_t>(index);
  const ValueType type = operand.value.type;
  if (is_insertion || index == items.size()) {
    operand.writer.insert_list_item(operand.key, index, *items.insert(iterator, draw_bytes()),
                                    type);
  } else if (type == ValueType::kStream && random_.draw_boolean(0.4)) {
    const std::string suffix =
        draw_bytes().substr(0, std::min(iterator->size(), kMaxItemSuffixBytes));
    operand.writer.overwrite_item_suffix(operand.key, index, suffix, type);
    iterator->replace(iterator->size() - suffix.size(), suffix.size(), suffix);
  } else if (type == ValueType::kList && random_.draw_boolean(0.3)) {
    operand.writer.set_list_item(operand.key, index, *iterator = draw_bytes());
  } else {
    const size_t count =
        random_.draw_boolean(std::min(0.5, 2.0 / static_cast<double>(items.size())))
            ? 1 + random_.draw_below(items.size() - index)
            : 1;
    operand.writer.erase_list_items(operand.key, index, count, type);
    items.erase(iterator, iterator + static_cast<ptrdiff_t>(count));
  }
}

void RandomWorkload::run_structural_operation() {
  const Slot slot = get_slot(random_.draw_below(kSlotTagCount));
  const std::string record_name(random_.draw_below(4), 'r');
  const uint64_t choice = random_.draw_below(16);
  if (choice == 15) {
    retain_slot(slot);
  } else if (choice < 3) {
    set_slot_state(slot, static_cast<SlotState>(random_.draw_below(4)));
  } else if (choice < 10 && model_.statuses[slot].state == SlotState::kStable) {
    publish_slot(slot);
  } else if (choice == 10) {
    const StagingId staging_id = draw_unserved_id();
    keyspace_.drop_staging(staging_id);
    std::erase_if(model_.values,
                  [&](const auto& item) { return item.first.staging_id == staging_id; });
  } else if (choice == 11 && keyspace_.count_slots(SlotState::kMigrating) == 0) {
    KeyWriter(keyspace_, model_.now).delete_all_keys();
    std::erase_if(model_.values, [](const auto& item) { return !item.first.staging_id; });
  } else if (choice == 12) {
    keyspace_.delete_record(record_name);
    model_.records.erase(record_name);
  } else {
    keyspace_.set_record(record_name, model_.records[record_name] = draw_bytes());
  }
}

void RandomWorkload::set_slot_state(Slot slot, SlotState state) {
  keyspace_.set_slot_status(slot, model_.statuses[slot] = {state, {random_()}, {random_()}});
  if (state == SlotState::kAbsent || state == SlotState::kReserved) {
    std::erase_if(model_.values, [&](const auto& item) {
      return !item.first.staging_id && compute_slot(item.first.name) == slot;
    });
  }
}

void RandomWorkload::retain_slot(Slot slot) {
  if (keyspace_.get_slot_counters(slot, kRetainedId).key_count > 0) {
    return;
  }
  const StagingId source_id = random_.draw_boolean(0.3) ? draw_staging_id() : StagingId{};
  if (!source_id) {
    // The model has already erased the expired keys and fields, which a retained table would keep.
    set_slot_state(slot, SlotState::kStable);
    while (keyspace_.reclaim_expired_keys(model_.now, 100)) {
    }
  }
  keyspace_.retain_slot(slot, source_id, kRetainedId);
  for (const auto& [key, value] : std::exchange(model_.values, {})) {
    const bool is_moved = key.staging_id == source_id && compute_slot(key.name) == slot;
    model_.values[{is_moved ? kRetainedId : key.staging_id, key.name}] = value;
  }
  if (!source_id) {
    set_slot_state(slot, SlotState::kAbsent);
  }
}

void RandomWorkload::publish_slot(Slot slot) {
  const StagingId staging_id = draw_unserved_id();
  const auto policy = static_cast<MergePolicy>(random_.draw_below(2));
  keyspace_.publish_staged_slot(staging_id, slot, policy, model_.now);
  for (const auto old_values = model_.values; const auto& [key, value] : old_values) {
    if (key.staging_id == staging_id && compute_slot(key.name) == slot) {
      model_.values.erase(key);
      if (policy == MergePolicy::kReplaceLiveKeys || !model_.values.contains({{}, key.name})) {
        model_.values[{{}, key.name}] = value;
      }
    }
  }
  model_.erase_expired_keys();
}

}  // namespace slotkv

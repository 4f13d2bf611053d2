#pragma once

#include "storage/key_writer.h"
#include "unit/storage/keyspace_model.h"

namespace slotkv {

struct WorkloadShape {
  size_t keys_per_slot = 0;
  size_t elements_per_key = 0;
  double structural_probability = 0;
  bool has_field_deadlines = false;  // Then every collection is a hash.
};

// Applies the same random primitives to a keyspace and its model, and compares their results.
class RandomWorkload {
 public:
  static constexpr size_t kSlotTagCount = 3;

  // Makes its slots stable, in the open batch.
  RandomWorkload(const WorkloadShape& shape, Keyspace& keyspace, KeyspaceModel& model,
                 Random& random);

  static Slot get_slot(size_t tag) { return compute_slot(std::to_string(tag)); }
  void run_operation();
  StagingId draw_staging_id() { return {1 + random_.draw_below(2)}; }

 private:
  static constexpr StagingId kRetainedId{kRetainedStagingBit | 1};

  StagingId draw_unserved_id() {
    return random_.draw_boolean(0.3) ? kRetainedId : draw_staging_id();
  }
  void retain_slot(Slot slot);

  // One key, and a copy of its model value that the operation updates.
  struct Operand {
    KeyWriter& writer;
    SlotKey key;
    ModelValue& value;
  };

  std::string draw_bytes();
  UnixTime draw_deadline();
  std::string draw_element_name();
  std::optional<ModelKey> draw_writable_key(StagingId staging_id);

  void check_pattern_queries();
  void run_key_operation(const ModelKey& key);
  void move_or_copy_key(KeyWriter& writer, const ModelKey& source);
  void modify_value(KeyWriter& writer, const ModelKey& key, ModelValue value);
  void modify_string(const Operand& operand);
  void modify_named_element(const Operand& operand, bool is_insertion);
  void modify_field_deadline(const Operand& operand);
  void modify_list(const Operand& operand, bool is_insertion);

  void run_structural_operation();
  void set_slot_state(Slot slot, SlotState state);
  void publish_slot(Slot slot);

  WorkloadShape shape_;
  Keyspace& keyspace_;
  KeyspaceModel& model_;
  Random& random_;
};

}  // namespace slotkv

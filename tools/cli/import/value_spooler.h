#pragma once

#include "cli/import/import_context.h"
#include "rdb/rdb_reader.h"

namespace slotkv::cli {

// Whether the spool may already have commands for a key, which a new value must then delete.
enum class DuplicateKeys : uint8_t { kImpossible, kPossible };

// Fails if a source has `key` in a `slot` that it does not own.
Status check_source_ownership(const SlotSet& source_slots, std::string_view key, Slot slot);

// Converts decoded values into the commands that recreate them, and spools those of the imported
// slots. A large collection becomes several commands.
class ValueSpooler final : public RdbHandler {
 public:
  // Each receives names of selected keys.
  struct KeyHandlers {
    std::function<void(std::string_view)> handle_skipped_key;  // Its value is unsupported.
    std::function<void(std::string_view)> handle_field_deadline;
  };

  ValueSpooler(ImportContext& context, const SlotSet& source_slots, DuplicateKeys duplicate_keys,
               KeyHandlers handlers = {})
      : context_(context),
        source_slots_(source_slots),
        duplicate_keys_(duplicate_keys),
        handlers_(std::move(handlers)) {}

  Status begin_value(const RdbKey& key, ValueType type) override;
  Status add_element(const RdbElement& element) override;
  Status end_value() override;
  Status handle_function_library(std::string_view source) override;
  Status handle_unsupported(const RdbKey* key, std::string_view description) override;
  // Fails if any of `slots` is imported.
  Status handle_slot_import(std::string_view job_name, const SlotSet& slots) override;

 private:
  bool is_selected(const RdbKey& key) const {
    return context_.options.keys.contains_key(key.database_index, key.name);
  }
  void add_argument(std::string_view argument);
  Status flush_elements();

  ImportContext& context_;
  const SlotSet& source_slots_;
  DuplicateKeys duplicate_keys_;
  KeyHandlers handlers_;

  // The current value.
  RdbKey key_;
  Slot slot_;
  ValueType type_ = ValueType::kString;
  bool is_spooling_ = false;
  ByteBuffer arguments_;
  size_t argument_count_ = 0;
  uint64_t element_seed_ = 0;
  uint64_t command_digest_ = 0;  // The sum of the digests of the elements in `arguments_`.
};

}  // namespace slotkv::cli

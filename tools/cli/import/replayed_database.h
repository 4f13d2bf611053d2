#pragma once

#include <map>

#include "cli/import/uncertain_fields.h"

namespace slotkv::cli {

// The keys of a logged write command.
struct CommandKeys {
  std::vector<std::string_view> inputs;   // The result depends on their values.
  std::vector<std::string_view> outputs;  // It may change them.
};

// `name` is arguments[0] in lower case. Fails for a command whose keys are unknown.
Result<CommandKeys> find_command_keys(std::string_view name, Arguments arguments);

// One database during the replay of an append-only file. A key is unsupported from a command that
// cannot be replayed until it is deleted or overwritten, and so is every key computed from it.
class ReplayedDatabase {
 public:
  LocalDatabase& get_values() { return values_; }
  // `description` is a noun phrase, as in RdbHandler::handle_unsupported.
  void mark_unsupported(std::string_view key, std::string_view description);

  // Fails only if the keys of the command are unknown.
  Status replay_command(std::string_view name, Arguments arguments);
  // `destination` must be another database.
  Status copy_key(std::string_view key, ReplayedDatabase& destination, std::string_view new_key);
  void delete_key(std::string_view key);
  void clear_slots(const SlotSet& slots);

  // Ends the replay.
  Status export_keys(uint64_t database_index, RdbHandler& handler);

 private:
  Status execute_command(std::string_view name, Arguments arguments, const CommandKeys& keys);
  Status check_uncertain_fields(std::string_view name, Arguments arguments,
                                const CommandKeys& keys);
  UncertainFields get_uncertain_fields(std::string_view key) const;
  // `key` has just received its value.
  void set_uncertain_fields(std::string_view key, UncertainFields fields, bool is_copy);
  Status store_cardinality(std::string_view key);

  LocalDatabase values_;
  std::map<std::string, std::string, std::less<>> unsupported_keys_;  // With their descriptions.
  std::map<std::string, UncertainFields, std::less<>> uncertain_fields_;
  // The key of the previous command, if that satisfied UncertainFields::may_hide_key_deadline.
  std::optional<std::string> last_deletion_key_;
};

}  // namespace slotkv::cli

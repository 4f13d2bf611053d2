#pragma once

#include <memory>

#include "cli/import/replayed_database.h"

namespace slotkv::cli {

// The state that a Redis or Valkey server reaches by loading the commands of an append-only file.
// It holds the keys that those commands name. Of the other keys of the base snapshot, it tracks
// only which are flushed or have changed their database.
class ReplayedServer {
 public:
  // Visits the keys whose values must be loaded before replay_command receives `arguments`.
  static Status visit_named_keys(Arguments arguments,
                                 const std::function<void(std::string_view)>& visit_key);

  // Each database of the base snapshot must be opened before the first command.
  Result<ReplayedDatabase*> open_database(uint64_t index);
  void begin_slot_import(std::string_view job_name, const SlotSet& slots) {
    slot_imports_[std::string(job_name)] = slots;
  }
  void add_library(std::string_view source);
  void begin_file() { selected_index_ = 0; }
  Status replay_command(Arguments arguments);

  // Returns the database that has `key` of the base snapshot, unless the key was flushed.
  std::optional<uint64_t> find_final_database(const RdbKey& key) const;
  bool has_replayed_commands() const { return has_replayed_commands_; }
  // Redis logs neither the slots nor the end of a slot import, but starts it with FUNCTION RESTORE.
  bool may_have_unmarked_import() const { return has_restored_functions_; }
  // Reports the unfinished slot imports, and then the data.
  Status export_state(RdbHandler& handler);

 private:
  struct Database {
    uint64_t base_index = 0;  // Its index in the base snapshot.
    SlotSet flushed_slots;
    std::unique_ptr<ReplayedDatabase> keys;
  };

  Result<uint64_t> parse_database_index(Arguments arguments, size_t index);
  Status replay_keyless_command(const std::string& name, Arguments arguments);
  Status replay_cluster_command(Arguments arguments);
  Status replay_function_command(Arguments arguments);
  Status replay_keyed_command(const std::string& name, Arguments arguments);
  void flush_slots(const SlotSet& slots, std::optional<uint64_t> only_index = std::nullopt);

  std::map<uint64_t, Database> databases_;
  uint64_t selected_index_ = 0;
  std::map<std::string, SlotSet> slot_imports_;  // By job name.
  bool has_replayed_commands_ = false;
  std::map<std::string, std::string> libraries_;  // By name, which is empty for invalid ones.
  bool has_restored_functions_ = false;
};

}  // namespace slotkv::cli

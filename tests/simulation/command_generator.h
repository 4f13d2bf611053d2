#pragma once

#include "simulation/command_templates.h"
#include "simulation/history.h"
#include "simulation/reference_keyspace.h"

namespace slotkv::simulation {

// Draws rows of the command table, and arguments on the keys of one group from their templates.
class CommandGenerator {
 public:
  // Omits the commands that a shard of `format_version` refuses.
  CommandGenerator(World& world, const KeyGroup& group,
                   FormatVersion format_version = kLatestFormatVersion);

  // Returns every key that the commands can create.
  static std::vector<std::string> list_keys(const KeyGroup& group);

  Command draw_read();
  Command draw_write();
  std::string draw_key();

 private:
  size_t draw_kind_index();
  Command draw_command(std::string_view name);
  Command expand_template(std::string_view name, std::string_view arguments);
  void expand_term(std::string_view term, Command& command);
  std::string expand_placeholder(std::string_view name);
  std::string draw_key_of_kind(std::string_view kind);
  std::string draw_value();
  std::string draw_payload();

  World& world_;
  Random& random_ = world_.get_random();
  KeyGroup group_;
  bool has_streams_;
  std::vector<std::string_view> read_names_;
  std::vector<std::string_view> write_names_;
  ReferenceKeyspace payload_keyspace_{group_.slots};

  // Of the command that is being drawn.
  size_t key_kind_index_ = 0;  // What $key stands for.
  bool is_bulk_term_ = false;
};

}  // namespace slotkv::simulation

#include "cli/import/replayed_database.h"

#include "cli/import/source_commands.h"

namespace slotkv::cli {
namespace {

// Returns the key that a command of Redis or Valkey writes, for those that slotkv lacks.
std::optional<std::string_view> find_foreign_output(std::string_view name, Arguments arguments) {
  if (is_one_of(name, {"sort", "georadius", "georadiusbymember"})) {
    const size_t option_index = name == "sort" ? 2 : 5;
    const auto key = find_option_value(arguments, option_index, "store");
    return key ? key : find_option_value(arguments, option_index, "storedist");
  }
  if (arguments.size() > 2 && is_one_of(name, {"bitop", "xgroup", "pfdebug"})) {
    return arguments[2];
  }
  // clang-format off
  if (arguments.size() > 1 && is_one_of(name, {
          "setbit", "bitfield", "pfadd", "pfcount", "pfmerge", "geoadd", "geosearchstore", "move",
          "hsetex", "hgetex", "hpersist", "hexpire", "hexpireat", "hpexpire", "hpexpireat",
          "xadd", "xack", "xackdel", "xautoclaim", "xcfgset", "xclaim", "xdel", "xdelex",
          "xidmprecord", "xnack", "xsetid", "xtrim",
          "arset", "armset", "ardel", "ardelrange", "arinsert", "arring", "arseek"})) {
    return arguments[1];
  }
  // clang-format on
  return std::nullopt;
}

// Whether the result is independent of the earlier values of the output keys.
bool overwrites_outputs(std::string_view name, Arguments arguments) {
  if (name == "set") {
    return arguments.size() == 3 ||
           (arguments.size() == 5 && equals_ignoring_case(arguments[3], "pxat"));
  }
  return name.ends_with("store") ||
         is_one_of(name, {"del", "unlink", "mset", "copy", "restore-asking"});
}

bool has_unequal_scores(const Entry* entry) {
  if (entry == nullptr || entry->get_type() != ValueType::kSortedSet) {
    return false;
  }
  const SortedSetView set = entry->get_sorted_set();
  return set.get_member(0).score != set.get_member(set.count_members() - 1).score;
}

}  // namespace

Result<CommandKeys> find_command_keys(std::string_view name, Arguments arguments) {
  std::vector<SlotKey> keys;
  const CommandSpec* command = resolve_command(arguments, KeyHasher(0), keys);
  if (command == nullptr || keys.empty() || !command->is_write()) {
    if (const auto key = find_foreign_output(name, arguments)) {
      return CommandKeys{{*key}, {*key}};
    }
    return make_error(
        "the source ran {}, which slotkv cannot replay. Run BGREWRITEAOF on the source, or import "
        "an RDB file or the running server",
        sanitize_text(to_upper_case(name)));
  }
  const bool is_overwrite = overwrites_outputs(name, arguments);
  CommandKeys result;
  for (size_t index = 0; index < keys.size(); ++index) {
    const bool is_output = name == "copy" ? index == 1 : index == 0 || !name.ends_with("store");
    if (is_output) {
      result.outputs.push_back(keys[index].get_name());
    }
    if (!is_output || !(is_overwrite || (name == "rename" && index == 1))) {
      result.inputs.push_back(keys[index].get_name());
    }
  }
  return result;
}

void ReplayedDatabase::mark_unsupported(std::string_view key, std::string_view description) {
  values_.delete_key(key);
  unsupported_keys_[std::string(key)] = description;
}

Status ReplayedDatabase::replay_command(std::string_view name, Arguments arguments) {
  SLOTKV_ASSIGN_OR_RETURN(const CommandKeys keys, find_command_keys(name, arguments));
  std::string description;
  for (const std::string_view key : keys.inputs) {
    if (const auto position = unsupported_keys_.find(key); position != unsupported_keys_.end()) {
      description = position->second;
    }
  }
  if (const Status status = description.empty() ? execute_command(name, arguments) : Status{};
      !status) {
    description = format_text("the result of a logged {} ({}; BGREWRITEAOF logs values instead)",
                              to_upper_case(name), sanitize_text(status.get_error().message));
  }
  for (const std::string_view key : keys.outputs) {
    if (!description.empty()) {
      mark_unsupported(key, description);
    } else if (!unsupported_keys_.empty()) {
      unsupported_keys_.erase(std::string(key));
    }
  }
  if (!description.empty() && name.starts_with("rename") && arguments[1] != arguments[2]) {
    delete_key(arguments[1]);
  }
  return {};
}

Status ReplayedDatabase::execute_command(std::string_view name, Arguments arguments) {
  if (name == "setbit" && arguments.size() == 4) {
    return execute_setbit(arguments);
  }
  if (name == "hsetex") {
    return execute_hsetex(arguments);
  }
  SLOTKV_RETURN_IF_ERROR(check_reproducible(name, arguments));
  if (const auto key = find_name_range_key(name, arguments);
      key && has_unequal_scores(values_.find_key(*key))) {
    return Error{"a range by name over unequal scores depends on the encoding"};
  }
  return values_.execute_command(arguments);
}

// SETBIT key offset bit
Status ReplayedDatabase::execute_setbit(Arguments arguments) {
  const auto offset = static_cast<uint64_t>(parse_int64(arguments[2]).value_or(-1));
  const Entry* entry = values_.find_key(arguments[1]);
  const std::string_view value =
      entry != nullptr && entry->get_type() == ValueType::kString ? entry->get_string() : "";
  const auto old_byte = static_cast<uint8_t>(offset / 8 < value.size() ? value[offset / 8] : 0);
  const unsigned mask = 0x80U >> (offset % 8);
  const auto new_byte = static_cast<char>(arguments[3] == "1" ? old_byte | mask : old_byte & ~mask);
  const std::string byte_offset = std::to_string(offset / 8);
  return values_.execute_command(
      std::to_array<std::string_view>({"SETRANGE", arguments[1], byte_offset, {&new_byte, 1}}));
}

// Redis 8 logs HINCRBYFLOAT as: HSETEX key KEEPTTL FIELDS 1 field value
Status ReplayedDatabase::execute_hsetex(Arguments arguments) {
  if (arguments.size() < 7 || !equals_ignoring_case(arguments[2], "keepttl") ||
      !equals_ignoring_case(arguments[3], "fields")) {
    return Error{"slotkv lacks per-field TTLs"};
  }
  std::vector<std::string_view> command{"HSET", arguments[1]};
  command.insert(command.end(), arguments.begin() + 5, arguments.end());
  return values_.execute_command(command);
}

Status ReplayedDatabase::copy_key(std::string_view key, ReplayedDatabase& destination,
                                  std::string_view new_key) {
  destination.delete_key(new_key);
  if (const auto position = unsupported_keys_.find(key); position != unsupported_keys_.end()) {
    destination.mark_unsupported(new_key, position->second);
  }
  const Entry* entry = values_.find_key(key);
  return entry != nullptr ? export_entry(*entry, {new_key}, destination.values_) : Status{};
}

void ReplayedDatabase::delete_key(std::string_view key) {
  values_.delete_key(key);
  unsupported_keys_.erase(std::string(key));
}

void ReplayedDatabase::clear_slots(const SlotSet& slots) {
  values_.clear_slots(slots);
  std::erase_if(unsupported_keys_,
                [&](const auto& entry) { return slots.contains(compute_slot(entry.first)); });
}

Status ReplayedDatabase::export_keys(uint64_t database_index, RdbHandler& handler) const {
  for (const auto& [name, description] : unsupported_keys_) {
    const RdbKey key{name, database_index};
    SLOTKV_RETURN_IF_ERROR(handler.handle_unsupported(&key, description));
  }
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    for (const Entry* entry : values_.list_entries(slot)) {
      SLOTKV_RETURN_IF_ERROR(export_entry(*entry, {entry->get_key(), database_index}, handler));
    }
  }
  return {};
}

}  // namespace slotkv::cli

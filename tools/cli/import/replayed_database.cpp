#include "cli/import/replayed_database.h"

#include "cli/import/move_commands.h"
#include "cli/import/source_commands.h"
#include "commands/data/field_list.h"
#include "commands/data/hyperloglog_encoding.h"

namespace slotkv::cli {
namespace {

// Returns the key that a command of Redis or Valkey writes, if slotkv has no such write.
std::optional<std::string_view> find_foreign_output(std::string_view name, Arguments arguments) {
  if (arguments.size() > 2 && is_one_of(name, {"xgroup", "pfdebug"})) {
    return arguments[2];
  }
  // clang-format off
  if (arguments.size() > 1 && is_one_of(name, {
          "pfcount", "move",
          "xackdel", "xcfgset", "xdelex", "xidmprecord", "xnack",
          "arset", "armset", "ardel", "ardelrange", "arinsert", "arring", "arseek",
          "saddex", "spersist", "spexpireat", "phset", "phmset", "phdel", "phpathdel"})) {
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
         is_one_of(name, {"del", "unlink", "mset", "copy", "sort", "bitop", "restore-asking"});
}

bool has_unequal_scores(const Entry* entry) {
  if (entry == nullptr || entry->get_type() != ValueType::kSortedSet) {
    return false;
  }
  const SortedSetView set = entry->get_sorted_set();
  return set.get_member(0).score != set.get_member(set.count_members() - 1).score;
}

// Redis also accepts and logs options after the fields. Returns `arguments` with those before them.
std::vector<std::string_view> move_fields_to_end(std::string_view name, Arguments arguments) {
  std::vector<std::string_view> result(arguments.begin(), arguments.end());
  if (const std::optional<size_t> keyword_index = find_fields_keyword(arguments, 2)) {
    const std::span tail = std::span(result).subspan(*keyword_index);
    const auto field_count = static_cast<size_t>(parse_int64(tail[1]).value_or(0));
    const size_t clause_size = std::min(2 + field_count * (name == "hsetex" ? 2 : 1), tail.size());
    std::ranges::rotate(tail, tail.subspan(clause_size).begin());
  }
  return result;
}

std::string describe_logged_result(std::string_view command, const Error& cause) {
  return format_text(
      "the result of a logged {} ({}; BGREWRITEAOF with aof-use-rdb-preamble yes logs values "
      "instead)",
      command, sanitize_text(cause.message));
}

}  // namespace

Result<CommandKeys> find_command_keys(std::string_view name, Arguments arguments) {
  if (is_move_command(name, arguments)) {
    return CommandKeys{{arguments[1], arguments[2]}, {arguments[1], arguments[2]}};
  }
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
  const bool has_one_output = name.ends_with("store") || is_one_of(name, {"bitop", "pfmerge"});
  CommandKeys result;
  for (size_t index = 0; index < keys.size(); ++index) {
    const bool is_output = is_one_of(name, {"copy", "sort", "georadius", "georadiusbymember"})
                               ? index == 1
                               : index == 0 || !has_one_output;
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
  delete_key(key);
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
  if (const Status status = description.empty() ? execute_command(name, arguments, keys) : Status{};
      !status) {
    description = describe_logged_result(to_upper_case(name), status.get_error());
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

Status ReplayedDatabase::execute_command(std::string_view name, Arguments arguments,
                                         const CommandKeys& keys) {
  if (name == "pfcount" && arguments.size() == 2) {
    return store_cardinality(arguments[1]);
  }
  if (is_one_of(name, {"xcfgset", "xidmprecord"})) {
    return {};  // They change only the IDMP state, which is not imported.
  }
  if (is_move_command(name, arguments)) {
    return replay_move_command(values_, name, arguments);
  }
  std::vector<std::string_view> reordered_arguments;
  if (is_one_of(name, {"hsetex", "hpexpireat"})) {
    arguments = reordered_arguments = move_fields_to_end(name, arguments);
  }
  SLOTKV_RETURN_IF_ERROR(check_reproducible(name, arguments));
  if (const auto key = find_name_range_key(name, arguments);
      key && has_unequal_scores(values_.find_key(*key))) {
    return Error{"a range by name over unequal scores depends on the encoding"};
  }
  SLOTKV_RETURN_IF_ERROR(check_uncertain_fields(name, arguments, keys));
  if (name == "copy") {
    values_.delete_key(arguments[2]);  // A source logs it only if it has succeeded.
  }
  SLOTKV_RETURN_IF_ERROR(values_.execute_command(arguments));
  const bool is_rename = name.starts_with("rename");
  const bool transfers_value = is_rename || name == "copy";
  const bool is_restore = name.starts_with("restore");
  UncertainFields fields = transfers_value ? get_uncertain_fields(arguments[1]) : UncertainFields{};
  if (is_rename || is_restore || overwrites_outputs(name, arguments)) {
    for (const std::string_view key : keys.outputs) {
      uncertain_fields_.erase(std::string(key));
    }
  }
  if (transfers_value || is_restore) {
    set_uncertain_fields(keys.outputs.back(), std::move(fields), /*is_copy=*/!is_rename);
  }
  return {};
}

Status ReplayedDatabase::check_uncertain_fields(std::string_view name, Arguments arguments,
                                                const CommandKeys& keys) {
  const std::optional<std::string> deletion_key = std::exchange(last_deletion_key_, {});
  for (const std::string_view key : keys.inputs) {
    const Entry* entry = values_.find_key(key);
    if ((entry == nullptr || !entry->is_expiring_hash()) && !uncertain_fields_.contains(key) &&
        key != deletion_key) {
      continue;
    }
    const auto position = uncertain_fields_.try_emplace(std::string(key)).first;
    UncertainFields& fields = position->second;
    if (name == "hdel" && fields.may_hide_key_deadline(arguments, entry)) {
      last_deletion_key_ = key;
    } else if (name == "hsetex" && key == deletion_key && !fields.has_certain_field(entry) &&
               depends_on_written_fields(name, arguments)) {
      return Error{kUncertainFieldsMessage};
    }
    SLOTKV_RETURN_IF_ERROR(fields.handle_command(name, arguments, entry));
    // A log does not record the version of the server that has appended a command.
    if (may_be_logged_increment(arguments)) {
      fields.handle_possible_increment(arguments[2], entry);
    }
    if (fields.is_empty()) {
      uncertain_fields_.erase(position);
    }
  }
  return {};
}

UncertainFields ReplayedDatabase::get_uncertain_fields(std::string_view key) const {
  const auto position = uncertain_fields_.find(key);
  return position == uncertain_fields_.end() ? UncertainFields{} : position->second;
}

void ReplayedDatabase::set_uncertain_fields(std::string_view key, UncertainFields fields,
                                            bool is_copy) {
  if (is_copy) {
    fields.handle_copy(values_.find_key(key));
  }
  if (!fields.is_empty()) {
    uncertain_fields_[std::string(key)] = std::move(fields);
  }
}

// A source logs a PFCOUNT that has stored its result in the value. Later commands can read those
// bytes.
Status ReplayedDatabase::store_cardinality(std::string_view key) {
  const Entry* entry = values_.find_key(key);
  const std::string_view value =
      entry != nullptr && entry->get_type() == ValueType::kString ? entry->get_string() : "";
  SLOTKV_RETURN_IF_ERROR(hyperloglog::check_header(value));
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t cardinality, hyperloglog::compute_cardinality(value));
  std::string bytes(sizeof(cardinality), '\0');
  store_fixed(bytes.data(), cardinality);
  const std::string offset = std::to_string(hyperloglog::kCardinalityOffset);
  return values_.execute_command(std::to_array<std::string_view>({"SETRANGE", key, offset, bytes}));
}

Status ReplayedDatabase::copy_key(std::string_view key, ReplayedDatabase& destination,
                                  std::string_view new_key) {
  destination.delete_key(new_key);
  if (const auto position = unsupported_keys_.find(key); position != unsupported_keys_.end()) {
    destination.mark_unsupported(new_key, position->second);
  }
  const Entry* entry = values_.find_key(key);
  if (entry != nullptr) {
    SLOTKV_RETURN_IF_ERROR(export_entry(*entry, {new_key}, destination.values_));
  }
  destination.set_uncertain_fields(new_key, get_uncertain_fields(key), /*is_copy=*/true);
  return {};
}

void ReplayedDatabase::delete_key(std::string_view key) {
  values_.delete_key(key);
  unsupported_keys_.erase(std::string(key));
  uncertain_fields_.erase(std::string(key));
}

void ReplayedDatabase::clear_slots(const SlotSet& slots) {
  values_.clear_slots(slots);
  const auto is_cleared = [&](const auto& entry) {
    return slots.contains(compute_slot(entry.first));
  };
  std::erase_if(unsupported_keys_, is_cleared);
  std::erase_if(uncertain_fields_, is_cleared);
}

Status ReplayedDatabase::export_keys(uint64_t database_index, RdbHandler& handler) {
  for (const auto& [name, fields] : std::exchange(uncertain_fields_, {})) {
    if (const Status status = fields.check_final_value(values_.find_key(name)); !status) {
      mark_unsupported(name, describe_logged_result("HPEXPIREAT or HPERSIST", status.get_error()));
    } else if (fields.may_lack_field_deadline(values_.find_key(name))) {
      mark_unsupported(
          name, describe_logged_result(
                    "HSET", Error{"it may be an HINCRBYFLOAT, which keeps the field's TTL"}));
    }
  }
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

#include "cli/import/replayed_server.h"

#include "cli/import/source_commands.h"
#include "commands/scripts/script.h"
#include "rdb/function_payload.h"

namespace slotkv::cli {
namespace {

// Each has the tables of 16,384 slots.
constexpr size_t kMaxDatabaseCount = 256;

bool is_keyless_command(std::string_view name) {
  return !is_replicated_write(name) || is_one_of(name, {"flushall", "flushdb", "swapdb", "function",
                                                        "cluster", "trimslots", "sflush"});
}

// Parses pairs of a first and a last slot, up to any other argument.
Result<SlotSet> parse_slot_pairs(Arguments arguments, size_t first_index) {
  SlotSet slots;
  for (size_t index = first_index; index + 1 < arguments.size(); index += 2) {
    const std::optional<Slot> first = parse_slot(arguments[index]);
    const std::optional<Slot> last = parse_slot(arguments[index + 1]);
    if (!first || !last || *first > *last) {
      break;
    }
    slots.insert_range({*first, *last});
  }
  if (slots.is_empty()) {
    return make_error("{} has no valid slot range", sanitize_text(arguments[0]));
  }
  return slots;
}

}  // namespace

Status ReplayedServer::visit_named_keys(Arguments arguments,
                                        const std::function<void(std::string_view)>& visit_key) {
  std::vector<std::string_view> translated_arguments;
  arguments = translate_bitmap_command(arguments, translated_arguments);
  if (const std::string name = to_lower_case(arguments[0]); !is_keyless_command(name)) {
    SLOTKV_ASSIGN_OR_RETURN(const CommandKeys keys, find_command_keys(name, arguments));
    std::ranges::for_each(keys.inputs, std::cref(visit_key));
    std::ranges::for_each(keys.outputs, std::cref(visit_key));
  }
  return {};
}

Result<ReplayedDatabase*> ReplayedServer::open_database(uint64_t index) {
  if (!databases_.contains(index)) {
    if (databases_.size() == kMaxDatabaseCount) {
      return make_error("the source uses more than {} databases", kMaxDatabaseCount);
    }
    databases_[index] = {.base_index = index, .keys = std::make_unique<ReplayedDatabase>()};
  }
  return databases_[index].keys.get();
}

// Also opens the database.
Result<uint64_t> ReplayedServer::parse_database_index(Arguments arguments, size_t index) {
  const std::string_view text = index < arguments.size() ? arguments[index] : "";
  const int64_t database_index = parse_int64(text).value_or(-1);
  if (database_index < 0) {
    return make_error("invalid database index '{}'", sanitize_text(text));
  }
  SLOTKV_RETURN_IF_ERROR(open_database(database_index));
  return static_cast<uint64_t>(database_index);
}

Status ReplayedServer::replay_command(Arguments arguments) {
  std::vector<std::string_view> translated_arguments;
  arguments = translate_bitmap_command(arguments, translated_arguments);
  const std::string name = to_lower_case(arguments[0]);
  has_replayed_commands_ = true;
  SLOTKV_RETURN_IF_ERROR(open_database(selected_index_));
  return is_keyless_command(name) ? replay_keyless_command(name, arguments)
                                  : replay_keyed_command(name, arguments);
}

Status ReplayedServer::replay_keyless_command(const std::string& name, Arguments arguments) {
  if (name == "select") {
    SLOTKV_ASSIGN_OR_RETURN(selected_index_, parse_database_index(arguments, 1));
  } else if (name == "swapdb") {
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t first_index, parse_database_index(arguments, 1));
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t second_index, parse_database_index(arguments, 2));
    std::swap(databases_[first_index], databases_[second_index]);
  } else if (name == "flushall") {
    flush_slots({{kAllSlots}});
  } else if (name == "flushdb") {
    flush_slots({{kAllSlots}}, selected_index_);
  } else if (name == "sflush" || name == "trimslots") {  // TRIMSLOTS RANGES count first last ...
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots,
                            parse_slot_pairs(arguments, name == "sflush" ? 1 : 3));
    flush_slots(slots);
  } else if (name == "cluster") {
    return replay_cluster_command(arguments);
  } else if (name == "function" && arguments.size() > 1) {
    return replay_function_command(arguments);
  }
  return {};
}

void ReplayedServer::add_library(std::string_view source) {
  const Result<std::string_view> name = parse_library_name(source);
  libraries_[std::string(name ? *name : "")] = source;
}

// The file has only commands that have succeeded.
Status ReplayedServer::replay_function_command(Arguments arguments) {
  const std::string name = to_lower_case(arguments[1]);
  if (name == "flush" || (name == "restore" && equals_ignoring_case(arguments.back(), "flush"))) {
    libraries_.clear();
  }
  if (name == "load") {
    add_library(arguments.back());
  } else if (name == "delete") {
    libraries_.erase(std::string(arguments.back()));
  } else if (name == "restore" && arguments.size() > 2) {
    has_restored_functions_ = true;
    if (arguments[2].size() > kDumpFooterBytes) {
      SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> sources,
                              decode_function_payload(arguments[2], kGiB));
      for (const std::string& source : sources) {
        add_library(source);
      }
    }
  }
  return {};
}

// CLUSTER FLUSHSLOT slot
// CLUSTER SYNCSLOTS ESTABLISH SOURCE id NAME job SLOTSRANGE first last ...
// CLUSTER SYNCSLOTS FINISH STATE success|failed NAME job
Status ReplayedServer::replay_cluster_command(Arguments arguments) {
  const std::string subcommand = arguments.size() > 2 ? to_lower_case(arguments[1]) : "";
  if (subcommand == "flushslot") {
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(arguments[2]));
    flush_slots(slots);
    return {};
  }
  if (subcommand != "syncslots" && subcommand != "setslot") {
    return make_error("the source ran CLUSTER {}, which slotkv cannot replay",
                      sanitize_text(to_upper_case(subcommand)));
  }
  const std::string job_name(find_option_value(arguments, 3, "name").value_or(""));
  if (equals_ignoring_case(arguments[2], "establish")) {
    SLOTKV_ASSIGN_OR_RETURN(slot_imports_[job_name], parse_slot_pairs(arguments, 8));
  } else if (equals_ignoring_case(arguments[2], "finish")) {
    if (!equals_ignoring_case(find_option_value(arguments, 3, "state").value_or(""), "success")) {
      flush_slots(slot_imports_[job_name]);
    }
    slot_imports_.erase(job_name);
  }
  return {};
}

Status ReplayedServer::replay_keyed_command(const std::string& name, Arguments arguments) {
  ReplayedDatabase& database = *databases_[selected_index_].keys;
  const std::optional<std::string_view> text = find_destination_database(name, arguments);
  if (!text) {
    return database.replay_command(name, arguments);
  }
  // A source logs MOVE and COPY only if they have succeeded.
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t destination_index, parse_database_index({&*text, 1}, 0));
  if (destination_index == selected_index_) {
    return database.replay_command(
        name, std::to_array<std::string_view>({name, arguments[1], arguments[2], "REPLACE"}));
  }
  SLOTKV_RETURN_IF_ERROR(database.copy_key(arguments[1], *databases_[destination_index].keys,
                                           arguments[name == "move" ? 1 : 2]));
  if (name == "move") {
    database.delete_key(arguments[1]);
  }
  return {};
}

void ReplayedServer::flush_slots(const SlotSet& slots, std::optional<uint64_t> only_index) {
  for (auto& [index, database] : databases_) {
    if (index == only_index.value_or(index)) {
      database.flushed_slots.insert_set(slots);
      database.keys->clear_slots(slots);
    }
  }
}

std::optional<uint64_t> ReplayedServer::find_final_database(const RdbKey& key) const {
  for (const auto& [index, database] : databases_) {
    if (database.base_index == key.database_index &&
        !database.flushed_slots.contains(compute_slot(key.name))) {
      return index;
    }
  }
  return std::nullopt;
}

Status ReplayedServer::export_state(RdbHandler& handler) {
  for (const auto& [job_name, slots] : slot_imports_) {
    SLOTKV_RETURN_IF_ERROR(handler.handle_slot_import(job_name, slots));
  }
  for (const auto& [name, source] : libraries_) {
    SLOTKV_RETURN_IF_ERROR(handler.handle_function_library(source));
  }
  for (const auto& [index, database] : databases_) {
    SLOTKV_RETURN_IF_ERROR(database.keys->export_keys(index, handler));
  }
  return {};
}

}  // namespace slotkv::cli

#include "cli/import/replication_spooler.h"

#include "cli/import/source_commands.h"
#include "commands/command_errors.h"
#include "commands/data/field_list.h"
#include "commands/data/stream_support.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxDirtyKeyBytes = 64 * kMiB;
// A command that copies a collection also needs free memory on the target for all of its changes.
constexpr size_t kMaxCopiedBytes = 8 * kMiB;
constexpr size_t kEffectOverheadBytes = 32;

// Whether the command stays within the target's default limits, with the prefix of IMPORT APPLY.
bool fits_in_request(Arguments arguments) {
  return count_request_bytes(arguments) <= kMaxValueBytes &&
         arguments.size() <= RequestLimits{}.max_argument_count / 2;
}

// Such a command changes only its destination.
bool copies_collection(std::string_view name) { return name.ends_with("store") || name == "copy"; }

bool removes_unnamed_elements(std::string_view name, Arguments arguments) {
  return name.starts_with("zremrange") || is_one_of(name, {"ltrim", "lrem"}) ||
         (arguments.size() > 2 &&
          is_one_of(name, {"lpop", "rpop", "zpopmin", "zpopmax", "lmpop", "zmpop"}));
}

// `row` of COMMAND INFO starts with: name, arity, flags, first key index, last key index.
bool declares_single_key(const client::Reply& row) {
  const std::vector<client::Reply>& fields = row.elements;
  return fields.size() > 4 && fields[3].integer == 1 && fields[4].integer == 1 &&
         std::ranges::count(fields[2].elements, "movablekeys", &client::Reply::text) == 0;
}

// Valkey and Redis replicate these with all of their fields if one has changed. The others may have
// been expired on the source, and a replay would revive them.
bool may_name_expired_field(std::string_view name, Arguments arguments) {
  return is_one_of(name, {"hpersist", "hpexpireat"}) &&
         find_fields_keyword(arguments, 2) != arguments.size() - 3;
}

// The handlers check the name of a group or consumer only after they have found the stream.
bool has_oversized_stream_name(std::string_view name, Arguments arguments) {
  return is_one_of(name, {"xgroup", "xclaim"}) &&
         std::ranges::any_of(arguments, [](auto text) { return !check_stream_name(text); });
}

// If fields have expired, a source can keep a hash and its deadline although it replicates the
// deletion of all fields. COPY omits expired fields silently.
bool depends_on_expired_fields(std::string_view name) {
  return deletes_fields(name) || name == "copy";
}

}  // namespace

ValueSpooler::KeyHandlers ReplicationSpooler::make_snapshot_handlers() {
  return {
      [this](std::string_view key) { skipped_key_hashes_.insert(hasher_.hash_bytes(key)); },
      [this](std::string_view key) { field_deadline_key_hashes_.insert(hasher_.hash_bytes(key)); }};
}

void ReplicationSpooler::set_source_version(const std::string& info) {
  claims_deleted_entries_ =
      parse_source_version(client::find_info_field(info, "redis_version").value_or("")) <
      kMinClaimCleanupVersion;
  const auto redis_version = client::find_info_field(info, "redis_version").value_or("");
  const auto valkey_version = client::find_info_field(info, "valkey_version").value_or("");
  logs_increment_as_hset_ = logs_increment_as_hset(redis_version, valkey_version);
  clamps_read_count_ = clamps_read_count(redis_version, valkey_version);
}

Status ReplicationSpooler::handle_command(Arguments arguments) {
  if (const auto reset = claims_deleted_entries_ ? make_claim_reset(arguments) : std::nullopt) {
    SLOTKV_RETURN_IF_ERROR(handle_command(*reset));
  }
  std::vector<std::string_view> translated_arguments;
  arguments = translate_bitmap_command(arguments, translated_arguments);
  if (clamps_read_count_) {
    arguments = translate_read_count(arguments, translated_arguments);
  }
  const std::string name = to_lower_case(arguments[0]);
  if (name == "select") {
    database_index_ = arguments.back();
  }
  // Transactions stay whole without MULTI and EXEC: nothing is visible before the cut-over, whose
  // offset is never inside a transaction.
  if (!is_replicated_write(name)) {
    return {};
  }
  may_pass_fence_ = may_pass_fence(name);
  if (is_one_of(name, {"cluster", "trimslots", "sflush"})) {
    return Error{"the source has moved or flushed slots during the import"};
  }
  // Redis 6.2 can replicate a script instead of its effects, and it may write undeclared keys.
  if (is_one_of(name, {"flushall", "eval", "evalsha"}) ||
      (name == "flushdb" && database_index_ == imported_database_) ||
      (name == "swapdb" && std::ranges::count(arguments, imported_database_) == 1)) {
    return make_error("the source ran {}, which --follow cannot apply", to_upper_case(name));
  }
  // Applications repeat FUNCTION LOAD REPLACE at each start.
  if (changes_function_libraries(name, arguments, context_.libraries.has_libraries()) &&
      !(equals_ignoring_case(arguments[1], "load") &&
        context_.libraries.has_library(arguments.back()))) {
    return context_.report_unsupported("the source",
                                       "a change of a function library during the import");
  }
  if (is_one_of(name, {"function", "flushdb", "swapdb"})) {
    return {};  // It changes only data that is not imported.
  }
  const std::string_view destination_database =
      find_destination_database(name, arguments).value_or(database_index_);
  if (database_index_ == imported_database_ && destination_database == imported_database_) {
    if (has_final_state_ && may_pass_fence_) {
      late_deletions_.add_command(arguments, context_.options.slots, selection_);
    }
    return handle_write(name, arguments);
  }
  if (destination_database == imported_database_) {
    return mark_dirty(arguments[name == "move" ? 1 : 2]);
  }
  if (!selection_.database_index && reported_databases_.emplace(destination_database).second) {
    SLOTKV_RETURN_IF_ERROR(context_.report_unsupported(
        arguments.size() > 1 ? describe_key(arguments[1]) : "the source",
        "a write to database " + sanitize_text(destination_database)));
  }
  return database_index_ == imported_database_ ? mark_dirty(arguments[1]) : Status{};
}

Status ReplicationSpooler::handle_write(const std::string& name, Arguments arguments) {
  if (name == "pfcount" && arguments.size() == 2) {
    return mark_dirty(arguments[1]);  // The source has stored the result in the value.
  }
  if (const auto candidates = list_omitted_key_candidates(name, arguments); !candidates.empty()) {
    for (const std::string& key : candidates) {
      SLOTKV_RETURN_IF_ERROR(shard_.slots.contains(compute_slot(key)) ? mark_dirty(key) : Status{});
    }
    return {};
  }
  keys_.clear();
  const CommandSpec* command = resolve_command(arguments, hasher_, keys_);
  if (command == nullptr || keys_.empty() ||
      !std::holds_alternative<WriteHandler>(command->handler)) {
    return handle_unknown_write(name, arguments);
  }
  const bool is_within_limits = fits_in_request(arguments);
  if (is_one_of(name, {"del", "unlink"})) {
    for (const std::string_view key : arguments.subspan(1)) {
      SLOTKV_RETURN_IF_ERROR(spool_overwrite(key, {"DEL", key}));
    }
  } else if (is_within_limits && is_one_of(name, {"mset", "msetnx"})) {
    // A source replicates MSETNX only if it has succeeded.
    for (size_t index = 1; index + 1 < arguments.size(); index += 2) {
      SLOTKV_RETURN_IF_ERROR(
          spool_overwrite(arguments[index], {"SET", arguments[index], arguments[index + 1]}));
    }
  } else if (is_within_limits && !name.starts_with("restore") && name != "sort" &&
             can_replay_on_keys(name, arguments) && fits_in_log_entry(name, arguments) &&
             can_replay_arguments(name, arguments)) {
    // RESTORE is excluded because its payload may have an unsupported type, and SORT because it
    // reads undeclared keys.
    track_field_deadlines(name);
    SLOTKV_ASSIGN_OR_RETURN(const bool is_imported, register_write(keys_[0].get_name()));
    return is_imported ? context_.spool.append_command(keys_[0].get_slot(), arguments) : Status{};
  } else if (copies_collection(name)) {
    return mark_dirty(keys_[name == "copy" ? 1 : 0].get_name());
  } else {
    for (const SlotKey& key : keys_) {
      SLOTKV_RETURN_IF_ERROR(mark_dirty(key.get_name()));
    }
  }
  return {};
}

Status ReplicationSpooler::handle_unknown_write(const std::string& name, Arguments arguments) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> keys, fetch_key_names(name, arguments));
  for (const std::string& key : keys) {
    SLOTKV_RETURN_IF_ERROR(mark_dirty(key));
    // Reports a command such as ARSET now, rather than during the pause.
    if (!context_.options.skips_unsupported && dirty_keys_.contains(key) &&
        probed_command_names_.insert(name).second) {
      SLOTKV_RETURN_IF_ERROR(fetcher_.fetch_keys({&key, 1}));
    }
  }
  return {};
}

// Asks the source once for a command whose only key is its first argument, and otherwise each time.
Result<std::vector<std::string>> ReplicationSpooler::fetch_key_names(const std::string& name,
                                                                     Arguments arguments) {
  const auto [has_single_key, is_new] = has_single_key_by_command_.try_emplace(name);
  if (is_new) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply rows, node_.run_command({"COMMAND", "INFO", name}));
    has_single_key->second = rows.elements.size() == 1 && declares_single_key(rows.elements[0]);
  }
  if (has_single_key->second && arguments.size() > 1) {
    return std::vector{std::string(arguments[1])};
  }
  client::Command query{"COMMAND", "GETKEYS"};
  query.insert(query.end(), arguments.begin(), arguments.end());
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, node_.run_command(query));
  if (reply.elements.empty()) {
    return make_error("the source ran {}, which --follow cannot apply. COMMAND GETKEYS answers: {}",
                      sanitize_text(to_upper_case(name)), sanitize_text(reply.text));
  }
  std::vector<std::string> keys;
  std::ranges::transform(reply.elements, std::back_inserter(keys), &client::Reply::text);
  return keys;
}

Status ReplicationSpooler::spool_overwrite(std::string_view key,
                                           std::initializer_list<std::string_view> command) {
  SLOTKV_ASSIGN_OR_RETURN(const bool is_imported, register_write(key));
  if (const auto position = dirty_keys_.find(key); position != dirty_keys_.end()) {
    dirty_key_bytes_ -= key.size();
    dirty_keys_.erase(position);
  }
  return is_imported ? context_.spool.append_command(compute_slot(key), command) : Status{};
}

bool ReplicationSpooler::can_replay_on_keys(std::string_view name, Arguments arguments) const {
  const bool depends_on_field_deadlines =
      depends_on_expired_fields(name) ||
      (logs_increment_as_hset_ && may_be_logged_increment(arguments));
  if (depends_on_field_deadlines && field_deadline_key_hashes_.contains(keys_[0].get_hash())) {
    return false;
  }
  return std::ranges::all_of(keys_, [this](const SlotKey& key) {
    return key.get_slot() == keys_[0].get_slot() && selection_.matches_name(key.get_name()) &&
           !dirty_keys_.contains(key.get_name()) && !skipped_key_hashes_.contains(key.get_hash());
  });
}

// The target logs the key with each changed element. A command that changes elements without naming
// them can reach at most those that the spool has for its slot.
bool ReplicationSpooler::fits_in_log_entry(std::string_view name, Arguments arguments) const {
  size_t overhead_bytes = 0;
  for (const SlotKey& key : keys_) {
    overhead_bytes = std::max(overhead_bytes, key.get_name().size() + kEffectOverheadBytes);
  }
  const uint64_t slot_bytes =
      context_.spool.estimate_staged_bytes(keys_[0].get_slot(), overhead_bytes);
  if (copies_collection(name)) {
    return slot_bytes <= kMaxCopiedBytes;
  }
  const uint64_t named_bytes = count_request_bytes(arguments) + arguments.size() * overhead_bytes;
  return named_bytes + (removes_unnamed_elements(name, arguments) ? slot_bytes : 0) <=
         kMaxUnitEffectBytes;
}

void ReplicationSpooler::track_field_deadlines(std::string_view name) {
  if (is_one_of(name, {"hpexpireat", "hexpireat", "hsetex", "hgetex"}) ||
      (name.starts_with("rename") && field_deadline_key_hashes_.contains(keys_[0].get_hash()))) {
    field_deadline_key_hashes_.insert(keys_.back().get_hash());
  }
}

// A handler validates its arguments before it reads a key, so an empty database reveals what the
// target would refuse. A source replicates LSET, RENAME and the commands of consumer groups only if
// their key or group exists.
bool ReplicationSpooler::can_replay_arguments(const std::string& name, Arguments arguments) {
  if (!check_reproducible(name, arguments) || find_name_range_key(name, arguments) ||
      may_name_expired_field(name, arguments) || has_oversized_stream_name(name, arguments)) {
    return false;
  }
  // Redis 8.10 also lowers the groups' read counts to ENTRIESADDED.
  if (clamps_read_count_ && name == "xsetid" && arguments.size() > 3) {
    return false;
  }
  if (!context_.target_clamps_read_counts && has_clamped_read_count(name, arguments)) {
    return false;
  }
  if (is_one_of(name, {"setbit", "bitfield", "setrange"})) {
    return can_replay_offsets(arguments);
  }
  if (!empty_database_) {
    empty_database_ = std::make_unique<LocalDatabase>();
  }
  const Status status = empty_database_->execute_command(arguments);
  for (const SlotKey& key : keys_) {
    empty_database_->delete_key(key.get_name());
  }
  return status || status.get_error().message == kNoSuchKeyError ||
         status.get_error().message == kGroupKeyError ||
         status.get_error().message.starts_with("NOGROUP ");
}

// These commands share one string, since filling a new one up to each offset would be slow.
bool ReplicationSpooler::can_replay_offsets(Arguments arguments) {
  if (!string_database_) {
    string_database_ = std::make_unique<LocalDatabase>();
  }
  std::vector<std::string_view> command(arguments.begin(), arguments.end());
  command[1] = "";
  return static_cast<bool>(string_database_->execute_command(command));
}

Result<bool> ReplicationSpooler::register_write(std::string_view key) {
  const Slot slot = compute_slot(key);
  if (!context_.options.slots.contains(slot) || !selection_.matches_name(key)) {
    return false;
  }
  SLOTKV_RETURN_IF_ERROR(check_source_ownership(shard_.slots, key, slot));
  ++(may_pass_fence_ ? write_counts_.ambiguous_count : write_counts_.client_count);
  return context_.slots.contains(slot);
}

Status ReplicationSpooler::mark_dirty(std::string_view key) {
  SLOTKV_ASSIGN_OR_RETURN(const bool is_imported, register_write(key));
  if (is_imported && dirty_keys_.emplace(key).second) {
    dirty_key_bytes_ += key.size();
  }
  if (dirty_key_bytes_ > kMaxDirtyKeyBytes) {
    return make_error(
        "commands that slotkv cannot replay have written {} keys, whose names exceed "
        "the limit of {} bytes. Stop those writers, or import without --follow",
        dirty_keys_.size(), kMaxDirtyKeyBytes);
  }
  return {};
}

Status ReplicationSpooler::fetch_dirty_keys() {
  has_final_state_ = true;
  return fetcher_.fetch_keys(std::vector(dirty_keys_.begin(), dirty_keys_.end()));
}

}  // namespace slotkv::cli

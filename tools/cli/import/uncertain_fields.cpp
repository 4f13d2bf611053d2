#include "cli/import/uncertain_fields.h"

#include "cli/import/source_commands.h"
#include "commands/data/field_list.h"
#include "storage/collections/expiring_hash.h"

namespace slotkv::cli {
namespace {

// Returns nothing for a command that writes no hash fields.
std::vector<std::string_view> list_written_fields(std::string_view name, Arguments arguments) {
  size_t index = 2;
  if (is_one_of(name, {"hsetex", "hgetex", "hgetdel", "hpersist", "hpexpireat"})) {
    index += find_fields_keyword(arguments, 2).value_or(arguments.size());
  } else if (!is_one_of(name, {"hdel", "hset", "hmset", "hsetnx", "hincrby", "hincrbyfloat"})) {
    return {};
  }
  std::vector<std::string_view> fields;
  for (; index < arguments.size(); index += sets_field_values(name) ? 2 : 1) {
    fields.push_back(arguments[index]);
  }
  return fields;
}

bool may_keep_field_deadlines(std::string_view name, Arguments arguments) {
  if (name == "hpexpireat" && arguments.size() > 3 && find_fields_keyword(arguments, 2) != 3) {
    // A source logs a condition that held for a field. Without a deadline, only NX and LT hold.
    const bool has_one_field = arguments.size() == 7;
    return !has_one_field || !is_one_of(to_lower_case(arguments[3]), {"nx", "lt"});
  }
  return may_be_logged_increment(arguments) ||
         (sets_field_values(name) && depends_on_written_fields(name, arguments));
}

bool is_hash(const Entry* entry) {
  return entry != nullptr && entry->get_type() == ValueType::kHash;
}

// Returns nothing for an absent field.
std::optional<UnixTime> find_field_deadline(const Entry* entry, std::string_view name) {
  if (!is_hash(entry) || !HashView(*entry).find_field(name)) {
    return std::nullopt;
  }
  return entry->is_expiring_hash()
             ? ExpiringHash(*entry, UnixTime{}).find_stored_field(name)->deadline
             : kNoDeadline;
}

}  // namespace

Status UncertainFields::handle_command(std::string_view name, Arguments arguments,
                                       const Entry* entry) {
  if (entry != nullptr) {
    had_key_deadline_ = entry->get_key_deadline() != kNoDeadline;
  }
  const std::vector<std::string_view> fields = list_written_fields(name, arguments);
  const bool depends_on_existence =
      fields.empty() || (sets_field_values(name) && had_key_deadline_);
  if (depends_on_existence && (!stored_names_.empty() || !deleted_names_.empty()) &&
      !has_certain_field(entry)) {
    return Error{kUncertainFieldsMessage};
  }
  // A change of several TTLs also names the fields that the source has skipped as expired.
  const bool may_skip_fields =
      fields.size() > 1 && !sets_field_values(name) && !deletes_fields(name);
  if (!incremented_names_.empty() && !may_skip_fields &&
      !may_keep_field_deadlines(name, arguments)) {
    for (const std::string_view field : fields) {
      incremented_names_.erase(std::string(field));
    }
  }
  if (!sets_field_values(name)) {
    add_possibly_skipped_fields(name, fields, entry);
    return {};
  }
  const bool reads_fields = depends_on_written_fields(name, arguments);
  for (const std::string_view field : fields) {
    if (reads_fields && stored_names_.contains(field)) {
      return Error{kUncertainFieldsMessage};
    }
    erase_field(field);
  }
  return {};
}

// A source logs these commands with all of their fields if one has changed. So only the fields with
// the last deadline, or with a future one, are known to have been affected.
void UncertainFields::add_possibly_skipped_fields(std::string_view name, Arguments fields,
                                                  const Entry* entry) {
  if (fields.size() == 1) {
    return erase_field(fields.front());
  }
  UnixTime last_deadline = UnixTime::min();
  for (const std::string_view field : fields) {
    const std::optional<UnixTime> deadline = find_field_deadline(entry, field);
    if (deadline && (name != "hpersist" || deadline != kNoDeadline)) {
      last_deadline = std::max(last_deadline, *deadline);
    }
  }
  const UnixTime certain_deadline = std::min(last_deadline, read_clocks().wall);
  const bool is_deletion = deletes_fields(name);
  for (const std::string_view field : fields) {
    if (find_field_deadline(entry, field).value_or(kNoDeadline) < certain_deadline ||
        stored_names_.contains(field)) {
      erase_field(field);
      (is_deletion ? deleted_names_ : stored_names_).emplace(field);
    }
  }
}

void UncertainFields::erase_field(std::string_view field) {
  stored_names_.erase(std::string(field));
  deleted_names_.erase(std::string(field));
}

void UncertainFields::handle_possible_increment(std::string_view field, const Entry* entry) {
  if (find_field_deadline(entry, field).value_or(kNoDeadline) != kNoDeadline) {
    incremented_names_.emplace(field);
  }
}

bool UncertainFields::may_lack_field_deadline(const Entry* entry) const {
  return std::ranges::any_of(incremented_names_, [&](const std::string& field) {
    return find_field_deadline(entry, field).has_value();
  });
}

void UncertainFields::handle_copy(const Entry* entry) {
  if (entry != nullptr && entry->is_expiring_hash()) {
    std::vector<HashField> fields;
    ExpiringHash(*entry, read_clocks().wall).collect_expired_fields(SIZE_MAX, fields);
    for (const HashField& field : fields) {
      stored_names_.emplace(field.name);
    }
  }
}

Status UncertainFields::check_final_value(const Entry* entry) const {
  const UnixTime now = read_clocks().wall;
  for (const std::string& field : stored_names_) {
    if (find_field_deadline(entry, field) > now) {
      return Error{kUncertainFieldsMessage};
    }
  }
  return {};
}

bool UncertainFields::may_hide_key_deadline(Arguments deletion, const Entry* entry) const {
  const auto may_be_expired = [&](std::string_view field) {
    return stored_names_.contains(field) || deleted_names_.contains(field) ||
           find_field_deadline(entry, field).value_or(kNoDeadline) < read_clocks().wall;
  };
  return (entry != nullptr ? entry->get_key_deadline() != kNoDeadline : had_key_deadline_) &&
         std::ranges::all_of(deletion.subspan(2), may_be_expired);
}

bool UncertainFields::has_certain_field(const Entry* entry) const {
  return is_hash(entry) && HashView(*entry).count_fields() > stored_names_.size();
}

}  // namespace slotkv::cli

// The commands that read or write the deadlines of hash fields.

#include "commands/data/deadline.h"
#include "commands/data/family_support.h"
#include "commands/data/field_list.h"

namespace slotkv {
namespace {

// The replies for one field.
constexpr int64_t kAbsentField = -2;
constexpr int64_t kPersistentField = -1;
constexpr int64_t kUnchangedField = 0;
constexpr int64_t kChangedField = 1;
constexpr int64_t kDeletedField = 2;

Result<UnixTime> parse_field_deadline(const CommandContext& context, std::string_view text,
                                      TimeFormat format) {
  return parse_deadline(context, text, format, /*min_value=*/0);
}

// Parses `key FIELDS numfields field [field ...]`.
Result<Arguments> parse_plain_field_list(Arguments arguments, std::string_view count_error) {
  if (!equals_ignoring_case(arguments[2], "fields")) {
    return make_error(kSyntaxError);
  }
  return parse_field_list(arguments, 2, 1, count_error);
}

// Gives live fields of the command's key one deadline, or deletes them if that has passed.
class DeadlineUpdate {
 public:
  DeadlineUpdate(WriteContext& context, UnixTime deadline)
      : writer_(context.writer),
        key_(context.keys[0]),
        deadline_(deadline),
        has_passed_(!writer_.check_field_liveness(deadline)) {}

  std::optional<HashField> find_field(std::string_view name) const {
    return writer_.find_hash_field(writer_.find_key(key_), name);
  }

  int64_t update_field(std::string_view name) {
    has_changes_ = true;
    if (has_passed_) {
      writer_.delete_hash_field(key_, name);
      writer_.count_forced_expiries({.field_count = 1});
      return kDeletedField;
    }
    writer_.set_field_deadline(key_, name, deadline_);
    return kChangedField;
  }

  void record_events() const {
    if (has_changes_ && has_passed_) {
      writer_.record_removal_event(KeyEvent::kHexpiredByCommand, key_);
    } else if (has_changes_) {
      writer_.record_event(deadline_ == kNoDeadline ? KeyEvent::kHpersist : KeyEvent::kHexpire,
                           key_);
    }
  }

 private:
  KeyWriter& writer_;
  const SlotKey& key_;
  UnixTime deadline_;
  bool has_passed_;
  bool has_changes_ = false;
};

// HEXPIRE, HPEXPIRE, HEXPIREAT and HPEXPIREAT:
// key time [NX | XX | GT | LT] FIELDS numfields field [field ...]
template <TimeFormat kFormat>
void execute_hexpire(WriteContext& context, ReplyWriter& reply) {
  const Arguments arguments = context.arguments;
  const std::optional<size_t> keyword_index = find_fields_keyword(arguments, 3);
  if (!keyword_index) {
    return reply.write_error(kFieldCountError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const DeadlineCondition condition,
                         parse_deadline_condition(arguments.first(*keyword_index)), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Arguments names, parse_field_list(arguments, *keyword_index), reply);
  SLOTKV_ASSIGN_OR_REPLY(const UnixTime deadline,
                         parse_field_deadline(context, arguments[2], kFormat), reply);
  SLOTKV_REPLY_IF_ERROR(find_hash(context), reply);
  DeadlineUpdate update(context, deadline);
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = update.find_field(name);
    if (field && condition.allows_change(field->deadline, deadline)) {
      reply.write_integer(update.update_field(name));
    } else {
      reply.write_integer(field ? kUnchangedField : kAbsentField);
    }
  }
  update.record_events();
}

// HPERSIST key FIELDS numfields field [field ...]
void execute_hpersist(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Arguments names,
                         parse_plain_field_list(context.arguments, kFieldCountError), reply);
  SLOTKV_REPLY_IF_ERROR(find_hash(context), reply);
  DeadlineUpdate update(context, kNoDeadline);
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = update.find_field(name);
    if (field && field->deadline != kNoDeadline) {
      reply.write_integer(update.update_field(name));
    } else {
      reply.write_integer(field ? kPersistentField : kAbsentField);
    }
  }
  update.record_events();
}

// HTTL, HPTTL, HEXPIRETIME and HPEXPIRETIME: key FIELDS numfields field [field ...]
template <TimeFormat kFormat>
void execute_httl(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Arguments names,
                         parse_plain_field_list(context.arguments, kSyntaxError), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_array_header(names.size());
  for (const std::string_view name : names) {
    const std::optional<HashField> field = context.reader.find_hash_field(entry, name);
    reply.write_integer(field ? convert_deadline(context, field->deadline, kFormat) : kAbsentField);
  }
}

// The arguments of HSETEX or HGETEX.
struct FieldRequest {
  std::optional<bool> expects_key;     // XX or NX
  std::optional<bool> expects_fields;  // FXX or FNX
  std::optional<DeadlineOption> deadline;
  Arguments fields;
};

// Returns false unless the next option is one of the keywords and agrees with `expectation`.
bool consume_expectation(OptionReader& reader, std::string_view present_keyword,
                         std::string_view absent_keyword, std::optional<bool>& expectation) {
  for (const bool is_present : {true, false}) {
    if (expectation != !is_present &&
        reader.consume_keyword(is_present ? present_keyword : absent_keyword)) {
      expectation = is_present;
      return true;
    }
  }
  return false;
}

Result<FieldRequest> parse_field_request(Arguments arguments, bool is_assignment) {
  const std::optional<size_t> keyword_index = find_fields_keyword(arguments, 2);
  if (!keyword_index) {
    return make_error(kFieldCountError);
  }
  FieldRequest request;
  for (OptionReader reader(arguments.first(*keyword_index), 2); reader.has_more();) {
    if (const std::optional<DeadlineOption> next = consume_deadline_option(reader, is_assignment)) {
      if (request.deadline && request.deadline->contradicts_option(*next)) {
        return make_error(kSyntaxError);
      }
      request.deadline = next;
    } else if (!is_assignment ||
               !(consume_expectation(reader, "xx", "nx", request.expects_key) ||
                 consume_expectation(reader, "fxx", "fnx", request.expects_fields))) {
      return make_error(kSyntaxError);
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(request.fields,
                          parse_field_list(arguments, *keyword_index, is_assignment ? 2 : 1));
  return request;
}

// Returns nothing if the fields keep their deadlines.
Result<std::optional<UnixTime>> resolve_deadline(const CommandContext& context,
                                                 const DeadlineOption& option) {
  std::optional<UnixTime> deadline;
  if (option.kind == DeadlineOption::Kind::kExplicit) {
    SLOTKV_ASSIGN_OR_RETURN(deadline, parse_field_deadline(context, option.text, option.format));
  } else if (option.kind == DeadlineOption::Kind::kPersist) {
    deadline = kNoDeadline;
  }
  return deadline;
}

// HGETEX key [EX seconds | PX milliseconds | EXAT seconds | PXAT milliseconds | PERSIST]
//   FIELDS numfields field [field ...]
void execute_hgetex(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const FieldRequest request,
                         parse_field_request(context.arguments, /*is_assignment=*/false), reply);
  SLOTKV_REPLY_IF_ERROR(find_hash(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const std::optional<UnixTime> deadline,
                         resolve_deadline(context, request.deadline.value_or(DeadlineOption{})),
                         reply);
  DeadlineUpdate update(context, deadline.value_or(kNoDeadline));
  reply.write_array_header(request.fields.size());
  for (const std::string_view name : request.fields) {
    const std::optional<HashField> field = update.find_field(name);
    field ? reply.write_bulk_string(field->value) : reply.write_null();
    if (field && deadline && std::min(*deadline, field->deadline) != kNoDeadline) {
      update.update_field(name);
    }
  }
  update.record_events();
}

bool has_expected_fields(const FieldRequest& request, KeyReader& reader, const Entry* entry) {
  for (size_t index = 0; request.expects_fields && index < request.fields.size(); index += 2) {
    if (reader.find_hash_field(entry, request.fields[index]).has_value() !=
        request.expects_fields) {
      return false;
    }
  }
  return true;
}

void replace_field_values(KeyWriter& writer, const SlotKey& key, Arguments names_and_values) {
  for (size_t index = 0; index < names_and_values.size(); index += 2) {
    const std::string_view name = names_and_values[index];
    const HashField field =
        writer.find_hash_field(writer.find_key(key), name).value_or(HashField{});
    writer.set_hash_field(key, name, names_and_values[index + 1], field.deadline);
  }
}

// HSETEX key [NX | XX] [FNX | FXX]
//   [EX seconds | PX milliseconds | EXAT seconds | PXAT milliseconds | KEEPTTL]
//   FIELDS numfields field value [field value ...]
void execute_hsetex(WriteContext& context, ReplyWriter& reply) {
  KeyWriter& writer = context.writer;
  const SlotKey& key = context.keys[0];
  SLOTKV_ASSIGN_OR_REPLY(const FieldRequest request,
                         parse_field_request(context.arguments, /*is_assignment=*/true), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  if (request.expects_key == (entry == nullptr)) {
    return reply.write_integer(0);
  }
  const DeadlineOption option =
      request.deadline.value_or(DeadlineOption{DeadlineOption::Kind::kPersist});
  SLOTKV_ASSIGN_OR_REPLY(const std::optional<UnixTime> deadline, resolve_deadline(context, option),
                         reply);
  if (!has_expected_fields(request, writer, entry)) {
    return reply.write_integer(0);
  }
  const bool has_passed = deadline && !writer.check_field_liveness(*deadline);
  if (!deadline) {
    replace_field_values(writer, key, request.fields);
  } else if (!has_passed) {
    writer.set_hash_fields(key, request.fields, *deadline);
  } else if (entry == nullptr) {
    writer.delete_expired_key(key);
    writer.record_event(KeyEvent::kNew, key);  // Valkey creates the key and deletes it again.
  }
  for (size_t index = 0; has_passed && index < request.fields.size(); index += 2) {
    writer.delete_hash_field(key, request.fields[index]);
  }
  writer.record_event(KeyEvent::kHset, key);
  if (option.kind == DeadlineOption::Kind::kExplicit) {
    writer.record_event(KeyEvent::kHexpire, key);
  }
  if (has_passed) {
    writer.count_forced_expiries({.field_count = request.fields.size() / 2});
    writer.record_removal_event(KeyEvent::kHexpiredByCommand, key);
  }
  reply.write_integer(1);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"hexpire", -6, execute_hexpire<kRelativeSeconds>, kOneKey, kFast,
     "Sets the time to live of fields in seconds."},
    {"hexpireat", -6, execute_hexpire<kUnixSeconds>, kOneKey, kFast,
     "Sets the deadline of fields in Unix seconds."},
    {"hexpiretime", -5, execute_httl<kUnixSeconds>, kOneKey, kFast,
     "Returns the deadlines of fields in Unix seconds."},
    {"hgetex", -5, execute_hgetex, kOneKey, kFast, "Returns fields and changes their deadlines."},
    {"hpersist", -5, execute_hpersist, kOneKey, kFast, "Removes the deadlines of fields."},
    {"hpexpire", -6, execute_hexpire<kRelativeMilliseconds>, kOneKey, kFast,
     "Sets the time to live of fields in milliseconds."},
    {"hpexpireat", -6, execute_hexpire<kUnixMilliseconds>, kOneKey, kFast,
     "Sets the deadline of fields in Unix milliseconds."},
    {"hpexpiretime", -5, execute_httl<kUnixMilliseconds>, kOneKey, kFast,
     "Returns the deadlines of fields in Unix milliseconds."},
    {"hpttl", -5, execute_httl<kRelativeMilliseconds>, kOneKey, kFast,
     "Returns the times to live of fields in milliseconds."},
    {"hsetex", -6, execute_hsetex, kOneKey, kFastGrowing, "Sets fields and their deadline."},
    {"httl", -5, execute_httl<kRelativeSeconds>, kOneKey, kFast,
     "Returns the times to live of fields in seconds."},
});

}  // namespace

std::span<const CommandSpec> get_field_expiry_commands() { return kCommands; }

}  // namespace slotkv

// Commands that replace or delete whole strings, with conditions and deadlines.

#include <algorithm>

#include "commands/data/assignment_options.h"
#include "commands/data/deadline.h"
#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"

namespace slotkv {
namespace {

[[gnu::always_inline]] inline void assign_string(KeyWriter& writer, const SlotKey& key,
                                                 std::string_view value, UnixTime deadline,
                                                 bool is_deadline_kept = false) {
  writer.set_string(key, value, deadline);
  writer.record_event(KeyEvent::kSet, key);
  if (deadline != kNoDeadline && !is_deadline_kept) {
    writer.record_event(KeyEvent::kExpire, key);
  }
}

// SET key value [NX | XX | IFEQ value | IFNE value | IFDEQ digest | IFDNE digest] [GET]
//     [EX seconds | PX milliseconds | EXAT unix-seconds | PXAT unix-milliseconds | KEEPTTL]
void execute_set(WriteContext& context, ReplyWriter& reply) {
  const SlotKey& key = context.keys[0];
  const std::string_view value = context.arguments[2];
  SLOTKV_ASSIGN_OR_REPLY(const AssignmentOptions options,
                         parse_assignment_options(context, 3, AssignmentSyntax::kSet), reply);
  const bool reads_old_value = options.condition.kind != WriteCondition::Kind::kAlways ||
                               options.returns_old_value || !options.deadline;
  const Entry* entry = reads_old_value ? context.writer.find_key(key) : nullptr;
  if (options.returns_old_value && entry != nullptr && entry->get_type() != ValueType::kString) {
    return reply.write_error(kWrongTypeError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const bool is_satisfied, options.condition.is_satisfied_by(entry), reply);
  if (options.returns_old_value) {
    write_string_or_null(entry, reply);
  } else {
    is_satisfied ? reply.write_ok() : reply.write_null();
  }
  if (!is_satisfied) {
    return;
  }
  const UnixTime deadline = options.deadline.value_or(get_kept_deadline(entry));
  if (has_deadline_passed(context, deadline)) [[unlikely]] {
    delete_key_with_event(context.writer, key, KeyEvent::kExpired);
  } else {
    assign_string(context.writer, key, value, deadline, !options.deadline);
  }
}

// SETEX key seconds value, PSETEX key milliseconds value
template <TimeFormat kFormat>
void execute_setex(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const UnixTime deadline,
                         parse_deadline(context, context.arguments[2], kFormat), reply);
  assign_string(context.writer, context.keys[0], context.arguments[3], deadline);
  reply.write_ok();
}

// Sets each key to the argument after it. The first key is at `first_index`. Without a `deadline`,
// each key keeps its own.
void set_all_strings(WriteContext& context, size_t first_index, std::optional<UnixTime> deadline) {
  for (size_t index = 0; index < context.keys.size(); ++index) {
    const SlotKey& key = context.keys[index];
    assign_string(context.writer, key, context.arguments[first_index + 2 * index + 1],
                  deadline ? *deadline : get_kept_deadline(context.writer.find_key(key)),
                  !deadline);
  }
}

// `condition` must not compare values.
bool is_satisfied_by_all_keys(WriteContext& context, const WriteCondition& condition) {
  return condition.kind == WriteCondition::Kind::kAlways ||
         std::ranges::all_of(context.keys, [&](const SlotKey& key) {
           return *condition.is_satisfied_by(context.writer.find_key(key));
         });
}

// MSET key value [key value ...]
void execute_mset(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() % 2 == 0) {
    return reply.write_error(make_arity_error("mset"));
  }
  set_all_strings(context, 1, kNoDeadline);
  reply.write_ok();
}

// MSETNX key value [key value ...], SETNX key value
void execute_msetnx(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() % 2 == 0) {
    return reply.write_error(make_arity_error("msetnx"));
  }
  if (!is_satisfied_by_all_keys(context, {WriteCondition::Kind::kAbsent})) {
    return reply.write_integer(0);
  }
  set_all_strings(context, 1, kNoDeadline);
  reply.write_integer(1);
}

// MSETEX numkeys key value [key value ...] [NX | XX] [EX ... | PX ... | EXAT ... | PXAT ... |
// KEEPTTL]
void execute_msetex(WriteContext& context, ReplyWriter& reply) {
  if (context.keys.empty()) {
    const int64_t key_count = parse_int64(context.arguments[1]).value_or(0);
    return reply.write_error(key_count < 1 || key_count > INT32_MAX
                                 ? "ERR invalid numkeys value or out of range"
                                 : kSyntaxError);
  }
  const size_t options_index = 2 + 2 * context.keys.size();
  SLOTKV_ASSIGN_OR_REPLY(
      const AssignmentOptions options,
      parse_assignment_options(context, options_index, AssignmentSyntax::kMsetex), reply);
  if (!is_satisfied_by_all_keys(context, options.condition)) {
    return reply.write_integer(0);
  }
  set_all_strings(context, 2, options.deadline);
  reply.write_integer(1);
}

// GETSET key value
void execute_getset(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  write_string_or_null(entry, reply);
  assign_string(context.writer, context.keys[0], context.arguments[2], kNoDeadline);
}

// GETEX key [EX ... | PX ... | EXAT ... | PXAT ... | PERSIST]
void execute_getex(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const AssignmentOptions options,
                         parse_assignment_options(context, 2, AssignmentSyntax::kGetex), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  write_string_or_null(entry, reply);
  if (entry != nullptr && options.deadline &&
      std::min(*options.deadline, entry->get_deadline()) != kNoDeadline) {
    change_key_deadline(context, context.keys[0], *options.deadline);
  }
}

// GETDEL key
void execute_getdel(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  write_string_or_null(entry, reply);
  if (entry != nullptr) {
    delete_key_with_event(context.writer, context.keys[0]);
  }
}

// DELIFEQ key value
void execute_delifeq(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  const bool is_equal = entry != nullptr && entry->get_string() == context.arguments[2];
  reply.write_integer(is_equal && delete_key_with_event(context.writer, context.keys[0]));
}

// DELEX key [IFEQ value | IFNE value | IFDEQ digest | IFDNE digest]
void execute_delex(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() == 2) {
    return reply.write_integer(delete_key_with_event(context.writer, context.keys[0]));
  }
  if (context.arguments.size() != 4) {
    return reply.write_error(make_arity_error("delex"));
  }
  const Entry* entry = context.writer.find_key(context.keys[0]);
  if (entry == nullptr) {
    return reply.write_integer(0);
  }
  if (entry->get_type() != ValueType::kString) {
    return reply.write_error("ERR Key should be of string type if conditions are specified");
  }
  OptionReader reader(context.arguments, 2);
  const std::optional<WriteCondition> condition = consume_comparison(reader);
  if (!condition) {
    return reply.write_error("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE");
  }
  SLOTKV_ASSIGN_OR_REPLY(const bool is_satisfied, condition->is_satisfied_by(entry), reply);
  reply.write_integer(is_satisfied && delete_key_with_event(context.writer, context.keys[0]));
}

// DIGEST key
void execute_digest(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  entry ? reply.write_bulk_string(format_value_digest(entry->get_string())) : reply.write_null();
}

constexpr KeyPositions kPairs{.first = 1, .last = -1, .step = 2};
constexpr KeyPositions kCountedPairs{.first = 2, .step = 2, .count_index = 1};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"delex", -2, execute_delex, kOneKey, kFast, "Deletes a key, optionally on a condition."},
    {"delifeq", 3, execute_delifeq, kOneKey, kFast, "Deletes a string that has the given value."},
    {"digest", 2, execute_digest, kOneKey, kFast, "Returns the hash that IFDEQ and IFDNE compare."},
    {"getdel", 2, execute_getdel, kOneKey, kFast, "Returns and deletes a string."},
    {"getex", -2, execute_getex, kOneKey, kFast, "Returns a string and changes its deadline."},
    {"getset", 3, execute_getset, kOneKey, kFastGrowing,
     "Sets a string and returns the old value."},
    {"mset", -3, execute_mset, kPairs, kBoundedGrowing, "Sets several strings."},
    {"msetex", -4, execute_msetex, kCountedPairs, kSlowGrowing,
     "Sets several strings, or none, with a shared condition and deadline."},
    {"msetnx", -3, execute_msetnx, kPairs, kSlowGrowing, "Sets several strings if none exists."},
    {"psetex", 4, execute_setex<kRelativeMilliseconds>, kOneKey, kBoundedGrowing,
     "Sets a string with a time to live in milliseconds."},
    {"set", -3, execute_set, kOneKey, kBoundedGrowing,
     "Sets a string, optionally with a condition and a deadline."},
    {"setex", 4, execute_setex<kRelativeSeconds>, kOneKey, kBoundedGrowing,
     "Sets a string with a time to live in seconds."},
    {"setnx", 3, execute_msetnx, kOneKey, kFastGrowing, "Sets a string if the key is absent."},
});

}  // namespace

std::span<const CommandSpec> get_string_assignment_commands() { return kCommands; }

}  // namespace slotkv

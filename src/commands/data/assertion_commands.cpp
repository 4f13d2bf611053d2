// ASSERT: a condition whose failure rolls back the enclosing transaction.

#include "commands/data/family_support.h"
#include "commands/data/type_names.h"

namespace slotkv {
namespace {

// Each check fails with the end of the sentence "key 'name' ...". None discloses a string's value.

Status check_exists(const Entry* entry) {
  return entry != nullptr ? Status() : Error{"does not exist"};
}

Status check_absent(const Entry* entry) { return entry == nullptr ? Status() : Error{"exists"}; }

Result<std::string_view> get_asserted_string(const Entry* entry) {
  SLOTKV_RETURN_IF_ERROR(check_exists(entry));
  if (entry->get_type() != ValueType::kString) {
    return make_error("is a {}, not a string", get_type_name(entry->get_type()));
  }
  return entry->get_string();
}

Status check_equal(const Entry* entry, std::string_view expected_value) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string_view value, get_asserted_string(entry));
  return value == expected_value ? Status() : Error{"has a different value"};
}

Status check_at_least(const Entry* entry, int64_t min_value) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string_view text, get_asserted_string(entry));
  SLOTKV_ASSIGN_OR_RETURN(const int64_t value, parse_integer(text, "is not an integer"));
  return value >= min_value ? Status() : make_error("is less than {}", min_value);
}

// ASSERT key EXISTS | ABSENT | EQ value | GE integer | ANY
void execute_assert(ReadContext& context, ReplyWriter& reply) {
  const auto is_condition = [&context](std::string_view keyword, size_t operand_count) {
    return context.arguments.size() == 3 + operand_count &&
           equals_ignoring_case(context.arguments[2], keyword);
  };
  const Entry* entry = context.reader.find_key(context.keys[0]);
  Status outcome;
  if (is_condition("eq", 1)) {
    outcome = check_equal(entry, context.arguments[3]);
  } else if (is_condition("absent", 0)) {
    outcome = check_absent(entry);
  } else if (is_condition("exists", 0)) {
    outcome = check_exists(entry);
  } else if (is_condition("ge", 1)) {
    SLOTKV_ASSIGN_OR_REPLY(const int64_t min_value, parse_integer(context.arguments[3]), reply);
    outcome = check_at_least(entry, min_value);
  } else if (!is_condition("any", 0)) {  // ANY only satisfies the transaction guard.
    return reply.write_error(kSyntaxError);
  }
  if (!outcome) {
    return reply.write_error(make_error("ASSERTFAILED key '{}' {}",
                                        sanitize_text(context.arguments[1]),
                                        outcome.get_error().message));
  }
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"assert", -3, execute_assert, kOneKey, kFast,
     "Fails, and rolls back its transaction, unless a key meets a condition."},
});

}  // namespace

std::span<const CommandSpec> get_assertion_commands() { return kCommands; }

}  // namespace slotkv

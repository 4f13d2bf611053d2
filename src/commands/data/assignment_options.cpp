#include "commands/data/assignment_options.h"

#include <xxhash.h>

#include "commands/data/deadline.h"

namespace slotkv {
namespace {

using ConditionKind = WriteCondition::Kind;

std::optional<WriteCondition> consume_condition(OptionReader& reader, AssignmentSyntax syntax) {
  if (syntax == AssignmentSyntax::kGetex) {
    return std::nullopt;
  }
  if (reader.consume_keyword("nx")) {
    return {{ConditionKind::kAbsent}};
  }
  if (reader.consume_keyword("xx")) {
    return {{ConditionKind::kExists}};
  }
  return syntax == AssignmentSyntax::kSet ? consume_comparison(reader) : std::nullopt;
}

}  // namespace

Result<bool> WriteCondition::compare_value(const Entry* entry) const {
  const bool expects_equal = kind == Kind::kEqual || kind == Kind::kDigestEqual;
  if (entry == nullptr) {
    return !expects_equal;
  }
  if (entry->get_type() != ValueType::kString) {
    return make_error(kWrongTypeError);
  }
  if (kind == Kind::kEqual || kind == Kind::kNotEqual) {
    return (entry->get_string() == operand) == expects_equal;
  }
  const std::string digest = format_value_digest(entry->get_string());
  if (operand.size() != digest.size()) {
    return make_error("ERR must be exactly {} hexadecimal characters", digest.size());
  }
  return equals_ignoring_case(digest, operand) == expects_equal;
}

std::optional<WriteCondition> consume_comparison(OptionReader& reader) {
  if (reader.consume_keyword("ifeq", 1)) {
    return {{ConditionKind::kEqual, reader.consume_argument()}};
  }
  if (reader.consume_keyword("ifne", 1)) {
    return {{ConditionKind::kNotEqual, reader.consume_argument()}};
  }
  if (reader.consume_keyword("ifdeq", 1)) {
    return {{ConditionKind::kDigestEqual, reader.consume_argument()}};
  }
  if (reader.consume_keyword("ifdne", 1)) {
    return {{ConditionKind::kDigestNotEqual, reader.consume_argument()}};
  }
  return std::nullopt;
}

std::string format_value_digest(std::string_view value) {
  return format_text("{:016x}", XXH3_64bits(value.data(), value.size()));
}

Result<AssignmentOptions> parse_assignment_options(const CommandContext& context,
                                                   size_t first_index, AssignmentSyntax syntax) {
  AssignmentOptions options;
  std::optional<DeadlineOption> deadline;
  for (OptionReader reader(context.arguments, first_index); reader.has_more();) {
    if (const std::optional<DeadlineOption> next =
            consume_deadline_option(reader, syntax != AssignmentSyntax::kGetex)) {
      if (deadline && deadline->contradicts_option(*next)) {
        return make_error(kSyntaxError);
      }
      deadline = next;
    } else if (const std::optional<WriteCondition> condition = consume_condition(reader, syntax)) {
      if (options.condition.kind != ConditionKind::kAlways &&
          (options.condition.kind != condition->kind || condition->compares_value())) {
        return make_error(kSyntaxError);
      }
      options.condition = *condition;
    } else if (syntax == AssignmentSyntax::kSet && reader.consume_keyword("get")) {
      options.returns_old_value = true;
    } else {
      return make_error(kSyntaxError);
    }
  }
  using enum DeadlineOption::Kind;
  const DeadlineOption::Kind default_kind = syntax == AssignmentSyntax::kGetex ? kKeep : kPersist;
  const DeadlineOption::Kind kind = deadline ? deadline->kind : default_kind;
  if (kind == kExplicit) {
    SLOTKV_ASSIGN_OR_RETURN(options.deadline,
                            parse_deadline(context, deadline->text, deadline->format));
  } else if (kind == kPersist) {
    options.deadline = kNoDeadline;
  }
  return options;
}

}  // namespace slotkv

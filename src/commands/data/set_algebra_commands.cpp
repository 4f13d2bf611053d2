// Commands that combine sets.

#include "commands/data/family_support.h"
#include "commands/data/set_algebra.h"

namespace slotkv {
namespace {

using enum SetOperation;

Result<SetExpression> add_set_operands(KeyReader& reader, std::span<const SlotKey> keys,
                                       SetExpression expression) {
  for (const SlotKey& key : keys) {
    SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_typed_key(reader, key, ValueType::kSet));
    expression.operands.push_back({entry});
  }
  expression.needs_scores = false;
  return expression;
}

Result<std::vector<ScoredMember>> combine_sets(KeyReader& reader, std::span<const SlotKey> keys,
                                               SetOperation operation) {
  SLOTKV_ASSIGN_OR_RETURN(SetExpression expression, add_set_operands(reader, keys, {operation}));
  return evaluate_expression(std::move(expression), reader);
}

// SUNION, SINTER and SDIFF: key [key ...]
template <SetOperation kOperation>
void execute_combine(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const std::vector<ScoredMember> members,
                         combine_sets(context.reader, context.keys, kOperation), reply);
  reply.write_set_header(members.size());
  reply.reserve_bulk_strings(members.size(), count_name_bytes(members));
  visit_member_groups(members, [&reply](std::span<const ScoredMember> group) {
    for (const ScoredMember& member : group) {
      reply.write_bulk_string(member.name);
    }
  });
}

// SUNIONSTORE, SINTERSTORE and SDIFFSTORE: destination key [key ...]
template <SetOperation kOperation, KeyEvent kEvent>
void execute_store(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(std::vector<ScoredMember> members,
                         combine_sets(context.writer, context.keys.subspan(1), kOperation), reply);
  store_members(context.writer, context.keys[0], ValueType::kSet, kEvent, std::move(members),
                reply);
}

// SINTERCARD numkeys key [key ...] [LIMIT limit]
void execute_sintercard(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(parse_count(context.arguments[1], 1, kKeyCountError), reply);
  if (context.keys.empty()) {
    return reply.write_error("ERR Number of keys can't be greater than number of args");
  }
  SetExpression expression{kIntersection};
  for (OptionReader reader(context.arguments, 2 + context.keys.size()); reader.has_more();) {
    if (!reader.consume_keyword("limit", 1)) {
      return reply.write_error(kSyntaxError);
    }
    SLOTKV_ASSIGN_OR_REPLY(expression.max_member_count,
                           parse_limit(reader.consume_argument(), "LIMIT"), reply);
  }
  SLOTKV_ASSIGN_OR_REPLY(expression, add_set_operands(context.reader, context.keys, expression),
                         reply);
  reply.write_count(count_intersection(std::move(expression), context.reader));
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"sdiff", -2, execute_combine<kDifference>, kAllKeys, kSlow, "Returns the difference."},
    {"sdiffstore", -3, execute_store<kDifference, KeyEvent::kSdiffstore>, kAllKeys, kSlowGrowing,
     "Stores the difference."},
    {"sinter", -2, execute_combine<kIntersection>, kAllKeys, kSlow, "Returns the intersection."},
    {"sintercard", -3, execute_sintercard, kCountedKeys, kSlow,
     "Returns the size of the intersection."},
    {"sinterstore", -3, execute_store<kIntersection, KeyEvent::kSinterstore>, kAllKeys,
     kSlowGrowing, "Stores the intersection."},
    {"sunion", -2, execute_combine<kUnion>, kAllKeys, kSlow, "Returns the union."},
    {"sunionstore", -3, execute_store<kUnion, KeyEvent::kSunionstore>, kAllKeys, kSlowGrowing,
     "Stores the union."},
});

}  // namespace

std::span<const CommandSpec> get_set_algebra_commands() { return kCommands; }

}  // namespace slotkv

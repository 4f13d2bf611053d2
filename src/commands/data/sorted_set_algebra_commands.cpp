// Commands that combine sorted sets and sets.

#include <utility>

#include "commands/data/family_support.h"
#include "commands/data/pair_reply.h"
#include "commands/data/set_algebra.h"

namespace slotkv {
namespace {

using enum SetOperation;

enum class ResultUse : uint8_t { kReply, kStore, kCount };

struct CombineRequest {
  SetExpression expression;
  bool includes_scores = false;
};

Result<ScoreAggregate> consume_aggregate(OptionReader& reader) {
  if (reader.consume_keyword("sum")) {
    return ScoreAggregate::kSum;
  }
  if (reader.consume_keyword("min")) {
    return ScoreAggregate::kMin;
  }
  if (reader.consume_keyword("max")) {
    return ScoreAggregate::kMax;
  }
  return make_error(kSyntaxError);
}

Status consume_option(OptionReader& reader, ResultUse use, CombineRequest& request) {
  SetExpression& expression = request.expression;
  const bool combines_scores = expression.operation != kDifference && use != ResultUse::kCount;
  if (combines_scores && reader.consume_keyword("weights", expression.operands.size())) {
    for (SetOperand& operand : expression.operands) {
      SLOTKV_ASSIGN_OR_RETURN(operand.weight, parse_double(reader.consume_argument(),
                                                           "ERR weight value is not a float"));
    }
  } else if (combines_scores && reader.consume_keyword("aggregate", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(expression.aggregate, consume_aggregate(reader));
  } else if (use == ResultUse::kReply && reader.consume_keyword("withscores")) {
    request.includes_scores = true;
  } else if (use == ResultUse::kCount && reader.consume_keyword("limit", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(expression.max_member_count,
                            parse_limit(reader.consume_argument(), "LIMIT"));
  } else {
    return make_error(kSyntaxError);
  }
  return {};
}

// Parses `[destination] numkeys key [key ...] [option ...]` and looks up the operands.
Result<CombineRequest> prepare_request(const CommandContext& context, KeyReader& key_reader,
                                       SetOperation operation, ResultUse use) {
  const size_t destination_count = use == ResultUse::kStore ? 1 : 0;
  SLOTKV_ASSIGN_OR_RETURN(const int64_t key_count,
                          parse_integer(context.arguments[1 + destination_count]));
  if (key_count < 1) {
    return make_error("ERR at least 1 input key is needed for '{}' command",
                      to_lower_case(context.arguments[0]));
  }
  if (context.keys.empty()) {
    return make_error(kSyntaxError);
  }
  CombineRequest request{{operation}};
  for (const SlotKey& key : context.keys.subspan(destination_count)) {
    const Entry* entry = key_reader.find_key(key);
    if (entry != nullptr && entry->get_type() != ValueType::kSet &&
        entry->get_type() != ValueType::kSortedSet) {
      return make_error(kWrongTypeError);
    }
    request.expression.operands.push_back({entry});
  }
  for (OptionReader reader(context.arguments, 2 + context.keys.size()); reader.has_more();) {
    SLOTKV_RETURN_IF_ERROR(consume_option(reader, use, request));
  }
  return request;
}

// ZUNION and ZINTER: numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE function] [WITHSCORES]
// ZDIFF numkeys key [key ...] [WITHSCORES]
template <SetOperation kOperation>
void execute_combine(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CombineRequest request,
                         prepare_request(context, context.reader, kOperation, ResultUse::kReply),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(std::vector<ScoredMember> members,
                         evaluate_expression(request.expression, context.reader), reply);
  reply.reserve_bulk_strings(members.size(), count_name_bytes(members));
  if (reply.has_overflowed()) {
    return;
  }
  sort_by_rank(members);
  write_scored_members(members, request.includes_scores, reply);
}

// ZUNIONSTORE, ZINTERSTORE and ZDIFFSTORE: a destination, then as above without WITHSCORES
template <SetOperation kOperation, KeyEvent kEvent>
void execute_store(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CombineRequest request,
                         prepare_request(context, context.writer, kOperation, ResultUse::kStore),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(std::vector<ScoredMember> members,
                         evaluate_expression(request.expression, context.writer), reply);
  store_members(context.writer, context.keys[0], ValueType::kSortedSet, kEvent, std::move(members),
                reply);
}

// ZINTERCARD numkeys key [key ...] [LIMIT limit]
void execute_zintercard(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CombineRequest request,
                         prepare_request(context, context.reader, kIntersection, ResultUse::kCount),
                         reply);
  reply.write_count(count_intersection(request.expression, context.reader));
}

constexpr KeyPositions kStoreKeys{.first = 1, .count_index = 2};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"zdiff", -3, execute_combine<kDifference>, kCountedKeys, kSlow, "Returns the difference."},
    {"zdiffstore", -4, execute_store<kDifference, KeyEvent::kZdiffstore>, kStoreKeys, kSlowGrowing,
     "Stores the difference."},
    {"zinter", -3, execute_combine<kIntersection>, kCountedKeys, kSlow,
     "Returns the intersection."},
    {"zintercard", -3, execute_zintercard, kCountedKeys, kSlow,
     "Returns the size of the intersection."},
    {"zinterstore", -4, execute_store<kIntersection, KeyEvent::kZinterstore>, kStoreKeys,
     kSlowGrowing, "Stores the intersection."},
    {"zunion", -3, execute_combine<kUnion>, kCountedKeys, kSlow, "Returns the union."},
    {"zunionstore", -4, execute_store<kUnion, KeyEvent::kZunionstore>, kStoreKeys, kSlowGrowing,
     "Stores the union."},
});

}  // namespace

std::span<const CommandSpec> get_sorted_set_algebra_commands() { return kCommands; }

}  // namespace slotkv

#include "commands/data/multi_pop.h"

#include "commands/data/family_support.h"

namespace slotkv {

Result<VisitOrder> parse_end(std::string_view text, EndNames names) {
  if (equals_ignoring_case(text, names.front)) {
    return VisitOrder::kAscending;
  }
  if (equals_ignoring_case(text, names.back)) {
    return VisitOrder::kDescending;
  }
  return make_error(kSyntaxError);
}

Result<MultiPop> prepare_multi_pop(WriteContext& context, ValueType type, EndNames names) {
  SLOTKV_RETURN_IF_ERROR(parse_count(context.arguments[1], 1, kKeyCountError));
  OptionReader reader(context.arguments, 2 + context.keys.size());
  if (context.keys.empty() || !reader.has_more()) {
    return make_error(kSyntaxError);
  }
  MultiPop pop;
  SLOTKV_ASSIGN_OR_RETURN(pop.order, parse_end(reader.consume_argument(), names));
  if (reader.consume_keyword("count", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(pop.max_count, parse_count(reader.consume_argument(), 1,
                                                       "ERR count should be greater than 0"));
  }
  if (reader.has_more()) {
    return make_error(kSyntaxError);
  }
  for (const SlotKey& key : context.keys) {
    SLOTKV_ASSIGN_OR_RETURN(pop.entry, find_typed_key(context.writer, key, type));
    if (pop.entry != nullptr) {
      pop.key = &key;
      break;
    }
  }
  return pop;
}

}  // namespace slotkv

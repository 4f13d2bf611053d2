#include "commands/data/multi_pop.h"

#include <cmath>

#include "commands/data/family_support.h"

namespace slotkv {
namespace {

// Completes `pop` with the first live key. Without one, the command blocks if it has a `timeout`.
Result<MultiPop> select_key(WriteContext& context, ValueType type, MultiPop pop,
                            std::optional<std::string_view> timeout) {
  KeyWait wait{.popped_type = type};
  if (timeout) {
    SLOTKV_ASSIGN_OR_RETURN(wait.timeout, parse_timeout(*timeout));
  }
  for (const SlotKey& key : context.keys) {
    SLOTKV_ASSIGN_OR_RETURN(pop.entry, find_typed_key(context.writer, key, type));
    if (pop.entry != nullptr) {
      pop.key = &key;
      return pop;
    }
  }
  if (timeout) {
    context.block_on_keys(std::move(wait));
  }
  return pop;
}

}  // namespace

Result<std::chrono::milliseconds> parse_timeout(std::string_view text) {
  // Valkey adds the Unix time in milliseconds, and refuses a sum that overflows.
  constexpr long double kMaxTimeoutMs = INT64_MAX - (int64_t{1} << 41);
  if (const std::optional<int64_t> seconds = parse_int64(text);
      seconds >= 0 && seconds <= INT32_MAX) [[likely]] {
    return std::chrono::milliseconds(*seconds * 1000);
  }
  SLOTKV_ASSIGN_OR_RETURN(const long double seconds,
                          parse_long_double(text, "ERR timeout is not a float or out of range"));
  const long double timeout_ms = std::ceil(seconds * 1000);
  if (timeout_ms > kMaxTimeoutMs) {
    return Error{"ERR timeout is out of range"};
  }
  if (timeout_ms < 0) {
    return Error{"ERR timeout is negative"};
  }
  return std::chrono::milliseconds(static_cast<int64_t>(timeout_ms));
}

Result<VisitOrder> parse_end(std::string_view text, EndNames names) {
  if (equals_ignoring_case(text, names.front)) {
    return VisitOrder::kAscending;
  }
  if (equals_ignoring_case(text, names.back)) {
    return VisitOrder::kDescending;
  }
  return make_error(kSyntaxError);
}

Result<MultiPop> prepare_multi_pop(WriteContext& context, ValueType type, EndNames names,
                                   bool has_timeout) {
  const size_t count_index = has_timeout ? 2 : 1;
  SLOTKV_RETURN_IF_ERROR(parse_count(context.arguments[count_index], 1, kKeyCountError));
  OptionReader reader(context.arguments, count_index + 1 + context.keys.size());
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
  return select_key(context, type, pop,
                    has_timeout ? std::optional(context.arguments[1]) : std::nullopt);
}

Result<MultiPop> prepare_blocking_pop(WriteContext& context, ValueType type, VisitOrder order) {
  return select_key(context, type, {.order = order}, context.arguments.back());
}

}  // namespace slotkv

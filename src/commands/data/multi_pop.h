#pragma once

// The request syntax that LMPOP and ZMPOP share.

#include "commands/command_context.h"

namespace slotkv {

// The keywords for the two ends of an ordered collection.
struct EndNames {
  std::string_view front;
  std::string_view back;
};

// Returns the order that starts from the end named `text`.
Result<VisitOrder> parse_end(std::string_view text, EndNames names);

struct MultiPop {
  const SlotKey* key = nullptr;  // The first live key, or null.
  const Entry* entry = nullptr;
  VisitOrder order = VisitOrder::kAscending;
  size_t max_count = 1;
};

// Evaluates `numkeys key [key ...] end [COUNT count]`.
Result<MultiPop> prepare_multi_pop(WriteContext& context, ValueType type, EndNames names);

}  // namespace slotkv

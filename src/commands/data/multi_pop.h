#pragma once

// What the commands that pop from the first of several lists or sorted sets share.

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

// Parses the timeout of a blocking command, which is in seconds and may have a fraction.
Result<std::chrono::milliseconds> parse_timeout(std::string_view text);

// Both block if the command has a timeout and none of its keys exists.

// Evaluates `[timeout] numkeys key [key ...] end [COUNT count]`.
Result<MultiPop> prepare_multi_pop(WriteContext& context, ValueType type, EndNames names,
                                   bool has_timeout);
// Evaluates `key [key ...] timeout`.
Result<MultiPop> prepare_blocking_pop(WriteContext& context, ValueType type, VisitOrder order);

inline constexpr KeyPositions kKeysBeforeTimeout{.first = 1, .last = -2};
inline constexpr KeyPositions kCountedKeysAfterTimeout{.first = 3, .count_index = 2};
inline constexpr CommandFlags kBlocking{.is_blocking = true};
inline constexpr CommandFlags kFastBlocking{.is_fast = true, .is_blocking = true};
inline constexpr CommandFlags kBlockingGrowing{.grows_memory = true, .is_blocking = true};

}  // namespace slotkv

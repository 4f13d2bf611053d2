#pragma once

// Ranges of a sorted set by rank, score or name. Each resolves to ranks in logarithmic time.

#include <variant>
#include <vector>

#include "commands/data/index_range.h"
#include "util/result.h"

namespace slotkv {

enum class RangeKind : uint8_t { kRank, kScore, kName };

struct RankBounds {
  int64_t first = 0;
  int64_t last = 0;
};

// A position between two adjacent members.
struct RangeBoundary {
  enum class Kind : uint8_t { kBeforeAll, kAfterAll, kAtScore, kAtName };

  Kind kind = Kind::kBeforeAll;
  ScoredMember pivot;
  bool follows_pivot = false;  // Members equal to the pivot are before the boundary.
};

struct ValueBounds {
  RangeBoundary begin;
  RangeBoundary end;
};

using RangeBounds = std::variant<RankBounds, ValueBounds>;

// `start` and `stop` are given in `order`: descending ranks count from the highest score, and
// descending scores and names start with the maximum.
Result<RangeBounds> parse_range_bounds(RangeKind kind, std::string_view start,
                                       std::string_view stop,
                                       VisitOrder order = VisitOrder::kAscending);

// Returns ascending ranks. A range of names is meaningful only if all scores are equal.
IndexRange find_ranks(const SortedSetView& set, const RangeBounds& bounds);

std::vector<ScoredMember> list_scored_members(const SortedSetView& set, IndexRange ranks);

}  // namespace slotkv

#include "commands/data/sorted_set_range.h"

#include "commands/argument_parsing.h"

namespace slotkv {
namespace {

using enum RangeBoundary::Kind;

// Parses "1.5" or "(1.5".
Result<RangeBoundary> parse_score_boundary(std::string_view text, bool is_maximum) {
  const bool is_exclusive = text.starts_with('(');
  SLOTKV_ASSIGN_OR_RETURN(const double score, parse_double(text.substr(is_exclusive ? 1 : 0),
                                                           "ERR min or max is not a float"));
  return RangeBoundary{kAtScore, {.score = score}, is_exclusive != is_maximum};
}

// Parses "-", "+", "[name" or "(name".
Result<RangeBoundary> parse_name_boundary(std::string_view text, bool is_maximum) {
  if (text == "-" || text == "+") {
    return RangeBoundary{text == "-" ? kBeforeAll : kAfterAll};
  }
  const bool is_exclusive = text.starts_with('(');
  if (!is_exclusive && !text.starts_with('[')) {
    return Error{"ERR min or max not valid string range item"};
  }
  return RangeBoundary{kAtName, {.name = text.substr(1)}, is_exclusive != is_maximum};
}

size_t count_members_before(const SortedSetView& set, const RangeBoundary& boundary) {
  if (boundary.kind == kBeforeAll || boundary.kind == kAfterAll) {
    return boundary.kind == kBeforeAll ? 0 : set.count_members();
  }
  return set.find_partition_rank([&boundary](ScoredMember member) {
    const std::partial_ordering ordering = boundary.kind == kAtScore
                                               ? member.score <=> boundary.pivot.score
                                               : member.name <=> boundary.pivot.name;
    return boundary.follows_pivot ? std::is_lteq(ordering) : std::is_lt(ordering);
  });
}

}  // namespace

Result<RangeBounds> parse_range_bounds(RangeKind kind, std::string_view start,
                                       std::string_view stop, VisitOrder order) {
  const bool is_ascending = order == VisitOrder::kAscending;
  if (kind == RangeKind::kRank) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t first, parse_integer(start));
    SLOTKV_ASSIGN_OR_RETURN(const int64_t last, parse_integer(stop));
    // Descending rank 0 is ascending rank -1, and the reverse.
    return RangeBounds(is_ascending ? RankBounds{first, last} : RankBounds{-1 - last, -1 - first});
  }
  const auto parse_boundary =
      kind == RangeKind::kScore ? parse_score_boundary : parse_name_boundary;
  ValueBounds bounds;
  SLOTKV_ASSIGN_OR_RETURN(bounds.begin,
                          parse_boundary(is_ascending ? start : stop, /*is_maximum=*/false));
  SLOTKV_ASSIGN_OR_RETURN(bounds.end,
                          parse_boundary(is_ascending ? stop : start, /*is_maximum=*/true));
  return RangeBounds(bounds);
}

IndexRange find_ranks(const SortedSetView& set, const RangeBounds& bounds) {
  if (const auto* ranks = std::get_if<RankBounds>(&bounds)) {
    return clamp_index_range(ranks->first, ranks->last, set.count_members());
  }
  const size_t begin = count_members_before(set, std::get<ValueBounds>(bounds).begin);
  const size_t end = count_members_before(set, std::get<ValueBounds>(bounds).end);
  return begin < end ? IndexRange{begin, end - begin} : IndexRange{};
}

std::vector<ScoredMember> list_scored_members(const SortedSetView& set, IndexRange ranks) {
  std::vector<ScoredMember> members;
  members.reserve(ranks.count);
  set.visit_members(ranks.first, ranks.count, VisitOrder::kAscending,
                    [&members](ScoredMember member) { members.push_back(member); });
  return members;
}

}  // namespace slotkv

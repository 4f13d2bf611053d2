#include "commands/data/set_algebra.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <functional>
#include <map>

#include "commands/data/key_changes.h"
#include "commands/data/size_limits.h"

namespace slotkv {
namespace {

using MemberVisitor = std::function<void(ScoredMember)>;

// Up to this many operands, lookups in their tables cost less than building a map of the members.
constexpr size_t kMaxLookupUnionOperandCount = 4;

bool is_plain_set(const Entry& entry) { return entry.get_type() == ValueType::kSet; }

size_t count_members(const SetOperand& operand) {
  if (operand.entry == nullptr) {
    return 0;
  }
  const Entry& entry = *operand.entry;
  return is_plain_set(entry) ? entry.get_set().count_members()
                             : entry.get_sorted_set().count_members();
}

std::optional<double> find_score(const SetOperand& operand, std::string_view name,
                                 const KeyReader& reader) {
  reader.report_work(1, name.size());
  if (operand.entry == nullptr) {
    return std::nullopt;
  }
  if (is_plain_set(*operand.entry)) {
    return operand.entry->get_set().has_member(name) ? std::optional(1.0) : std::nullopt;
  }
  return operand.entry->get_sorted_set().find_score(name);
}

// Visits about `count` members. Returns the next cursor, or zero at the end.
uint64_t scan_members(const SetOperand& operand, uint64_t cursor, size_t count,
                      const MemberVisitor& visitor) {
  if (operand.entry == nullptr) {
    return 0;
  }
  if (is_plain_set(*operand.entry)) {
    return operand.entry->get_set().scan_members(
        cursor, count, [&visitor](std::string_view name) { visitor({name, 1}); });
  }
  return operand.entry->get_sorted_set().scan_members(cursor, count, visitor);
}

// Operands of equal size keep their order.
void sort_by_size(std::vector<SetOperand>& operands) {
  std::multimap<size_t, SetOperand> sorted_operands;
  for (const SetOperand& operand : operands) {
    sorted_operands.emplace(count_members(operand), operand);
  }
  std::ranges::transform(sorted_operands, operands.begin(),
                         [](const auto& pair) { return pair.second; });
}

// A score is never NaN: zero times infinity, and the sum of opposite infinities, are zero.
double replace_nan(double score) { return std::isnan(score) ? 0 : score; }

// `total` is not NaN, and neither is the result.
double aggregate_scores(ScoreAggregate aggregate, double total, double score) {
  if (aggregate == ScoreAggregate::kSum) {
    return replace_nan(total + score);
  }
  return aggregate == ScoreAggregate::kMin ? std::min(total, score) : std::max(total, score);
}

// The hash function of the operands' tables. They are scanned in the order of its high bits, which
// also select the bucket of an unordered_flat_map, so such a map is accessed sequentially.
struct MemberHash {
  using is_avalanching = void;  // NOLINT(readability-identifier-naming): Boost's name.
  size_t operator()(std::string_view name) const { return hasher.hash_bytes(name); }
  KeyHasher hasher;
};

// This and the other compute functions may stop once the result exceeds the element limit.
std::vector<ScoredMember> compute_union(const SetExpression& expression, const KeyReader& reader) {
  std::vector<ScoredMember> members;
  boost::unordered_flat_map<std::string_view, size_t, MemberHash> member_indexes(
      0, MemberHash{reader.get_keyspace().get_hasher()});
  members.reserve(count_members(expression.operands.back()));
  for (const SetOperand& operand : expression.operands) {
    // Sequential insertions would overflow the first buckets of a map that is still growing.
    if (const size_t count =
            std::min(members.size() + count_members(operand), reader.get_max_element_count() + 1);
        count > member_indexes.max_load()) {
      member_indexes.reserve(count);
    }
    scan_members(operand, 0, SIZE_MAX, [&](ScoredMember member) {
      reader.report_work(1, member.name.size());
      if (members.size() > reader.get_max_element_count()) {
        return;
      }
      member.score = replace_nan(member.score * operand.weight);
      const auto [position, is_new] = member_indexes.try_emplace(member.name, members.size());
      if (is_new) {
        members.push_back(member);
      } else {
        double& total = members[position->second].score;
        total = aggregate_scores(expression.aggregate, total, member.score);
      }
    });
    if (members.size() > reader.get_max_element_count()) {
      break;
    }
  }
  return members;
}

// Visits at most `max_count` members of the first operand for which `should_keep` is true, and
// returns their number. `should_keep` looks a member up in the other operands, and may change its
// score.
size_t filter_members(std::span<const SetOperand> operands, size_t max_count,
                      const auto& should_keep, const auto& visitor) {
  constexpr size_t kMinScanCount = 32;
  constexpr size_t kMaxScanCount = 4096;
  size_t member_count = 0;
  const auto filter_group = [&](std::span<const ScoredMember> group) {
    prefetch_members(operands.size() > 1 ? operands[1].entry : nullptr, group);
    for (ScoredMember member : group) {
      if (member_count < max_count && should_keep(member)) {
        ++member_count;
        visitor(member);
      }
    }
  };
  std::vector<ScoredMember> candidates;
  uint64_t cursor = 0;
  size_t scan_count = kMinScanCount;
  do {
    candidates.clear();
    cursor = scan_members(operands.front(), cursor, scan_count,
                          [&](ScoredMember member) { candidates.push_back(member); });
    visit_member_groups(candidates, std::ref(filter_group));
    scan_count = std::min(2 * scan_count, kMaxScanCount);
  } while (cursor != 0 && member_count < max_count);
  return member_count;
}

size_t visit_intersection(const SetExpression& expression, const KeyReader& reader,
                          const auto& visitor) {
  const std::span operands(expression.operands);
  const auto is_common = [&](ScoredMember& member) {
    member.score = replace_nan(member.score * operands.front().weight);
    for (const SetOperand& operand : operands.subspan(1)) {
      const std::optional<double> score = find_score(operand, member.name, reader);
      if (!score) {
        return false;
      }
      member.score = aggregate_scores(expression.aggregate, member.score, *score * operand.weight);
    }
    return true;
  };
  return filter_members(operands, expression.max_member_count, is_common, visitor);
}

std::vector<ScoredMember> compute_intersection(SetExpression expression, const KeyReader& reader) {
  expression.max_member_count =
      std::min(expression.max_member_count, reader.get_max_element_count() + 1);
  std::vector<ScoredMember> members;
  visit_intersection(expression, reader,
                     [&members](ScoredMember member) { members.push_back(member); });
  return members;
}

std::vector<ScoredMember> compute_difference(std::span<const SetOperand> operands,
                                             const KeyReader& reader) {
  const auto is_exclusive = [&](const ScoredMember& member) {
    return std::ranges::none_of(operands.subspan(1), [&](const SetOperand& operand) {
      return find_score(operand, member.name, reader).has_value();
    });
  };
  std::vector<ScoredMember> members;
  filter_members(operands, reader.get_max_element_count() + 1, is_exclusive,
                 [&members](ScoredMember member) { members.push_back(member); });
  return members;
}

// Takes each member from the last operand that has it, with that operand's score.
std::vector<ScoredMember> compute_union_by_lookup(std::span<const SetOperand> operands,
                                                  const KeyReader& reader) {
  std::vector<ScoredMember> members;
  for (; operands.size() > 1; operands = operands.subspan(1)) {
    const std::vector<ScoredMember> difference = compute_difference(operands, reader);
    members.insert(members.end(), difference.begin(), difference.end());
    if (members.size() > reader.get_max_element_count()) {
      return members;
    }
  }
  members.reserve(members.size() + count_members(operands.front()));
  scan_members(operands.front(), 0, SIZE_MAX,
               [&](ScoredMember member) { members.push_back(member); });
  return members;
}

Result<std::vector<ScoredMember>> compute_members(SetExpression expression,
                                                  const KeyReader& reader) {
  if (expression.operation == SetOperation::kDifference) {
    return compute_difference(expression.operands, reader);
  }
  // Valkey adds scores in this order too, so sums are rounded alike.
  sort_by_size(expression.operands);
  if (expression.operation == SetOperation::kIntersection) {
    return compute_intersection(std::move(expression), reader);
  }
  SLOTKV_RETURN_IF_ERROR(check_collected_count(count_members(expression.operands.back()),
                                               reader.get_max_element_count()));
  return !expression.needs_scores && expression.operands.size() <= kMaxLookupUnionOperandCount
             ? compute_union_by_lookup(expression.operands, reader)
             : compute_union(expression, reader);
}

}  // namespace

Result<std::vector<ScoredMember>> evaluate_expression(SetExpression expression,
                                                      const KeyReader& reader) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<ScoredMember> members,
                          compute_members(std::move(expression), reader));
  SLOTKV_RETURN_IF_ERROR(check_collected_count(members.size(), reader.get_max_element_count()));
  return members;
}

size_t count_intersection(SetExpression expression, const KeyReader& reader) {
  sort_by_size(expression.operands);
  return visit_intersection(expression, reader, [](ScoredMember /*member*/) {});
}

void sort_by_rank(std::span<ScoredMember> members) {
  const auto get_order = [](const ScoredMember& member) {
    return std::pair(member.score, member.name);
  };
  if (!std::ranges::is_sorted(members, {}, get_order)) {
    std::ranges::sort(members, {}, get_order);
  }
}

size_t count_name_bytes(std::span<const ScoredMember> members) {
  size_t byte_count = 0;
  for (const ScoredMember& member : members) {
    byte_count += member.name.size();
  }
  return byte_count;
}

Result<ByteBuffer> copy_member_names(std::span<ScoredMember> members) {
  const size_t byte_count = count_name_bytes(members);
  if (byte_count > kMaxUnitEffectBytes) {
    return make_effect_limit_error();
  }
  ByteBuffer names;
  names.prepare_append(byte_count);
  visit_member_groups(members, [&names](std::span<const ScoredMember> group) {
    for (const ScoredMember& member : group) {
      names.append(member.name);
    }
  });
  std::string_view remaining_names = names.get_view();
  for (ScoredMember& member : members) {
    member.name = remaining_names.substr(0, member.name.size());
    remaining_names.remove_prefix(member.name.size());
  }
  return names;
}

void store_members(KeyWriter& writer, const SlotKey& key, ValueType type, KeyEvent event,
                   std::vector<ScoredMember> members, ReplyWriter& reply) {
  if (members.empty()) {
    delete_key_with_event(writer, key);
    return reply.write_integer(0);
  }
  const Result<ByteBuffer> names = copy_member_names(members);
  if (!names) {
    return reply.write_error(names.get_error());
  }
  if (type == ValueType::kSortedSet) {
    sort_by_rank(members);
  }
  writer.set_members(key, type, members);
  writer.record_event(event, key);
  reply.write_count(members.size());
}

}  // namespace slotkv

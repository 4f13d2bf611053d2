#include "commands/data/set_algebra.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <functional>
#include <map>
#include <string>

namespace slotkv {
namespace {

using MemberVisitor = std::function<void(ScoredMember)>;

bool is_plain_set(const Entry& entry) { return entry.get_type() == ValueType::kSet; }

size_t count_members(const SetOperand& operand) {
  if (operand.entry == nullptr) {
    return 0;
  }
  const Entry& entry = *operand.entry;
  return is_plain_set(entry) ? entry.get_set().count_members()
                             : entry.get_sorted_set().count_members();
}

std::optional<double> find_score(const SetOperand& operand, std::string_view name) {
  if (operand.entry == nullptr) {
    return std::nullopt;
  }
  if (is_plain_set(*operand.entry)) {
    return operand.entry->get_set().has_member(name) ? std::optional(1.0) : std::nullopt;
  }
  return operand.entry->get_sorted_set().find_score(name);
}

void visit_members(const SetOperand& operand, const MemberVisitor& visitor) {
  if (operand.entry == nullptr) {
    return;
  }
  if (is_plain_set(*operand.entry)) {
    return operand.entry->get_set().visit_members(
        [&visitor](std::string_view name) { visitor({name, 1}); });
  }
  operand.entry->get_sorted_set().visit_members(0, count_members(operand), VisitOrder::kAscending,
                                                visitor);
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

std::vector<ScoredMember> compute_union(const SetExpression& expression) {
  std::vector<ScoredMember> members;
  boost::unordered_flat_map<std::string_view, size_t> member_indexes;
  for (const SetOperand& operand : expression.operands) {
    visit_members(operand, [&](ScoredMember member) {
      member.score = replace_nan(member.score * operand.weight);
      const auto [position, is_new] = member_indexes.try_emplace(member.name, members.size());
      if (is_new) {
        members.push_back(member);
      } else {
        double& total = members[position->second].score;
        total = aggregate_scores(expression.aggregate, total, member.score);
      }
    });
  }
  return members;
}

std::vector<ScoredMember> compute_intersection(const SetExpression& expression) {
  std::vector<ScoredMember> members;
  const SetOperand& smallest = expression.operands.front();
  visit_members(smallest, [&](ScoredMember member) {
    if (members.size() == expression.max_member_count) {
      return;
    }
    member.score = replace_nan(member.score * smallest.weight);
    for (const SetOperand& operand : std::span(expression.operands).subspan(1)) {
      const std::optional<double> score = find_score(operand, member.name);
      if (!score) {
        return;
      }
      member.score = aggregate_scores(expression.aggregate, member.score, *score * operand.weight);
    }
    members.push_back(member);
  });
  return members;
}

std::vector<ScoredMember> compute_difference(std::span<const SetOperand> operands) {
  std::vector<ScoredMember> members;
  visit_members(operands.front(), [&](ScoredMember member) {
    const auto has_member = [&](const SetOperand& operand) {
      return find_score(operand, member.name).has_value();
    };
    if (std::ranges::none_of(operands.subspan(1), has_member)) {
      members.push_back(member);
    }
  });
  return members;
}

}  // namespace

std::vector<ScoredMember> evaluate_expression(SetExpression expression) {
  if (expression.operation == SetOperation::kDifference) {
    return compute_difference(expression.operands);
  }
  // Valkey adds scores in this order too, so sums are rounded alike.
  sort_by_size(expression.operands);
  return expression.operation == SetOperation::kUnion ? compute_union(expression)
                                                      : compute_intersection(expression);
}

void store_members(KeyWriter& writer, const SlotKey& key, ValueType type,
                   std::span<const ScoredMember> members) {
  // The first mutation invalidates the names.
  std::string copied_names;
  for (const ScoredMember& member : members) {
    copied_names += member.name;
  }
  writer.delete_key(key);
  std::string_view remaining_names = copied_names;
  for (const ScoredMember& member : members) {
    const std::string_view name = remaining_names.substr(0, member.name.size());
    remaining_names.remove_prefix(name.size());
    type == ValueType::kSet ? writer.add_set_member(key, name)
                            : writer.set_sorted_set_score(key, name, member.score);
  }
}

}  // namespace slotkv

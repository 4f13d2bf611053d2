#pragma once

// Union, intersection and difference of sets and sorted sets. A member of a set has the score 1.

#include <span>
#include <vector>

#include "protocol/reply_writer.h"
#include "storage/key_writer.h"

namespace slotkv {

enum class SetOperation : uint8_t { kUnion, kIntersection, kDifference };
enum class ScoreAggregate : uint8_t { kSum, kMin, kMax };

struct SetOperand {
  const Entry* entry = nullptr;  // A set, a sorted set, or null for an empty one.
  double weight = 1;
};

struct SetExpression {
  SetOperation operation = SetOperation::kUnion;
  std::vector<SetOperand> operands;  // Not empty.
  ScoreAggregate aggregate = ScoreAggregate::kSum;
  size_t max_member_count = SIZE_MAX;  // For an intersection.
  bool needs_scores = true;
};

// Returns the members in no particular order. Their names point into the operands.
// Fails beyond KeyReader::get_max_element_count.
Result<std::vector<ScoredMember>> evaluate_expression(SetExpression expression,
                                                      const KeyReader& reader);
size_t count_intersection(SetExpression expression, const KeyReader& reader);

void sort_by_rank(std::span<ScoredMember> members);
size_t count_name_bytes(std::span<const ScoredMember> members);
// Makes the names point into the result, so that they survive mutations of the keyspace.
// Fails if their effects would exceed kMaxUnitEffectBytes.
Result<ByteBuffer> copy_member_names(std::span<ScoredMember> members);

// Replaces `key` with a persistent set or sorted set of `members`, or deletes it if there are none.
// The names may point into any entry. Replies with their number.
void store_members(KeyWriter& writer, const SlotKey& key, ValueType type, KeyEvent event,
                   std::vector<ScoredMember> members, ReplyWriter& reply);

}  // namespace slotkv

#pragma once

// Arrays whose elements optionally come with a value, as with WITHVALUES and WITHSCORES. RESP3
// nests each pair in an array, and RESP2 flattens the pairs.

#include <span>

#include "protocol/reply_writer.h"
#include "storage/collections/collection_view.h"

namespace slotkv {

inline void write_pair_array_header(size_t element_count, bool includes_values,
                                    ReplyWriter& reply) {
  reply.write_array_header(includes_values && !reply.is_resp3() ? 2 * element_count
                                                                : element_count);
}

// Starts one element. The caller writes its value if `includes_values`.
inline void write_pair_name(std::string_view name, bool includes_values, ReplyWriter& reply) {
  if (includes_values && reply.is_resp3()) {
    reply.write_array_header(2);
  }
  reply.write_bulk_string(name);
}

inline void write_scored_member(ScoredMember member, bool includes_score, ReplyWriter& reply) {
  write_pair_name(member.name, includes_score, reply);
  if (includes_score) {
    reply.write_double(member.score);
  }
}

inline void write_scored_members(std::span<const ScoredMember> members, bool includes_scores,
                                 ReplyWriter& reply) {
  write_pair_array_header(members.size(), includes_scores, reply);
  for (const ScoredMember& member : members) {
    write_scored_member(member, includes_scores, reply);
  }
}

}  // namespace slotkv

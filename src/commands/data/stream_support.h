#pragma once

// What the stream commands share: lookups, IDs in arguments, and entries in replies.

#include <boost/container/small_vector.hpp>

#include "commands/data/family_support.h"
#include "storage/streams/stream_editor.h"

namespace slotkv {

inline constexpr std::string_view kInvalidStreamIdError =
    "ERR Invalid stream ID specified as stream command argument";

using StreamIdList = boost::container::small_vector<StreamId, 16>;

Result<const Entry*> find_stream(auto& context, size_t key_index = 0) {
  return find_typed_key(get_reader(context), context.keys[key_index], ValueType::kStream);
}

// Parses "milliseconds-sequence", or "milliseconds" with `default_sequence`.
Result<StreamId> parse_stream_id(std::string_view text, uint64_t default_sequence = 0);
Status parse_stream_ids(Arguments arguments, StreamIdList& ids);
// Each also accepts "-", "+" and an exclusive bound after "(", and returns the inclusive bound.
Result<StreamId> parse_range_start(std::string_view text);
Result<StreamId> parse_range_end(std::string_view text);
// Parses a COUNT, for which a negative value means zero.
Result<size_t> parse_entry_count(std::string_view text);

// Fails if a group or consumer cannot have `name`.
Status check_stream_name(std::string_view name);
// Returns the group `name` of `entry`, the stream at `key` or null. `context_text` ends the error.
Result<StreamGroup> find_stream_group(const Entry* entry, const SlotKey& key, std::string_view name,
                                      std::string_view context_text = {});
// The error of XGROUP and XINFO, whose arguments 2 and 3 are the key and the group.
Error make_missing_group_error(Arguments arguments);
// The error of a subcommand with invalid options.
Error make_subcommand_syntax_error(Arguments arguments);
// Returns the consumer `name` of `group` with the seen time `now_ms`, which the caller must store.
// Creates it if it is absent. `name` must satisfy check_stream_name.
StreamConsumer find_or_create_consumer(KeyWriter& writer, const SlotKey& key, StreamEditor& stream,
                                       const StreamGroup& group, std::string_view name,
                                       int64_t now_ms);

// Returns the milliseconds from `time_ms` until `now_ms`, or zero if it is later.
inline int64_t compute_idle_ms(int64_t time_ms, int64_t now_ms) {
  return std::max<int64_t>(now_ms - time_ms, 0);
}

inline void write_stream_id(StreamId id, ReplyWriter& reply) {
  reply.write_bulk_string(StreamIdText(id).get_view());
}
void write_stream_entry(const StreamEntry& entry, ReplyWriter& reply);
// Writes an array of the entries at the ranks `range`.
void write_stream_entries(const StreamView& stream, IndexRange range, VisitOrder order,
                          ReplyWriter& reply);

}  // namespace slotkv

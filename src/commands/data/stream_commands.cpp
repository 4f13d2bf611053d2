// The commands that add, remove and list the entries of a stream.

#include "commands/data/stream_support.h"
#include "rdb/stream_parts.h"
#include "util/features.h"

namespace slotkv {
namespace {

// An approximate trim removes whole batches, which are as large as Valkey's nodes by default.
constexpr size_t kMaxTrimBatchCount = 100;
constexpr size_t kMaxTrimBatchBytes = 4 * kKiB;
constexpr size_t kDefaultTrimLimit = 100 * kMaxTrimBatchCount;

struct TrimOptions {
  std::optional<size_t> max_length;
  std::optional<StreamId> min_id;
  bool is_approximate = false;
  std::optional<size_t> limit;

  bool has_threshold() const { return max_length || min_id; }
};

// Returns whether it has consumed an option.
Result<bool> consume_trim_option(OptionReader& reader, TrimOptions& options) {
  if (reader.consume_keyword("limit", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t limit, parse_integer(reader.consume_argument()));
    options.limit = limit;
    return limit >= 0 ? Result<bool>(true) : Error{"ERR The LIMIT argument must be >= 0."};
  }
  const bool is_length = reader.consume_keyword("maxlen", 1);
  if (!is_length && !reader.consume_keyword("minid", 1)) {
    return false;
  }
  if (options.has_threshold()) {
    return Error{"ERR syntax error, MAXLEN and MINID options at the same time are not compatible"};
  }
  options.is_approximate = !reader.consume_keyword("=", 1) && reader.consume_keyword("~", 1);
  if (!is_length) {
    SLOTKV_ASSIGN_OR_RETURN(options.min_id, parse_stream_id(reader.consume_argument()));
    return true;
  }
  SLOTKV_ASSIGN_OR_RETURN(const int64_t max_length, parse_integer(reader.consume_argument()));
  options.max_length = max_length;
  return max_length >= 0 ? Result<bool>(true) : Error{"ERR The MAXLEN argument must be >= 0."};
}

// A source replicates an approximate trim as an exact one, but leaves its LIMIT in the command.
Status check_trim_options(const TrimOptions& options, bool is_required, bool is_replay) {
  if (options.limit.value_or(0) > 0 && !options.has_threshold()) {
    return Error{"ERR syntax error, LIMIT cannot be used without specifying a trimming strategy"};
  }
  if (is_required && !options.has_threshold()) {
    return Error{"ERR syntax error, XTRIM must be called with a trimming strategy"};
  }
  if (options.limit && !options.is_approximate && !is_replay) {
    return Error{"ERR syntax error, LIMIT cannot be used without the special ~ option"};
  }
  return {};
}

size_t count_trimmed_entries(const StreamView& stream, const TrimOptions& options) {
  const size_t excess_count =
      options.min_id ? stream.count_entries_before(*options.min_id)
                     : subtract_saturating(stream.count_entries(), *options.max_length);
  if (!options.is_approximate || excess_count == 0) {
    return excess_count;
  }
  const size_t count =
      std::min(excess_count, convert_zero_to_unlimited(options.limit.value_or(kDefaultTrimLimit)));
  const size_t batch_count =
      std::clamp<size_t>(kMaxTrimBatchBytes / stream.get_entry_bytes(0), 1, kMaxTrimBatchCount);
  return count == stream.count_entries() ? count : count - count % batch_count;
}

size_t trim_stream(WriteContext& context, StreamEditor& stream, const TrimOptions& options) {
  const size_t count = options.has_threshold() ? count_trimmed_entries(stream, options) : 0;
  if (count > 0) {
    stream.trim_entries(count);
    context.writer.record_event(KeyEvent::kXtrim, context.keys[0]);
  }
  return count;
}

struct AddRequest {
  TrimOptions trim;
  bool creates_stream = true;
  std::optional<StreamId> id;  // Absent for "*".
  bool has_sequence = false;   // False for "*" and "milliseconds-*".
  StreamFields fields;
};

Status consume_new_id(OptionReader& reader, AddRequest& request) {
  std::string_view text = reader.consume_argument();
  if (text != "*") {
    request.has_sequence = !text.ends_with("-*") || text.find('-') != text.size() - 2;
    text.remove_suffix(request.has_sequence ? 0 : 2);
    SLOTKV_ASSIGN_OR_RETURN(request.id, parse_stream_id(text));
  }
  request.fields = reader.get_remaining();
  return {};
}

Status parse_add_request(const WriteContext& context, AddRequest& request) {
  for (OptionReader reader(context.arguments, 2); reader.has_more();) {
    if (reader.consume_keyword("nomkstream")) {
      request.creates_stream = false;
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const bool is_option, consume_trim_option(reader, request.trim));
    if (!is_option) {
      SLOTKV_RETURN_IF_ERROR(consume_new_id(reader, request));
      break;
    }
  }
  SLOTKV_RETURN_IF_ERROR(
      check_trim_options(request.trim, /*is_required=*/false, context.is_replay));
  if (request.fields.empty() || request.fields.size() % 2 != 0) {
    return make_arity_error("xadd");
  }
  if (request.has_sequence && request.id == StreamId{}) {
    return Error{"ERR The ID specified in XADD must be greater than 0-0"};
  }
  if (!fits_stream_entry(request.fields)) {
    return make_error("ERR Elements are too large to be stored: an entry has at most {} bytes",
                      kMaxValueBytes);
  }
  return kStreamsFeature.check_enabled(context.format_version);
}

// The result exceeds `last_id`, whatever the clock of this shard or of the stream's earlier one.
Result<StreamId> select_new_id(const AddRequest& request, StreamId last_id, UnixTime now) {
  if (last_id == kMaxStreamId) {
    return Error{"ERR The stream has exhausted the last possible ID, unable to add more items"};
  }
  if (!request.id) {
    return std::max(StreamId{static_cast<uint64_t>(to_unix_ms(now)), 0}, last_id.get_next());
  }
  StreamId id = *request.id;
  if (!request.has_sequence && id.milliseconds == last_id.milliseconds) {
    id.sequence = last_id.sequence + 1;
  }
  if (id <= last_id) {
    return Error{
        "ERR The ID specified in XADD is equal or smaller than the target stream top item"};
  }
  return id;
}

// XADD key [NOMKSTREAM] [MAXLEN | MINID [= | ~] threshold [LIMIT count]] * | id field value ...
void execute_xadd(WriteContext& context, ReplyWriter& reply) {
  AddRequest request;
  SLOTKV_REPLY_IF_ERROR(parse_add_request(context, request), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr && !request.creates_stream) {
    return reply.write_null();
  }
  StreamEditor stream(context.writer, context.keys[0], entry);
  SLOTKV_ASSIGN_OR_REPLY(const StreamId id,
                         select_new_id(request, stream.get_last_id(), context.now), reply);
  stream.append_entry(id, request.fields);
  context.writer.record_event(KeyEvent::kXadd, context.keys[0]);
  trim_stream(context, stream, request.trim);
  write_stream_id(id, reply);
}

// XTRIM key MAXLEN | MINID [= | ~] threshold [LIMIT count]
void execute_xtrim(WriteContext& context, ReplyWriter& reply) {
  TrimOptions options;
  for (OptionReader reader(context.arguments, 2); reader.has_more();) {
    SLOTKV_ASSIGN_OR_REPLY(const bool is_option, consume_trim_option(reader, options), reply);
    if (!is_option) {
      return reply.write_error(kSyntaxError);
    }
  }
  SLOTKV_REPLY_IF_ERROR(check_trim_options(options, /*is_required=*/true, context.is_replay),
                        reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr) {
    return reply.write_count(0);
  }
  StreamEditor stream(context.writer, context.keys[0], entry);
  reply.write_count(trim_stream(context, stream, options));
}

// XDEL key id [id ...]
void execute_xdel(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr) {
    return reply.write_count(0);
  }
  StreamIdList ids;
  SLOTKV_REPLY_IF_ERROR(parse_stream_ids(context.arguments.subspan(2), ids), reply);
  StreamEditor stream(context.writer, context.keys[0], entry);
  size_t deleted_count = 0;
  for (const StreamId id : ids) {
    deleted_count += stream.delete_entry(id) ? 1 : 0;
  }
  if (deleted_count > 0) {
    context.writer.record_event(KeyEvent::kXdel, context.keys[0]);
  }
  reply.write_count(deleted_count);
}

struct CounterUpdate {
  StreamId last_id;
  std::optional<uint64_t> added_count;
  StreamId max_deleted_id;  // 0-0 keeps the present value.
};

Result<CounterUpdate> parse_counter_update(Arguments arguments) {
  CounterUpdate update;
  SLOTKV_ASSIGN_OR_RETURN(update.last_id, parse_stream_id(arguments[2]));
  for (OptionReader reader(arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("entriesadded", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(reader.consume_argument()));
      if (count < 0) {
        return Error{"ERR entries_added must be positive"};
      }
      update.added_count = count;
    } else if (reader.consume_keyword("maxdeletedid", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(update.max_deleted_id, parse_stream_id(reader.consume_argument()));
      if (update.last_id < update.max_deleted_id) {
        return Error{
            "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id"};
      }
    } else {
      return make_error(kSyntaxError);
    }
  }
  return update;
}

// XSETID key id [ENTRIESADDED count] [MAXDELETEDID id]
void execute_xsetid(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const auto update, parse_counter_update(context.arguments), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr) {
    return reply.write_error(kNoSuchKeyError);
  }
  StreamEditor stream(context.writer, context.keys[0], entry);
  const StreamSummary summary = stream.get_summary();
  // Redis 6.2 and 7.0 accept and replicate an ID below that of a deleted entry.
  if (update.last_id < stream.get_top_id() ||
      (update.last_id < summary.max_deleted_id && !context.is_replay)) {
    return reply.write_error(make_error("ERR The ID specified in XSETID is smaller than {}",
                                        update.last_id < summary.max_deleted_id
                                            ? "current max_deleted_entry_id"
                                            : "the target stream top item"));
  }
  if (update.added_count.value_or(summary.length) < summary.length) {
    return reply.write_error(
        "ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  stream.set_counters(
      update.last_id, update.added_count.value_or(summary.added_count),
      update.max_deleted_id == StreamId{} ? summary.max_deleted_id : update.max_deleted_id);
  context.writer.record_event(KeyEvent::kXsetid, context.keys[0]);
  reply.write_ok();
}

// XRESTORE key part [part ...]
void execute_xrestore(WriteContext& context, ReplyWriter& reply) {
  if (!context.is_replay) {
    return reply.write_error("ERR XRESTORE is only allowed in IMPORT APPLY");
  }
  SLOTKV_REPLY_IF_ERROR(kStreamsFeature.check_enabled(context.format_version), reply);
  SLOTKV_REPLY_IF_ERROR(find_stream(context), reply);
  for (size_t index = 2; index < context.arguments.size(); ++index) {
    if (!restore_stream_part(context.writer, context.keys[0], context.arguments[index])) {
      return reply.write_error(
          make_error("ERR part {} of XRESTORE is malformed or contradicts the stream", index - 1));
    }
  }
  reply.write_ok();
}

// XLEN key
void execute_xlen(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  reply.write_count(entry != nullptr ? StreamView(*entry).count_entries() : 0);
}

// XRANGE key start end [COUNT count], and XREVRANGE key end start [COUNT count]
template <VisitOrder kOrder>
void execute_range(ReadContext& context, ReplyWriter& reply) {
  constexpr size_t kStartIndex = kOrder == VisitOrder::kAscending ? 2 : 3;
  SLOTKV_ASSIGN_OR_REPLY(const auto start, parse_range_start(context.arguments[kStartIndex]),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto end, parse_range_end(context.arguments[5 - kStartIndex]),
                         reply);
  size_t max_count = SIZE_MAX;
  for (OptionReader reader(context.arguments, 4); reader.has_more();) {
    if (!reader.consume_keyword("count", 1)) {
      return reply.write_error(kSyntaxError);
    }
    SLOTKV_ASSIGN_OR_REPLY(max_count, parse_entry_count(reader.consume_argument()), reply);
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr || max_count == 0) {
    return entry == nullptr ? reply.write_array_header(0) : reply.write_null_array();
  }
  const StreamView stream(*entry);
  const size_t first_rank = stream.count_entries_before(start);
  const IndexRange range{first_rank,
                         subtract_saturating(stream.count_entries_through(end), first_rank)};
  write_stream_entries(stream, range.get_part(kOrder, 0, max_count), kOrder, reply);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"xadd", -5, execute_xadd, kOneKey, kFastGrowing, "Appends an entry, and may trim the stream."},
    {"xdel", -3, execute_xdel, kOneKey, kFast, "Removes entries by ID."},
    {"xlen", 2, execute_xlen, kOneKey, kFast, "Returns the number of entries."},
    {"xrange", -4, execute_range<VisitOrder::kAscending>, kOneKey, kBounded,
     "Returns the entries in a range of IDs."},
    {"xrestore", -3, execute_xrestore, kOneKey, kSlowGrowing,
     "For `slotkv import`: adds serialized entries, groups and consumers."},
    {"xrevrange", -4, execute_range<VisitOrder::kDescending>, kOneKey, kBounded,
     "Returns the entries in a range of IDs, newest first."},
    {"xsetid", -3, execute_xsetid, kOneKey, kFastGrowing, "Sets the last ID and the counters."},
    {"xtrim", -4, execute_xtrim, kOneKey, kBounded, "Removes the oldest entries."},
});

}  // namespace

std::span<const CommandSpec> get_stream_commands() { return kCommands; }

}  // namespace slotkv

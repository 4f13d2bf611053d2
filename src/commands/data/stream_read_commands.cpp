// XREAD and XREADGROUP.

#include <map>

#include "commands/data/stream_support.h"

namespace slotkv {
namespace {

struct ReadRequest {
  size_t max_count = SIZE_MAX;
  std::optional<std::chrono::milliseconds> timeout;
  std::optional<std::string_view> group_name;
  std::string_view consumer_name;
  bool tracks_pending = true;
  Arguments id_texts;  // One for each key.
};

Result<std::chrono::milliseconds> parse_block_timeout(std::string_view text, UnixTime now) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t timeout_ms,
                          parse_integer(text, "ERR timeout is not an integer or out of range"));
  if (timeout_ms < 0 || timeout_ms > INT64_MAX - to_unix_ms(now)) {
    return make_error("ERR timeout is {}", timeout_ms < 0 ? "negative" : "out of range");
  }
  return std::chrono::milliseconds(timeout_ms);
}

Error make_group_option_error(std::string_view option) {
  return make_error("ERR The {} option is only supported by XREADGROUP. You called XREAD instead.",
                    option);
}

Result<ReadRequest> parse_read_request(const CommandContext& context, bool has_group) {
  ReadRequest request;
  OptionReader reader(context.arguments, 1);
  while (!reader.consume_keyword("streams", 1)) {
    if (reader.consume_keyword("count", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const size_t count, parse_entry_count(reader.consume_argument()));
      request.max_count = convert_zero_to_unlimited(count);
    } else if (reader.consume_keyword("block", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(request.timeout,
                              parse_block_timeout(reader.consume_argument(), context.now));
    } else if (reader.consume_keyword("group", 2)) {
      if (!has_group) {
        return make_group_option_error("GROUP");
      }
      request.group_name = reader.consume_argument();
      request.consumer_name = reader.consume_argument();
    } else if (reader.consume_keyword("noack")) {
      if (!has_group) {
        return make_group_option_error("NOACK");
      }
      request.tracks_pending = false;
    } else {
      return make_error(kSyntaxError);
    }
  }
  if (context.keys.empty()) {
    return make_error(
        "ERR Unbalanced '{}' list of streams: for each stream key an ID or '{}' must be specified.",
        has_group ? "xreadgroup" : "xread", has_group ? '>' : '$');
  }
  if (has_group && !request.group_name) {
    return Error{"ERR Missing GROUP option for XREADGROUP"};
  }
  request.id_texts = context.arguments.last(context.keys.size());
  return request;
}

void write_reply_header(size_t stream_count, ReplyWriter& reply) {
  if (stream_count == 0) {
    return reply.write_null_array();
  }
  reply.is_resp3() ? reply.write_map_header(stream_count) : reply.write_array_header(stream_count);
}

void write_stream_header(const SlotKey& key, ReplyWriter& reply) {
  if (!reply.is_resp3()) {
    reply.write_array_header(2);
  }
  reply.write_bulk_string(key.get_name());
}

// Returns the ranks of up to `max_count` entries whose IDs exceed `id`.
IndexRange find_entries_after(const StreamView& stream, StreamId id, size_t max_count) {
  const size_t first_rank = stream.count_entries_through(id);
  return {first_rank, std::min(max_count, stream.count_entries() - first_rank)};
}

// Returns the ID after which XREAD reads from `entry`, a stream or null.
Result<StreamId> resolve_read_position(const Entry* entry, std::string_view text) {
  if (text == ">") {
    return Error{
        "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> "
        "<consumer> option."};
  }
  if (text != "$" && text != "+") {
    return parse_stream_id(text);
  }
  if (entry == nullptr) {
    return StreamId{};
  }
  const StreamView stream(*entry);
  if (text == "$") {
    return stream.get_last_id();
  }
  return stream.count_entries() > 0 ? stream.get_last_id().get_previous() : StreamId{};
}

// Returns whether `entry`, which may be null, is a stream with an entry whose ID exceeds `id`.
bool has_entries_after(const Entry* entry, StreamId id) {
  return entry != nullptr && entry->get_type() == ValueType::kStream &&
         StreamView(*entry).get_top_id() > id;
}

struct ReadPosition {
  const Entry* entry = nullptr;
  StreamId id;

  bool has_entries() const { return has_entries_after(entry, id); }
};

// "$" keeps the meaning that it has now, while "+" means the last entry at the time of the reply.
void wait_for_entries(const CommandContext& context, const ReadRequest& request,
                      std::span<const ReadPosition> positions) {
  KeyWait wait{.timeout = *request.timeout};
  std::vector<StreamId> ids;
  for (size_t index = 0; index < positions.size(); ++index) {
    ids.push_back(request.id_texts[index] == "+" ? StreamId{} : positions[index].id);
    if (request.id_texts[index] == "$") {
      wait.replacements.push_back({context.arguments.size() - positions.size() + index,
                                   std::string(StreamIdText(ids.back()).get_view())});
    }
  }
  // A repeated key is awaited only at its first index, so that gets the lowest of its IDs.
  std::map<std::string_view, size_t> first_indexes;
  for (size_t index = 0; index < ids.size(); ++index) {
    StreamId& id = ids[first_indexes.emplace(context.keys[index].get_name(), index).first->second];
    id = std::min(id, ids[index]);
  }
  wait.is_ready = [ids = std::move(ids)](size_t index, const Entry* entry, size_t) {
    return has_entries_after(entry, ids[index]);
  };
  context.block_on_keys(std::move(wait));
}

// XREAD [COUNT count] [BLOCK milliseconds] STREAMS key [key ...] id [id ...]
void execute_xread(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const auto request, parse_read_request(context, /*has_group=*/false),
                         reply);
  boost::container::small_vector<ReadPosition, 4> positions;
  for (size_t index = 0; index < context.keys.size(); ++index) {
    auto& [entry, id] = positions.emplace_back();
    SLOTKV_ASSIGN_OR_REPLY(entry, find_stream(context, index), reply);
    SLOTKV_ASSIGN_OR_REPLY(id, resolve_read_position(entry, request.id_texts[index]), reply);
  }
  const size_t stream_count = std::ranges::count_if(positions, &ReadPosition::has_entries);
  write_reply_header(stream_count, reply);
  for (size_t index = 0; index < positions.size() && !reply.has_overflowed(); ++index) {
    if (const ReadPosition& position = positions[index]; position.has_entries()) {
      const StreamView stream(*position.entry);
      write_stream_header(context.keys[index], reply);
      write_stream_entries(stream, find_entries_after(stream, position.id, request.max_count),
                           VisitOrder::kAscending, reply);
    }
  }
  if (stream_count == 0 && request.timeout) {
    wait_for_entries(context, request, {positions.data(), positions.size()});
  }
}

// Returns the ID after which XREADGROUP repeats pending entries, or kMaxStreamId for new entries.
Result<StreamId> parse_group_position(std::string_view text) {
  if (text == "$" || text == "+") {
    return make_error(
        "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history "
        "of this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} "
        "ID would just return an empty result set.",
        text);
  }
  return text == ">" ? kMaxStreamId : parse_stream_id(text);
}

// Delivers the entries of one stream to one consumer, whose seen time is the present.
struct EntryDeliverer {
  const KeyReader& reader;
  const ReadRequest& request;
  StreamEditor& stream;
  StreamGroup& group;
  StreamConsumer& consumer;
  ReplyWriter& reply;
  bool is_replay;  // Its reply is discarded, so an overflow does not fail the command.

  bool has_failed() const { return reply.has_overflowed() && !is_replay; }

  void deliver_new_entries() const {
    const IndexRange range = find_entries_after(stream, group.last_delivered_id, request.max_count);
    const StreamSummary summary = stream.get_summary();
    StreamIdList ids;
    reply.write_array_header(range.count);
    stream.visit_entries(range.first, range.count, VisitOrder::kAscending,
                         [this, &ids](const StreamEntry& entry) {
                           write_stream_entry(entry, reply);
                           ids.push_back(entry.id);
                           return !has_failed();
                         });
    if (has_failed()) {
      return;
    }
    for (const StreamId id : ids) {
      summary.advance_group(group, id);
    }
    stream.update_group(group);
    if (request.tracks_pending) {
      stream.set_pending_entries(group, {ids.data(), ids.size()},
                                 {consumer.number, consumer.seen_time_ms});
      consumer.active_time_ms = consumer.seen_time_ms;
    }
  }

  void repeat_pending_entries(StreamId first_id) const {
    std::vector<PendingEntry> pending_entries;
    stream.visit_pending_entries(group, &consumer, first_id, [&](const PendingEntry& pending) {
      pending_entries.push_back(pending);
      return pending_entries.size() < request.max_count;
    });
    reply.write_array_header(pending_entries.size());
    for (const PendingEntry& pending : pending_entries) {
      if (has_failed()) {
        return;
      }
      reader.report_work(1, 0);
      if (const std::optional<StreamEntry> entry = stream.find_entry(pending.id)) {
        write_stream_entry(*entry, reply);
        stream.set_pending_entries(group, {&pending.id, 1},
                                   {consumer.number, consumer.seen_time_ms, pending.count + 1});
      } else {
        reply.write_array_header(2);
        write_stream_id(pending.id, reply);
        reply.write_null_array();
      }
    }
  }
};

// What XREADGROUP reads from one key. Valid until that key changes.
struct GroupRead {
  const Entry* entry = nullptr;
  StreamGroup group;
  StreamId position;  // See parse_group_position.

  bool is_reported() const {
    return position != kMaxStreamId || has_entries_after(entry, group.last_delivered_id);
  }
};

Result<GroupRead> prepare_group_read(WriteContext& context, const ReadRequest& request,
                                     size_t index) {
  GroupRead read;
  SLOTKV_ASSIGN_OR_RETURN(read.entry, find_stream(context, index));
  SLOTKV_ASSIGN_OR_RETURN(read.group,
                          find_stream_group(read.entry, context.keys[index], *request.group_name,
                                            " in XREADGROUP with GROUP option"));
  SLOTKV_ASSIGN_OR_RETURN(read.position, parse_group_position(request.id_texts[index]));
  return read;
}

// Writes the key and its entries if `is_reported`.
void execute_group_read(WriteContext& context, const ReadRequest& request, const SlotKey& key,
                        GroupRead& read, bool is_reported, ReplyWriter& reply) {
  StreamEditor stream(context.writer, key, read.entry);
  StreamConsumer consumer = find_or_create_consumer(context.writer, key, stream, read.group,
                                                    request.consumer_name, to_unix_ms(context.now));
  if (is_reported) {
    write_stream_header(key, reply);
    const EntryDeliverer deliverer{context.writer, request, stream,           read.group,
                                   consumer,       reply,   context.is_replay};
    read.position == kMaxStreamId ? deliverer.deliver_new_entries()
                                  : deliverer.repeat_pending_entries(read.position.get_next());
  }
  stream.update_consumer(consumer);
}

// Writes the reply, and returns the number of streams in it. A key may repeat, so that number is
// known only after all reads.
Result<size_t> read_several_streams(WriteContext& context, const ReadRequest& request,
                                    ReplyWriter& reply) {
  for (size_t index = 0; index < context.keys.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(prepare_group_read(context, request, index));
  }
  ByteBuffer body;
  ReplyWriter body_writer(body, reply.get_version(), reply.get_available_bytes());
  size_t stream_count = 0;
  for (size_t index = 0; index < context.keys.size(); ++index) {
    SLOTKV_ASSIGN_OR_RETURN(GroupRead read, prepare_group_read(context, request, index));
    const bool is_reported = read.is_reported();
    stream_count += is_reported ? 1 : 0;
    execute_group_read(context, request, context.keys[index], read, is_reported, body_writer);
    if (body_writer.has_overflowed() && !context.is_replay) {
      break;
    }
  }
  write_reply_header(stream_count, reply);
  reply.admit_bytes(body_writer.has_overflowed() ? reply.get_available_bytes() + 1 : 0);
  reply.write_encoded(body.get_view());
  return stream_count;
}

Result<size_t> read_one_stream(WriteContext& context, const ReadRequest& request,
                               ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_RETURN(GroupRead read, prepare_group_read(context, request, 0));
  const bool is_reported = read.is_reported();
  const size_t stream_count = is_reported ? 1 : 0;
  write_reply_header(stream_count, reply);
  execute_group_read(context, request, context.keys[0], read, is_reported, reply);
  return stream_count;
}

// Returns whether XREADGROUP would get an error from `entry`, which may be null, or more new
// entries than `reserved_count`.
bool is_group_ready(const Entry* entry, std::string_view group_name, size_t reserved_count) {
  const bool is_stream = entry != nullptr && entry->get_type() == ValueType::kStream;
  const auto group = is_stream ? StreamView(*entry).find_group(group_name) : std::nullopt;
  return !group ||
         find_entries_after(StreamView(*entry), group->last_delivered_id, SIZE_MAX).count >
             reserved_count;
}

// XREADGROUP GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key ... id ...
void execute_xreadgroup(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const auto request, parse_read_request(context, /*has_group=*/true),
                         reply);
  SLOTKV_REPLY_IF_ERROR(check_stream_name(request.consumer_name), reply);
  const auto read_streams = context.keys.size() == 1 ? read_one_stream : read_several_streams;
  SLOTKV_ASSIGN_OR_REPLY(const size_t stream_count, read_streams(context, request, reply), reply);
  if (stream_count == 0 && request.timeout) {
    KeyWait wait{.timeout = *request.timeout, .group_name = std::string(*request.group_name)};
    wait.is_ready = [name = *wait.group_name](size_t, const Entry* entry, size_t reserved_count) {
      return is_group_ready(entry, name, reserved_count);
    };
    context.block_on_keys(std::move(wait));
  }
}

constexpr CommandFlags kOptionallyBlocking{
    .is_size_bounded = true, .is_blocking = true, .needs_block_option = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"xread",
     -4,
     execute_xread,
     {.first = 1, .follows_streams_option = true},
     kOptionallyBlocking,
     "Returns the entries of streams that follow given IDs, or waits for some."},
    {"xreadgroup",
     -7,
     execute_xreadgroup,
     {.first = 4, .follows_streams_option = true},
     kOptionallyBlocking,
     "Delivers new entries to a consumer of a group, or repeats its pending ones."},
});

}  // namespace

std::span<const CommandSpec> get_stream_read_commands() { return kCommands; }

}  // namespace slotkv

// The commands that list, acknowledge and claim the pending entries of a consumer group.

#include "commands/data/stream_support.h"

namespace slotkv {
namespace {

// XACK key group id [id ...]
void execute_xack(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  if (entry == nullptr) {
    return reply.write_count(0);
  }
  StreamEditor stream(context.writer, context.keys[0], entry);
  const std::optional<StreamGroup> group = stream.find_group(context.arguments[2]);
  if (!group) {
    return reply.write_count(0);
  }
  StreamIdList ids;
  SLOTKV_REPLY_IF_ERROR(parse_stream_ids(context.arguments.subspan(3), ids), reply);
  const std::span sorted_ids(ids.data(), ids.size());
  std::ranges::sort(sorted_ids);
  reply.write_count(stream.delete_pending_entries(*group, sorted_ids));
}

void write_pending_summary(const StreamView& stream, const StreamGroup& group, ReplyWriter& reply) {
  const size_t count = stream.count_pending_entries(group);
  reply.write_array_header(4);
  reply.write_count(count);
  if (count == 0) {
    reply.write_null();
    reply.write_null();
    return reply.write_null_array();
  }
  stream.visit_pending_entries(group, nullptr, {}, [&reply](const PendingEntry& first) {
    write_stream_id(first.id, reply);
    return false;
  });
  write_stream_id(stream.get_last_pending_id(group), reply);
  std::vector<std::pair<std::string_view, size_t>> owners;
  for (const StreamConsumer& consumer : stream.list_consumers(group)) {
    if (const size_t owned_count = stream.count_pending_entries(group, &consumer)) {
      owners.emplace_back(consumer.name, owned_count);
    }
  }
  reply.write_array_header(owners.size());
  for (const auto& [name, owned_count] : owners) {
    reply.write_array_header(2);
    reply.write_bulk_string(name);
    reply.write_bulk_unsigned(owned_count);
  }
}

struct PendingQuery {
  int64_t min_idle_ms = 0;
  StreamId start;
  StreamId end;
  size_t max_count = 0;
  std::optional<std::string_view> consumer_name;
};

Result<PendingQuery> parse_pending_query(Arguments arguments) {
  if (arguments.size() < 6 || arguments.size() > 9) {
    return make_error(kSyntaxError);
  }
  PendingQuery query;
  OptionReader reader(arguments, 3);
  if (reader.consume_keyword("idle")) {
    SLOTKV_ASSIGN_OR_RETURN(query.min_idle_ms, parse_integer(reader.consume_argument()));
  }
  const Arguments operands = reader.get_remaining();
  if (operands.size() < 3) {
    return make_error(kSyntaxError);
  }
  SLOTKV_ASSIGN_OR_RETURN(query.max_count, parse_entry_count(operands[2]));
  SLOTKV_ASSIGN_OR_RETURN(query.start, parse_range_start(operands[0]));
  SLOTKV_ASSIGN_OR_RETURN(query.end, parse_range_end(operands[1]));
  if (operands.size() > 3) {
    query.consumer_name = operands[3];
  }
  return query;
}

void write_pending_entries(const StreamView& stream, const StreamGroup& group,
                           const PendingQuery& query, int64_t now_ms, ReplyWriter& reply) {
  const std::optional<StreamConsumer> consumer =
      query.consumer_name ? stream.find_consumer(group, *query.consumer_name) : std::nullopt;
  std::vector<PendingEntry> entries;
  if (query.max_count > 0 && (consumer || !query.consumer_name)) {
    stream.visit_pending_entries(
        group, consumer ? &*consumer : nullptr, query.start, [&](const PendingEntry& entry) {
          if (entry.id <= query.end &&
              compute_idle_ms(entry.time_ms, now_ms) >= query.min_idle_ms) {
            entries.push_back(entry);
          }
          return entry.id < query.end && entries.size() < query.max_count;
        });
  }
  reply.write_array_header(entries.size());
  for (const PendingEntry& entry : entries) {
    reply.write_array_header(4);
    write_stream_id(entry.id, reply);
    reply.write_bulk_string(stream.get_consumer_name(group, entry.consumer_number));
    reply.write_integer(compute_idle_ms(entry.time_ms, now_ms));
    reply.write_count(entry.count);
  }
}

// XPENDING key group [[IDLE milliseconds] start end count [consumer]]
void execute_xpending(ReadContext& context, ReplyWriter& reply) {
  std::optional<PendingQuery> query;
  if (context.arguments.size() > 3) {
    SLOTKV_ASSIGN_OR_REPLY(query, parse_pending_query(context.arguments), reply);
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto group,
                         find_stream_group(entry, context.keys[0], context.arguments[2]), reply);
  context.uses_now = query.has_value();
  query ? write_pending_entries(StreamView(*entry), group, *query, to_unix_ms(context.now), reply)
        : write_pending_summary(StreamView(*entry), group, reply);
}

struct ClaimOptions {
  int64_t min_idle_ms = 0;
  int64_t delivery_time_ms = 0;
  int64_t delivery_count = -1;  // If not negative, it replaces the entry's count.
  bool is_forced = false;
  bool returns_only_ids = false;
  StreamId last_delivered_id;
};

// Gives pending entries to the consumer of an XCLAIM or XAUTOCLAIM request, and writes them.
class EntryClaimer {
 public:
  // The name of the consumer must satisfy check_stream_name.
  EntryClaimer(WriteContext& context, const Entry* entry, const StreamGroup& group,
               const ClaimOptions& options)
      : options_(options),
        group_(group),
        stream_(context.writer, context.keys[0], entry),
        consumer_(find_or_create_consumer(
            context.writer, context.keys[0], stream_, group, context.arguments[3],
            // The replay of a file has no clock.
            std::max(to_unix_ms(context.now), options.delivery_time_ms))),
        // An append-only file recreates the pending entries of deleted entries in this way.
        restores_deleted_entries_(context.is_replay && options.is_forced &&
                                  options.returns_only_ids) {}

  StreamEditor& get_stream() { return stream_; }
  std::span<const StreamId> get_deleted_ids() const { return deleted_ids_; }
  size_t count_results() const { return claimed_ids_.size() + deleted_ids_.size(); }

  void claim_entry(StreamId id, const std::optional<PendingEntry>& pending) {
    const bool exists = stream_.find_entry(id).has_value();
    if (pending && !exists) {
      stream_.delete_pending_entries(group_, {&id, 1});
      return deleted_ids_.push_back(id);
    }
    if (pending ? compute_idle_ms(pending->time_ms, consumer_.seen_time_ms) < options_.min_idle_ms
                : !options_.is_forced || !(exists || restores_deleted_entries_)) {
      return;
    }
    Delivery delivery{consumer_.number, options_.delivery_time_ms, pending ? pending->count : 1};
    delivery.count = options_.delivery_count >= 0
                         ? options_.delivery_count
                         : delivery.count + (options_.returns_only_ids ? 0 : 1);
    stream_.set_pending_entries(group_, {&id, 1}, delivery);
    consumer_.active_time_ms = consumer_.seen_time_ms;
    claimed_ids_.push_back(id);
  }

  // Stores the consumer's times, and writes the array of claimed entries.
  void finish_claims(ReplyWriter& reply) {
    stream_.update_consumer(consumer_);
    reply.write_array_header(claimed_ids_.size());
    for (const StreamId id : claimed_ids_) {
      if (reply.has_overflowed()) {
        return;
      }
      const std::optional<StreamEntry> entry =
          options_.returns_only_ids ? std::nullopt : stream_.find_entry(id);
      entry ? write_stream_entry(*entry, reply) : write_stream_id(id, reply);
    }
  }

 private:
  const ClaimOptions& options_;
  const StreamGroup& group_;
  StreamEditor stream_;
  StreamConsumer consumer_;
  bool restores_deleted_entries_;
  std::vector<StreamId> claimed_ids_;
  std::vector<StreamId> deleted_ids_;
};

Status consume_claim_option(OptionReader& reader, int64_t now_ms, ClaimOptions& options) {
  const auto consume_integer = [&reader](std::string_view option) -> Result<int64_t> {
    if (const std::optional<int64_t> value = parse_int64(reader.consume_argument())) {
      return *value;
    }
    return make_error("ERR Invalid {} option argument for XCLAIM", option);
  };
  if (reader.consume_keyword("force")) {
    options.is_forced = true;
  } else if (reader.consume_keyword("justid")) {
    options.returns_only_ids = true;
  } else if (reader.consume_keyword("idle", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t idle_ms, consume_integer("IDLE"));
    options.delivery_time_ms = now_ms - std::max<int64_t>(idle_ms, 0);
  } else if (reader.consume_keyword("time", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(options.delivery_time_ms, consume_integer("TIME"));
  } else if (reader.consume_keyword("retrycount", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(options.delivery_count, consume_integer("RETRYCOUNT"));
  } else if (reader.consume_keyword("lastid", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(options.last_delivered_id, parse_stream_id(reader.consume_argument()));
  } else {
    return make_error("ERR Unrecognized XCLAIM option '{}'",
                      sanitize_text(reader.consume_argument()));
  }
  return {};
}

// XCLAIM key group consumer min_idle id [id ...] [IDLE milliseconds] [TIME unix_milliseconds]
//        [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]
void execute_xclaim(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(StreamGroup group,
                         find_stream_group(entry, context.keys[0], context.arguments[2]), reply);
  const int64_t now_ms = to_unix_ms(context.now);
  ClaimOptions options{.delivery_time_ms = now_ms};
  SLOTKV_ASSIGN_OR_REPLY(
      options.min_idle_ms,
      parse_integer(context.arguments[4], "ERR Invalid min-idle-time argument for XCLAIM"), reply);
  StreamIdList ids;
  for (const std::string_view text : context.arguments.subspan(5)) {
    const Result<StreamId> id = parse_stream_id(text);
    if (!id) {
      break;
    }
    ids.push_back(*id);
  }
  for (OptionReader reader(context.arguments, 5 + ids.size()); reader.has_more();) {
    SLOTKV_REPLY_IF_ERROR(consume_claim_option(reader, now_ms, options), reply);
  }
  if (options.delivery_time_ms < 0 || (options.delivery_time_ms > now_ms && !context.is_replay)) {
    options.delivery_time_ms = now_ms;
  }
  SLOTKV_REPLY_IF_ERROR(check_stream_name(context.arguments[3]), reply);
  EntryClaimer claimer(context, entry, group, options);
  group.last_delivered_id = std::max(group.last_delivered_id, options.last_delivered_id);
  claimer.get_stream().update_group(group);
  for (const StreamId id : ids) {
    context.writer.report_work(1, 0);
    claimer.claim_entry(id, claimer.get_stream().find_pending_entry(group, id));
  }
  claimer.finish_claims(reply);
}

// XAUTOCLAIM key group consumer min_idle start [COUNT count] [JUSTID]
void execute_xautoclaim(WriteContext& context, ReplyWriter& reply) {
  constexpr size_t kAttemptsPerResult = 10;
  constexpr size_t kMaxCount = INT64_MAX / sizeof(StreamId);
  constexpr std::string_view kCountError = "ERR COUNT must be > 0";
  ClaimOptions options{.delivery_time_ms = to_unix_ms(context.now)};
  SLOTKV_ASSIGN_OR_REPLY(
      options.min_idle_ms,
      parse_integer(context.arguments[4], "ERR Invalid min-idle-time argument for XAUTOCLAIM"),
      reply);
  SLOTKV_ASSIGN_OR_REPLY(const StreamId start, parse_range_start(context.arguments[5]), reply);
  size_t max_count = 100;
  for (OptionReader reader(context.arguments, 6); reader.has_more();) {
    if (reader.consume_keyword("count", 1)) {
      SLOTKV_ASSIGN_OR_REPLY(max_count, parse_count(reader.consume_argument(), 1, kCountError),
                             reply);
      if (max_count > kMaxCount) {
        return reply.write_error(kCountError);
      }
    } else if (reader.consume_keyword("justid")) {
      options.returns_only_ids = true;
    } else {
      return reply.write_error(kSyntaxError);
    }
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_stream(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto group,
                         find_stream_group(entry, context.keys[0], context.arguments[2]), reply);
  SLOTKV_REPLY_IF_ERROR(check_stream_name(context.arguments[3]), reply);
  EntryClaimer claimer(context, entry, group, options);
  const auto find_next_pending = [&](StreamId first_id) {
    std::optional<PendingEntry> result;
    claimer.get_stream().visit_pending_entries(group, nullptr, first_id,
                                               [&](const PendingEntry& pending) {
                                                 result = pending;
                                                 return false;
                                               });
    return result;
  };
  std::optional<PendingEntry> pending = find_next_pending(start);
  for (size_t attempt = 0;
       pending && attempt < max_count * kAttemptsPerResult && claimer.count_results() < max_count;
       ++attempt) {
    context.writer.report_work(1, 0);
    claimer.claim_entry(pending->id, pending);
    pending =
        pending->id == kMaxStreamId ? std::nullopt : find_next_pending(pending->id.get_next());
  }
  reply.write_array_header(3);
  write_stream_id(pending ? pending->id : StreamId{}, reply);
  claimer.finish_claims(reply);
  reply.write_array_header(claimer.get_deleted_ids().size());
  for (const StreamId id : claimer.get_deleted_ids()) {
    write_stream_id(id, reply);
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"xack", -4, execute_xack, kOneKey, kFast, "Acknowledges pending entries of a group."},
    {"xautoclaim", -6, execute_xautoclaim, kOneKey, kSlow,
     "Gives a consumer the next pending entries that have been idle for long enough."},
    {"xclaim", -6, execute_xclaim, kOneKey, kFast, "Gives a consumer pending entries by ID."},
    {"xpending", -3, execute_xpending, kOneKey, kSlow,
     "Summarizes or lists the pending entries of a group."},
});

}  // namespace

std::span<const CommandSpec> get_stream_pending_commands() { return kCommands; }

}  // namespace slotkv

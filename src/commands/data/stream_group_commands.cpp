// The subcommands of XGROUP.

#include <utility>

#include "commands/data/stream_support.h"
#include "util/features.h"

namespace slotkv {
namespace {

struct GroupOptions {
  bool creates_stream = false;
  int64_t read_count = kUnknownReadCount;
  // An import replays the ENTRIESREAD of Redis 8, which limits the count, as CLAMPEDENTRIESREAD.
  bool is_clamped = false;

  int64_t get_read_count(const StreamView& stream) const {
    const uint64_t added_count = stream.get_summary().added_count;
    return is_clamped && std::cmp_greater(read_count, added_count)
               ? static_cast<int64_t>(added_count)
               : read_count;
  }
};

Result<GroupOptions> parse_group_options(const WriteContext& context, bool accepts_mkstream) {
  const Arguments arguments = context.arguments;
  GroupOptions options;
  for (OptionReader reader(arguments, 5); reader.has_more();) {
    if (accepts_mkstream && reader.consume_keyword("mkstream")) {
      options.creates_stream = true;
    } else if (options.is_clamped =
                   context.is_replay && reader.consume_keyword("clampedentriesread", 1);
               options.is_clamped || reader.consume_keyword("entriesread", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(options.read_count, parse_integer(reader.consume_argument()));
      if (options.read_count < kUnknownReadCount) {
        return Error{"ERR value for ENTRIESREAD must be positive or -1"};
      }
    } else {
      return make_subcommand_syntax_error(arguments);
    }
  }
  return options;
}

Result<const Entry*> find_existing_stream(WriteContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_stream(context));
  return entry != nullptr ? Result<const Entry*>(entry) : make_error(kGroupKeyError);
}

// Calls `change` with the stream and the group that the request names, if both exist.
void change_group(WriteContext& context, ReplyWriter& reply,
                  const std::function<void(StreamEditor&, StreamGroup&)>& change) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_existing_stream(context), reply);
  StreamEditor stream(context.writer, context.keys[0], entry);
  std::optional<StreamGroup> group = stream.find_group(context.arguments[3]);
  group ? change(stream, *group) : reply.write_error(make_missing_group_error(context.arguments));
}

// XGROUP CREATE key group id | $ [MKSTREAM] [ENTRIESREAD count]
void execute_create(WriteContext& context, ReplyWriter& reply) {
  const Arguments arguments = context.arguments;
  SLOTKV_ASSIGN_OR_REPLY(const auto options,
                         parse_group_options(context, /*accepts_mkstream=*/true), reply);
  SLOTKV_ASSIGN_OR_REPLY(
      const Entry* entry,
      options.creates_stream ? find_stream(context) : find_existing_stream(context), reply);
  if (arguments.size() > 8) {
    return reply.write_error(make_subcommand_syntax_error(arguments));
  }
  SLOTKV_REPLY_IF_ERROR(kStreamsFeature.check_enabled(context.format_version), reply);
  SLOTKV_REPLY_IF_ERROR(check_stream_name(arguments[3]), reply);
  const StreamId last_id = entry != nullptr ? StreamView(*entry).get_last_id() : StreamId{};
  SLOTKV_ASSIGN_OR_REPLY(const StreamId id,
                         arguments[4] == "$" ? last_id : parse_stream_id(arguments[4]), reply);
  StreamEditor stream(context.writer, context.keys[0], entry);
  if (stream.find_group(arguments[3])) {
    return reply.write_error("BUSYGROUP Consumer Group name already exists");
  }
  stream.create_group(arguments[3],
                      {.last_delivered_id = id, .read_count = options.get_read_count(stream)});
  context.writer.record_event(KeyEvent::kXgroupCreate, context.keys[0]);
  reply.write_ok();
}

// XGROUP SETID key group id | $ [ENTRIESREAD count]
void execute_setid(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const auto options,
                         parse_group_options(context, /*accepts_mkstream=*/false), reply);
  change_group(context, reply, [&](StreamEditor& stream, StreamGroup& group) {
    if (context.arguments.size() > 7) {
      return reply.write_error(make_subcommand_syntax_error(context.arguments));
    }
    const std::string_view text = context.arguments[4];
    SLOTKV_ASSIGN_OR_REPLY(group.last_delivered_id,
                           text == "$"        ? stream.get_last_id()
                           : text.size() == 1 ? parse_range_start(text)
                                              : parse_stream_id(text),
                           reply);
    group.read_count = options.get_read_count(stream);
    stream.update_group(group);
    context.writer.record_event(KeyEvent::kXgroupSetid, context.keys[0]);
    reply.write_ok();
  });
}

// XGROUP DESTROY key group
void execute_destroy(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_existing_stream(context), reply);
  StreamEditor stream(context.writer, context.keys[0], entry);
  const std::optional<StreamGroup> group = stream.find_group(context.arguments[3]);
  if (group) {
    stream.delete_group(*group);
    context.writer.record_event(KeyEvent::kXgroupDestroy, context.keys[0]);
  }
  reply.write_count(group ? 1 : 0);
}

// XGROUP CREATECONSUMER key group consumer
void execute_createconsumer(WriteContext& context, ReplyWriter& reply) {
  change_group(context, reply, [&](StreamEditor& stream, const StreamGroup& group) {
    const std::string_view name = context.arguments[4];
    SLOTKV_REPLY_IF_ERROR(check_stream_name(name), reply);
    reply.write_count(stream.find_consumer(group, name) ? 0 : 1);
    find_or_create_consumer(context.writer, context.keys[0], stream, group, name,
                            to_unix_ms(context.now));
  });
}

// XGROUP DELCONSUMER key group consumer
void execute_delconsumer(WriteContext& context, ReplyWriter& reply) {
  change_group(context, reply, [&](StreamEditor& stream, const StreamGroup& group) {
    const std::optional<StreamConsumer> consumer =
        stream.find_consumer(group, context.arguments[4]);
    reply.write_count(consumer ? stream.delete_consumer(group, *consumer) : 0);
    if (consumer) {
      context.writer.record_event(KeyEvent::kXgroupDelconsumer, context.keys[0]);
    }
  });
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"xgroup|create", -5, execute_create, kSubcommandKey, kBoundedGrowing,
     "Creates a consumer group."},
    {"xgroup|createconsumer", 5, execute_createconsumer, kSubcommandKey, kBoundedGrowing,
     "Adds a consumer to a group."},
    {"xgroup|delconsumer", 5, execute_delconsumer, kSubcommandKey, kSlow,
     "Removes a consumer and its pending entries."},
    {"xgroup|destroy", 4, execute_destroy, kSubcommandKey, kBounded, "Removes a consumer group."},
    {"xgroup|setid", -5, execute_setid, kSubcommandKey, kBounded,
     "Sets the last delivered ID of a group."},
});

}  // namespace

std::span<const CommandSpec> get_stream_group_commands() { return kCommands; }

}  // namespace slotkv

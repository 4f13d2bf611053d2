#include "commands/data/deadline.h"
#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"
#include "rdb/rdb_reader.h"
#include "rdb/rdb_writer.h"
#include "rdb/value_restorer.h"

namespace slotkv {
namespace {

// DUMP key
void execute_dump(ReadContext& context, ReplyWriter& reply) {
  const Entry* entry = context.reader.find_key(context.keys[0]);
  if (entry == nullptr) {
    reply.write_null();
  } else if (admit_value(context.reader, *entry, {.includes_value = true, .min_overhead_bytes = 1},
                         reply)) {
    reply.write_bulk_string(encode_dump_payload(context.reader, *entry).get_view());
  }
}

struct RestoreOptions {
  bool replaces_key = false;
  TimeFormat time_format = kRelativeMilliseconds;
};

// IDLETIME and FREQ serve eviction, so they are only validated.
Result<RestoreOptions> parse_restore_options(Arguments arguments) {
  RestoreOptions options;
  std::optional<int64_t> idle_seconds;
  std::optional<int64_t> frequency;
  for (OptionReader reader(arguments, 4); reader.has_more();) {
    if (reader.consume_keyword("replace")) {
      options.replaces_key = true;
    } else if (reader.consume_keyword("absttl")) {
      options.time_format = kUnixMilliseconds;
    } else if (!frequency && reader.consume_keyword("idletime", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(idle_seconds, parse_integer(reader.consume_argument()));
      if (*idle_seconds < 0) {
        return Error{"ERR Invalid IDLETIME value, must be >= 0"};
      }
    } else if (!idle_seconds && reader.consume_keyword("freq", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(frequency, parse_integer(reader.consume_argument()));
      if (*frequency < 0 || *frequency > UINT8_MAX) {
        return Error{"ERR Invalid FREQ value, must be >= 0 and <= 255"};
      }
    } else {
      return make_error(kSyntaxError);
    }
  }
  return options;
}

// Also checks the payload's footer, which Valkey reports before an overflow of the deadline.
Result<UnixTime> parse_restore_deadline(const CommandContext& context, TimeFormat format) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t time_ms, parse_integer(context.arguments[2]));
  if (time_ms < 0) {
    return Error{"ERR Invalid TTL value, must be >= 0"};
  }
  if (!has_valid_dump_footer(context.arguments[3])) {
    return Error{"ERR DUMP payload version or checksum are wrong"};
  }
  return time_ms == 0 ? kNoDeadline : parse_deadline(context, context.arguments[2], format);
}

// RESTORE key milliseconds payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ frequency]
void execute_restore(WriteContext& context, ReplyWriter& reply) {
  const SlotKey& key = context.keys[0];
  const std::string_view payload = context.arguments[3];
  SLOTKV_ASSIGN_OR_REPLY(const auto options, parse_restore_options(context.arguments), reply);
  if (!options.replaces_key && context.writer.find_key(key) != nullptr) {
    return reply.write_error("BUSYKEY Target key name already exists.");
  }
  SLOTKV_ASSIGN_OR_REPLY(const UnixTime deadline,
                         parse_restore_deadline(context, options.time_format), reply);
  if (has_deadline_passed(context, deadline)) {
    context.writer.delete_expired_key(key);
    delete_key_with_event(context.writer, key);
    // Only restoring the value validates it.
    const KeyWriter::EventSuppression suppression(context.writer);
    reply.write_status(
        restore_dump_payload(context.writer, key, payload, kNoDeadline, context.format_version));
    context.writer.delete_key(key);
    return;
  }
  context.writer.delete_key(key);
  SLOTKV_REPLY_IF_ERROR(
      restore_dump_payload(context.writer, key, payload, deadline, context.format_version), reply);
  context.writer.record_event(KeyEvent::kRestore, key);
  reply.write_ok();
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"dump", 2, execute_dump, kOneKey, kSlow, "Serializes a value in the RDB format."},
    {"restore", -4, execute_restore, kOneKey, kSlowGrowing,
     "Creates a key from a DUMP payload of slotkv, Redis or Valkey."},
    {"restore-asking", -4, execute_restore, kOneKey, kSlowGrowing,
     "Same as RESTORE. MIGRATE on a cluster node sends it."},
});

}  // namespace

std::span<const CommandSpec> get_serialization_commands() { return kCommands; }

}  // namespace slotkv

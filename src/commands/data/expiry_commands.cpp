#include "commands/data/deadline.h"
#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"

namespace slotkv {
namespace {

// EXPIRE, PEXPIRE, EXPIREAT and PEXPIREAT: key time [NX | XX | GT | LT]
template <TimeFormat kFormat>
void execute_expire(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const DeadlineCondition condition,
                         parse_deadline_condition(context.arguments), reply);
  SLOTKV_ASSIGN_OR_REPLY(const UnixTime deadline,
                         parse_deadline(context, context.arguments[2], kFormat, INT64_MIN), reply);
  const Entry* entry = context.writer.find_key(context.keys[0]);
  if (entry == nullptr || !condition.allows_change(entry->get_key_deadline(), deadline)) {
    return reply.write_integer(0);
  }
  change_key_deadline(context, context.keys[0], deadline);
  reply.write_integer(1);
}

// TTL, PTTL, EXPIRETIME and PEXPIRETIME: key
template <TimeFormat kFormat>
void execute_ttl(ReadContext& context, ReplyWriter& reply) {
  const Entry* entry = context.reader.find_key(context.keys[0]);
  reply.write_integer(
      entry == nullptr ? -2 : convert_deadline(context, entry->get_key_deadline(), kFormat));
}

// PERSIST key
void execute_persist(WriteContext& context, ReplyWriter& reply) {
  if (get_kept_deadline(context.writer.find_key(context.keys[0])) == kNoDeadline) {
    return reply.write_integer(0);
  }
  change_key_deadline(context, context.keys[0], kNoDeadline);
  reply.write_integer(1);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"expire", -3, execute_expire<kRelativeSeconds>, kOneKey, kFast,
     "Sets the time to live in seconds."},
    {"expireat", -3, execute_expire<kUnixSeconds>, kOneKey, kFast,
     "Sets the deadline in Unix seconds."},
    {"expiretime", 2, execute_ttl<kUnixSeconds>, kOneKey, kFast,
     "Returns the deadline in Unix seconds."},
    {"persist", 2, execute_persist, kOneKey, kFast, "Removes the deadline."},
    {"pexpire", -3, execute_expire<kRelativeMilliseconds>, kOneKey, kFast,
     "Sets the time to live in milliseconds."},
    {"pexpireat", -3, execute_expire<kUnixMilliseconds>, kOneKey, kFast,
     "Sets the deadline in Unix milliseconds."},
    {"pexpiretime", 2, execute_ttl<kUnixMilliseconds>, kOneKey, kFast,
     "Returns the deadline in Unix milliseconds."},
    {"pttl", 2, execute_ttl<kRelativeMilliseconds>, kOneKey, kFast,
     "Returns the time to live in milliseconds."},
    {"ttl", 2, execute_ttl<kRelativeSeconds>, kOneKey, kFast,
     "Returns the time to live in seconds."},
});

}  // namespace

std::span<const CommandSpec> get_expiry_commands() { return kCommands; }

}  // namespace slotkv

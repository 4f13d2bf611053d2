#include <algorithm>

#include "commands/data/deadline.h"
#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"

namespace slotkv {
namespace {

struct DeadlineCondition {
  bool requires_persistent = false;  // NX
  bool requires_expiring = false;    // XX
  bool requires_later = false;       // GT
  bool requires_earlier = false;     // LT

  // kNoDeadline is later than every deadline.
  bool allows_change(UnixTime old_deadline, UnixTime new_deadline) const {
    return (!requires_persistent || old_deadline == kNoDeadline) &&
           (!requires_expiring || old_deadline != kNoDeadline) &&
           (!requires_later || new_deadline > old_deadline) &&
           (!requires_earlier || new_deadline < old_deadline);
  }
};

Result<DeadlineCondition> parse_deadline_condition(Arguments arguments) {
  DeadlineCondition condition;
  for (OptionReader reader(arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("nx")) {
      condition.requires_persistent = true;
    } else if (reader.consume_keyword("xx")) {
      condition.requires_expiring = true;
    } else if (reader.consume_keyword("gt")) {
      condition.requires_later = true;
    } else if (reader.consume_keyword("lt")) {
      condition.requires_earlier = true;
    } else {
      return make_error("ERR Unsupported option {}", sanitize_text(reader.consume_argument()));
    }
  }
  if (condition.requires_persistent &&
      (condition.requires_expiring || condition.requires_later || condition.requires_earlier)) {
    return Error{"ERR NX and XX, GT or LT options at the same time are not compatible"};
  }
  if (condition.requires_later && condition.requires_earlier) {
    return Error{"ERR GT and LT options at the same time are not compatible"};
  }
  return condition;
}

// EXPIRE, PEXPIRE, EXPIREAT and PEXPIREAT: key time [NX | XX | GT | LT]
template <TimeFormat kFormat>
void execute_expire(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const DeadlineCondition condition,
                         parse_deadline_condition(context.arguments), reply);
  SLOTKV_ASSIGN_OR_REPLY(const UnixTime deadline,
                         parse_deadline(context, context.arguments[2], kFormat, INT64_MIN), reply);
  const Entry* entry = context.writer.find_key(context.keys[0]);
  if (entry == nullptr || !condition.allows_change(entry->get_deadline(), deadline)) {
    return reply.write_integer(0);
  }
  change_key_deadline(context, context.keys[0], deadline);
  reply.write_integer(1);
}

// TTL, PTTL, EXPIRETIME and PEXPIRETIME: key
template <TimeFormat kFormat>
void execute_ttl(ReadContext& context, ReplyWriter& reply) {
  const Entry* entry = context.reader.find_key(context.keys[0]);
  if (entry == nullptr || entry->get_deadline() == kNoDeadline) {
    return reply.write_integer(entry == nullptr ? -2 : -1);
  }
  const int64_t base_ms = kFormat.is_relative ? to_unix_ms(context.now) : 0;
  const uint64_t time_ms = std::max<int64_t>(to_unix_ms(entry->get_deadline()) - base_ms, 0);
  reply.write_count((time_ms + kFormat.unit_ms / 2) / kFormat.unit_ms);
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

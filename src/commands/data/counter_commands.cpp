// Strings as numbers. Every command keeps the key's deadline.

#include "commands/data/arithmetic.h"
#include "commands/data/family_support.h"

namespace slotkv {
namespace {

void increment_counter(WriteContext& context, int64_t increment, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t value, parse_integer(entry ? entry->get_string() : "0"),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t sum, add_integers(value, increment), reply);
  context.writer.set_string(context.keys[0], IntegerText(sum).get_view(), get_kept_deadline(entry));
  context.writer.record_event(KeyEvent::kIncrby, context.keys[0]);
  reply.write_integer(sum);
}

// INCR key
void execute_incr(WriteContext& context, ReplyWriter& reply) {
  increment_counter(context, 1, reply);
}

// DECR key
void execute_decr(WriteContext& context, ReplyWriter& reply) {
  increment_counter(context, -1, reply);
}

// INCRBY key increment
void execute_incrby(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t increment, parse_integer(context.arguments[2]), reply);
  increment_counter(context, increment, reply);
}

// DECRBY key decrement
void execute_decrby(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t decrement, parse_integer(context.arguments[2]), reply);
  if (decrement == INT64_MIN) {
    return reply.write_error("ERR decrement would overflow");
  }
  increment_counter(context, -decrement, reply);
}

// INCRBYFLOAT key increment
void execute_incrbyfloat(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const long double value,
                         parse_long_double(entry ? entry->get_string() : "0"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const long double increment, parse_long_double(context.arguments[2]),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(const std::string sum, format_float_sum(value, increment), reply);
  context.writer.set_string(context.keys[0], sum, get_kept_deadline(entry));
  context.writer.record_event(KeyEvent::kIncrbyfloat, context.keys[0]);
  reply.write_bulk_string(sum);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"decr", 2, execute_decr, kOneKey, kFastGrowing, "Subtracts one from an integer."},
    {"decrby", 3, execute_decrby, kOneKey, kFastGrowing, "Subtracts from an integer."},
    {"incr", 2, execute_incr, kOneKey, kFastGrowing, "Adds one to an integer."},
    {"incrby", 3, execute_incrby, kOneKey, kFastGrowing, "Adds to an integer."},
    {"incrbyfloat", 3, execute_incrbyfloat, kOneKey, kFastGrowing,
     "Adds to a floating-point number."},
});

}  // namespace

std::span<const CommandSpec> get_counter_commands() { return kCommands; }

}  // namespace slotkv

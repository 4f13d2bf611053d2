// Commands that read and write integers of 1 to 64 bits within a string.

#include <boost/container/small_vector.hpp>

#include "commands/data/bit_operations.h"
#include "commands/data/family_support.h"
#include "commands/data/string_updates.h"

namespace slotkv {
namespace {

// Valkey's limit. A write must also end within kMaxValueBytes.
constexpr int64_t kMaxBitOffset = UINT32_MAX;

using WideInteger = __int128;  // Holds any sum of a field and an increment.

enum class FieldAction : uint8_t { kGet, kSet, kIncrement };
enum class OverflowPolicy : uint8_t { kWrap, kSaturate, kFail };

struct FieldOperation {
  FieldAction action = FieldAction::kGet;
  OverflowPolicy policy = OverflowPolicy::kWrap;
  bool is_signed = false;
  IndexRange bits;
  int64_t operand = 0;

  // Returns the field's value if it holds the low bits of `value`.
  int64_t wrap_value(uint64_t value) const {
    const size_t shift = 64 - bits.count;
    return is_signed ? static_cast<int64_t>(value << shift) >> shift
                     : static_cast<int64_t>(value << shift >> shift);
  }
  int64_t read_value(const Entry* entry) const {
    return wrap_value(read_bit_field(get_string_or_empty(entry), bits));
  }
};

struct FieldOperations {
  boost::container::small_vector<FieldOperation, 8> operations;
  size_t min_string_bytes = 0;  // Covers every written field. Zero if there is none.
};

// Returns the bit offset that `text` gives in multiples of `unit_bits`.
Result<size_t> parse_bit_offset(std::string_view text, int64_t unit_bits = 1) {
  const int64_t offset = parse_int64(text).value_or(-1);
  if (offset < 0 || offset > kMaxBitOffset || offset * unit_bits > kMaxBitOffset) {
    return Error{"ERR bit offset is not an integer or out of range"};
  }
  return static_cast<size_t>(offset * unit_bits);
}

Result<OverflowPolicy> parse_overflow_policy(OptionReader& options) {
  using enum OverflowPolicy;
  for (const auto& [name, policy] :
       {std::pair{"wrap", kWrap}, {"sat", kSaturate}, {"fail", kFail}}) {
    if (options.consume_keyword(name)) {
      return policy;
    }
  }
  return Error{"ERR Invalid OVERFLOW type specified"};
}

// GET type offset | SET type offset value | INCRBY type offset increment
Result<FieldOperation> parse_field_operation(OptionReader& options, OverflowPolicy policy) {
  FieldOperation operation{.policy = policy};
  if (options.consume_keyword("set", 3)) {
    operation.action = FieldAction::kSet;
  } else if (options.consume_keyword("incrby", 3)) {
    operation.action = FieldAction::kIncrement;
  } else if (!options.consume_keyword("get", 2)) {
    return make_error(kSyntaxError);
  }
  const std::string_view type = options.consume_argument();
  operation.is_signed = type.starts_with('i');
  const int64_t width =
      operation.is_signed || type.starts_with('u') ? parse_int64(type.substr(1)).value_or(0) : 0;
  if (width < 1 || width > (operation.is_signed ? 64 : 63)) {
    return Error{
        "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but "
        "i64 is."};
  }
  operation.bits.count = width;
  const std::string_view offset = options.consume_argument();
  SLOTKV_ASSIGN_OR_RETURN(operation.bits.first, offset.starts_with('#')
                                                    ? parse_bit_offset(offset.substr(1), width)
                                                    : parse_bit_offset(offset));
  if (operation.action != FieldAction::kGet) {
    SLOTKV_ASSIGN_OR_RETURN(operation.operand, parse_integer(options.consume_argument()));
  }
  return operation;
}

Status parse_field_operations(Arguments arguments, FieldOperations& result) {
  OverflowPolicy policy = OverflowPolicy::kWrap;
  for (OptionReader options(arguments, 2); options.has_more();) {
    if (options.consume_keyword("overflow", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(policy, parse_overflow_policy(options));
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(const FieldOperation operation, parse_field_operation(options, policy));
    result.operations.push_back(operation);
    if (operation.action != FieldAction::kGet) {
      result.min_string_bytes =
          std::max(result.min_string_bytes, get_enclosing_bytes(operation.bits).get_end());
    }
  }
  return {};
}

// Returns the value that `operation` stores, or nothing if it fails on overflow.
std::optional<int64_t> compute_new_value(const FieldOperation& operation, int64_t old_value) {
  const WideInteger max = (WideInteger{1} << (operation.bits.count - operation.is_signed)) - 1;
  const WideInteger min = operation.is_signed ? -max - 1 : 0;
  WideInteger value = operation.operand;
  if (operation.action == FieldAction::kIncrement) {
    value += old_value;
  } else if (!operation.is_signed || (value < min && max - value > INT64_MAX)) {
    // Valkey saturates these negative values to `max`, and an import must replay them alike.
    value = static_cast<uint64_t>(operation.operand);
  }
  if (operation.policy == OverflowPolicy::kFail && (value < min || value > max)) {
    return std::nullopt;
  }
  if (operation.policy == OverflowPolicy::kSaturate) {
    value = std::clamp(value, min, max);
  }
  return operation.wrap_value(static_cast<uint64_t>(value));
}

// Stores `value` in `bits` of the command's key, whose entry is `entry` or null. Returns whether
// that has changed or extended the string.
bool store_field(WriteContext& context, const Entry* entry, IndexRange bits, uint64_t value) {
  const IndexRange range = get_enclosing_bytes(bits);
  const std::string_view string = get_string_or_empty(entry);
  const std::string_view old_bytes =
      string.substr(std::min(range.first, string.size()), range.count);
  std::array<char, 9> buffer{};
  old_bytes.copy(buffer.data(), buffer.size());
  write_bit_field(buffer.data(), {bits.first % 8, bits.count}, value);
  const std::string_view new_bytes(buffer.data(), range.count);
  if (new_bytes == old_bytes) {
    return false;
  }
  if (entry == nullptr) {
    context.writer.set_string(context.keys[0], "", kNoDeadline);
  }
  context.writer.write_string_range(context.keys[0], range.first, new_bytes);
  return true;
}

// GETBIT key offset
void execute_getbit(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const size_t offset, parse_bit_offset(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  reply.write_count(read_bit_field(get_string_or_empty(entry), {offset, 1}));
}

// SETBIT key offset bit
void execute_setbit(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const size_t offset, parse_bit_offset(context.arguments[2]), reply);
  const std::string_view bit = context.arguments[3];
  if (bit != "0" && bit != "1") {
    return reply.write_error("ERR bit is not an integer or out of range");
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  SLOTKV_REPLY_IF_ERROR(check_string_size(offset / 8 + 1), reply);
  const uint64_t old_bit = read_bit_field(get_string_or_empty(entry), {offset, 1});
  if (store_field(context, entry, {offset, 1}, bit == "1" ? 1 : 0)) {
    context.writer.record_event(KeyEvent::kSetbit, context.keys[0]);
  }
  reply.write_count(old_bit);
}

// BITFIELD key [operation | OVERFLOW WRAP | SAT | FAIL ...]
void execute_bitfield(WriteContext& context, ReplyWriter& reply) {
  FieldOperations request;
  SLOTKV_REPLY_IF_ERROR(parse_field_operations(context.arguments, request), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  SLOTKV_REPLY_IF_ERROR(check_string_size(request.min_string_bytes), reply);
  bool has_changed = false;
  const auto store_value = [&](IndexRange bits, int64_t value) {
    if (store_field(context, entry, bits, value)) {
      entry = context.writer.find_key(context.keys[0]);
      has_changed = true;
    }
  };
  // The string grows even for an operation that fails on overflow.
  if (get_string_or_empty(entry).size() < request.min_string_bytes) {
    store_value({8 * request.min_string_bytes - 1, 1}, 0);
  }
  bool has_successful_write = false;
  reply.write_array_header(request.operations.size());
  for (const FieldOperation& operation : request.operations) {
    const int64_t old_value = operation.read_value(entry);
    if (operation.action == FieldAction::kGet) {
      reply.write_integer(old_value);
    } else if (const std::optional<int64_t> new_value = compute_new_value(operation, old_value)) {
      store_value(operation.bits, *new_value);
      has_successful_write = true;
      reply.write_integer(operation.action == FieldAction::kSet ? old_value : *new_value);
    } else {
      reply.write_null();
    }
  }
  if (has_changed && has_successful_write) {
    context.writer.record_event(KeyEvent::kSetbit, context.keys[0]);
  }
}

// BITFIELD_RO key [GET type offset ...]
void execute_bitfield_ro(ReadContext& context, ReplyWriter& reply) {
  FieldOperations request;
  SLOTKV_REPLY_IF_ERROR(parse_field_operations(context.arguments, request), reply);
  if (request.min_string_bytes > 0) {
    return reply.write_error("ERR BITFIELD_RO only supports the GET subcommand");
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  reply.write_array_header(request.operations.size());
  for (const FieldOperation& operation : request.operations) {
    reply.write_integer(operation.read_value(entry));
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"bitfield", -2, execute_bitfield, kOneKey, kSlowGrowing,
     "Reads, sets and increments integers of up to 64 bits within a string."},
    {"bitfield_ro", -2, execute_bitfield_ro, kOneKey, kFast,
     "Reads integers of up to 64 bits within a string."},
    {"getbit", 3, execute_getbit, kOneKey, kFast, "Returns a bit."},
    {"setbit", 4, execute_setbit, kOneKey, kSlowGrowing, "Sets a bit and returns its old value."},
});

}  // namespace

std::span<const CommandSpec> get_bit_field_commands() { return kCommands; }

}  // namespace slotkv

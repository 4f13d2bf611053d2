// Commands that read or combine ranges of bits.

#include "commands/data/bit_operations.h"
#include "commands/data/family_support.h"
#include "commands/data/string_updates.h"

namespace slotkv {
namespace {

struct BitRangeOptions {
  int64_t first = 0;
  std::optional<int64_t> last;
  size_t unit_bits = 8;

  // As in GETRANGE, a `last` before the start of `value` selects the first unit.
  IndexRange select_bits(std::string_view value) const {
    const size_t unit_count = 8 * value.size() / unit_bits;
    const IndexRange units = clamp_index_range(
        first, std::max(last.value_or(-1), -static_cast<int64_t>(unit_count)), unit_count);
    return {units.first * unit_bits, units.count * unit_bits};
  }
};

// [start [end [BYTE | BIT]]]
Result<BitRangeOptions> parse_bit_range(Arguments arguments) {
  BitRangeOptions options;
  if (arguments.size() > 3) {
    return make_error(kSyntaxError);
  }
  if (!arguments.empty()) {
    SLOTKV_ASSIGN_OR_RETURN(options.first, parse_integer(arguments[0]));
  }
  if (arguments.size() == 3 && !equals_ignoring_case(arguments[2], "byte")) {
    if (!equals_ignoring_case(arguments[2], "bit")) {
      return make_error(kSyntaxError);
    }
    options.unit_bits = 1;
  }
  if (arguments.size() >= 2) {
    SLOTKV_ASSIGN_OR_RETURN(options.last, parse_integer(arguments[1]));
  }
  return options;
}

// BITCOUNT key [start [end [BYTE | BIT]]]
void execute_bitcount(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const auto range, parse_bit_range(context.arguments.subspan(2)), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  const std::string_view value = get_string_or_empty(entry);
  const bool is_reversed = range.first < 0 && range.last.value_or(-1) < range.first;
  reply.write_count(is_reversed ? 0 : count_set_bits(value, range.select_bits(value)));
}

// BITPOS key bit [start [end [BYTE | BIT]]]
void execute_bitpos(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t bit, parse_integer(context.arguments[2]), reply);
  if (bit != 0 && bit != 1) {
    return reply.write_error("ERR The bit argument must be 1 or 0.");
  }
  SLOTKV_ASSIGN_OR_REPLY(const auto range, parse_bit_range(context.arguments.subspan(3)), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context), reply);
  if (entry == nullptr) {
    return reply.write_integer(bit == 1 ? -1 : 0);
  }
  const IndexRange bits = range.select_bits(entry->get_string());
  if (const std::optional<size_t> position = find_first_bit(entry->get_string(), bits, bit == 1)) {
    reply.write_count(*position);
  } else if (bit == 0 && !range.last && bits.count > 0) {
    reply.write_count(bits.get_end());  // An open range continues with zeros after the string.
  } else {
    reply.write_integer(-1);
  }
}

Result<BitOperator> parse_bit_operator(std::string_view text, size_t operand_count) {
  using enum BitOperator;
  for (const auto& [name, bit_operator] :
       {std::pair{"and", kAnd}, {"or", kOr}, {"xor", kXor}, {"not", kNot}}) {
    if (equals_ignoring_case(text, name)) {
      if (bit_operator == kNot && operand_count != 1) {
        return Error{"ERR BITOP NOT must be called with a single source key."};
      }
      return bit_operator;
    }
  }
  return make_error(kSyntaxError);
}

// Each of `operands` is padded with zeros to the size of `result`.
void combine_operands(BitOperator bit_operator, std::span<const std::string_view> operands,
                      std::span<char> result, const KeyReader& reader) {
  if (bit_operator == BitOperator::kNot) {
    return combine_bytes(bit_operator, operands[0], result.data());
  }
  const size_t nonzero_bytes = bit_operator == BitOperator::kAnd
                                   ? std::ranges::min(operands, {}, &std::string_view::size).size()
                                   : result.size();
  const size_t copied_bytes = operands[0].copy(result.data(), nonzero_bytes);
  std::fill_n(result.data() + copied_bytes, result.size() - copied_bytes, '\0');
  for (std::string_view operand : operands.subspan(1)) {
    operand = operand.substr(0, nonzero_bytes);
    reader.report_work(1, operand.size());
    combine_bytes(bit_operator, operand, result.data());
  }
}

// A result that is recomputed after a few bits have changed mostly equals the previous one.
void store_result(WriteContext& context, std::string_view result) {
  constexpr size_t kMinComparedBytes = kKiB;
  const SlotKey& destination = context.keys[0];
  const Entry* entry =
      result.size() < kMinComparedBytes ? nullptr : context.writer.find_key(destination);
  if (entry == nullptr || entry->get_type() != ValueType::kString ||
      entry->get_string().size() != result.size()) {
    return context.writer.set_string(destination, result, kNoDeadline);
  }
  const bool has_deadline = entry->get_deadline() != kNoDeadline;
  // An unchanged result still needs an effect, for WATCH.
  if (!write_string_changes(context, entry, result) || has_deadline) {
    context.writer.set_deadline(destination, kNoDeadline);
  }
}

// BITOP AND | OR | XOR | NOT destination key [key ...]
void execute_bitop(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const BitOperator bit_operator,
                         parse_bit_operator(context.arguments[1], context.keys.size() - 1), reply);
  std::vector<std::string_view> operands(context.keys.size() - 1);
  for (size_t index = 0; index < operands.size(); ++index) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_string(context, index + 1), reply);
    operands[index] = get_string_or_empty(entry);
  }
  const SlotKey& destination = context.keys[0];
  const size_t size = std::ranges::max(operands, {}, &std::string_view::size).size();
  if (size > 0) {
    ByteBuffer buffer;
    char* result = buffer.prepare_append(size);
    combine_operands(bit_operator, operands, {result, size}, context.writer);
    store_result(context, {result, size});
    context.writer.record_event(KeyEvent::kSet, destination);
  } else if (context.writer.delete_key(destination)) {
    context.writer.record_event(KeyEvent::kDel, destination);
  }
  reply.write_count(size);
}

constexpr KeyPositions kKeysAfterOperator{.first = 2, .last = -1};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"bitcount", -2, execute_bitcount, kOneKey, kSlow, "Counts the set bits in a range."},
    {"bitop", -4, execute_bitop, kKeysAfterOperator, kSlowGrowing,
     "Stores the AND, OR, XOR or NOT of strings."},
    {"bitpos", -3, execute_bitpos, kOneKey, kSlow, "Finds the first set or clear bit in a range."},
});

}  // namespace

std::span<const CommandSpec> get_bitmap_commands() { return kCommands; }

}  // namespace slotkv

#include "commands/transfer/transfer_command_support.h"

#include "commands/command_errors.h"

namespace slotkv {

Result<SlotSet> consume_slot_ranges(Arguments& arguments, std::string_view terminator) {
  // valkey-cli 9.1 sends the keyword with its terminating null byte.
  if (arguments.empty() ||
      !equals_ignoring_case(arguments[0].substr(0, arguments[0].find('\0')), "slotsrange")) {
    return Error{std::string(kSyntaxError)};
  }
  const auto is_end = [&](size_t index) {
    return index == arguments.size() || equals_ignoring_case(arguments[index], terminator);
  };
  SlotSet slots;
  for (arguments = arguments.subspan(1); !is_end(0); arguments = arguments.subspan(2)) {
    SLOTKV_ASSIGN_OR_RETURN(const Slot first, parse_slot_argument(arguments[0]));
    if (is_end(1)) {
      return Error{"ERR No end slot for final slot range"};
    }
    SLOTKV_ASSIGN_OR_RETURN(const Slot last, parse_slot_argument(arguments[1]));
    if (first > last) {
      return make_error("ERR Start slot number {} is greater than end slot number {}.", first.value,
                        last.value);
    }
    const SlotRange range{first, last};
    if (slots.overlaps({{range}})) {
      return make_error("ERR Slot range {}-{} overlaps with a previous range.", first.value,
                        last.value);
    }
    slots.insert_range(range);
  }
  if (slots.is_empty()) {
    return Error{"ERR No slot ranges specified"};
  }
  return slots;
}

Result<Slot> parse_slot_argument(std::string_view text) {
  if (const std::optional<Slot> slot = parse_slot(text)) {
    return *slot;
  }
  return Error{"ERR Invalid or out of range slot"};
}

void reply_or_retry(StepProgress progress, ServerContext& context, ReplyWriter& reply) {
  if (progress == StepProgress::kDone) {
    reply.write_ok();
  } else {
    context.should_retry = true;
  }
}

}  // namespace slotkv

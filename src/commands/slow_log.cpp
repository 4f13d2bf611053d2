#include "commands/slow_log.h"

#include <algorithm>

namespace slotkv {
namespace {

// Both limits, and the notes that replace what they cut, are those of Valkey.
constexpr size_t kMaxArgumentCount = 32;
constexpr size_t kMaxArgumentBytes = 128;

std::string truncate_argument(std::string_view argument) {
  return argument.size() <= kMaxArgumentBytes
             ? std::string(argument)
             : format_text("{}... ({} more bytes)", argument.substr(0, kMaxArgumentBytes),
                           argument.size() - kMaxArgumentBytes);
}

template <typename ArgumentGetter>
std::vector<SlowLogArgument> collect_arguments(size_t argument_count, ArgumentGetter get_argument) {
  std::vector<SlowLogArgument> arguments(std::min(argument_count, kMaxArgumentCount));
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = get_argument(index);
  }
  if (argument_count > kMaxArgumentCount) {
    arguments.back() = {
        format_text("... ({} more arguments)", argument_count - kMaxArgumentCount + 1)};
  }
  return arguments;
}

}  // namespace

std::vector<SlowLogArgument> summarize_request(const Request& request) {
  const CommandSpec& command = *request.command;
  const size_t name_count = command.is_subcommand() ? 2 : 1;
  const std::span keys = request.keys.first(std::min(request.keys.size(), kMaxArgumentCount));
  return collect_arguments(request.arguments.size(), [&](size_t index) -> SlowLogArgument {
    if (command.flags.has_secret_arguments && index >= name_count) {
      return {std::string(kRedactedArgument)};
    }
    const std::string_view argument = request.arguments[index];
    const bool is_key = std::ranges::any_of(
        keys, [&](const SlotKey& key) { return key.get_name().data() == argument.data(); });
    return {truncate_argument(argument), index >= name_count && !is_key};
  });
}

std::vector<SlowLogArgument> summarize_transaction(const RequestList& requests) {
  return collect_arguments(requests.size() + 1, [&](size_t index) -> SlowLogArgument {
    if (index == 0) {
      return {"EXEC"};
    }
    const Request request = requests.get_request(index - 1);
    const std::string name = to_upper_case(request.command->name);
    return {truncate_argument(
        request.keys.empty() ? name : format_text("{} {}", name, request.keys[0].get_name()))};
  });
}

void SlowLog::add_entry(SlowLogEntry entry, size_t max_entry_count) {
  entry.id = next_id_++;
  entry.client_name = truncate_argument(entry.client_name);
  entries_.push_front(std::move(entry));
  entries_.resize(std::min(entries_.size(), max_entry_count));
}

}  // namespace slotkv

#include "simulation/history.h"

#include <ranges>

namespace slotkv::simulation {

std::string abbreviate_bytes(std::string_view bytes) {
  constexpr size_t kEndBytes = 30;
  std::string text = bytes.size() <= 2 * kEndBytes
                         ? std::string(bytes)
                         : format_text("{}...{}", bytes.substr(0, kEndBytes),
                                       bytes.substr(bytes.size() - kEndBytes));
  std::ranges::replace_if(text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return text;
}

std::string describe_operation(const Operation& operation) {
  constexpr size_t kMaxArgumentCount = 12;
  std::string text =
      format_text("operation {} (version {}, started at {} us, connection {}):", operation.id,
                  operation.version, operation.start_time.count(), operation.connection_number);
  for (size_t index = 0; index < operation.commands.size(); ++index) {
    for (const std::string& argument :
         std::views::take(operation.commands[index], kMaxArgumentCount)) {
      text += " " + abbreviate_bytes(argument);
    }
    if (index < operation.replies.size()) {
      text += " -> " + abbreviate_bytes(format_reply(operation.replies[index]));
    }
    text += ";";
  }
  return text;
}

std::optional<UnixTime> find_reported_time(const Operation& operation) {
  if (operation.outcome != Outcome::kSucceeded || !operation.is_linearizable ||
      operation.commands.back()[0] != "TIME") {
    return std::nullopt;
  }
  const std::vector<Reply>& parts = operation.replies.back().elements;
  return make_unix_time(std::stoll(parts.at(0).text) * 1000 + std::stoll(parts.at(1).text) / 1000);
}

}  // namespace slotkv::simulation

#include "protocol/inline_token.h"

#include <charconv>
#include <cstdint>

namespace slotkv {
namespace {

char consume_byte(std::string_view& line) {
  const char byte = line.front();
  line.remove_prefix(1);
  return byte;
}

// The non-empty `line` starts after a backslash.
char consume_escape(std::string_view& line) {
  const char letter = consume_byte(line);
  if (letter == 'x' && line.size() >= 2) {
    uint8_t byte = 0;
    if (std::from_chars(line.data(), line.data() + 2, byte, 16).ptr == line.data() + 2) {
      line.remove_prefix(2);
      return static_cast<char>(byte);
    }
  }
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kControlBytes = "\n\r\t\b\a";
  const size_t index = kLetters.find(letter);
  return index == std::string_view::npos ? letter : kControlBytes[index];
}

// `line` starts after the opening `quote`. Returns whether the closing one was found.
bool consume_quoted_text(std::string_view& line, char quote, std::string& token) {
  while (!line.empty()) {
    const char byte = consume_byte(line);
    if (byte == quote) {
      return true;
    }
    const bool is_escape = byte == '\\' && !line.empty() && (quote == '"' || line.front() == quote);
    token += is_escape ? consume_escape(line) : byte;
  }
  return false;
}

}  // namespace

std::optional<std::string> consume_inline_token(std::string_view& line) {
  std::string token;
  while (!line.empty() && kInlineSeparators.find(line.front()) == std::string_view::npos) {
    const char byte = consume_byte(line);
    if (byte != '"' && byte != '\'') {
      token += byte;
    } else if (!consume_quoted_text(line, byte, token)) {
      return std::nullopt;
    }
  }
  return token;
}

}  // namespace slotkv

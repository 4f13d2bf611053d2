#include "proxy/script_scanner.h"

#include <algorithm>
#include <cctype>
#include <string>

#include "util/text.h"

namespace slotkv {
namespace {

// Returns zero unless `text` starts with a long bracket, such as [==[.
size_t measure_long_string(std::string_view text) {
  const size_t index = text.starts_with('[') ? text.find_first_not_of('=', 1) : text.size();
  if (index >= text.size() || text[index] != '[') {
    return 0;
  }
  const std::string terminator = ']' + std::string(index - 1, '=') + ']';
  const size_t end_index = text.find(terminator, index);
  return end_index == std::string_view::npos ? text.size() : end_index + terminator.size();
}

bool is_quoted(std::string_view text) { return text.starts_with('\'') || text.starts_with('"'); }

// Returns the size of the comment, string, word or single character at the start of `text`.
size_t measure_token(std::string_view text) {
  if (text.starts_with("--")) {
    const size_t size = measure_long_string(text.substr(2));
    return size > 0 ? size + 2 : text.find_first_of("\r\n");
  }
  if (is_quoted(text)) {
    size_t index = 1;
    while (index < text.size() && text[index] != text.front()) {
      index += text[index] == '\\' ? 2 : 1;
    }
    return index + 1;
  }
  const auto is_in_word = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '_'; };
  const size_t word_size = std::ranges::find_if_not(text, is_in_word) - text.begin();
  return std::max({word_size, measure_long_string(text), size_t{1}});
}

// Skips spaces and comments. Returns an empty token at the end of `source`.
std::string_view take_token(std::string_view& source) {
  while (!source.empty()) {
    const std::string_view token = source.substr(0, measure_token(source));
    source.remove_prefix(token.size());
    if (!token.starts_with("--") && std::isspace(static_cast<unsigned char>(token.front())) == 0) {
      return token;
    }
  }
  return {};
}

// `source` follows the name of the server library.
bool may_library_use_publish(std::string_view& source) {
  if (take_token(source) != ".") {
    return true;
  }
  if (const std::string_view field = take_token(source); field != "call" && field != "pcall") {
    return field == ".";  // The operator `..` passes the library to a __concat metamethod.
  }
  const std::string_view literal = take_token(source) == "(" ? take_token(source) : "";
  const std::string_view next_token = take_token(source);
  if (!is_quoted(literal) || (next_token != "," && next_token != ")")) {
    return true;
  }
  const std::string_view name = literal.substr(1, literal.size() - 2);
  return name.find('\\') != std::string_view::npos || equals_ignoring_case(name, "publish") ||
         equals_ignoring_case(name, "spublish");
}

}  // namespace

// In the sandbox, only these four globals lead to the server library.
bool may_script_publish(std::string_view source) {
  while (!source.empty()) {
    const std::string_view token = take_token(source);
    if (token == "_G" || token == "loadstring" ||
        ((token == "redis" || token == "server") && may_library_use_publish(source))) {
      return true;
    }
  }
  return false;
}

}  // namespace slotkv

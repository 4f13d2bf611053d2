#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace slotkv {

// All whitespace is skipped before a token, but only a separator ends one.
inline constexpr std::string_view kInlineWhitespace = " \t\r\n\v\f";
inline constexpr std::string_view kInlineSeparators = " \t\r\n";

// Removes the first token from `line`, which must not start with a separator, and returns it
// unescaped. Double quotes allow the escapes \xHH, \n, \r, \t, \b and \a; single quotes only \'.
// Returns nullopt if a quote is not closed.
std::optional<std::string> consume_inline_token(std::string_view& line);

}  // namespace slotkv

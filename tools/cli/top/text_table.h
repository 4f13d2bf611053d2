#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace slotkv::cli {

// The values are ANSI SGR codes.
enum class TextStyle : uint8_t {
  kPlain = 0,
  kBold = 1,
  kFaint = 2,
  kInverse = 7,
  kCritical = 31,
  kHealthy = 32,
  kWarning = 33,
  kAccent = 36,
};

struct StyledText {
  std::string text;
  TextStyle style = TextStyle::kPlain;
};
using StyledLine = std::vector<StyledText>;

// Cuts `line` to `width` columns. Bytes other than printable ASCII become '?', so that text from a
// node cannot control the terminal.
std::string render_line(const StyledLine& line, size_t width, bool uses_styles);

struct TableColumn {
  std::string_view heading;
  bool is_numeric = true;  // Aligned to the right.
};

// Returns the heading and one line for each of `rows`, which have one cell for each column. Omits
// the last columns as far as they exceed `width`.
std::vector<StyledLine> lay_out_table(const std::vector<TableColumn>& columns,
                                      const std::vector<StyledLine>& rows, size_t width);

}  // namespace slotkv::cli

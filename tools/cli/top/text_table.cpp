#include "cli/top/text_table.h"

#include <algorithm>

#include "util/text.h"

namespace slotkv::cli {

std::string render_line(const StyledLine& line, size_t width, bool uses_styles) {
  std::string output;
  for (const auto& [full_text, style] : line) {
    std::string text = full_text.substr(0, width);
    width -= text.size();
    std::ranges::replace_if(text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
    output += uses_styles && style != TextStyle::kPlain
                  ? format_text("\x1b[{}m{}\x1b[m", static_cast<int>(style), text)
                  : text;
  }
  output.erase(output.find_last_not_of(' ') + 1);
  return output;
}

std::vector<StyledLine> lay_out_table(const std::vector<TableColumn>& columns,
                                      const std::vector<StyledLine>& rows, size_t width) {
  std::vector<StyledLine> lines(rows.size() + 1);
  for (size_t column_index = 0; column_index < columns.size(); ++column_index) {
    const TableColumn& column = columns[column_index];
    const std::string_view separator = column_index == 0 ? "" : "  ";
    size_t cell_width = column.heading.size();
    for (const StyledLine& row : rows) {
      cell_width = std::max(cell_width, row[column_index].text.size());
    }
    if (separator.size() + cell_width > width) {
      break;
    }
    width -= separator.size() + cell_width;
    const auto pad_cell = [&](std::string_view text) {
      return column.is_numeric ? format_text("{}{:>{}}", separator, text, cell_width)
                               : format_text("{}{:<{}}", separator, text, cell_width);
    };
    lines[0].push_back({pad_cell(column.heading), TextStyle::kInverse});
    for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
      const StyledText& cell = rows[row_index][column_index];
      lines[row_index + 1].push_back({pad_cell(cell.text), cell.style});
    }
  }
  return lines;
}

}  // namespace slotkv::cli

#pragma once

#include <string>
#include <string_view>
#include <vector>

// Splits the text files that users type or export from a spreadsheet.
namespace hulmesh {

struct TextLine {
  int number = 0;  // From 1.
  std::string text;
};

struct TableRow {
  std::string location;  // "name:line", for error messages.
  std::vector<std::string> cells;
};

// Returns the lines that are not blank, without a byte-order mark, `#` comments and line endings of
// any kind. Throws InvalidArgument, naming `name`, for null bytes and spreadsheet error values.
[[nodiscard]] std::vector<TextLine> SplitLines(std::string_view content, std::string_view name);

// Also splits each line at white space, and at semicolons if it has any, or else at commas. Removes
// quotes around a cell. Throws InvalidArgument for an empty cell that would shift later ones.
[[nodiscard]] std::vector<TableRow> SplitTable(std::string_view content, std::string_view name);

}  // namespace hulmesh

#pragma once

#include <string>
#include <string_view>
#include <vector>

// Splits the text files that users type or export from a spreadsheet.
namespace hulmesh {

struct TextLine {
  int number = 0;  // From 1.
  std::string text;
  std::string comment;  // From the first `#`, which ends `text`.

  [[nodiscard]] bool IsBlank() const { return text.find_first_not_of(" \t\v\f") == text.npos; }
};

struct TableRow {
  std::string location;  // "name:line", for error messages.
  std::vector<std::string> cells;
};

// Returns the lines without a byte-order mark and line endings of any kind. Throws InvalidArgument,
// naming `name`, for null bytes and spreadsheet error values.
[[nodiscard]] std::vector<TextLine> SplitAllLines(std::string_view content, std::string_view name);

// The same, without the blank lines.
[[nodiscard]] std::vector<TextLine> SplitLines(std::string_view content, std::string_view name);

// Also splits each line at white space, and at semicolons if it has any, or else at commas. Removes
// quotes around a cell. Throws InvalidArgument for an empty cell that would shift later ones.
[[nodiscard]] std::vector<TableRow> SplitTable(std::string_view content, std::string_view name);

}  // namespace hulmesh

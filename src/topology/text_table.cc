#include "topology/text_table.h"

#include <array>
#include <sstream>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

// As comments, these would silently remove the rest of a row.
constexpr std::array<std::string_view, 7> kSpreadsheetErrors = {
    "#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"};

std::vector<std::string> SplitCells(const std::string& text, const std::string& location) {
  // Next to semicolons, a comma is a decimal mark.
  const char separator = text.find(';') == text.npos ? ',' : ';';
  std::vector<std::string> cells;
  std::size_t empty_column = 0;
  std::istringstream columns(text);
  for (std::string column; std::getline(columns, column, separator);) {
    const std::size_t previous_cell_count = cells.size();
    std::istringstream words(column);
    for (std::string word; words >> word;) {
      const bool is_quoted = word.size() >= 2 && word.front() == '"' && word.back() == '"';
      Require(empty_column == 0, "{}: column {} is empty", location, empty_column);
      cells.push_back(is_quoted ? word.substr(1, word.size() - 2) : word);
    }
    if (cells.size() == previous_cell_count) empty_column = cells.size() + 1;
  }
  return cells;
}

}  // namespace

std::vector<TextLine> SplitAllLines(std::string_view content, std::string_view name) {
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  Require(content.find('\0') == content.npos, "{} has null bytes; save it as UTF-8 text", name);
  std::vector<TextLine> lines;
  for (int number = 1; !content.empty(); ++number) {
    const std::string_view line = content.substr(0, content.find_first_of("\r\n"));
    content.remove_prefix(line.size());
    if (content.starts_with('\r')) content.remove_prefix(1);
    if (content.starts_with('\n')) content.remove_prefix(1);

    const std::string_view text = line.substr(0, line.find('#'));
    const std::string_view comment = line.substr(text.size());
    for (const std::string_view error : kSpreadsheetErrors) {
      Require(!comment.starts_with(error), "{}:{}: a cell holds the spreadsheet error {}", name,
              number, error);
    }
    lines.push_back({number, std::string(text), std::string(comment)});
  }
  return lines;
}

std::vector<TextLine> SplitLines(std::string_view content, std::string_view name) {
  std::vector<TextLine> lines = SplitAllLines(content, name);
  std::erase_if(lines, [](const TextLine& line) { return line.IsBlank(); });
  return lines;
}

std::vector<TableRow> SplitTable(std::string_view content, std::string_view name) {
  std::vector<TableRow> rows;
  for (const TextLine& line : SplitLines(content, name)) {
    TableRow row{.location = fmt::format("{}:{}", name, line.number)};
    row.cells = SplitCells(line.text, row.location);
    if (!row.cells.empty()) rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace hulmesh

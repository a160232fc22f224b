#include "placer/counts_table.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/check.h"
#include "placer/counts_frame.h"
#include "placer/counts_records.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxCheckedIndexCount = 8;  // Later indexes may restart in the next layer.
constexpr std::size_t kMinIndexCount = 4;  // Unless they start at 0, fewer are probably counts.

// True for the line "0,1,2,..." that pandas writes above the rows, from `first_index` on.
bool IsIndexHeader(const Json& row, std::size_t first_index) {
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (row[column] != first_index + column) return false;
  }
  return row.size() >= (first_index == 0 ? 2 : kMinIndexCount);
}

// True for a column that starts with consecutive numbers, as one of layers or experts does.
bool IsIndexColumn(const Json& rows, std::size_t column) {
  for (std::size_t index = 0; index < std::min(rows.size(), kMaxCheckedIndexCount); ++index) {
    if (rows[index].size() < 2 ||
        rows[index][column] != rows[0][column].get<double>() + static_cast<double>(index))
      return false;
  }
  return rows.size() >= (column == 0 && rows[0][0] == 0 ? 2 : kMinIndexCount);
}

// True if each of several lines is one number whose thousands `separator` may group.
bool IsColumnOfGroupedNumbers(const std::vector<TextLine>& lines, char separator) {
  const std::regex pattern(R"( {0,32}[1-9]\d{0,2})" + std::string{separator} + R"(\d{3} {0,32})");
  return lines.size() > 1 && std::ranges::all_of(lines, [&](const TextLine& line) {
           return std::regex_match(line.text, pattern);
         });
}

// Rejects commas that may group thousands or mark decimals: those before a leading zero, those next
// to other separators, and those that give each of several lines one more cell of three digits.
void RejectAmbiguousCommas(const std::vector<TextLine>& lines, const std::string& name) {
  static const std::regex kLeadingZero(R"(\d,0\d)");
  static const std::regex kComma(R"(\d,\d)");
  static const std::regex kSpace(R"(\d"?[ \t]{1,32}"?\d)");
  const bool has_grouped_numbers = IsColumnOfGroupedNumbers(lines, ',');
  for (const auto& [number, text, comment] : lines) {
    Require(!has_grouped_numbers && !std::regex_search(text, kLeadingZero) &&
                !(std::regex_search(text, kComma) && std::regex_search(text, kSpace)),
            "{}:{}: a comma may separate columns, thousands or decimals; save the counts without "
            "thousands separators and with decimal points, or as JSON or .npy",
            name, number);
  }
}

// Rejects tables whose cells are numbers, but probably not the counts of one expert each.
void RejectAmbiguousTable(const std::vector<TableRow>& table, const Json& rows,
                          const std::string& name, const CountsShape& shape) {
  const bool has_header = IsIndexHeader(rows.front(), 0) ||
                          (IsIndexHeader(rows.front(), 1) && shape.layer_count != std::ssize(rows));
  Require(rows.size() == 1 || !has_header,
          "{}: the line holds the column indexes; remove it, or save the counts as JSON or .npy",
          table.front().location);
  const std::size_t column_count = rows.front().size();
  if (column_count == 1 || shape.expert_count == std::ssize(rows.front())) return;
  const std::string header_remedy =
      column_count > kMaxRecordColumnCount
          ? ""
          : fmt::format("add the header {} if each line is one expert's, ",
                        MakeRecordsHeader(column_count));
  for (const std::size_t column : {0U, 1U}) {
    Require(!IsIndexColumn(rows, column),
            "{}: column {} holds consecutive numbers, which may be indexes of layers or experts; "
            "{}remove it, or pass --experts={} if these are counts",
            name, column + 1, header_remedy, column_count);
  }
}

// Rejects spaces that may group thousands, since something else separates the cells.
void RejectAmbiguousSpaces(const std::vector<TextLine>& lines, const std::string& name) {
  static const std::regex kSpace(R"(\d[ \t]{1,32}\d)");
  static const std::regex kThousandsSpace(R"(\d \d{3}(\D|$))");
  static const std::regex kOtherSeparator(R"([,\t][ "]{0,32}\d)");
  const bool has_grouped_numbers = IsColumnOfGroupedNumbers(lines, ' ');
  for (const auto& [number, text, comment] : lines) {
    const bool is_ambiguous =
        text.find(';') != text.npos
            ? std::regex_search(text, kSpace)
            : std::regex_search(text, kThousandsSpace) && std::regex_search(text, kOtherSeparator);
    Require(!has_grouped_numbers && !is_ambiguous,
            "{}:{}: a space may separate columns or thousands; save the counts with one kind of "
            "separator and without thousands separators, or as JSON or .npy",
            name, number);
  }
}

// Rejects points that may group thousands: all of them fit that reading, and other counts have
// none. If all counts have one, both readings give the same shares.
void RejectAmbiguousPoints(const std::vector<TableRow>& table, const std::string& name) {
  static const std::regex kGroupedNumber(R"([1-9]\d{0,2}\.\d{3})");
  const std::string* grouped_cell = nullptr;
  bool has_small_integer = false;
  for (const TableRow& row : table) {
    for (const std::string& cell : row.cells) {
      if (cell.find('.') == cell.npos) {
        if (cell.size() > 3) return;  // This count would have been grouped too.
        has_small_integer |= cell != "0";
      } else if (std::regex_match(cell, kGroupedNumber)) {
        if (grouped_cell == nullptr) grouped_cell = &cell;
      } else {
        return;
      }
    }
  }
  Require(grouped_cell == nullptr || !has_small_integer,
          "{}: the point in '{}' may separate thousands or decimals; save the counts without "
          "thousands separators, or as JSON or .npy",
          name, grouped_cell == nullptr ? "" : *grouped_cell);
}

// Rejects cells that SplitTable would skip, which shifts the later counts: empty ones between tabs,
// and the error values of spreadsheets in any language, which start like comments.
void RejectSkippedCells(const std::vector<TextLine>& all_lines, const std::string& name) {
  static const std::regex kEmptyCell(R"((^|\t {0,32})\t {0,32}\S)");
  static const std::regex kErrorValue(
      R"(^(#([A-Z][A-Z/]|[^\s\w,;]{1,4}/[^\s\w/]|[^\sa-z,;]{2,32}[!?])[^\sa-z,;]{0,32})([,;\t]| {0,32}$))");
  // A spreadsheet shows this for a number that is wider than its column.
  static const std::regex kOverflowCell(
      R"(([,;\t] {0,32}#{2,32} {0,32}$)|(^|[,;\t]) {0,32}#{2,32} {0,32}[,;\t] {0,32}[^\sA-Za-z])");
  for (const auto& [number, text, comment] : all_lines) {
    const bool has_overflow = !comment.empty() && std::regex_search(text + comment, kOverflowCell);
    Require(!std::regex_search(comment, kErrorValue) && !has_overflow,
            "{}:{}: a cell holds the spreadsheet error {}; a comment needs a space after the #",
            name, number, comment.substr(0, comment.find_first_of(",;\t ")));
    Require(text.find_first_of(",;") != text.npos || !std::regex_search(text, kEmptyCell),
            "{}:{}: a cell between tabs is empty; write 0 for an expert without load", name,
            number);
  }
}

// Rejects a row without counts above other rows. That is a line of separators, or in a single
// column a blank line or a cell of number signs, unless one follows every count.
void RejectSkippedRows(const std::vector<TextLine>& all_lines, bool is_single_column,
                       const std::string& name) {
  std::vector<int> count_line_numbers;
  int empty_line_number = 0;
  for (const TextLine& line : all_lines) {
    if (line.text.find_first_not_of(" \t\v\f,;") != line.text.npos) {
      count_line_numbers.push_back(line.number);
    } else if (empty_line_number == 0) {
      const bool follows_count = !count_line_numbers.empty();
      const bool is_overflow =
          line.comment.size() >= 2 && line.comment.find_first_not_of('#') == line.comment.npos;
      const bool is_empty_cell =
          line.comment.empty() ? follows_count || line.number == 1 : follows_count && is_overflow;
      if (is_single_column ? is_empty_cell : line.comment.empty() && !line.IsBlank())
        empty_line_number = line.number;
    }
  }
  const bool is_double_spaced =
      count_line_numbers.size() > 2 &&
      std::ranges::adjacent_find(count_line_numbers, [](int number, int next_number) {
        return next_number != number + 2;
      }) == count_line_numbers.end();
  Require(
      empty_line_number == 0 || empty_line_number > count_line_numbers.back() || is_double_spaced,
      "{}:{}: the line may be a row of empty cells; remove it, or write 0 in its cells", name,
      empty_line_number);
}

// Rejects a separator at the end of every line, after which a last expert may lack its counts.
void RejectEmptyLastColumn(const std::vector<TextLine>& lines, std::ptrdiff_t expert_count,
                           const std::string& name, const CountsShape& shape) {
  const auto has_empty_last_cell = [](const TextLine& line) {
    const std::size_t end = line.text.find_last_not_of(" \t,;");
    // Tabs also align comments, and may trail the cells of other separators.
    const bool is_tab_separated = line.comment.empty() && line.text.find('\t') < end;
    return end == line.text.npos ||
           line.text.find_first_of(is_tab_separated ? ",;\t" : ",;", end) != line.text.npos;
  };
  Require(shape.expert_count == expert_count || !std::ranges::all_of(lines, has_empty_last_cell),
          "{}:{}: the last cells are empty; write 0 for an expert without load, or pass "
          "--experts={} if the model has no further one",
          name, lines.front().number, expert_count);
}

// Returns the counts of a table with a header of names, which numpy.savetxt writes as a comment.
std::optional<Json> ParseRecords(std::vector<TableRow> table,
                                 const std::vector<TextLine>& all_lines, const std::string& name,
                                 const CountsShape& shape) {
  static const std::regex kCommentedHeader(R"(# ?(\w{1,32}[,; \t]){1,2}counts? {0,32})");
  for (const TextLine& line : all_lines) {
    if (!line.IsBlank()) break;
    if (!std::regex_match(line.comment, kCommentedHeader)) continue;
    const TableRow header = SplitTable(line.comment.substr(1), name).front();
    if (FindCountsColumns(header)) table.insert(table.begin(), header);
  }
  const std::optional<CountsColumns> columns = FindCountsColumns(table.front());
  if (!columns) return std::nullopt;
  Json counts = SumCountsRecords(table, *columns, shape.expert_count);
  for (TableRow& row : table) row.cells = {row.cells[columns->count]};
  std::erase_if(table, [](const TableRow& row) { return !ParseNumber<double>(row.cells[0]); });
  RejectAmbiguousPoints(table, name);
  return counts;
}

}  // namespace

Json ParseCountsTable(std::string_view text, const std::string& name, const CountsShape& shape) {
  const std::string content = RemoveFrameLabels(text, name);
  const std::vector<TextLine> all_lines = SplitAllLines(content, name);
  const std::vector<TextLine> lines = SplitLines(content, name);
  RejectSkippedCells(all_lines, name);
  const std::vector<TableRow> table = SplitTable(content, name);
  Require(!table.empty(), "{} has no counts", name);
  if (std::optional<Json> counts = ParseRecords(table, all_lines, name, shape)) return *counts;
  RejectAmbiguousCommas(lines, name);
  RejectAmbiguousSpaces(lines, name);
  Json rows = Json::array();
  for (const auto& [location, cells] : table) {
    Json& row = rows.emplace_back();
    for (const std::string& cell : cells) {
      const std::optional<double> count = ParseNumber<double>(cell);
      Require(count.has_value(),
              "{}: '{:.20}' is not a number; expected one line of counts per layer with no header, "
              "or the first line layer_id,expert_id,count",
              location, cell);
      row.push_back(count.value_or(0));
    }
  }
  RejectAmbiguousTable(table, rows, name, shape);
  RejectAmbiguousPoints(table, name);
  // One count per line is a single layer, not a model with a single expert.
  const bool is_single_column =
      std::ranges::all_of(rows, [](const Json& row) { return row.size() == 1; });
  RejectSkippedRows(all_lines, is_single_column, name);
  if (is_single_column) {
    for (Json& row : rows) row = Json(row.front());
    // pandas writes 0 above an unnamed series.
    if (rows.size() > 1 && rows[0] == 0 && shape.expert_count != std::ssize(rows)) {
      Require(shape.expert_count == std::ssize(rows) - 1,
              "{0}: the 0 above {1} counts may be the column's index; pass --experts={1} if so, "
              "and otherwise --experts={2}",
              table.front().location, rows.size() - 1, rows.size());
      rows.erase(0);
    }
  }
  RejectEmptyLastColumn(lines, std::ssize(is_single_column ? rows : rows.front()), name, shape);
  return rows;
}

}  // namespace hulmesh

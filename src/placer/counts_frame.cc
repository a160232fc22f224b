#include "placer/counts_frame.h"

#include <fmt/format.h>

#include "base/check.h"
#include "placer/counts_records.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

bool AreColumnIndexes(const std::vector<std::string>& cells, std::size_t first_index) {
  for (std::size_t column = 0; column < cells.size(); ++column) {
    if (cells[column] != std::to_string(first_index + column)) return false;
  }
  return true;
}

}  // namespace

std::string RemoveFrameLabels(std::string_view text, const std::string& name) {
  const std::vector<TextLine> lines = SplitAllLines(text, name);
  const std::size_t offset = lines.empty() ? text.npos : lines[0].text.find_first_of(",;\t");
  if (offset == text.npos) return std::string(text);
  std::string index_name = lines[0].text.substr(0, offset);
  std::erase(index_name, '"');
  if (!index_name.empty() && index_name != "layer" && index_name != "layer_id")
    return std::string(text);
  const char separator = lines[0].text[offset];
  const std::vector<TableRow> header = SplitTable(lines[0].text.substr(offset + 1), name);
  if (header.empty() || lines.size() == 1) return std::string(text);
  const std::vector<std::string>& labels = header.front().cells;
  const bool is_matrix = labels.size() > 1 && AreColumnIndexes(labels, 0);
  Require(labels.size() == 1 || !AreColumnIndexes(labels, 1),
          "{}:1: the columns are numbered from 1, but expert ids start at 0; renumber them", name);
  const bool is_series =
      index_name.empty() && labels.size() == 1 && (labels[0] == "0" || labels[0] == "count");
  if (!is_matrix && !is_series && !(index_name.empty() && FindCountsColumns(header.front())))
    return std::string(text);

  std::string result;
  double previous_index = -1;
  for (const auto& [number, cells, comment] : lines) {
    const std::size_t index_length = cells.find(separator);
    if (number == 1 && is_series) {
      result += fmt::format("expert_id{}count", separator);
    } else if (number == 1 && is_matrix) {
      result += "# header";
    } else if (is_series || index_length == cells.npos) {
      result += cells + comment;
    } else {
      std::string label = cells.substr(0, index_length);
      std::erase(label, '"');
      const double index = ParseNumber<double>(label).value_or(-1);
      Require(!is_matrix || index > previous_index,
              "{}:{}: the first column is not an increasing index of layers; sort the rows by it",
              name, number);
      previous_index = index;
      result += cells.substr(index_length + 1) + comment;
    }
    result += '\n';
  }
  return result;
}

}  // namespace hulmesh

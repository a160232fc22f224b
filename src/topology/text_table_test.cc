#include "topology/text_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(TextTableTest, GivesSameCellsForAllSeparatorsAndLineEndings) {
  for (const std::string_view content :
       {"1,2\n3,4", "1 2\r3\t4\r", "1;2;\r\n;;\r\n3; 4;\r\n", "\"1\",\"2\"\n\"3\",\"4\"\n",
        "\xEF\xBB\xBF# a; b\n1, 2 # c\n\n3,4,\n"}) {
    const std::vector<TableRow> rows = SplitTable(content, "table");
    ASSERT_EQ(rows.size(), 2) << content;
    EXPECT_THAT(rows[0].cells, ElementsAre("1", "2"));
    EXPECT_THAT(rows[1].cells, ElementsAre("3", "4"));
  }
}

TEST(TextTableTest, KeepsDecimalCommaInOneCell) {
  EXPECT_THAT(SplitTable("1,5;2", "table").at(0).cells, ElementsAre("1,5", "2"));
}

TEST(TextTableTest, NamesLineOfCellThatWouldBeSkipped) {
  for (const auto& [content, message] : std::vector<std::pair<std::string, std::string>>{
           {"1,2,3\r\n\r\n4,,6", "table:3: column 2 is empty"},
           {",0,1", "table:1: column 1 is empty"},
           {"1,2\r#N/A,4", "table:2: a cell holds the spreadsheet error #N/A"},
           {{'1', '\0'}, "UTF-8"}}) {
    const auto split = [text = content] { return SplitTable(text, "table"); };
    EXPECT_THAT(split, ThrowsMessage<InvalidArgument>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace hulmesh

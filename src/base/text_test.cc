#include "base/text.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

TEST(TextTest, TruncatesBetweenCharacters) {
  const std::string text = "a\u6743b";
  EXPECT_EQ(TruncateText(text, 0), "");
  for (const std::size_t max_bytes : {1, 2, 3}) EXPECT_EQ(TruncateText(text, max_bytes), "a");
  EXPECT_EQ(TruncateText(text, 4), "a\u6743");
  EXPECT_EQ(TruncateText(text, 5), text);
}

TEST(TextTest, KeepsPrintableText) {
  for (const std::string text : {"", "\\", "\"", "model \"a\\n\" {} \u6743\u00e9"}) {
    EXPECT_EQ(EscapeText(text), text);
  }
}

TEST(TextTest, EscapesControlCharactersAndLineSeparators) {
  EXPECT_EQ(EscapeText("a\r\n\x1b[2J\x7f"), R"(a\r\n\x1b[2J\x7f)");
  EXPECT_EQ(EscapeText("\u0085\u009b\u2028"), R"(\x85\x9b\u2028)");
  EXPECT_EQ(EscapeText(std::string(1, '\0')), R"(\x00)");
}

TEST(TextTest, EscapesInvalidBytes) {
  EXPECT_EQ(EscapeText("a\xe6\x9d"), R"(a\xe6\x9d)");
  EXPECT_EQ(EscapeText("\xf0"), R"(\xf0)");
  EXPECT_EQ(EscapeText("\x9b[2J \xe6\nlong line"), R"(\x9b[2J \xe6\nlong line)");
}

}  // namespace
}  // namespace hulmesh

#include "base/shared_value.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

TEST(SharedValueTest, SharesOnlyEqualValues) {
  const auto first = ShareValue(1);
  EXPECT_EQ(*ShareValue(2), 2);
  EXPECT_EQ(ShareValue(1), first);
}

TEST(SharedValueTest, KeepsNoValueAlive) {
  const std::weak_ptr<const int> value = ShareValue(1);
  EXPECT_TRUE(value.expired());
}

TEST(SharedValueTest, KeepsValuesThatItNoLongerFinds) {
  std::vector<std::shared_ptr<const int>> values;
  for (int index = 0; index < 200; ++index) values.push_back(ShareValue(index % 100));
  for (int index = 0; index < 200; ++index) EXPECT_EQ(*values[index], index % 100);
}

}  // namespace
}  // namespace hulmesh

#include "base/shared_value.h"

#include <gmock/gmock.h>

#include "base/shared_vector.h"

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

TEST(SharedVectorTest, ChangeLeavesCopiesAndEqualVectorsIntact) {
  SharedVector<int> changed(std::vector{1, 2});
  const SharedVector<int> copy = changed;
  const SharedVector<int> equal(std::vector{1, 2});
  EXPECT_EQ(equal.begin(), copy.begin());
  changed.Set(1, 3);
  EXPECT_THAT(changed.Get(), testing::ElementsAre(1, 3));
  EXPECT_THAT(copy.Get(), testing::ElementsAre(1, 2));
  EXPECT_EQ(equal, copy);
}

TEST(SharedVectorTest, IsEncodedAsVector) {
  for (const std::vector<int>& elements : {std::vector<int>{}, {1, 2}}) {
    EXPECT_EQ(Encode(SharedVector<int>(elements)), Encode(elements));
    EXPECT_EQ(Decode<SharedVector<int>>(Encode(elements)).Get(), elements);
  }
}

}  // namespace
}  // namespace hulmesh

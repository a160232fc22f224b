#include "operations/etcd/value_checksum.h"

#include <gtest/gtest.h>

#include "hulmesh/error.h"

namespace hulmesh {
namespace {

TEST(ValueChecksumTest, DetectsEachFlippedBitAndAnotherKey) {
  const Bytes content{1, 2, 3};
  const Bytes stored = AppendChecksum("archive/0", content);
  for (std::size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    Bytes value = stored;
    value[bit / 8] ^= 1U << (bit % 8);
    EXPECT_THROW(RemoveChecksum("archive/0", value), CorruptData) << "bit=" << bit;
  }
  Bytes value = stored;
  EXPECT_THROW(RemoveChecksum("archive/1", value), CorruptData);
  EXPECT_TRUE(RemoveChecksum("archive/0", value));
  EXPECT_EQ(value, content);
}

TEST(ValueChecksumTest, KeepsValueOfEarlierRelease) {
  for (const Bytes& content : {Bytes{}, Bytes(40, 7)}) {
    Bytes value = content;
    EXPECT_FALSE(RemoveChecksum("head", value));
    EXPECT_EQ(value, content);
  }
}

}  // namespace
}  // namespace hulmesh

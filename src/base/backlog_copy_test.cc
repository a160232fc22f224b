#include "base/backlog_copy.h"

#include <gtest/gtest.h>

#include <numeric>

namespace hulmesh {
namespace {

TEST(BacklogCopyTest, WritesExactlyItsBytesAtEachAlignment) {
  Bytes source(5000);
  std::iota(source.begin(), source.end(), 1);
  for (const std::size_t size : {0, 1, 4095, 4096, 4097, 4999}) {
    for (std::size_t offset = 0; offset <= 64; ++offset) {
      const ByteView bytes = ByteView(source).subspan(1, size);
      Bytes actual(source.size() + 128, 0xEE);
      Bytes expected = actual;
      CopyBytes(bytes, &expected[offset]);
      EXPECT_EQ(CopyToBacklog(bytes, &actual[offset], kCachedBacklogBytes), &actual[offset + size]);
      ASSERT_EQ(actual, expected) << "size=" << size << " offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace hulmesh

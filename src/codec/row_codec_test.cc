#include "codec/row_codec.h"

#include "codec/sample_rows.h"
#include "codec/segment_codec.h"
#include "numeric/testing/simd_targets.h"

namespace hulmesh {
namespace {

constexpr std::array kDtypes{DispatchDtype::kBf16, DispatchDtype::kFp8};

class RowCodecTest : public SimdTargetTest {
 protected:
  // Returns the encoding, in a buffer of its own size, so that a sanitizer sees a read beyond it.
  static Bytes ExpectRoundTrip(DispatchDtype dtype, int hidden_size, const Bytes& row) {
    Bytes buffer;
    const ByteView view = EncodeRow(dtype, hidden_size, row, buffer);
    Bytes encoded(view.begin(), view.end());
    EXPECT_LE(encoded.size(), row.size());
    Bytes decode_buffer;
    EXPECT_TRUE(std::ranges::equal(DecodeRow(dtype, hidden_size, encoded, decode_buffer), row));
    return encoded;
  }
  // Returns a row in which 0 to 100% of the bytes are random.
  Bytes MakeMixedRow(DispatchDtype dtype, int hidden_size) {
    Bytes row = MakeSampleRow(RowDistribution::kGaussian, dtype, hidden_size, random_);
    if (random_() % 3 == 0) std::ranges::fill(row, random_());
    for (auto count = random_() % (2 << random_() % 13); count > 0; --count)
      row[random_() % row.size()] = random_();
    return row;
  }
  double MeasureBits(RowDistribution distribution, DispatchDtype dtype) {
    constexpr int kRowCount = 50;
    std::size_t size = 0;
    for (int count = 0; count < kRowCount; ++count) {
      size +=
          ExpectRoundTrip(dtype, 1024, MakeSampleRow(distribution, dtype, 1024, random_)).size();
    }
    return 8.0 * static_cast<double>(size) / (kRowCount * 1024);
  }

  std::mt19937 random_{1};
};

TEST_P(RowCodecTest, RestoresEveryBitPatternInACompressedRow) {
  for (const DispatchDtype dtype : kDtypes) {
    const int value_bytes = GetValueBytes(dtype);
    const Bytes typical_row = MakeSampleRow(RowDistribution::kGaussian, dtype, 1024, random_);
    for (std::uint32_t pattern = 0; pattern < 1U << (8 * value_bytes);) {
      Bytes row = typical_row;
      for (std::size_t index = 0; index < 1024; index += 33, ++pattern) {
        std::memcpy(&row[index * value_bytes], &pattern, value_bytes);
      }
      ASSERT_LT(ExpectRoundTrip(dtype, 1024, row).size(), row.size());
    }
  }
}

TEST_P(RowCodecTest, RestoresRowsOfAnySize) {
  for (const DispatchDtype dtype : kDtypes) {
    for (const int hidden_size : {1, 127, 128, 129, 1000, 1024, 1152, 2880, 7168, kMaxHiddenSize}) {
      for (int count = 0; count < 10; ++count)
        ExpectRoundTrip(dtype, hidden_size, MakeMixedRow(dtype, hidden_size));
    }
  }
}

TEST_P(RowCodecTest, WritesTheSameBytesAsTheScalarReference) {
  for (int trial = 0; trial < 400; ++trial) {
    const DispatchDtype dtype = kDtypes[trial % 2];
    const int count = kSegmentAlignment * (1 + trial / 2 % 8);
    const Bytes row = MakeMixedRow(dtype, count);
    Bytes actual(kMaxSegmentBytes);
    Bytes expected(kMaxSegmentBytes);
    actual.resize(EncodeSegment(dtype, row.data(), count, actual.data()) - actual.data());
    expected.resize(EncodeSegmentScalar(dtype, row.data(), count, expected.data()) -
                    expected.data());
    ASSERT_EQ(actual, expected);
  }
}

TEST_P(RowCodecTest, ShrinksTypicalRowsAndNeverGrowsOthers) {
  EXPECT_NEAR(MeasureBits(RowDistribution::kGaussian, DispatchDtype::kBf16),
              EstimateEncodedRowBytes(DispatchDtype::kBf16, 1024) / 128, 0.1);
  EXPECT_NEAR(MeasureBits(RowDistribution::kGaussian, DispatchDtype::kFp8),
              EstimateEncodedRowBytes(DispatchDtype::kFp8, 1024) / 128, 0.1);
  EXPECT_LT(MeasureBits(RowDistribution::kHeavyTailed, DispatchDtype::kBf16), 11.5);
  EXPECT_EQ(MeasureBits(RowDistribution::kRandomBits, DispatchDtype::kBf16), 16);
}

TEST_P(RowCodecTest, RejectsTruncatedOrExtendedEncoding) {
  for (const DispatchDtype dtype : kDtypes) {
    const Bytes row = MakeSampleRow(RowDistribution::kGaussian, dtype, 256, random_);
    const Bytes encoded = ExpectRoundTrip(dtype, 256, row);
    for (std::size_t size = 0; size < row.size(); ++size) {
      if (size == encoded.size()) continue;
      Bytes corrupt(size);
      std::copy_n(encoded.begin(), std::min(size, encoded.size()), corrupt.begin());
      Bytes buffer;
      EXPECT_THROW(std::ignore = DecodeRow(dtype, 256, corrupt, buffer), CorruptData);
    }
  }
}

HULMESH_INSTANTIATE_FOR_SIMD_TARGETS(RowCodecTest);

}  // namespace
}  // namespace hulmesh

#include "base/serialization.h"

#include <gmock/gmock.h>

#include "base/machine_set.h"

namespace hulmesh {
namespace {

struct Sample {
  std::uint16_t number = 0;
  bool flag = false;
  std::string text;
  std::vector<std::vector<float>> rows;
  std::optional<MachineSet> machines;
  HULMESH_FIELDS(number, flag, text, rows, machines)
  bool operator==(const Sample&) const = default;
};

Sample MakeSample() { return {513, true, "text", {{1.5F, -2}, {}}, MachineSet::MakeFull(70)}; }

TEST(SerializationTest, DecodesWhatItEncodes) {
  EXPECT_EQ(Decode<Sample>(Encode(MakeSample())), MakeSample());
}

TEST(SerializationTest, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = Encode(MakeSample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW((void)Decode<Sample>(ByteView(bytes).first(size)), CorruptData) << size;
  }
  bytes.push_back(0);
  EXPECT_THROW((void)Decode<Sample>(bytes), CorruptData);
}

TEST(SerializationTest, RejectsCountBeyondInput) {
  EXPECT_THROW((void)Decode<std::vector<double>>(Encode(UINT32_MAX)), CorruptData);
  EXPECT_THROW((void)Decode<std::vector<std::string>>(Encode(UINT32_MAX)), CorruptData);
}

TEST(MachineSetTest, CombinesSetsOfDifferentLengths) {
  const MachineSet small(std::vector<MachineId>{1, 2});
  const MachineSet large(std::vector<MachineId>{2, 200});
  EXPECT_THAT((small | large).ToVector(), testing::ElementsAre(1, 2, 200));
  EXPECT_THAT((large - small).ToVector(), testing::ElementsAre(200));
  EXPECT_EQ(small & large, MachineSet(std::vector<MachineId>{2}));
  EXPECT_FALSE(large.IsSubsetOf(small));
  EXPECT_EQ(large.ToString(), "[2, 200]");
}

}  // namespace
}  // namespace hulmesh

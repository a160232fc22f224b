#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstdint>
#include <string>

namespace hulmesh {

// Runs each test once for every SIMD target that is compiled in and that this CPU supports.
class SimdTargetTest : public testing::TestWithParam<std::int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

#define HULMESH_INSTANTIATE_FOR_SIMD_TARGETS(suite)                                 \
  INSTANTIATE_TEST_SUITE_P(SimdTargets, suite,                                      \
                           testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),  \
                           [](const testing::TestParamInfo<std::int64_t>& target) { \
                             return std::string(hwy::TargetName(target.param));     \
                           })

}  // namespace hulmesh

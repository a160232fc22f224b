#include "dataplane/api/memory_admission.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

TEST(MemoryAdmissionTest, CreditsOfOtherNodesCountOnlyAgainstSharedMemory) {
  constexpr std::uint64_t kInitialBytes = std::uint64_t{8} << 30;
  for (const bool is_shared : {false, true}) {
    std::uint64_t available_bytes = kInitialBytes;
    MemoryAdmission memory([&] { return available_bytes; }, 0, /*node_count=*/8,
                           MemoryAdmission::kMinBufferBytes,
                           [&] { return is_shared ? available_bytes : kInitialBytes; });
    MemoryReservation reservation(memory);
    ASSERT_FALSE(reservation.AdmitBytes(4 << 20, "results"));
    available_bytes = 80 << 20;
    EXPECT_EQ(reservation.UseBytes(1 << 20, "results").has_value(), is_shared);
  }
}

}  // namespace
}  // namespace hulmesh

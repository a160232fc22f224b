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

TEST(MemoryAdmissionTest, CreditsOfOtherNodesExpire) {
  std::uint64_t available_bytes = std::uint64_t{8} << 30;
  MemoryAdmission memory([&] { return available_bytes; }, 0, /*node_count=*/27);
  MemoryReservation reservation(memory);
  ASSERT_FALSE(reservation.AdmitBytes(4 << 20, "terms"));
  available_bytes = 80 << 20;
  EXPECT_FALSE(MemoryReservation(memory).UseBytes(1 << 10, "an index"));
  for (const int count : {1, 2}) memory.ExpireCredits(count * MemoryAdmission::kCreditLifetime);
  EXPECT_FALSE(reservation.UseBytes(1 << 20, "terms"));
}

TEST(MemoryAdmissionTest, RecentStepsHavePrecedenceOverAPlacement) {
  MemoryAdmission memory([] { return 100 << 20; }, 0);
  const auto fits_placement = [&] { return !memory.AdmitBesideSteps(40 << 20, 0, "a placement"); };
  EXPECT_TRUE(fits_placement());
  ASSERT_FALSE(MemoryReservation(memory).AdmitBytes(40 << 20, "a batch"));
  EXPECT_FALSE(fits_placement());
  for (const int count : {1, 2}) memory.ExpireCredits(std::chrono::minutes(count));
  EXPECT_TRUE(fits_placement());
}

TEST(MemoryAdmissionTest, UncheckedBytesMustFitSharedMemoryForEachNode) {
  std::uint64_t shared_bytes = 100 << 20;
  MemoryAdmission memory([] { return 100 << 20; }, 0, /*node_count=*/6,
                         MemoryAdmission::kMinBufferBytes, [&] { return shared_bytes; });
  EXPECT_FALSE(MemoryReservation(memory).AdmitBytes(30 << 20, "rows"));
  EXPECT_TRUE(MemoryReservation(memory).AdmitBytes(30 << 20, "tables", 30 << 20));
  shared_bytes = 300 << 20;
  EXPECT_FALSE(MemoryReservation(memory).AdmitBytes(30 << 20, "tables", 30 << 20));
}

TEST(MemoryAdmissionTest, RunningStepCountsOnceAgainstAPlacement) {
  std::uint64_t available_bytes = 120 << 20;
  MemoryAdmission memory([&] { return available_bytes; }, 0);
  MemoryReservation step(memory);
  ASSERT_FALSE(step.AdmitBytes(50 << 20, "a batch"));
  ASSERT_FALSE(step.UseBytes(50 << 20, "its rows"));
  available_bytes -= 50 << 20;
  EXPECT_FALSE(memory.AdmitBesideSteps(5 << 20, 0, "a placement"));
}

}  // namespace
}  // namespace hulmesh

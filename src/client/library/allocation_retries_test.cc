#include "client/library/allocation_retries.h"

#include <gtest/gtest.h>

#include <new>

#include "client/library/thread_start.h"
#include "client/library/worker_calls.h"

namespace hulmesh::internal {
namespace {

// Returns whether `new` would repeat a failed allocation of this thread.
bool IsAllocationRepeated() {
  try {
    const std::new_handler handler = std::get_new_handler();
    if (handler != nullptr) handler();
    return handler != nullptr;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

TEST(AllocationRetriesTest, RepeatsOnlyTheAllocationsOfTheClientsOwnCode) {
  StartThread("a test", [] {
    EXPECT_TRUE(IsAllocationRepeated());
    const auto run_function = [] { EXPECT_FALSE(IsAllocationRepeated()); };
    EXPECT_EQ(WorkerCalls("model").Run(run_function, [] { return std::string(); }), "");
    EXPECT_TRUE(IsAllocationRepeated());
  }).join();
  EXPECT_FALSE(IsAllocationRepeated());
}

}  // namespace
}  // namespace hulmesh::internal

#include "control/commit/etcd_call.h"

#include <gtest/gtest.h>

namespace hulmesh {
namespace {

TEST(EtcdCallTest, TakesADefiniteAnswerToAnyAttemptOfOnlyTheCurrentCall) {
  std::vector<std::uint64_t> ids;
  EtcdCall call([&](const EtcdRequest& request) { ids.push_back(request.request_id); }, 10);
  call.Start({}, Time{});
  call.Abandon();
  call.Start({}, Time{});
  call.Poll(call.GetNextDeadline() - Duration(1));
  ASSERT_EQ(ids.size(), 2);
  call.Poll(call.GetNextDeadline());
  ASSERT_EQ(ids.size(), 3);

  EXPECT_FALSE(call.AcceptResponse({.request_id = ids[0], .status = EtcdStatus::kApplied}));
  EXPECT_FALSE(call.AcceptResponse({.request_id = ids[2], .status = EtcdStatus::kUnknown}));
  EXPECT_TRUE(call.AcceptResponse({.request_id = ids[1], .status = EtcdStatus::kApplied}));
  EXPECT_FALSE(call.AcceptResponse({.request_id = ids[2], .status = EtcdStatus::kApplied}));
  EXPECT_EQ(call.GetNextDeadline(), kNever);
}

}  // namespace
}  // namespace hulmesh

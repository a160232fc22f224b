#include "node/shard_plane.h"

#include <gtest/gtest.h>

#include "control/exchange/snapshot_builder.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using plane_input::SetLinkSession;

constexpr std::uint32_t kSession = 7;
constexpr Port kPort = 0;

// The plane of machine 1 of 2, and frames for it. A frame has a message that no plane accepts, so
// the link fails exactly when the plane handles one of the current epoch.
class ShardPlaneTest : public testing::Test, public TransportListener {
 protected:
  ShardPlaneTest() {
    Registry registry;
    registry.placements.BindConfig(config_);
    snapshot_.hosts = std::make_shared<HostSnapshot>();
    snapshot_.links = std::make_shared<LinkSnapshot>();
    UpdateSnapshot(registry, 1, snapshot_);
    InstallSnapshot();
    plane_.ApplyInput(SetLinkSession{kPort, kSession}, {});
    BeginEpoch(1);
  }

  void HandleNeighborMessage(Port /*port*/, ByteView /*message*/) override {}
  void HandleUnicast(Channel /*channel*/, MachineId /*sender*/, ByteView /*message*/) override {}

  [[nodiscard]] static EpochRecord MakeRecord(Epoch epoch) {
    EpochRecord record{.epoch = epoch, .root = 0, .machines = std::vector<MemberRecord>(2, {1, 3})};
    return record;
  }

  void InstallSnapshot() {
    plane_.ApplyInput(ShardCommand(shard_command::InstallSnapshot{
                          std::make_shared<ForwardingSnapshot>(snapshot_)}),
                      {});
  }

  void BeginEpoch(Epoch epoch) {
    plane_.ApplyInput(ShardCommand(shard_command::EndEpoch{}), {});
    plane_.ApplyInput(
        plane_input::BeginEpoch{
            MakeRecord(epoch), true, MakeHealthyView(config_.topology), {kPort}},
        {});
    plane_.Poll({});
  }

  [[nodiscard]] Bytes MakeFrame(Epoch epoch) {
    Transport sender(config_, 0, *this);
    sender.HandleLinkUp(1);
    sender.BeginEpoch(MakeRecord(epoch), true);
    sender.SendAdvisoryMessage(1, Encode(ControlMessageType::kJobs));
    return ConcatenateBytes(sender.FillFrame(1, 1024).parts);
  }

  void DeliverFrame(const Bytes& frame) {
    ASSERT_FALSE(frame.empty());
    EXPECT_EQ(plane_.HandleLinkBytes(kPort, frame, {}), frame.size());
    plane_.Poll({});
  }

  // Returns an empty string if the plane has reported none.
  [[nodiscard]] std::string TakeLinkFailure() {
    for (const PlaneOutput& output : plane_.TakeOutput()) {
      if (const auto* failure = std::get_if<plane_output::LinkFailed>(&output)) {
        EXPECT_EQ(failure->session, kSession);
        EXPECT_EQ(plane_.GetSession(kPort), 0U);
        return failure->reason;
      }
    }
    return "";
  }

  const ClusterConfig config_{.topology = MakeTorus({2, 1, 1}),
                              .placement = {{0, 1}},
                              .expert_count = 2,
                              .top_k = 1,
                              .data_thread_count = 2};
  ForwardingSnapshot snapshot_;
  MemoryAdmission memory_{[] { return 20 << 20; }, 1};
  ShardPlane plane_{config_, 1, 0, memory_, {}};
};

TEST_F(ShardPlaneTest, HoldsFrameUntilItsEpochBegins) {
  DeliverFrame(MakeFrame(3));
  BeginEpoch(2);
  EXPECT_EQ(TakeLinkFailure(), "");
  BeginEpoch(3);
  EXPECT_NE(TakeLinkFailure().find("not for its router"), std::string::npos);
}

TEST_F(ShardPlaneTest, HoldsFrameForPausedWorkerUntilTheNodeHasCheckedItsClients) {
  snapshot_.worker.is_paused = true;
  InstallSnapshot();
  DeliverFrame(MakeFrame(1));
  EXPECT_EQ(TakeLinkFailure(), "");
  plane_.ApplyInput(plane_input::ClientsChecked{1}, {});
  plane_.Poll({});
  EXPECT_NE(TakeLinkFailure(), "");
}

TEST_F(ShardPlaneTest, DropsHeldFramesWithTheirSession) {
  DeliverFrame(MakeFrame(2));
  plane_.ApplyInput(SetLinkSession{kPort, kSession + 2}, {});
  BeginEpoch(2);
  EXPECT_EQ(TakeLinkFailure(), "");
}

TEST_F(ShardPlaneTest, ResetsLinkWhoseHeldFramesExceedTheMemory) {
  const Bytes frame = MakeFrame(2);
  for (std::size_t size = 0; size < 20 << 20 && plane_.GetSession(kPort) != 0; size += frame.size())
    DeliverFrame(frame);
  EXPECT_NE(TakeLinkFailure().find("fit no memory"), std::string::npos);
}

TEST_F(ShardPlaneTest, DoesNotHoldFrameWithCorruptEpoch) {
  Bytes frame = MakeFrame(1);
  frame[offsetof(FrameHeader, epoch) + 1] ^= 1U;
  DeliverFrame(frame);
  EXPECT_NE(TakeLinkFailure().find("fails its checksum"), std::string::npos);
}

}  // namespace
}  // namespace hulmesh

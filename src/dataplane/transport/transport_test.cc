#include "dataplane/transport/transport.h"

#include <gmock/gmock.h>

#include "dataplane/transport/test_network.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Queues a term on port 0 of machine 0.
void SendTerm(TestNetwork& network, CallIndex index, std::uint32_t handle, std::uint16_t priority,
              JobId job = 0) {
  TestNetwork::Machine& sender = network.machines[0];
  const CombineHeader header{{RecordType::kTerm, sizeof(CombineHeader) + 500}, handle, 1};
  sender.transport->SendStepRecord(*sender.FindOrOpenStream({.job = job, .index = index}), 0,
                                   ByteCategory::kCombine, priority, {ViewAsBytes(header)},
                                   MakeHashedBytes(Bytes(500)));
}

// Records the handles that machine 1 receives from machine 0.
void CollectHandles(TestNetwork& network, std::vector<std::uint32_t>& handles) {
  network.machines[1].handle_step_record = [&handles](StepStream&, Port port,
                                                      const ReceivedRecord& record) {
    EXPECT_EQ(port, 1);
    handles.push_back(std::uint32_t{ReadHeader<CombineHeader>(record.head).handle});
  };
}

TEST(TransportTest, DeliversUnicastAcrossSeveralHopsInOrder) {
  TestNetwork network({5, 3, 2});
  network.machines[0].transport->SendUnicast(Channel::kControl, 22, Bytes{1});
  network.machines[0].transport->SendUnicast(Channel::kControl, 22, Bytes{2});
  network.DeliverFrames();
  EXPECT_THAT(network.machines[22].messages, ElementsAre(Bytes{1}, Bytes{2}));
}

TEST(TransportTest, SendsOlderStepFirstAndThenByPriority) {
  TestNetwork network({3, 1, 1});
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  SendTerm(network, 1, 11, 0);
  SendTerm(network, 0, 10, 9);
  SendTerm(network, 0, 12, 3);
  network.DeliverFrames();
  EXPECT_THAT(handles, ElementsAre(12, 10, 11));
}

TEST(TransportTest, SharesLinkEquallyAmongJobs) {
  TestNetwork network({3, 1, 1});
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  for (JobId job = 1; job <= 3; ++job) {
    for (int count = 0; count < 1000; ++count) SendTerm(network, 7 * job, job, 0, job);
  }
  network.DeliverFrames();
  ASSERT_EQ(handles.size(), 3000);
  for (std::uint32_t job = 1; job <= 3; ++job) {
    EXPECT_NEAR(std::count(handles.begin(), handles.begin() + 300, job), 100, 16);
  }
}

TEST(TransportTest, RecordsAreUrgentOnlyBesideAnOpenLargeStepOfAnotherJob) {
  TestNetwork network({3, 1, 1});
  Transport& sender = *network.machines[0].transport;
  const auto send_large_step = [&] {
    for (std::size_t count = 0; count < Transport::kLargeStepRecordCount; ++count)
      SendTerm(network, 0, 0, 0, /*job=*/1);
  };
  const auto is_next_term_urgent = [&](JobId job) {
    network.DeliverFrames();
    SendTerm(network, 1, 0, 0, job);
    return sender.HasUrgentRecord(0);
  };
  EXPECT_FALSE(is_next_term_urgent(2));
  send_large_step();
  EXPECT_FALSE(is_next_term_urgent(1));
  EXPECT_FALSE(sender.HasUrgentTraffic());
  EXPECT_TRUE(is_next_term_urgent(2));
  EXPECT_TRUE(sender.HasUrgentTraffic());
  send_large_step();  // The open step of job 2 is idle.
  EXPECT_FALSE(sender.HasUrgentTraffic());
  sender.CloseStream(*network.machines[0].FindOrOpenStream({.job = 1}));
  EXPECT_FALSE(is_next_term_urgent(2));
}

TEST(TransportTest, SendsBackupsInTheTurnsOfTheirJobAndBeforeItsTokens) {
  TestNetwork network({3, 1, 1});
  Transport& sender = *network.machines[0].transport;
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  for (int count = 0; count < 1000; ++count) {
    for (const JobId job : {1, 2}) SendTerm(network, 0, job, 0, job);
    sender.SendBackup(1, 1, Bytes(500), {});
  }
  network.DeliverFrame(0, 256 << 10);
  const std::vector<Bytes>& backups = network.machines[1].messages;
  EXPECT_THAT(handles, testing::Each(2));
  EXPECT_NEAR(backups.size(), handles.size(), 32);
  EXPECT_THAT(backups, testing::Each(Bytes(500)));
}

TEST(TransportTest, RelayedAndDetouredBackupsTakeTurnsWithThoseOfAnotherJob) {
  for (const bool is_degraded : {false, true}) {
    TestNetwork network({4, 4, 1});
    Transport& sender = *network.machines[0].transport;
    NetworkView view = MakeHealthyView(network.config.topology);
    if (is_degraded) view.link_capacities.Set(0, 0.001F);
    sender.SetView(view);
    const std::vector<Port> path = {0, 0};
    // Each job's backups leave machine 0 before the next job's are queued.
    for (const auto& [job, backup_count] : {std::pair(1, 1000), std::pair(2, 1)}) {
      for (int count = 0; count < backup_count; ++count) {
        sender.SendBackup(job, 2, Bytes(500, job), path);
      }
      for (Port port = is_degraded ? 1 : 0; port < kPortCount; ++port) {
        while (network.DeliverFrame(MakeLinkId(0, port), 1024)) continue;
      }
    }
    network.DeliverFrames();
    const std::vector<Bytes>& backups = network.machines[2].messages;
    ASSERT_EQ(backups.size(), 1001);
    EXPECT_LT(std::ranges::find(backups, Bytes(500, 2)) - backups.begin(), 100) << is_degraded;
  }
}

TEST(TransportTest, AddsBackupsToTheLoadOfTheirOwnJob) {
  TestNetwork network({3, 1, 1});
  TestNetwork::Machine& sender = network.machines[0];
  const StepStream& other_stream = *sender.FindOrOpenStream({.job = 1});
  const StepStream& own_stream = *sender.FindOrOpenStream({.job = 2});
  sender.transport->SendBackup(2, 1, Bytes(500), {});
  const std::size_t frame_bytes = sender.transport->FillFrame(0, 1024).size;
  EXPECT_EQ(own_stream.loads[0].combine_bytes, frame_bytes);
  EXPECT_EQ(other_stream.loads[0].combine_bytes, 0);
}

TEST(TransportTest, GivesBulkRecordsOneSixteenthOfSaturatedLink) {
  TestNetwork network({3, 1, 1});
  Transport& sender = *network.machines[0].transport;
  for (std::uint32_t handle = 0; handle < 1000; ++handle) {
    SendTerm(network, 0, handle, 0);
    sender.SendUnicast(Channel::kBulk, 1, Bytes(500));
  }
  const auto frame_bytes = static_cast<double>(sender.FillFrame(0, 256 << 10).size);
  EXPECT_NEAR(static_cast<double>(sender.GetByteCounts(0).storage_bytes) / frame_bytes, 1.0 / 16,
              0.01);
}

TEST(TransportTest, DropsMessagesOfStaleEpochAndRecordsOfDecidedStep) {
  TestNetwork network({3, 1, 1});
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  network.machines[1].decided_steps.insert({0, 7});
  SendTerm(network, 7, 1, 0);
  network.DeliverFrames();
  ++network.epoch.epoch;
  network.machines[1].transport->BeginEpoch(network.epoch, true);
  network.machines[0].transport->SendToNeighbor(0, Bytes{1}, /*outlives_epoch=*/false);
  network.machines[0].transport->SendUnicast(Channel::kControl, 1, Bytes{2});
  network.DeliverFrames();
  EXPECT_THAT(handles, IsEmpty());
  EXPECT_THAT(network.machines[1].messages, IsEmpty());
}

TEST(TransportTest, KeepsOnlyLinkMessagesAndStepRecordsInOrderAcrossAnEpoch) {
  TestNetwork network({3, 1, 1});
  Transport& sender = *network.machines[0].transport;
  const Bytes large_message(40000, 1);
  sender.SendToNeighbor(0, large_message, /*outlives_epoch=*/true);
  sender.SendToNeighbor(0, Bytes{2}, /*outlives_epoch=*/false);
  SendTerm(network, 0, 0, 0);
  sender.SendToNeighbor(0, Bytes{3}, /*outlives_epoch=*/true);
  ++network.epoch.epoch;
  for (auto& machine : network.machines) machine.transport->BeginEpoch(network.epoch, true);
  int record_count = 0;
  network.machines[1].handle_step_record = [&](StepStream&, Port, const ReceivedRecord&) {
    ++record_count;
  };
  network.DeliverFrames();
  EXPECT_THAT(network.machines[1].messages, ElementsAre(large_message, Bytes{3}));
  EXPECT_EQ(record_count, 1);
  EXPECT_EQ(sender.GetQueuedBytes(0), 0);
}

TEST(TransportTest, RejectsFrameWithAnyFlippedPayloadBit) {
  TestNetwork network({3, 1, 1});
  network.machines[0].transport->SendUnicast(Channel::kControl, 1, Bytes{1, 2, 3});
  SendTerm(network, 0, 0, 0);
  const Bytes frame = ConcatenateBytes(network.machines[0].transport->FillFrame(0, 1024).parts);
  for (std::size_t index = offsetof(FrameHeader, epoch); index < frame.size(); ++index) {
    Bytes corrupt = frame;
    corrupt[index] ^= 4U;
    EXPECT_THROW((void)network.machines[1].transport->HandleLinkBytes(1, corrupt), CorruptData);
  }
  EXPECT_THAT(network.machines[1].messages, IsEmpty());
}

TEST(TransportTest, DetoursQueuedRecordsToTheSameNeighborPortWhenLinkIsDegraded) {
  TestNetwork network({4, 4, 4});
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  Transport& sender = *network.machines[0].transport;
  for (std::uint32_t handle = 0; handle < 50; ++handle) SendTerm(network, 0, handle, 0);
  NetworkView view = MakeHealthyView(network.config.topology);
  view.link_capacities.Set(0, 0.001F);
  sender.SetView(view);
  network.DeliverFrames(0);
  EXPECT_EQ(std::set(handles.begin(), handles.end()).size(), 50);
  EXPECT_EQ(handles.size(), 50);
  for (Port port = 1; port < kPortCount; ++port)
    EXPECT_GT(sender.GetByteCounts(port).combine_bytes, 0);
}

TEST(TransportTest, SplitsAllDispatchEvenlyAmongDetoursIfOnlyItsDirectionIsSlow) {
  TestNetwork network({4, 4, 4});
  int record_count = 0;
  network.machines[1].handle_step_record = [&](StepStream&, Port, const ReceivedRecord&) {
    ++record_count;
  };
  Transport& sender = *network.machines[0].transport;
  NetworkView view = MakeHealthyView(network.config.topology);
  view.link_capacities.Set(0, 0.1F);
  sender.SetView(view);
  const DispatchHeader header{{RecordType::kDispatch, 1000}};
  for (int index = 0; index < 1000; ++index) {
    sender.SendStepRecord(*network.machines[0].FindOrOpenStream({}), 0, ByteCategory::kDispatch, 0,
                          {ViewAsBytes(header)}, MakeHashedBytes(Bytes(1000 - sizeof(header))));
  }
  network.DeliverFrames();
  EXPECT_EQ(record_count, 1000);
  EXPECT_EQ(sender.GetByteCounts(0).dispatch_record_count, 0);
  for (Port port = 1; port < kPortCount; ++port)
    EXPECT_NEAR(sender.GetByteCounts(port).dispatch_record_count, 200, 20);
}

TEST(TransportTest, DetoursAroundHalfRateLinkOnlyInStepsThatWereOpenWhenItSlowedDown) {
  TestNetwork network({4, 4, 4});
  std::vector<std::uint32_t> handles;
  CollectHandles(network, handles);
  Transport& sender = *network.machines[0].transport;
  const auto send_step = [&](CallIndex index) {
    for (std::uint32_t handle = 0; handle < 500; ++handle) SendTerm(network, index, handle, 0);
  };
  NetworkView view = MakeHealthyView(network.config.topology);
  view.link_capacities.Set(0, 0.5F);
  send_step(0);
  sender.SetView(view);
  EXPECT_GT(sender.GetQueuedBytes(2), 0);
  network.DeliverFrames();
  sender.CloseStream(*network.machines[0].FindOrOpenStream({}));

  send_step(1);
  sender.SetView(view);
  EXPECT_EQ(sender.GetQueuedBytes(2), 0);
  network.DeliverFrames();
  EXPECT_EQ(handles.size(), 1000);
}

}  // namespace
}  // namespace hulmesh

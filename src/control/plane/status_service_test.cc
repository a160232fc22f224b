#include "control/plane/status_service.h"

#include <gmock/gmock.h>

#include "control/plane/testing/test_cluster.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkBytesPerSecond = 1e6;
constexpr MachineId kFarthestMachine = 42;

StatusReply DecodeReply(ByteView bytes) {
  return Decode<StatusReply>(TakeClientMessage(bytes).value_or(ClientMessageView{}).body);
}

class StatusServiceTest : public testing::Test, public TestCluster {
 protected:
  StatusServiceTest() : TestCluster(MakeTorus({4, 4, 4})) {
    config.link_bytes_per_second = kLinkBytesPerSecond;
    StartAllMachines();
    due_step_count = 130;
    EXPECT_TRUE(RunUntilSettled());
  }

  // Each machine repeats its request as soon as it has the reply. Returns the longest wait.
  Duration PollFromAllMachines(Duration duration) {
    Duration longest_wait{};
    for (const Time end = now + duration; now < end; RunFor(kTick)) {
      for (std::size_t id = 0; id < machines.size(); ++id) {
        if (!machines[id]) continue;
        if (!std::exchange(machines[id]->replies, {}).empty()) request_times_.erase(id);
        const auto [entry, is_new] = request_times_.try_emplace(id, now);
        if (is_new) machines[id]->control.RequestStatus(1, {});
        longest_wait = std::max(longest_wait, now - entry->second);
      }
    }
    return longest_wait;
  }

  [[nodiscard]] std::vector<std::uint64_t> ListControlBytes() const {
    std::vector<std::uint64_t> byte_counts;
    for (const auto& machine : machines) {
      for (Port port = 0; port < kPortCount; ++port) {
        byte_counts.push_back(machine->transport.GetByteCounts(port).control_bytes);
      }
    }
    return byte_counts;
  }

  std::vector<Bytes>& GetReplies() { return machines[kFarthestMachine]->replies; }
  void RequestStatus(std::uint64_t request_id) {
    machines[kFarthestMachine]->control.RequestStatus(1, {request_id});
  }

  std::map<std::size_t, Time> request_times_;
};

TEST_F(StatusServiceTest, AnswersPollersOnAllMachinesWithinShareOfEachLink) {
  PollFromAllMachines(100ms);
  const std::vector<std::uint64_t> initial_bytes = ListControlBytes();
  EXPECT_LT(PollFromAllMachines(2s), StatusService::kRootTimeout / 4);
  const std::vector<std::uint64_t> final_bytes = ListControlBytes();
  for (std::size_t link = 0; link < final_bytes.size(); ++link) {
    // Headers and the update that straddles the end of the interval take the other tenth.
    EXPECT_LT(final_bytes[link] - initial_bytes[link],
              1.1 * StatusService::kUpdateLinkShare * kLinkBytesPerSecond * 2);
  }
}

TEST_F(StatusServiceTest, AnswersPollersWhileMachinesAndRootDie) {
  for (const MachineId victim : {21, 1, 0, 2}) {
    due_step_count = 100;
    EXPECT_LE(PollFromAllMachines(300ms), StatusService::kRootTimeout);
    StopMachine(victim);
  }
  EXPECT_LE(PollFromAllMachines(1s), StatusService::kRootTimeout);
}

TEST_F(StatusServiceTest, StatusIsNoOlderThanItsRequest) {
  due_step_count = 1000;
  for (int tick = 0; tick < 300; ++tick) {
    RequestStatus(machines[0]->state.registry.decided_step_count);
    RunFor(kTick);
  }
  RunFor(StatusService::kRootTimeout / 2);
  ASSERT_EQ(GetReplies().size(), 300);
  for (const Bytes& bytes : GetReplies()) {
    const auto [step_count, status] = DecodeReply(bytes);
    EXPECT_GE(status.decided_step_count, step_count);
    EXPECT_THAT(status.expert_counts, testing::ElementsAre(64, 0, 0, 0));
  }
}

TEST_F(StatusServiceTest, MachineAnswersFromItsReplicaIfRootIsLate) {
  for (Port port = 0; port < kPortCount; ++port) stalled_links.insert(MakeLinkId(0, port));
  RequestStatus(7);
  RunFor(StatusService::kRootTimeout - kTick);
  EXPECT_TRUE(GetReplies().empty());
  RunFor(2 * kTick);
  stalled_links.clear();
  RunFor(1s);
  ASSERT_EQ(GetReplies().size(), 1);
  const StatusReply reply = DecodeReply(GetReplies().front());
  EXPECT_EQ(reply.request_id, 7);
  EXPECT_EQ(reply.status.decided_step_count, 130);
}

TEST_F(StatusServiceTest, EachRequestWaitsForRootUntilItsOwnTimeout) {
  for (Port port = 0; port < kPortCount; ++port) stalled_links.insert(MakeLinkId(0, port));
  machines[kFarthestMachine]->control.RequestStatus(
      1, {.request_id = 1, .root_timeout_milliseconds = 3000});
  RequestStatus(2);
  RunFor(StatusService::kRootTimeout + kTick);
  ASSERT_EQ(GetReplies().size(), 1);
  EXPECT_EQ(DecodeReply(GetReplies()[0]).request_id, 2);
  stalled_links.clear();
  RunFor(1s);
  ASSERT_EQ(GetReplies().size(), 2);
  EXPECT_EQ(DecodeReply(GetReplies()[1]).request_id, 1);
}

TEST_F(StatusServiceTest, EvictedMachineGivesNoOldStatusWhileItsLinksReturn) {
  for (Port port = 0; port < kPortCount; ++port) CutLink(MakeLinkId(kFarthestMachine, port));
  RequestStatus(1);
  RunFor(2s);
  // The link states arrive, but the epoch that evicted the machine is delayed.
  const LinkId link = MakeLinkId(kFarthestMachine, 0);
  ConnectLink(link);
  stalled_links.insert(config.topology.GetReverseLink(link));
  RunFor(20ms);
  Bytes message = Encode(ControlMessageType::kLinkStates);
  for (const auto& machine : machines) {
    Writer(message).Write(false);
    Writer(message).Write(machine->state.link_states.GetState(machine->state.machine));
  }
  machines[kFarthestMachine]->control.HandleMessage(0, kNoMachine, message);
  RunFor(20ms);
  EXPECT_TRUE(GetReplies().empty());
  stalled_links.clear();
  ASSERT_TRUE(RunUntil([&] { return !GetReplies().empty(); }));
  EXPECT_EQ(DecodeReply(GetReplies().front()).status.epoch, ReadHead().epoch);
}

TEST_F(StatusServiceTest, ClosedConnectionGetsNoReply) {
  RequestStatus(1);
  machines[kFarthestMachine]->control.HandleConnectionClosed(1);
  RunFor(1s);
  EXPECT_TRUE(GetReplies().empty());
}

TEST_F(StatusServiceTest, SeparatesAdjacentSlowMachinesFromASlowLinkAndRoutesAroundBoth) {
  const LinkId slow_link = MakeLinkId(5, 2);
  LinkMonitor& monitor = machines[5]->monitor;
  monitor = [&] {
    LinkMonitor measuring_monitor(kLinkBytesPerSecond);
    for (Port port = 0; port < kPortCount; ++port)
      measuring_monitor.HandleLinkUp(port, monitor.GetSession(port), now);
    return measuring_monitor;
  }();
  monitor.RecordCounters(
      GetPort(slow_link),
      {.transmitted_bytes = 500'000,
       .busy_time = 1s,
       .nominal_time = ConvertToDuration(500'000 / config.link_bytes_per_second)});
  const auto query_status = [&](float forwarding_fraction) {
    for (const MachineId id : {5, 6})
      machines[id]->monitor.RecordForwardingFraction(forwarding_fraction);
    RunFor(3s);
    RequestStatus(1);
    EXPECT_TRUE(RunUntil([&] { return !GetReplies().empty(); }));
    ClusterStatus status = DecodeReply(std::exchange(GetReplies(), {}).at(0)).status;
    for (const LinkStatus& link : status.links)
      EXPECT_EQ(link.measured_fraction, link.link == slow_link ? 0.5F : 1) << "link=" << link.link;
    return status;
  };
  const NetworkView& view = machines[kFarthestMachine]->state.view;

  EXPECT_THAT(query_status(0.05F).slow_machines.ToVector(), testing::ElementsAre(5, 6));
  for (Port port = 0; port < kPortCount; ++port)
    EXPECT_EQ(view.link_capacities[MakeLinkId(5, port)], 0.05F);
  EXPECT_TRUE(query_status(1).slow_machines.IsEmpty());
  EXPECT_EQ(view.link_capacities[slow_link], 0.5F);
  EXPECT_EQ(view.link_capacities[MakeLinkId(5, 0)], 1);
}

TEST_F(StatusServiceTest, NamesAMachineThatIsRepeatedlyUnresponsiveForAMinute) {
  const auto pause_worker = [&](Duration duration) {
    machines[5]->facts.has_unresponsive_worker = true;
    RunFor(duration);
    machines[5]->facts.has_unresponsive_worker = false;
    RunFor(500ms);
  };
  const auto query_machines = [&] {
    RequestStatus(1);
    EXPECT_TRUE(RunUntil([&] { return !GetReplies().empty(); }));
    return DecodeReply(std::exchange(GetReplies(), {}).at(0))
        .status.unresponsive_machines.ToVector();
  };
  for (const Duration duration : {300ms, 20ms, 300ms, 20ms}) pause_worker(duration);
  EXPECT_THAT(query_machines(), testing::IsEmpty());
  pause_worker(300ms);
  EXPECT_THAT(query_machines(), testing::ElementsAre(5));
  RunFor(1min);
  EXPECT_THAT(query_machines(), testing::IsEmpty());
}

}  // namespace
}  // namespace hulmesh

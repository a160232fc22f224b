#include "dataplane/relay/relay.h"

#include <gmock/gmock.h>

#include <deque>

#include "dataplane/relay/route_codec.h"
#include "dataplane/transport/test_network.h"

namespace hulmesh {
namespace {

using testing::ElementsAre;

constexpr int kHiddenSize = 4;
constexpr std::uint16_t kOne = 0x3F80;
constexpr std::uint16_t kTwoToMinus8 = 0x3B80;
constexpr std::uint16_t kTwoToMinus100 = 0x0D80;

// A ring of 5 machines. A token of machine 0 has slot 0 on machine 1, and slots 1 and 2 on 2 and 3.
class RelayTest : public testing::Test, public RelayListener {
 public:
  RelayTest() {
    for (TestNetwork::Machine& machine : network.machines) {
      Relay& relay =
          relays.emplace_back(network.config, relays.size(), StepTag{}, *machine.transport, traffic,
                              buffers, *this, open_token_count);
      machine.streams[{}] = &relay.GetStream();
      machine.handle_step_record = [&relay](StepStream&, Port port, const ReceivedRecord& record) {
        relay.HandleRecords(port, {&record, 1});
      };
    }
    StartToken(nodes);
  }

  void StartToken(std::span<const RouteNode> route_nodes) {
    Bytes route;
    EncodeRoute(route_nodes, std::vector<ExpertId>{7, 8, 9}, std::vector<float>{1, 1, 1}, route);
    relays[0].StartToken(42, 0, 0, route, Bytes(std::size_t{2} * kHiddenSize));
    network.DeliverFrames();
  }

  Delivery RunExperts(const ExpertWork& work) override {
    EXPECT_EQ(work.slots[0].expert, 7 + work.slots[0].slot);
    handles[work.slots[0].slot] = work.handle;
    return {GetSlotMask(work.slots)};
  }
  void HandleTokenComplete(const Relay& /*relay*/, std::uint32_t source_handle,
                           std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override {
    EXPECT_EQ(source_handle, 42);
    for (const UnavailableSlots& entry : unavailable)
      unavailable_hosts.push_back(MachineId{entry.host});
    Bytes row(std::size_t{2} * kHiddenSize);
    RoundPartialSums(sums, kHiddenSize, row.data());
    results.push_back(LoadUnaligned<std::uint16_t>(row.data()));
  }
  void HandleTokenDelivered(const Relay& /*relay*/, std::uint32_t /*source_handle*/,
                            const Delivery& /*delivery*/) override {}

  void AddTerm(unsigned slot, std::uint16_t value) {
    relays[slot + 1].AddTerms(handles[slot], 1U << slot,
                              Encode(std::array{value, value, value, value}));
    network.DeliverFrames();
  }
  void FailSlot(unsigned slot) {
    relays[slot + 1].AddUnavailableSlots(handles[slot], 1U << slot, 1U << slot,
                                         UnavailableReason::kFailed);
    network.DeliverFrames();
  }

  const std::vector<RouteNode> nodes{{1, 0}, {1, 1}, {1, 2}, {0, 4}};
  TestNetwork network{{5, 1, 1}};
  StepTraffic traffic;
  const Time now{};
  MemoryAdmission memory{[] { return 0; }, 0};
  RelayBuffers buffers{memory, now, 1};
  std::size_t open_token_count = 0;
  std::deque<Relay> relays;
  std::array<std::uint32_t, 3> handles{};
  std::vector<MachineId> unavailable_hosts;
  std::vector<std::uint16_t> results;
};

TEST_F(RelayTest, RoundsOnceWhenAllSlotsHaveContributed) {
  AddTerm(1, kTwoToMinus8);
  AddTerm(2, kTwoToMinus100);
  EXPECT_TRUE(results.empty());
  AddTerm(0, kOne);
  // 1 + 2^-8 is a tie, which only the exact third term breaks upwards.
  EXPECT_THAT(results, ElementsAre(kOne + 1));
  EXPECT_EQ(open_token_count, 0);
}

// The handle has space for nine ports, so these routes also need entries at transit machines.
TEST_F(RelayTest, ReturnsSumAlongTransitMachinesOfAnyCount) {
  for (const std::size_t lap_count : {0, 1, 2, 7}) {
    if (lap_count > 0) {
      std::vector<RouteNode> long_nodes = nodes;
      long_nodes.insert(long_nodes.begin() + 1, 5 * lap_count, {1, 0});
      StartToken(long_nodes);
    }
    for (unsigned slot = 0; slot < 3; ++slot) AddTerm(slot, slot == 1 ? kOne : 0);
    EXPECT_THAT(std::exchange(results, {}), ElementsAre(kOne));
    EXPECT_EQ(open_token_count, 0);
  }
}

TEST_F(RelayTest, RejectsSecondContributionForSlot) {
  AddTerm(0, kOne);
  EXPECT_THROW(AddTerm(0, kOne), CorruptData);
}

TEST_F(RelayTest, CarriesEachUnavailableHostToTheSourceWhenAllSlotsAreAnswered) {
  FailSlot(2);
  FailSlot(0);
  EXPECT_TRUE(results.empty());
  AddTerm(1, kOne);
  EXPECT_EQ(results.size(), 1);
  EXPECT_THAT(unavailable_hosts, ElementsAre(1, 3));
}

TEST_F(RelayTest, CountsEachDispatchRecordForTheRouter) { EXPECT_EQ(traffic.dispatch.count, 3U); }

TEST_F(RelayTest, FindsHostOfEachSlot) {
  std::array<MachineId, 3> hosts{};
  FindSlotHosts(network.config.topology, 4, nodes, hosts.data());
  EXPECT_THAT(hosts, ElementsAre(0, 1, 2));
}

TEST(AnnouncedSlotsTest, RouteCarriesTheCountsOfHostsWithManySlotsAndNoReplica) {
  // Machine 0 has experts 0 and 1, machines 1 and 2 share expert 2, and machine 3 has expert 4.
  const Placement placement({{0, 1, 2, 3, 2, -1, 4, -1}}, /*machine_count=*/4, /*expert_count=*/5,
                            /*layer_count=*/1);
  std::vector<ExpertId> expert_ids = {4, kNoExpert};
  for (int token = 0; token < 10; ++token) expert_ids.insert(expert_ids.end(), {0, 1, 2, 3});
  const std::vector<std::uint16_t> counts = CountAnnouncedSlots(placement, 4, 0, expert_ids);
  EXPECT_THAT(counts, testing::ElementsAre(20, 20, 0, 0, 0));

  const std::array nodes = {RouteNode{.child_ports = 1, .slots = 1}, RouteNode{.slots = 2}};
  Bytes route;
  EncodeRoute(nodes, std::array<ExpertId, 2>{1, 3}, std::array{1.0F, 1.0F}, route, counts);
  RouteReader reader(route);
  std::vector<SlotAssignment> slots;
  while (!reader.IsAtEnd()) reader.ReadNode(slots);
  EXPECT_THAT(
      slots, testing::ElementsAre(testing::FieldsAre(0, 1, 1, 20), testing::FieldsAre(1, 3, 1, 0)));
}

}  // namespace
}  // namespace hulmesh

#include "exchange/relay.h"

#include <gmock/gmock.h>

#include <deque>

#include "exchange/route_codec.h"
#include "transport/test_network.h"

namespace hulmesh {
namespace {

using testing::Each;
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
      Relay& relay = relays.emplace_back(network.config, *machine.transport,
                                         machine.transport->OpenStream({}), *this);
      machine.handle_step_record = [&relay](StepStream&, Port port, ByteView record) {
        relay.HandleRecords(port, record);
      };
    }
    const std::vector<ExpertId> experts{7, 8, 9};
    const std::vector<float> weights{1, 1, 1};
    relays[0].StartToken(0, 42, 0, EncodeRoute(nodes, experts.data(), weights.data()),
                         Bytes(2 * kHiddenSize));
    network.DeliverFrames();
  }

  void RunExperts(const ExpertWork& work) override {
    EXPECT_EQ(work.slots[0].expert, 7 + work.slots[0].slot);
    handles[work.slots[0].slot] = work.handle;
  }
  void HandleTokenComplete(const CallId& /*key*/, std::uint32_t token_index, SlotMask refused,
                           std::span<const PartialSumView> sums) override {
    EXPECT_EQ(token_index, 42);
    refused_slots = refused;
    Bytes row(2 * kHiddenSize);
    RoundPartialSums(sums, kHiddenSize, row.data());
    results.push_back(LoadUnaligned<std::uint16_t>(row.data()));
  }
  void HandleTokenDelivered(const CallId& /*key*/) override {}

  void AddTerm(unsigned slot, std::uint16_t value) {
    relays[slot + 1].AddTerms(handles[slot], 1U << slot,
                              Encode(std::array{value, value, value, value}));
    network.DeliverFrames();
  }

  const std::vector<RouteNode> nodes{{1, 0}, {1, 1}, {1, 2}, {0, 4}};
  TestNetwork network{{5, 1, 1}};
  std::deque<Relay> relays;
  std::array<std::uint32_t, 3> handles{};
  SlotMask refused_slots = 0;
  std::vector<std::uint16_t> results;
};

TEST_F(RelayTest, RoundsOnceWhenAllSlotsHaveContributed) {
  AddTerm(1, kTwoToMinus8);
  AddTerm(2, kTwoToMinus100);
  EXPECT_TRUE(results.empty());
  AddTerm(0, kOne);
  // 1 + 2^-8 is a tie, which only the exact third term breaks upwards.
  EXPECT_THAT(results, ElementsAre(kOne + 1));
  EXPECT_THAT(relays, Each(testing::Property(&Relay::GetOpenTokenCount, 0)));
}

TEST_F(RelayTest, RejectsSecondContributionForSlot) {
  AddTerm(0, kOne);
  EXPECT_THROW(AddTerm(0, kOne), CorruptData);
}

TEST_F(RelayTest, CarriesRefusalToSource) {
  AddTerm(0, kOne);
  AddTerm(2, kOne);
  relays[2].AddTerms(handles[1], 2, {});
  network.DeliverFrames();
  EXPECT_EQ(results.size(), 1);
  EXPECT_EQ(refused_slots, 2);
}

TEST_F(RelayTest, FindsHostOfEachSlot) {
  std::array<MachineId, 3> hosts{};
  FindSlotHosts(network.config.topology, 4, nodes, hosts.data());
  EXPECT_THAT(hosts, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace hulmesh

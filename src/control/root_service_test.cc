#include "control/root_service.h"

#include <gmock/gmock.h>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kMachineCount = 8;
constexpr double kLinkBytesPerSecond = 1e6;
constexpr Time kStartTime = Time{} + 100s;

// Machine 0 is the root of a healthy cluster.
class RootServiceTest : public testing::Test, public RootHost {
 public:
  struct SentMessage {
    MachineId destination = 0;
    Bytes bytes;
  };

  RootServiceTest() {
    state.view = MakeHealthyView(config.topology);
    weights->SetPlacement(state.placement);
    weights->SetView(state.view);
  }

  void AdoptEpoch(const EpochAnnouncement& /*announcement*/) override {}
  void AdoptOutcome(const OutcomeAnnouncement& /*announcement*/) override {}
  void SendControl(MachineId destination, ByteView message) override {
    messages.push_back({destination, Bytes(message.begin(), message.end())});
  }
  void SendStoreRequest(const StoreRequest& /*request*/) override {}
  void Log(LogLevel /*level*/, std::string_view /*message*/) override {}

  void RequestStatus(MachineId sender) {
    service.HandleRequest(sender, {0, EncodeClientMessage(StatusRequest{})}, kStartTime);
  }
  [[nodiscard]] std::vector<MachineId> GetDestinations() const {
    std::vector<MachineId> destinations;
    for (const SentMessage& message : messages) destinations.push_back(message.destination);
    return destinations;
  }
  // Returns the sequence numbers of the steps that got guidance since the last call.
  std::vector<std::uint32_t> TakeGuidedSequences() {
    std::vector<std::uint32_t> sequences;
    for (const SentMessage& message : std::exchange(messages, {})) {
      sequences.push_back(Decode<GuidanceMessage>(ByteView(message.bytes).subspan(1)).key.sequence);
    }
    return sequences;
  }

  static Report MakeReport(std::uint32_t sequence, ReportKind kind) {
    return {.id = {{1, sequence}, kind},
            .world = MachineSet::MakeFull(kMachineCount),
            .ranks = MachineSet::MakeFull(kMachineCount),
            .timeout_nanoseconds = Duration(10s).count()};
  }
  // Reports a step in which each expert gets all `token_count` tokens.
  void ReportDemand(std::uint32_t sequence, std::uint32_t token_count, bool awaits_guidance,
                    std::uint16_t layer = 0) {
    Report report = MakeReport(sequence, ReportKind::kPlanning);
    report.layer = layer;
    report.awaits_guidance = awaits_guidance;
    report.counts = PackedCounts::Pack(std::vector(1 + config.expert_count, token_count));
    service.HandleReport(report, kStartTime);
  }
  void CommitStep(std::uint32_t sequence) {
    service.HandleReport(MakeReport(sequence, ReportKind::kFinished), kStartTime);
    const std::optional<Outcome> outcome = service.GetSteps().FindNextOutcome(kStartTime);
    ASSERT_TRUE(outcome && outcome->is_committed);
    service.HandleOutcome(state.history.Append(*outcome, {}), kStartTime);
  }

  ClusterConfig config{.topology = MakeTorus({2, 2, 2}),
                       .placement = {{0, 1, 2, 3, 4, 5, 6, 7}},
                       .expert_count = 8,
                       .layer_count = 2,
                       .link_bytes_per_second = kLinkBytesPerSecond};
  ClusterState state{config, 0, 1};
  std::unique_ptr<WeightController> weights = MakeWeightController(config);
  StatusRecorder status;
  RootService service{state, *this, *weights, status};
  std::vector<SentMessage> messages;
};

TEST_F(RootServiceTest, PacesStatusRepliesInOrderToHalfOfOneLink) {
  for (const MachineId sender : {3, 1, 2}) RequestStatus(sender);
  service.Poll(kStartTime);
  ASSERT_THAT(GetDestinations(), ElementsAre(3));
  const auto reply = Decode<RootReply>(ByteView(messages[0].bytes).subspan(1));
  const Time second_time = service.GetNextDeadline();
  EXPECT_NEAR(ConvertToSeconds(second_time - kStartTime),
              static_cast<double>(reply.client_message.size()) / (kLinkBytesPerSecond / 2), 1e-8);

  service.Poll(second_time - 1ns);
  EXPECT_THAT(GetDestinations(), ElementsAre(3));
  // A late poll earns no credit for a burst.
  service.Poll(second_time + 1s);
  service.Poll(second_time + 1s);
  EXPECT_THAT(GetDestinations(), ElementsAre(3, 1));
  service.Poll(service.GetNextDeadline());
  EXPECT_THAT(GetDestinations(), ElementsAre(3, 1, 2));
  EXPECT_EQ(service.GetNextDeadline(), kNever);
}

TEST_F(RootServiceTest, AnswersStatusRequestOfOwnClientAheadOfPacedOnes) {
  RequestStatus(1);
  RequestStatus(0);
  EXPECT_THAT(GetDestinations(), ElementsAre(0));
}

TEST_F(RootServiceTest, AnswersStatusRequestsAtOnceOnUnlimitedLinks) {
  config.link_bytes_per_second = 0;
  RequestStatus(1);
  RequestStatus(2);
  EXPECT_THAT(GetDestinations(), ElementsAre(1, 2));
}

class DegradedLinkStatusTest : public RootServiceTest {
 public:
  DegradedLinkStatusTest() {
    state.view.link_capacities[0] = 0.1F;
    ReportDemand(0, kMachineCount, false);
    CommitStep(0);
    messages.clear();
    RequestStatus(0);
  }
};

TEST_F(DegradedLinkStatusTest, AnswersAfterTelemetryOfDecidedStep) {
  service.Poll(kStartTime);
  EXPECT_THAT(GetDestinations(), IsEmpty());
  service.HandleReport(MakeReport(0, ReportKind::kTelemetry), kStartTime);
  service.Poll(kStartTime);
  EXPECT_THAT(GetDestinations(), ElementsAre(0));
}

TEST_F(DegradedLinkStatusTest, AnswersAtTimeoutWithoutTelemetry) {
  ASSERT_EQ(service.GetNextDeadline(), kStartTime + 1s);
  service.Poll(kStartTime + 1s - 1ns);
  EXPECT_THAT(GetDestinations(), IsEmpty());
  service.Poll(kStartTime + 1s);
  EXPECT_THAT(GetDestinations(), ElementsAre(0));
}

TEST_F(RootServiceTest, SendsGuidanceOfSmallStepOnlyForTelemetryOrWaitingRank) {
  ReportDemand(0, kMachineCount, false);  // The first step refreshes the status.
  ReportDemand(1, kMachineCount, false);
  ReportDemand(2, kMachineCount, true);
  EXPECT_THAT(TakeGuidedSequences(), ElementsAre(0, 2));
  for (const std::uint32_t sequence : {0, 1, 2}) CommitStep(sequence);
}

TEST_F(RootServiceTest, HoldsGuidanceUntilTelemetryOfSameLayerHasArrived) {
  constexpr std::uint32_t kTokenCount = 100'000;
  ReportDemand(0, kTokenCount, true);
  CommitStep(0);
  EXPECT_THAT(TakeGuidedSequences(), ElementsAre(0));
  ReportDemand(1, kTokenCount, true);
  EXPECT_THAT(TakeGuidedSequences(), IsEmpty());
  ReportDemand(2, kTokenCount, true, /*layer=*/1);
  EXPECT_THAT(TakeGuidedSequences(), ElementsAre(2));
  service.HandleReport(MakeReport(0, ReportKind::kTelemetry), kStartTime);
  EXPECT_THAT(TakeGuidedSequences(), ElementsAre(1));
}

}  // namespace
}  // namespace hulmesh

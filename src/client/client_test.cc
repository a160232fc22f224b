// Drives the client with scripted nodes, for orders of events that a real cluster rarely produces.

#include "hulmesh/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <future>

#include "client/message_stream.h"
#include "io/state_directory.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kHiddenSize = 8;
constexpr StepId kStep = 41;

void WaitUntilReadable(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  Require<IoError>(poll(&entry, 1, 30'000) == 1, "the client sent nothing for 30 s");
}

// The node's end of one connection.
class ScriptedConnection {
 public:
  explicit ScriptedConnection(const FileDescriptor& listener)
      : stream_((WaitUntilReadable(listener.Get()), AcceptConnection(listener))),
        group_(Receive<Hello>().group) {
    Send(Welcome{});
  }

  // The views in the message are valid until the next call.
  template <typename Message>
  Message Receive() {
    while (input_.empty()) {
      WaitUntilReadable(stream_.GetDescriptor());
      input_ = stream_.Receive(buffer_);
    }
    const ClientMessageView message = TakeClientMessage(input_).value();
    Require(message.type == Message::kType, "received type={}", static_cast<int>(message.type));
    return Decode<Message>(message.body);
  }
  template <typename Message>
  void Send(const Message& message) {
    stream_.Enqueue(EncodeClientMessage(message));
    stream_.Flush();
  }
  [[nodiscard]] std::uint64_t GetGroup() const { return group_; }

 private:
  internal::MessageStream stream_;
  Bytes buffer_;
  ByteView input_;
  std::uint64_t group_;
};

// A client of ranks 0 and 1, in which rank 1 has one token.
class ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = std::filesystem::temp_directory_path() / "hulmesh-client-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
    const StateDirectory state(directory_);
    SaveClusterConfig(state, {.topology = MakeTorus({2, 1, 1}),
                              .placement = {{0, 1}},
                              .expert_count = 2,
                              .top_k = 1,
                              .hidden_size = kHiddenSize,
                              .window = 2});
    for (MachineId machine = 0; machine < 2; ++machine) {
      std::filesystem::create_directories(state.GetMachineDirectory(machine));
      listeners_.push_back(ListenOnUnixSocket(state.GetClientSocketPath(machine)));
    }
    auto connecting = std::async(std::launch::async, [&] {
      client_.emplace(directory_, ClientOptions{.ranks = {0, 1}});
    });
    for (int machine = 0; machine < 2; ++machine) nodes_[machine].emplace(listeners_[machine]);
    connecting.get();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  PendingStep SubmitStep(const StepOptions& options = {}) {
    const TokenBatch batch{.rank = 1,
                           .token_count = 1,
                           .rows = std::as_bytes(std::span(input_)),
                           .expert_ids = expert_ids_,
                           .weights = weights_,
                           .output = caller_output_};
    return client_->Submit({&batch, 1}, options);
  }
  std::uint32_t ReceiveUpload() {
    const std::uint32_t sequence = nodes_[1]->Receive<Submit>().sequence;
    EXPECT_EQ(nodes_[1]->Receive<TokenRows>().rows.size(), 2U * kHiddenSize);
    return sequence;
  }
  [[nodiscard]] std::uint64_t GetCorrectDigest() const { return HashTokenResult(correct_result_); }
  void SendNotice(int machine, std::uint32_t sequence = 0) {
    nodes_[machine]->Send(OutcomeNotice{
        {.step = kStep + sequence,
         .key = {nodes_[0]->GetGroup(), sequence},
         .is_committed = true,
         .results = {{.rank = 0}, {.rank = 1, .token_count = 1, .digest = GetCorrectDigest()}}}});
  }
  void AnswerFetch(int machine, const TokenResult& result) {
    ScriptedConnection connection(listeners_[machine]);
    const auto request = connection.Receive<FetchRequest>();
    EXPECT_EQ(request.step, kStep);
    connection.Send(FetchRow{request.request_id, 1, result});
    connection.Send(FetchReply{request.request_id, FetchStatus::kOk, 1, HashTokenResult(result)});
  }
  void KillNode(int machine) {
    listeners_[machine].Close();
    nodes_[machine].reset();
  }

  const std::vector<std::uint16_t> input_ = std::vector<std::uint16_t>(kHiddenSize, 0x3F80);
  const std::vector<std::int32_t> expert_ids_ = {1};
  const std::vector<float> weights_ = {1};
  const Bytes correct_row_ = Bytes(2 * kHiddenSize, 0x11);
  const Bytes stale_row_ = Bytes(2 * kHiddenSize, 0x22);
  const TokenResult correct_result_{.row = correct_row_};
  const TokenResult stale_result_{.row = stale_row_};
  std::vector<std::uint16_t> caller_output_;
  std::filesystem::path directory_;
  std::vector<FileDescriptor> listeners_;
  std::array<std::optional<ScriptedConnection>, 2> nodes_;
  std::optional<Client> client_;
};

TEST_F(ClientTest, WritesIntoCallerMemoryReportsProgressAndSendsReceipt) {
  caller_output_.resize(kHiddenSize);
  std::vector<std::pair<std::size_t, std::size_t>> progress;
  PendingStep step = SubmitStep(
      {.on_progress = [&](auto received, auto total) { progress.emplace_back(received, total); }});
  nodes_[1]->Send(ResultRow{ReceiveUpload(), correct_result_});
  SendNotice(0);
  SendNotice(1);
  const StepResult result = step.Wait();
  EXPECT_EQ(result.step, kStep);
  EXPECT_EQ(result[1].output.data(), caller_output_.data());
  EXPECT_THAT(caller_output_, Each(0x1111));
  EXPECT_THAT(progress, ElementsAre(testing::Pair(1, 1)));
  EXPECT_EQ(nodes_[1]->Receive<ResultsReceived>().step, kStep);
  EXPECT_THROW(step.Wait(), InvalidArgument);
}

TEST_F(ClientTest, UsesMatchingRowsWhenNodeStallsAfterCommit) {
  PendingStep step = SubmitStep();
  nodes_[1]->Send(ResultRow{ReceiveUpload(), correct_result_});
  SendNotice(0);
  EXPECT_THAT(step.Wait()[1].output, Each(0x1111));
}

TEST_F(ClientTest, WaitsForRowsThatArriveAfterNoticeOfAnotherNode) {
  PendingStep step = SubmitStep();
  const std::uint32_t sequence = ReceiveUpload();
  SendNotice(0);
  EXPECT_FALSE(step.WaitFor(Timeout(0.02)));
  nodes_[1]->Send(ResultRow{sequence, correct_result_});
  SendNotice(1);
  EXPECT_THAT(step.Wait()[1].output, Each(0x1111));
}

TEST_F(ClientTest, FetchesThroughAnotherNodeWhenRowsOfDeadNodeMissTheDigest) {
  PendingStep step = SubmitStep();
  nodes_[1]->Send(ResultRow{ReceiveUpload(), stale_result_});
  KillNode(1);
  SendNotice(0);
  AnswerFetch(0, stale_result_);  // Consistent in itself, but not what the outcome describes.
  AnswerFetch(0, correct_result_);
  EXPECT_THAT(step.Wait()[1].output, Each(0x1111));
}

TEST_F(ClientTest, SubmitsAgainAfterReconnectionAndReplacesProvisionalRows) {
  PendingStep step = SubmitStep();
  nodes_[1]->Send(ResultRow{ReceiveUpload(), stale_result_});
  nodes_[1].reset();
  nodes_[1].emplace(listeners_[1]);
  nodes_[1]->Send(ResultRow{ReceiveUpload(), correct_result_});
  SendNotice(0);
  SendNotice(1);
  EXPECT_THAT(step.Wait()[1].output, Each(0x1111));
}

TEST_F(ClientTest, CompletesStepsInOrderAndHoldsStepBeyondWindow) {
  std::array steps = {SubmitStep(), SubmitStep(), SubmitStep()};
  for (std::uint32_t sequence : {0, 1}) {
    EXPECT_EQ(ReceiveUpload(), sequence);
    nodes_[1]->Send(ResultRow{sequence, correct_result_});
  }
  SendNotice(0, 1);
  SendNotice(1, 1);
  EXPECT_FALSE(steps[1].WaitFor(Timeout(0.2)));
  steps[2].Cancel();
  EXPECT_THAT([&] { steps[2].Wait(); }, ThrowsMessage<OutcomeUnknown>(HasSubstr("window=2")));
  SendNotice(0, 0);
  SendNotice(1, 0);
  EXPECT_EQ(steps[1].Wait().step, kStep + 1);
  EXPECT_EQ(steps[0].Wait().step, kStep);
}

TEST_F(ClientTest, EndsStepWhoseOutcomeHasExpired) {
  PendingStep step = SubmitStep();
  nodes_[1]->Send(OutcomeExpired{{nodes_[1]->GetGroup(), ReceiveUpload()}});
  EXPECT_THROW(step.Wait(), ResultExpired);
}

TEST_F(ClientTest, LeavesCallerMemoryAloneAfterCancellation) {
  caller_output_.resize(kHiddenSize);
  {
    PendingStep step = SubmitStep();
    const std::uint32_t sequence = ReceiveUpload();
    step.Cancel();
    nodes_[1]->Send(ResultRow{sequence, correct_result_});
    SendNotice(1);
    EXPECT_THROW(step.Wait(), OutcomeUnknown);
  }
  client_.reset();  // Waits for the notice, which follows the row.
  EXPECT_THAT(caller_output_, Each(0));
}

TEST_F(ClientTest, ClosesConnectionOnMalformedRowAndNamesItAtTimeout) {
  PendingStep step = SubmitStep({.timeout = Timeout(1)});
  nodes_[1]->Send(ResultRow{ReceiveUpload(), {.token_index = 9, .row = correct_row_}});
  EXPECT_THAT([&] { step.Wait(); }, ThrowsMessage<OutcomeUnknown>(HasSubstr("token_index=9")));
}

}  // namespace
}  // namespace hulmesh

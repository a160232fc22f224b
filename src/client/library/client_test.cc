// Drives the client with scripted nodes, for orders of events that a real cluster rarely produces.

#include "hulmesh/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <future>
#include <latch>
#include <set>
#include <thread>

#include "client/library/batch_wait_policy.h"
#include "io/buffered_socket.h"
#include "io/shared_stream.h"
#include "io/state_directory.h"
#include "io/temporary_directory.h"
#include "io/unix_socket.h"
#include "protocol/client_messages.h"
#include "protocol/link_records.h"

namespace hulmesh {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kHiddenSize = 8;
constexpr int kRankCount = 2;
constexpr StepId kStep = 41;
constexpr JobId kJob = 1;
constexpr Epoch kEpoch = 1;
constexpr std::uint16_t kOne = 0x3F80;
constexpr std::uint16_t kTwo = 0x4000;

void WaitUntilReadable(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  Require<IoError>(poll(&entry, 1, 30'000) == 1, "the client sent nothing for 30 s");
}

Bytes MakeRow(std::uint16_t value, int hidden_size = kHiddenSize) {
  const std::vector<std::uint16_t> elements(hidden_size, value);
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(elements.data());
  return {bytes, bytes + std::ptrdiff_t{2} * hidden_size};
}

// The node's end of one connection.
class ScriptedConnection {
 public:
  explicit ScriptedConnection(const FileDescriptor& listener)
      : socket_((WaitUntilReadable(listener.Get()), AcceptConnection(listener))),
        shared_((WaitUntilReadable(GetDescriptor()), SharedStream::Accept(GetDescriptor()))),
        client_(Receive<Hello>().client.id) {
    Send(Welcome{.cluster = 1});
  }

  // Skips the messages of other types. The views in the result are valid until the next call.
  template <typename Message>
  Message Receive() {
    while (true) {
      while (const auto message = TakeClientMessage(input_)) {
        if (message->type == Message::kType) return Decode<Message>(message->body);
      }
      buffer_ = Bytes(input_.begin(), input_.end());
      ReadInput();
      input_ = buffer_;
    }
  }
  template <typename Message>
  void Send(const Message& message) {
    const Bytes bytes = EncodeClientMessage(message);
    if (!shared_) return socket_.Send(bytes);
    for (ByteView remaining = bytes; !remaining.empty();) {
      remaining = remaining.subspan(shared_->Write(remaining));
      if (shared_->Flush(/*has_more=*/!remaining.empty()) || remaining.empty()) continue;
      WaitUntilReadable(GetDescriptor());
      ASSERT_TRUE(shared_->ReadWakeups());
    }
  }
  [[nodiscard]] ClientId GetClient() const { return client_; }

 private:
  [[nodiscard]] int GetDescriptor() const { return socket_.GetDescriptor().Get(); }
  void ReadInput() {
    const auto append = [&](ByteView bytes) {
      buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
      return bytes.size();
    };
    if (!shared_ || shared_->PrepareToWait()) WaitUntilReadable(GetDescriptor());
    const bool is_open = shared_ && shared_->ReadWakeups();
    const std::size_t byte_count =
        shared_ ? shared_->Receive(append).value() : socket_.Receive(append);
    Require<IoError>(is_open || byte_count > 0, "the client closed the connection");
  }

  BufferedSocket socket_;
  std::unique_ptr<SharedStream> shared_;
  Bytes buffer_;
  ByteView input_;
  ClientId client_;
};

// A client of ranks 0 and 1. In its steps, rank 1 has one token and one of padding.
class ClientTest : public testing::Test {
 protected:
  void Connect(ClientOptions options = {}) {
    const StateDirectory state(directory_.GetPath());
    SaveClusterConfig(state, {.topology = MakeTorus({kRankCount, 1, 1}),
                              .placement = {{0, 1, 2, 3}},
                              .expert_count = 4,
                              .top_k = 2,
                              .hidden_size = hidden_size_,
                              .expert_mode = ExpertMode::kClient});
    for (MachineId machine = 0; machine < kRankCount; ++machine) {
      std::filesystem::create_directories(state.GetMachineDirectory(machine));
      listeners_.push_back(ListenOnUnixSocket(state.GetClientSocketPath(machine)));
    }
    options.ranks = {0, 1};
    auto connecting =
        std::async(std::launch::async, [&] { client_.emplace(state.GetRoot(), options); });
    for (int rank = 0; rank < kRankCount; ++rank) nodes_[rank].emplace(listeners_[rank]);
    const auto attach = nodes_[1]->Receive<Attach>();
    model_hash_ = HashModelId(attach.client.GetModelKey());
    nodes_[1]->Send(AttachReply{attach.attach_number, AttachStatus::kActive, kJob});
    for (int rank = 0; rank < kRankCount; ++rank) {
      nodes_[rank]->Send(RankState{kJob, attach.attach_number, RankStatus::kActive});
      if (!attach.client.serves_experts) continue;
      const auto first = static_cast<ExpertId>(2 * rank);
      EXPECT_EQ(LoadOnRank(rank, {0, true, {{first, static_cast<ExpertId>(first + 1)}}}), "");
    }
    connecting.get();
  }
  void TearDown() override {
    for (int rank = 0; rank < kRankCount && !listeners_.empty(); ++rank) KillNode(rank);
    if (client_) client_->Abort();
  }

  std::string LoadOnRank(int rank, const LoadExperts& request) {
    nodes_[rank]->Send(request);
    return nodes_[rank]->Receive<ExpertsLoaded>().error;
  }
  void SendRequest(int rank, std::uint64_t request_id, std::vector<SlotAssignment> slots,
                   std::optional<CallIndex> dispatch_index = {}) {
    nodes_[rank]->Send(ExpertRequest{.request_id = request_id,
                                     .call = {kJob, dispatch_index.value_or(0)},
                                     .is_two_call = dispatch_index.has_value(),
                                     .slots = std::move(slots),
                                     .row = one_row_,
                                     .model_hash = model_hash_});
    if (!dispatch_index) nodes_[rank]->Send(ExpertBatchEnd{});
  }
  [[nodiscard]] std::array<TokenBatch, 1> MakeBatches(std::span<std::uint16_t> output = {}) const {
    return {{{1, 2, std::as_bytes(std::span(input_)), {}, expert_ids_, weights_, output}}};
  }
  // Sends the rows and the seals of a call that both nodes have received.
  void SendRows(CallIndex index, SlotMask refused_slots = 0) {
    const TokenResult result{0, refused_slots, refused_slots == 0 ? two_row_ : ByteView()};
    nodes_[1]->Send(ResultRow{index, result});
    nodes_[1]->Send(Sealed{index, kEpoch, HashTokenResult(result)});
    nodes_[0]->Send(Sealed{index, kEpoch, 0});
  }
  void SendOutcome(CallIndex index, std::optional<Failure> failure = {}) {
    nodes_[0]->Send(OutcomeNotice{{kStep + index,
                                   {kJob, index},
                                   kEpoch,
                                   0,
                                   std::move(failure),
                                   MachineRanges(MachineSet::MakeFull(kRankCount))}});
  }
  // Rank 0 receives one row, in the request `index`.
  DispatchHandle DispatchToken(CallIndex index) {
    DispatchHandle handle = client_->SubmitDispatch(MakeBatches());
    for (auto& node : nodes_) EXPECT_EQ(node->Receive<Submit>().index, index);
    SendRequest(0, index, {{1, 1, 0.5F}}, index);
    for (auto& node : nodes_) node->Send(DispatchComplete{index});
    EXPECT_THAT(handle.GetReceived().at(0).expert_ids, ElementsAre(-1, 1));
    return handle;
  }
  void KillNode(int rank) {
    listeners_[rank].Close();
    nodes_[rank].reset();
  }
  static void ExpectRows(const StepResult& result) {
    EXPECT_THAT(result[1].output.first(kHiddenSize), Each(kTwo));
    EXPECT_THAT(result[1].output.last(kHiddenSize), Each(0));
  }

  int hidden_size_ = kHiddenSize;
  std::vector<std::uint16_t> input_ =
      std::vector<std::uint16_t>(std::size_t{2} * kHiddenSize, kOne);
  const std::vector<std::int32_t> expert_ids_ = {3, 1, -1, -1};
  const std::vector<float> weights_ = {1, 1, 1, 1};
  const Bytes one_row_ = MakeRow(kOne);
  const Bytes two_row_ = MakeRow(kTwo);
  TemporaryDirectory directory_;
  std::vector<FileDescriptor> listeners_;
  std::array<std::optional<ScriptedConnection>, kRankCount> nodes_;
  std::optional<Client> client_;
  std::uint64_t model_hash_ = 0;
};

void CopyRows(const ExpertBatch& batch) {
  std::memcpy(batch.output.data(), batch.rows.data(), batch.rows.size());
}

TEST_F(ClientTest, NonDurableStepFailsIfItsRowsDifferFromTheNodesDigest) {
  Connect({.is_durable = false});
  for (const CallIndex index : {0, 1}) {
    PendingStep step = client_->Submit(MakeBatches());
    for (auto& node : nodes_) EXPECT_EQ(node->Receive<Submit>().index, index);
    nodes_[1]->Send(ResultRow{index, {.row = index == 0 ? two_row_ : one_row_}});
    nodes_[1]->Send(CallEnded{.call = {kJob, index}, .digest = HashTokenResult({.row = two_row_})});
    nodes_[0]->Send(CallEnded{.call = {kJob, index}});
    if (index == 0) {
      ExpectRows(step.Wait());
    } else {
      EXPECT_THROW(std::ignore = step.Wait(), StepFailed);
    }
  }
}

TEST_F(ClientTest, ReturnsOutputsInCallerMemoryBeforeTheAcknowledgement) {
  Connect();
  std::vector<std::uint16_t> output(input_.size(), 7);
  std::vector<std::pair<std::size_t, std::size_t>> progress;
  std::vector<StepEvent> events;
  PendingStep step = client_->Submit(
      MakeBatches(output),
      {.on_progress = [&](auto count, auto total) { progress.emplace_back(count, total); },
       .on_event = [&](StepEvent event) { events.push_back(event); }});
  EXPECT_EQ(nodes_[1]->Receive<TokenRows>().rows.size(), one_row_.size());
  SendRows(0);
  const StepResult early = step.GetOutputs();
  ExpectRows(early);
  EXPECT_EQ(early.step, kNoStep);
  EXPECT_EQ(early[1].output.data(), output.data());
  EXPECT_FALSE(step.WaitFor(Timeout(0)));
  output[0] = 9;  // The rows are the caller's now.
  SendOutcome(0);
  EXPECT_EQ(step.Wait().step, kStep);
  EXPECT_EQ(output[0], 9);
  EXPECT_THAT(progress, ElementsAre(testing::Pair(1, 1)));
  EXPECT_THAT(events, ElementsAre(StepEvent::kOutputs, StepEvent::kCompleted));
  EXPECT_EQ(nodes_[1]->Receive<ResultsReceived>().step, kStep);
  EXPECT_THROW(step.Wait(), InvalidArgument);
}

TEST_F(ClientTest, RejectsOutputThatOverlapsTheInput) {
  Connect();
  EXPECT_THAT([&] { client_->Exchange(MakeBatches(input_)); },
              ThrowsMessage<InvalidArgument>(HasSubstr("overlaps")));
}

TEST_F(ClientTest, RejectsDtypeThatIsNoEnumerator) {
  Connect();
  EXPECT_THAT([&] { client_->Exchange(MakeBatches(), {.dtype = Dtype{9}}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("dtype=9 is no enumerator")));
}

TEST_F(ClientTest, FetchesMissingRowsThroughAnotherNode) {
  Connect();
  PendingStep step = client_->Submit(MakeBatches());
  nodes_[1]->Receive<TokenRows>();
  KillNode(1);
  nodes_[0]->Send(Sealed{0, kEpoch, 0});
  SendOutcome(0);
  const TokenResult result{.row = two_row_};
  for (const Bytes& row : {one_row_, two_row_}) {  // The first one contradicts the digest.
    ScriptedConnection connection(listeners_[0]);
    EXPECT_EQ(connection.Receive<FetchRequest>().step, kStep);
    connection.Send(FetchRow{0, 2, {.row = row}});
    connection.Send(
        FetchReply{0, FetchStatus::kOk, 2, HashTokenResult(result), nodes_[0]->GetClient()});
  }
  ExpectRows(step.Wait());
}

TEST_F(ClientTest, ReportsFailureOfDroppedStepOnClose) {
  Connect();
  {
    PendingStep step = client_->Submit(MakeBatches());
    nodes_[1]->Receive<TokenRows>();
    SendRows(0);
    ExpectRows(step.GetOutputs());
  }
  SendOutcome(0, Failure{FailureCode::kNoCapacity, "the disk is full"});
  EXPECT_THAT([&] { client_->Close(); }, testing::Throws<StepFailed>(testing::Property(
                                             &StepFailed::GetKind, FailureKind::kNoCapacity)));
  nodes_[0]->Receive<Leave>();
  EXPECT_NO_THROW(client_->Close());
  EXPECT_THROW(client_->Exchange({}), InvalidArgument);
}

TEST_F(ClientTest, SynchronizeThrowsForRefusalsThatNoCallHasReported) {
  Connect();
  const PendingStep step = client_->Submit(MakeBatches());
  nodes_[1]->Receive<TokenRows>();
  SendRows(0, /*refused_slots=*/1);
  SendOutcome(0);
  EXPECT_THAT([&] { client_->Synchronize(); }, ThrowsMessage<TokensRefused>(HasSubstr("expert 3")));
  EXPECT_THAT(client_->Synchronize(), ElementsAre());
}

TEST_F(ClientTest, CancelsStepOnInterruptAndLeavesCallerMemoryAlone) {
  std::atomic<bool> is_interrupted = false;
  Connect({.check_interrupt = [&] {
    Require<std::range_error>(!is_interrupted.exchange(false), "stop");
  }});
  std::vector<std::uint16_t> output(input_.size(), 7);
  PendingStep step = client_->Submit(MakeBatches(output));
  is_interrupted = true;
  EXPECT_THROW(step.Wait(), std::range_error);
  EXPECT_THAT(nodes_[1]->Receive<Cancel>().reason, HasSubstr("interrupted"));
  SendRows(0);
  SendOutcome(0);
  client_->Synchronize();
  EXPECT_EQ(output[0], 7);
  EXPECT_THROW(step.Wait(), OutcomeUnknown);
}

TEST_F(ClientTest, CancelsStepOnInterruptInTheWaitOfADispatchHandle) {
  std::atomic<bool> is_interrupted = false;
  Connect({.check_interrupt = [&] {
    Require<std::range_error>(!is_interrupted.exchange(false), "stop");
  }});
  const DispatchHandle handle = client_->SubmitDispatch(MakeBatches());
  EXPECT_FALSE(handle.WaitFor(Timeout(0.01)));
  is_interrupted = true;
  EXPECT_THROW(std::ignore = handle.WaitFor(Timeout(30)), std::range_error);
  ASSERT_TRUE(handle.WaitFor(Timeout(0)));
  EXPECT_THAT(nodes_[1]->Receive<Cancel>().reason, HasSubstr("interrupted"));
  EXPECT_THROW(std::ignore = handle.ShareReceived(), OutcomeUnknown);
}

TEST_F(ClientTest, ClosesConnectionOnMalformedRowAndNamesItAtTimeout) {
  Connect();
  PendingStep step = client_->Submit(MakeBatches(), {.timeout = Timeout(1)});
  nodes_[1]->Receive<TokenRows>();
  nodes_[1]->Send(ResultRow{0, {.token_index = 9, .row = two_row_}});
  EXPECT_THAT([&] { step.Wait(); }, ThrowsMessage<OutcomeUnknown>(HasSubstr("token_index=9")));
}

TEST_F(ClientTest, CombinesHandlesInAnyOrder) {
  Connect();
  std::array handles = {DispatchToken(0), DispatchToken(1)};
  for (const CallIndex index : {1, 0}) {
    const std::array terms = {ExpertTerms{0, std::span(input_).first(kHiddenSize)}};
    PendingStep step = client_->SubmitCombine(handles[index], terms);
    const auto reply = nodes_[0]->Receive<ExpertReply>();
    EXPECT_EQ(reply.request_id, index);
    EXPECT_THAT(reply.terms, testing::ElementsAreArray(one_row_));
    SendRows(index);
    ExpectRows(step.GetOutputs());
  }
}

TEST_F(ClientTest, DiscardsEarlierHandleBeforeWaitingForAcknowledgement) {
  Connect();
  DispatchHandle handle = DispatchToken(0);
  auto node = std::async(std::launch::async, [&] {
    EXPECT_EQ(nodes_[0]->Receive<ExpertReply>().failed_slots, 2U);
    nodes_[1]->Receive<Submit>();
    for (const CallIndex index : {0, 1}) {
      SendRows(index);
      SendOutcome(index);
    }
    EXPECT_EQ(nodes_[1]->Receive<ResultsReceived>().step, kStep);
  });
  ExpectRows(client_->Exchange(MakeBatches()));
  node.get();
  EXPECT_FALSE(handle.IsOpen());
  EXPECT_THAT([&] { client_->Combine(handle, {}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("discarded")));
  EXPECT_NO_THROW(client_->Close());
}

TEST_F(ClientTest, DiscardsHandleBeforeFailedCallOnTheNextCall) {
  Connect();
  const DispatchHandle handle = DispatchToken(0);
  client_->Submit(MakeBatches()).Cancel();
  EXPECT_TRUE(handle.IsOpen());
  const DispatchHandle next_handle = client_->SubmitDispatch(MakeBatches());
  EXPECT_FALSE(handle.IsOpen());
}

TEST_F(ClientTest, ServesExpertsWhileOtherThreadsDispatchAndCombine) {
  Connect({.expert_function = CopyRows, .io_thread_count = 2});
  constexpr CallIndex kCallCount = 200;
  const auto run_node = [&](int rank) {
    for (CallIndex index = 0; index < kCallCount; ++index) {
      nodes_[rank]->Receive<Submit>();
      SendRequest(rank, 0, {{0, static_cast<ExpertId>(2 * rank), 2}});
      EXPECT_THAT(nodes_[rank]->Receive<ExpertReply>().terms, testing::ElementsAreArray(two_row_));
      SendRequest(rank, 1, {{0, 0, 1}}, index);
      nodes_[rank]->Send(DispatchComplete{index});
      EXPECT_THAT(nodes_[rank]->Receive<ExpertReply>().terms, testing::ElementsAreArray(one_row_));
      const TokenResult result{.row = two_row_};
      if (rank == 1) nodes_[1]->Send(ResultRow{index, result});
      nodes_[rank]->Send(Sealed{index, kEpoch, rank == 1 ? HashTokenResult(result) : 0});
      if (rank == 0) SendOutcome(index);
    }
  };
  std::array threads = {std::jthread(run_node, 0), std::jthread(run_node, 1)};
  for (CallIndex index = 0; index < kCallCount; ++index) {
    DispatchHandle handle = client_->SubmitDispatch(MakeBatches());
    std::async(std::launch::async, [&] {
      const auto row = std::span(input_).first(kHiddenSize);
      ExpectRows(client_->Combine(handle, std::array{ExpertTerms{0, row}, ExpertTerms{1, row}}));
    }).get();
  }
}

TEST_F(ClientTest, GroupsRowsByExpert) {
  std::vector<std::int32_t> experts;
  std::vector<std::int32_t> row_counts;
  Connect({.grouped_expert_function = [&](const GroupedExpertBatch& batch) {
    experts.assign(batch.experts.begin(), batch.experts.end());
    row_counts.assign(batch.row_counts.begin(), batch.row_counts.end());
    std::ranges::fill(batch.output.first(kHiddenSize), kOne);
    std::ranges::fill(batch.output.last(kHiddenSize), kTwo);
  }});
  SendRequest(0, 5, {{0, 1, 1}, {1, 0, 1}});
  EXPECT_THAT(
      nodes_[0]->Receive<ExpertReply>().terms,
      testing::ElementsAreArray(ConcatenateBytes(std::array<ByteView, 2>{two_row_, one_row_})));
  KillNode(0);
  KillNode(1);
  client_->Close();
  EXPECT_THAT(experts, ElementsAre(0, 1));
  EXPECT_THAT(row_counts, ElementsAre(1, 1));
}

TEST_F(ClientTest, RunsRequestsOfSeveralReadsAsOneBatchAtItsEndOrAtALoad) {
  std::atomic<int> call_count = 0;
  Connect({.grouped_expert_function = [&](const GroupedExpertBatch& batch) {
    ++call_count;
    EXPECT_THAT(batch.row_counts, ElementsAre(1, 2));
    std::memcpy(batch.output.data(), batch.rows.data(), batch.rows.size());
  }});
  for (const bool is_load : {false, true}) {
    nodes_[0]->Send(ExpertRequest{.request_id = 5,
                                  .slots = {{0, 1, 1}, {1, 0, 2}},
                                  .row = one_row_,
                                  .model_hash = model_hash_});
    // The refusal shows that the client has read the first request, whose memory is then reused.
    SendRequest(0, 9, {{0, 0, 1}}, /*dispatch_index=*/7);
    EXPECT_EQ(nodes_[0]->Receive<ExpertReply>().request_id, 9U);
    nodes_[0]->Send(ExpertRequest{
        .request_id = 6, .slots = {{0, 1, 1}}, .row = two_row_, .model_hash = model_hash_});
    is_load ? nodes_[0]->Send(LoadExperts{2, true, {{0, 1}}}) : nodes_[0]->Send(ExpertBatchEnd{});
    EXPECT_THAT(
        nodes_[0]->Receive<ExpertReply>().terms,
        testing::ElementsAreArray(ConcatenateBytes(std::array<ByteView, 2>{one_row_, two_row_})));
    EXPECT_THAT(nodes_[0]->Receive<ExpertReply>().terms, testing::ElementsAreArray(two_row_));
  }
  EXPECT_EQ(call_count, 2);
}

TEST_F(ClientTest, SendsOutputFromMemoryOfTheGroupedFunctionOnce) {
  Connect({.grouped_expert_function = [](const GroupedExpertBatch& batch) {
    std::vector<std::uint16_t> output(batch.output.size(), kOne);
    batch.send_output(output);
    std::ranges::fill(output, 0);
  }});
  for (const std::uint64_t request_id : {5, 6}) {
    SendRequest(0, request_id, {{0, 1, 2}});
    const auto reply = nodes_[0]->Receive<ExpertReply>();
    EXPECT_EQ(reply.request_id, request_id);
    EXPECT_THAT(reply.terms, testing::ElementsAreArray(two_row_));
  }
}

// The parameter says whether the function passes an output of its own, which it then overwrites.
class FullRingTest : public ClientTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(BatchOutputAndOwnOutput, FullRingTest, testing::Bool());

TEST_P(FullRingTest, KeepsTermsAndServesOtherRankWhileNodeDoesNotRead) {
  constexpr std::uint16_t kBatchRequestCount = 96;
  constexpr std::uint16_t kRequestCount = 8 * kBatchRequestCount;
  hidden_size_ = 8192;
  ASSERT_GT(std::size_t{4} * hidden_size_ * kRequestCount, SharedStream::kMaxRingBytes);
  std::atomic<std::size_t> computed_row_count = 0;
  const auto copy_rows = [&](const GroupedExpertBatch& batch) {
    std::vector<std::uint16_t> own_output(batch.output.size());
    std::memcpy(GetParam() ? own_output.data() : batch.output.data(), batch.rows.data(),
                batch.rows.size());
    if (GetParam()) batch.send_output(own_output);
    std::ranges::fill(own_output, 0);
    computed_row_count += batch.row_count;
  };
  Connect({.expert_concurrency = 1, .grouped_expert_function = copy_rows});
  const auto send_request = [&](int rank, std::uint16_t request_id) {
    const auto expert = static_cast<ExpertId>(2 * rank);
    nodes_[rank]->Send(ExpertRequest{.request_id = request_id,
                                     .slots = {{0, expert, 1}, {1, expert, 2}},
                                     .row = MakeRow(kOne + request_id, hidden_size_),
                                     .model_hash = model_hash_});
  };
  for (std::uint16_t request_id = 0; request_id < kRequestCount; ++request_id) {
    send_request(0, request_id);
    if ((request_id + 1) % kBatchRequestCount != 0) continue;
    nodes_[0]->Send(ExpertBatchEnd{});
    while (computed_row_count < std::size_t{2} * (request_id + 1)) std::this_thread::yield();
  }
  send_request(1, 0);
  nodes_[1]->Send(ExpertBatchEnd{});
  EXPECT_EQ(nodes_[1]->Receive<ExpertReply>().failed_slots, 0U);

  std::set<std::uint64_t> request_ids;
  for (int count = 0; count < kRequestCount; ++count) {
    const auto reply = nodes_[0]->Receive<ExpertReply>();
    request_ids.insert(reply.request_id);
    const Bytes expected_terms =
        ConcatenateBytes(std::array<ByteView, 2>{MakeRow(kOne + reply.request_id, hidden_size_),
                                                 MakeRow(kTwo + reply.request_id, hidden_size_)});
    ASSERT_TRUE(Bytes(reply.terms.begin(), reply.terms.end()) == expected_terms)
        << "request_id=" << reply.request_id;
  }
  EXPECT_EQ(request_ids.size(), kRequestCount);
}

TEST_F(ClientTest, KeepsRowsThatExceedTheRingWhileItsExpertBlocks) {
  constexpr std::uint16_t kRequestCount = 2500;
  hidden_size_ = 8192;
  std::latch may_return(1);
  const auto copy_rows = [&](const ExpertBatch& batch) {
    may_return.wait();
    CopyRows(batch);
  };
  Connect({.expert_function = copy_rows, .expert_concurrency = 1});
  for (std::uint16_t request_id = 0; request_id < kRequestCount; ++request_id) {
    nodes_[0]->Send(ExpertRequest{.request_id = request_id,
                                  .slots = {{0, static_cast<ExpertId>(request_id % 2), 1}},
                                  .row = MakeRow(kOne + request_id, hidden_size_),
                                  .model_hash = model_hash_});
    if (request_id % 100 == 99) nodes_[0]->Send(ExpertBatchEnd{});
  }
  may_return.count_down();
  for (int count = 0; count < kRequestCount; ++count) {
    const auto reply = nodes_[0]->Receive<ExpertReply>();
    ASSERT_TRUE(std::ranges::equal(reply.terms, MakeRow(kOne + reply.request_id, hidden_size_)))
        << "request_id=" << reply.request_id;
  }
}

TEST_F(ClientTest, SendsTermsThatExceedTheRingAsTheyWereInSubmitCombine) {
  constexpr std::uint16_t kRowCount = 1500;
  hidden_size_ = 8192;
  Connect();
  DispatchHandle handle = client_->SubmitDispatch({});
  for (auto& node : nodes_) node->Receive<Submit>();
  std::vector<std::uint16_t> terms;
  for (std::uint16_t index = 0; index < kRowCount; ++index) {
    nodes_[0]->Send(ExpertRequest{.request_id = index,
                                  .call = {kJob, 0},
                                  .is_two_call = true,
                                  .token_index = kRowCount - 1U - index,
                                  .slots = {{0, 0, 1}},
                                  .row = MakeRow(index, hidden_size_)});
    terms.insert(terms.end(), hidden_size_, index);
  }
  for (auto& node : nodes_) node->Send(DispatchComplete{0});
  const std::span rows = handle.GetReceived().at(0).rows;
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const Bytes expected = MakeRow(kRowCount - 1 - row, hidden_size_);
    ASSERT_EQ(std::memcmp(&rows[row * expected.size()], expected.data(), expected.size()), 0);
  }
  const PendingStep step = client_->SubmitCombine(handle, {{{0, terms}}});
  std::ranges::fill(terms, kOne);
  for (int count = 0; count < kRowCount; ++count) {
    const auto reply = nodes_[0]->Receive<ExpertReply>();
    const Bytes expected = MakeRow(kRowCount - 1 - reply.request_id, hidden_size_);
    ASSERT_TRUE(std::ranges::equal(reply.terms, expected)) << "request_id=" << reply.request_id;
  }
  client_->Abort();
}

TEST_F(ClientTest, RefusesOnlyTheSlotsOfTheExpertThatThrows) {
  Connect({.expert_function = [](const ExpertBatch& batch) {
    Require(batch.expert == 0, "no weights");
  }});
  SendRequest(0, 5, {{0, 0, 1}, {1, 1, 1}});
  EXPECT_EQ(nodes_[0]->Receive<ExpertReply>().failed_slots, 2U);
  EXPECT_THAT([&] { client_->Serve(); },
              ThrowsMessage<ExpertFailed>(HasSubstr("expert 1 of layer 0")));
}

TEST_F(ClientTest, ServesOtherRankWhileUsuallyFastExpertBlocks) {
  std::latch has_started(1);
  std::latch may_return(1);
  Connect({.expert_function =
               [&](const ExpertBatch& batch) {
                 CopyRows(batch);
                 if (batch.expert != 1) return;
                 has_started.count_down();
                 may_return.wait();
               },
           .expert_concurrency = 2,
           .io_thread_count = 1});
  for (int count = 0; count < 100; ++count) {
    SendRequest(0, count, {{0, 0, 1}});
    nodes_[0]->Receive<ExpertReply>();
  }
  SendRequest(0, 100, {{0, 1, 1}});
  has_started.wait();
  SendRequest(1, 0, {{0, 2, 1}});
  EXPECT_EQ(nodes_[1]->Receive<ExpertReply>().failed_slots, 0U);
  may_return.count_down();
  EXPECT_EQ(nodes_[0]->Receive<ExpertReply>().request_id, 100U);
}

TEST_F(ClientTest, SendsHeartbeatsDuringExpertCallAndWaitsForItOnDestruction) {
  std::latch has_started(1);
  std::atomic<bool> is_running = false;
  std::latch may_return(1);
  Connect({.expert_function = [&](const ExpertBatch&) {
    is_running = true;
    has_started.count_down();
    may_return.wait();
    is_running = false;
  }});
  SendRequest(0, 5, {{0, 0, 1}});
  has_started.wait();
  for (int count = 0; count < 2; ++count) nodes_[0]->Receive<Heartbeat>();
  auto destruction = std::async(std::launch::async, [&] {
    client_.reset();
    return is_running.load();
  });
  for (int rank = 0; rank < kRankCount; ++rank) {
    nodes_[rank]->Receive<Leave>();
    KillNode(rank);
  }
  EXPECT_EQ(destruction.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  may_return.count_down();
  EXPECT_FALSE(destruction.get());
}

TEST_F(ClientTest, ServesDuringLoadAndDropsOnlyAfterRunningExpertCalls) {
  std::latch may_load(1);
  std::latch has_started(1);
  std::latch may_return(1);
  std::promise<PlacementMap> dropped;
  Connect({.expert_function =
               [&](const ExpertBatch& batch) {
                 CopyRows(batch);
                 if (batch.expert != 1) return;
                 has_started.count_down();
                 may_return.wait();
               },
           .expert_slot_count = 3,
           .load_experts =
               [&](int rank, const PlacementMap& experts) {
                 if (rank == 0 && experts == PlacementMap{{3}}) may_load.wait();
               },
           .drop_experts = [&](int, const PlacementMap& experts) { dropped.set_value(experts); }});
  nodes_[0]->Send(LoadExperts{1, false, {{0, 1, 3}}});
  SendRequest(0, 5, {{0, 0, 1}});
  EXPECT_EQ(nodes_[0]->Receive<ExpertReply>().failed_slots, 0U);
  may_load.count_down();
  EXPECT_EQ(nodes_[0]->Receive<ExpertsLoaded>().error, "");
  EXPECT_THAT(LoadOnRank(0, {2, false, {{0, 1, 2, 3}}}), HasSubstr("expert_slot_count=3"));

  SendRequest(0, 6, {{0, 1, 1}});
  has_started.wait();
  nodes_[0]->Send(LoadExperts{3, false, {{0, 3}}});
  std::future<PlacementMap> drop = dropped.get_future();
  EXPECT_EQ(drop.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  may_return.count_down();
  EXPECT_EQ(drop.get(), PlacementMap{{1}});
  KillNode(0);
  KillNode(1);
  client_->Close();
}

TEST_F(ClientTest, CallsPlacementCallbackForEachPlacementButTheInitialOne) {
  std::vector<PlacementMap> calls;
  Connect(
      {.expert_function = CopyRows,
       .placement_callback = [&](int, const PlacementMap& experts) { calls.push_back(experts); }});
  EXPECT_EQ(LoadOnRank(0, {1, false, {{0, 1, 2}}, {{1, 2}}}), "");
  EXPECT_EQ(LoadOnRank(0, {2, false, {{1, 2}}}), "");
  EXPECT_EQ(LoadOnRank(0, {3, false, {{0, 3}}}), "");  // It has missed a change.
  KillNode(0);
  KillNode(1);
  client_->Close();
  EXPECT_THAT(calls, ElementsAre(PlacementMap{{1, 2}}, PlacementMap{{0, 3}}));
}

TEST_F(ClientTest, RefusesCallsInForkedChildAndKeepsParentConnected) {
  Connect();
  const pid_t child = fork();
  if (child == 0) {
    try {
      client_->Exchange({});
    } catch (const InvalidArgument&) {
      client_.reset();
      _exit(0);
    }
    _exit(1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  PendingStep step = client_->Submit(MakeBatches());
  EXPECT_EQ(nodes_[1]->Receive<Submit>().token_count, 2U);
  step.Cancel();
}

TEST_F(ClientTest, ReadsNoRowsOfFailedDispatchWhenItsHandleIsDestroyed) {
  Connect();
  // These fill the window, so that the dispatch keeps its rows.
  const auto unused_storage = std::make_shared<int>();
  for (int index = 0; index < client_->GetSettings().window; ++index) {
    std::ignore = client_->Submit({}, {.storage = unused_storage});
  }
  std::array batches = MakeBatches();
  const std::size_t size = batches[0].rows.size();
  void* const rows = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  batches[0].rows = {static_cast<const std::byte*>(rows), size};
  bool is_released = false;
  const auto protect_rows = [&](void* address) {
    is_released = mprotect(address, size, PROT_NONE) == 0;
  };
  {
    const DispatchHandle handle = client_->SubmitDispatch(batches, {.storage{rows, protect_rows}});
    client_->Abort();
    EXPECT_TRUE(is_released);
  }
  munmap(rows, size);
}

TEST_F(ClientTest, ThrowsRankLostOnCloseForStepWhoseEarlyOutputsWereUsed) {
  Connect();
  {
    PendingStep step = client_->Submit(MakeBatches());
    nodes_[1]->Receive<TokenRows>();
    SendRows(0);
    ExpectRows(step.GetOutputs());
  }
  nodes_[0]->Send(OutcomeNotice{{kStep, {kJob, 0}, kEpoch}});
  EXPECT_THAT([&] { client_->Close(); }, ThrowsMessage<RankLost>(HasSubstr("step 41")));
}

TEST_F(ClientTest, ReportsTheRemainingEventsOfADiscardedDispatch) {
  Connect();
  std::vector<StepEvent> events;
  DispatchHandle handle = client_->SubmitDispatch(
      MakeBatches(), {.on_event = [&](StepEvent event) { events.push_back(event); }});
  handle.Discard();
  EXPECT_THAT(events,
              ElementsAre(StepEvent::kDispatched, StepEvent::kOutputs, StepEvent::kCompleted));
  EXPECT_TRUE(handle.WaitFor(Timeout(0)));
}

TEST_F(ClientTest, KeepsTheHandleOfAFinishedThreadWhenANewThreadWaits) {
  Connect();
  std::optional<DispatchHandle> handle;
  std::thread([&] { handle = DispatchToken(0); }).join();
  std::thread([&] { EXPECT_THROW(client_->Synchronize(Timeout(0)), OutcomeUnknown); }).join();
  EXPECT_TRUE(handle.value().IsOpen());
}

TEST_F(ClientTest, FetchesRankThatEarlyOutputsHaveOmittedIntoItsOwnMemory) {
  Connect();
  DispatchHandle first = client_->SubmitDispatch({});
  std::vector<std::uint16_t> output(input_.size(), 7);
  PendingStep second = client_->Submit(MakeBatches(output));
  nodes_[1]->Receive<TokenRows>();
  KillNode(1);
  nodes_[0]->Send(Sealed{1, kEpoch, 0});
  EXPECT_THAT(second.GetOutputs().lost_ranks, ElementsAre(1));
  first.Discard();
  for (const CallIndex index : {0, 1}) SendOutcome(index);
  ScriptedConnection connection(listeners_[0]);
  EXPECT_EQ(connection.Receive<FetchRequest>().step, kStep + 1);
  const TokenResult result{.row = two_row_};
  connection.Send(FetchRow{0, 2, result});
  connection.Send(
      FetchReply{0, FetchStatus::kOk, 2, HashTokenResult(result), nodes_[0]->GetClient()});
  ExpectRows(second.Wait());
  EXPECT_EQ(output[0], 7);
}

TEST_F(ClientTest, WaitsLongerForAnOutcomeAfterEachSlowAnswer) {
  Connect();
  KillNode(1);
  auto outcome = std::async(std::launch::async, [&] {
    return client_->GetOutcome({kJob + 1, 0, 1, 1});
  });
  // Each answer comes only once the client has waited for over a second on that connection.
  pollfd listener{.fd = listeners_[0].Get(), .events = POLLIN};
  while (outcome.wait_for(Timeout(0)) != std::future_status::ready) {
    if (poll(&listener, 1, 10) == 0) continue;
    ScriptedConnection connection(listeners_[0]);
    const auto query = connection.Receive<OutcomeQuery>();
    if (poll(&listener, 1, 1500) == 0) connection.Send(OutcomeNotice{{kStep, query.call}});
  }
  EXPECT_EQ(outcome.get().step, kStep);
}

TEST_F(ClientTest, LimitsTheBatchesOfARankWhileAnotherRankServesAnotherJob) {
  hidden_size_ = kMaxHiddenSize;  // Each request is a set of its own.
  std::vector<std::size_t> row_counts;
  Connect({.expert_function =
               [&](const ExpertBatch& batch) {
                 row_counts.push_back(batch.row_count);
                 std::this_thread::sleep_for(2 * internal::BatchWaitPolicy::kMaxTurnTime);
               },
           .expert_concurrency = 1});
  const Bytes row = MakeRow(kOne, hidden_size_);
  for (const int rank : {0, 1}) {
    const int request_count = 1 + rank;
    for (int index = 0; index < request_count; ++index) {
      nodes_[rank]->Send(ExpertRequest{.request_id = static_cast<std::uint64_t>(index),
                                       .call = {kJob + rank, 0},
                                       .slots = {{0, static_cast<ExpertId>(2 * rank), 1}},
                                       .row = row,
                                       .model_hash = model_hash_});
    }
    nodes_[rank]->Send(ExpertBatchEnd{});
    for (int index = 0; index < request_count; ++index) nodes_[rank]->Receive<ExpertReply>();
  }
  client_->Abort();
  EXPECT_THAT(row_counts, ElementsAre(1, 1, 1));
}

TEST_F(ClientTest, RepeatsAFailedAllocationWhileTheCallerChangesTheSession) {
  Connect();
  bool has_event = false;
  const auto handle_event = [&](StepEvent /*event*/) {
    has_event = true;
    EXPECT_NO_THROW(std::get_new_handler()());
  };
  client_->Submit(MakeBatches(), {.on_event = handle_event}).Cancel();
  EXPECT_TRUE(has_event);
}

TEST_F(ClientTest, MergesTheQueuedRequestsOfInterleavedJobs) {
  constexpr int kRequestCount = 200;
  std::size_t max_row_count = 0;
  Connect({.expert_function =
               [&](const ExpertBatch& batch) {
                 max_row_count = std::max(max_row_count, batch.row_count);
                 // A turn then has one set. Later calls are fast, so the test ends soon.
                 if (max_row_count == 1)
                   std::this_thread::sleep_for(internal::BatchWaitPolicy::kMaxTurnTime);
               },
           .expert_concurrency = 1});
  const Bytes row = MakeRow(kOne, hidden_size_);
  for (int index = 0; index < kRequestCount; ++index) {
    nodes_[0]->Send(ExpertRequest{.request_id = static_cast<std::uint64_t>(index),
                                  .call = {kJob + index % 2, 0},
                                  .slots = {{0, 0, 1}},
                                  .row = row,
                                  .model_hash = model_hash_});
  }
  nodes_[0]->Send(ExpertBatchEnd{});
  std::set<std::uint64_t> request_ids;
  while (request_ids.size() < kRequestCount)
    ASSERT_TRUE(request_ids.insert(nodes_[0]->Receive<ExpertReply>().request_id).second);
  client_->Abort();
  EXPECT_GT(max_row_count, 1);
}

TEST_F(ClientTest, NeitherReadsNorSendsTheRowsOfPadding) {
  hidden_size_ = 2048;  // A row fills a page.
  Connect();
  constexpr std::size_t kTokenCount = 200;
  constexpr std::size_t kRowBytes = 4096;
  auto* const rows = static_cast<std::byte*>(
      mmap(nullptr, kTokenCount * kRowBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::vector<std::int32_t> expert_ids(2 * kTokenCount, -1);
  const std::vector<std::uint32_t> tokens = {3, 4, 100, 198};
  Bytes expected_rows;
  for (const std::size_t token : tokens) {
    ASSERT_EQ(mprotect(rows + token * kRowBytes, kRowBytes, PROT_READ | PROT_WRITE), 0);
    std::memset(rows + token * kRowBytes, static_cast<int>(token), kRowBytes);
    expected_rows.insert(expected_rows.end(), kRowBytes, token);
    expert_ids[2 * token + 1] = 0;
  }
  const std::vector<float> weights(2 * kTokenCount);
  std::vector<std::uint16_t> output(kTokenCount * hidden_size_, kOne);
  const TokenBatch batch{1,       kTokenCount, {rows, kTokenCount * kRowBytes}, {}, expert_ids,
                         weights, output};
  PendingStep step = client_->Submit({&batch, 1});
  EXPECT_TRUE(std::ranges::equal(nodes_[1]->Receive<TokenRows>().rows, expected_rows));
  std::vector<std::uint16_t> expected_output(output.size());
  for (const std::uint32_t token : tokens) {
    nodes_[1]->Send(ResultRow{0, {token, 0, MakeRow(kTwo, hidden_size_)}});
    std::fill_n(&expected_output[std::size_t{token} * hidden_size_], hidden_size_, kTwo);
  }
  std::ignore = step.GetOutputs();
  EXPECT_TRUE(output == expected_output);
  munmap(rows, kTokenCount * kRowBytes);
}

TEST_F(ClientTest, CountsTheTablesOfPaddingInItsWindow) {
  Connect();
  const std::vector<std::uint16_t> rows(std::size_t{kMaxBatchTokenCount} * kHiddenSize);
  const std::vector<std::int32_t> expert_ids(std::size_t{2} * kMaxBatchTokenCount, -1);
  const std::vector<float> weights(expert_ids.size());
  const TokenBatch batch{1,  kMaxBatchTokenCount, std::as_bytes(std::span(rows)),
                         {}, expert_ids,          weights};
  ASSERT_GT(client_->GetSettings().window, 12);
  for (int count = 0; count < 12; ++count)
    std::ignore = client_->Submit({&batch, 1}, {.storage = std::make_shared<bool>()});
  nodes_[0]->Receive<AwaitOutcomes>();  // A call waits for space.
  client_->Abort();
}

TEST_F(ClientTest, EndsItsExpertCallsBeforeAnInterruptedCloseThrows) {
  std::atomic<bool> is_interrupted = false;
  std::atomic<int> begin_count = 0;
  std::atomic<int> end_count = 0;
  std::latch may_return(1);
  Connect({.expert_function =
               [&](const ExpertBatch&) {
                 ++begin_count;
                 may_return.wait();
                 ++end_count;
               },
           .expert_concurrency = 1,
           .check_interrupt =
               [&] { Require<std::range_error>(!is_interrupted.exchange(false), "stop"); }});
  SendRequest(0, 1, {{0, 0, 1}, {1, 1, 1}});
  while (begin_count == 0) std::this_thread::yield();
  const PendingStep step = client_->Submit(MakeBatches());
  const std::jthread releaser([&] {
    nodes_[0]->Receive<Leave>();
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    may_return.count_down();
  });
  is_interrupted = true;
  EXPECT_THROW(client_->Close(), std::range_error);
  EXPECT_EQ(end_count, begin_count);
}

}  // namespace
}  // namespace hulmesh

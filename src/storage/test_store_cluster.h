#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "protocol/outcome_archive.h"
#include "storage/memory_disk.h"
#include "storage/result_store.h"

namespace hulmesh {

// Four result stores on a ring, with manual message delivery. Rank r is held by r and r + 1.
class TestStoreCluster {
 public:
  static constexpr int kMachineCount = 4;
  static constexpr std::size_t kHistoryLength = 128;

  struct Message {
    MachineId sender = 0;
    MachineId destination = 0;
    Bytes bytes;
  };

  explicit TestStoreCluster(bool fsync = false)
      : config_{.topology = MakeTorus({kMachineCount, 1, 1}),
                .hidden_size = 256,
                .retained_step_count = 2,
                .fsync = fsync} {
    for (int machine = 0; machine < kMachineCount; ++machine) {
      hosts_.emplace_back(*this, machine);
      Start(machine);
    }
    BeginEpoch();
    DeliverMessages();
  }

  ResultStore& GetStore(MachineId machine) { return *stores_.at(machine); }
  void Kill(MachineId machine) {
    stores_.erase(machine);
    std::erase_if(archive_requests_, [&](const auto& entry) { return entry.first == machine; });
  }
  void Start(MachineId machine) {
    stores_[machine] =
        OpenResultStore(config_, machine, ++incarnation_, disks[machine], hosts_[machine]);
    for (const Outcome& outcome : outcomes_) {
      if (hosts_[machine].FindOutcome(outcome.step) != nullptr) {
        GetStore(machine).HandleOutcome(outcome);
      }
    }
  }
  void BeginEpoch() {
    messages.clear();
    const MachineSet members = GetMembers();
    ++epoch_;
    for (const auto& [machine, store] : stores_)
      store->BeginEpoch(epoch_, members, outcomes_.size());
  }
  void PollStores(Duration elapsed_time = std::chrono::milliseconds(1)) {
    now_ += elapsed_time;
    for (const auto& [machine, store] : stores_) store->Poll(now_);
  }
  void DeliverMessages() {
    for (PollStores(); !messages.empty() || HasArchiveRequests(); PollStores()) {
      if (messages.empty()) {
        AnswerArchiveRequest();
        continue;
      }
      const Message message = std::move(messages.front());
      messages.pop_front();
      GetStore(message.destination).HandleMessage(message.sender, message.bytes);
    }
  }

  // Token 1 is refused.
  void AppendToken(MachineId rank, const CallId& key, std::uint32_t token) {
    const Bytes row(token == 1 ? 0 : config_.GetResultRowBytes(), token + key.sequence);
    GetStore(rank).AppendResult(key, {token, token == 1 ? 1U : 0U, row}, {});
  }
  // Returns the outcome that would commit the next step.
  Outcome PrepareStep(MachineId rank, std::uint32_t token_count) {
    const CallId key{1, static_cast<std::uint32_t>(outcomes_.size())};
    GetStore(rank).BeginResults(key, token_count);
    for (std::uint32_t token = 0; token < token_count; ++token) AppendToken(rank, key, token);
    DeliverMessages();
    const std::optional<RankResult> result = GetStore(rank).GetConfirmedResult(key);
    EXPECT_TRUE(result);
    return {.step = outcomes_.size(),
            .key = key,
            .is_committed = true,
            .results = {result.value_or(RankResult())}};
  }
  void RecordOutcome(const Outcome& outcome) {
    if (outcome.step >= kHistoryLength && outcome.step % kArchiveChunkLength == 0) {
      StoreRequest request;
      AppendArchiveWrites(
          outcome.step - kHistoryLength,
          [&](StepId step) -> const Outcome& { return outcomes_[step]; }, GetMembers(), request);
      for (const KeyValue& put : request.puts) archive[put.key] = put.value;
    }
    outcomes_.push_back(outcome);
    for (const auto& [machine, store] : stores_) store->HandleOutcome(outcome);
    DeliverMessages();
  }
  StepId CommitStep(MachineId rank, std::uint32_t token_count) {
    RecordOutcome(PrepareStep(rank, token_count));
    return outcomes_.back().step;
  }

  // Also expects that a successful fetch has the rows that the outcome describes.
  FetchStatus Fetch(MachineId machine, StepId step, MachineId rank) {
    GetStore(machine).HandleFetch(1, {.step = step, .rank = rank});
    return AwaitFetch(step);
  }
  [[nodiscard]] bool HasReply() const { return !client_bytes_.empty(); }
  FetchStatus AwaitFetch(StepId step) {
    std::map<std::uint32_t, std::uint64_t> hashes;
    const auto reply = Decode<FetchReply>(AwaitReply(hashes));
    if (reply.status != FetchStatus::kOk) return reply.status;
    std::uint64_t digest = 0;
    for (const auto& [token, hash] : hashes) digest += hash;
    EXPECT_EQ(digest, outcomes_[step].results[0].digest);
    EXPECT_EQ(reply.digest, digest);
    return reply.status;
  }
  // Returns the error of the reply.
  std::string Release(MachineId machine, StepId step) {
    GetStore(machine).HandleRelease(1, {.step = step});
    std::map<std::uint32_t, std::uint64_t> hashes;
    return Decode<RequestReply>(AwaitReply(hashes)).error;
  }

  std::array<MemoryDisk, kMachineCount> disks;
  std::deque<Message> messages;
  int sent_message_count = 0;
  std::map<std::string, Bytes> archive;
  bool is_archive_reachable = true;

 private:
  class Host final : public StorageHost {
   public:
    Host(TestStoreCluster& cluster, int machine) : cluster_(cluster), machine_(machine) {}

    void SendStorageMessage(MachineId destination, StoragePriority, std::span<const Port>,
                            ByteView message) override {
      ++cluster_.sent_message_count;
      cluster_.messages.push_back({machine_, destination, {message.begin(), message.end()}});
    }
    void SendToClient(ConnectionId, ByteView bytes) override {
      cluster_.client_bytes_.insert(cluster_.client_bytes_.end(), bytes.begin(), bytes.end());
    }
    void SendStoreRequest(const StoreRequest& request) override {
      cluster_.archive_requests_.emplace_back(machine_, request);
    }
    [[nodiscard]] bool MayHaveLeftHistory(const CallId& key) const override {
      return key.sequence + kHistoryLength < GetDecidedStepCount();
    }
    [[nodiscard]] const Outcome* FindOutcome(StepId step) const override {
      const std::uint64_t count = GetDecidedStepCount();
      return step < count && step + kHistoryLength >= count ? &cluster_.outcomes_[step] : nullptr;
    }
    [[nodiscard]] const Outcome* FindOutcome(const CallId& key) const override {
      return FindOutcome(StepId{key.sequence});
    }
    [[nodiscard]] std::uint64_t GetDecidedStepCount() const override {
      return cluster_.outcomes_.size();
    }
    [[nodiscard]] bool IsDecisionInDoubt() const override { return false; }

   private:
    TestStoreCluster& cluster_;
    MachineId machine_;
  };

  [[nodiscard]] MachineSet GetMembers() const {
    MachineSet members;
    for (const auto& [machine, store] : stores_) members.Insert(machine);
    return members;
  }
  [[nodiscard]] bool HasArchiveRequests() const {
    return is_archive_reachable && !archive_requests_.empty();
  }
  void AnswerArchiveRequest() {
    const auto [machine, request] = std::move(archive_requests_.front());
    archive_requests_.pop_front();
    StoreResponse response{request.request_id, StoreStatus::kApplied};
    for (const KeyRange& range : request.deletions) archive.erase(range.begin);
    for (const KeyRange& range : request.reads) {
      for (const auto& [key, value] : archive) {
        if (key == range.begin || (key > range.begin && key < range.end)) {
          response.values.push_back({key, value});
        }
      }
    }
    GetStore(machine).HandleArchiveResponse(response);
  }

  // Returns the body of the client's last message, and collects the hashes of the rows before it.
  Bytes AwaitReply(std::map<std::uint32_t, std::uint64_t>& row_hashes) {
    DeliverMessages();
    const Bytes bytes = std::exchange(client_bytes_, {});
    ByteView input = bytes;
    while (const std::optional<ClientMessageView> message = TakeClientMessage(input)) {
      if (input.empty()) return {message->body.begin(), message->body.end()};
      const TokenResult result = Decode<FetchRow>(message->body).result;
      row_hashes[result.token_index] = HashTokenResult(result);
    }
    return {};
  }

  const ClusterConfig config_;
  std::deque<Host> hosts_;
  std::map<MachineId, std::unique_ptr<ResultStore>> stores_;
  std::vector<Outcome> outcomes_;
  std::deque<std::pair<MachineId, StoreRequest>> archive_requests_;
  Bytes client_bytes_;
  std::uint64_t incarnation_ = 0;
  Epoch epoch_ = 0;
  Time now_{};
};

}  // namespace hulmesh

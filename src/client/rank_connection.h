#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client_step.h"
#include "client/message_stream.h"

namespace hulmesh::internal {

// Receives the events of the connections, on I/O threads and without their locks.
class ConnectionListener {
 public:
  virtual ~ConnectionListener() = default;
  // A connection was welcomed or closed, or one of its dispatches completed.
  virtual void HandleStateChange() = 0;
  virtual void HandleOutcomeNotice(std::size_t rank_index, ByteView body) = 0;
  virtual void HandleOutcomeExpired(const CallId& key) = 0;
  // `requests` holds ExpertRequest and PreparePlacement messages.
  virtual void HandleExpertRequests(std::size_t rank_index, RequestBuffer requests) = 0;
};

// What all connections of a client share.
struct GroupDescription {
  ClusterSettings settings;
  std::vector<int> ranks;
  MachineSet world;
  Hello hello;
  std::shared_ptr<MemoryPool> memory_pool = std::make_shared<MemoryPool>();

  // Returns whether other clients take part in the steps.
  [[nodiscard]] bool HasPeers() const {
    return !ranks.empty() && world.GetCount() > std::ssize(ranks);
  }
};

// The connection to the node of one rank. It uploads the attached steps in order, again after each
// reconnection, and stores their result rows. It never blocks. Thread-safe.
class RankConnection {
 public:
  enum class State : std::uint8_t { kClosed, kAwaitingWelcome, kReady };
  struct Status {
    State state = State::kClosed;
    Welcome welcome;          // The latest one.
    std::string fatal_error;  // The latest reason for which the node or the client closed it.
  };

  // The references and `epoll_descriptor` must outlive the connection.
  RankConnection(const GroupDescription& group, std::size_t rank_index,
                 std::filesystem::path socket_path, int epoll_descriptor,
                 ConnectionListener& listener);

  // Connects unless it is connected, and returns whether it is now. Throws IoError.
  bool Connect();
  // Handles epoll `events`, using `buffer` for input. Returns false if the connection has closed.
  bool HandleEvents(std::uint32_t events, Bytes& buffer);
  // Writes queued messages and at most the first rows of a step; epoll then reports the rest.
  void StartWriting();

  // The calls that queue output leave the writing to StartWriting.
  void Attach(std::shared_ptr<ClientStep> step);
  // Stops using the caller's memory for an attached `step`, and rejects it if it is not uploaded.
  void Abandon(ClientStep& step, const std::string& reason);
  void Detach(const ClientStep& step);
  void QueueReceipt(StepId step);
  // Writes `messages`, unless the connection has been replaced since `connection_generation`.
  void SendReplies(std::uint64_t connection_generation, ByteView messages);
  // The same without a copy: the terms must stay valid until CopyBorrowedBytes.
  void SendBorrowedReplies(std::uint64_t connection_generation,
                           std::span<const ExpertReply> replies);
  void CopyBorrowedBytes();

  [[nodiscard]] Status GetStatus();
  [[nodiscard]] bool IsReady() const { return state_ == State::kReady; }
  [[nodiscard]] bool HasUnsentMessages();
  [[nodiscard]] bool HasResults(const ClientStep& step, const RankResult& expected);
  [[nodiscard]] bool IsDispatchComplete(const ClientStep& step);
  // Returns the two-call requests that have arrived. Later ones are refused.
  [[nodiscard]] RequestBuffer CollectDispatch(ClientStep& step);

 private:
  struct ReceivedEvents;

  void HandleMessage(const ClientMessageView& message, ByteView encoded, ReceivedEvents& events);
  void HandleResultRow(const ResultRow& row, ReceivedEvents& events);
  void HandleTwoCallRequest(const ExpertRequest& request, ByteView encoded);
  void Close();
  void Write(std::size_t message_bytes, int max_message_count);
  void QueueUpload(ClientStep& step, std::size_t message_bytes);
  [[nodiscard]] ClientStep* FindUnsentStep() const;
  [[nodiscard]] const std::shared_ptr<ClientStep>* FindStep(std::uint32_t sequence) const;
  void SetEpollEvents(int operation, std::uint32_t events);

  const GroupDescription& group_;
  const std::size_t rank_index_;
  const std::filesystem::path socket_path_;
  const int epoll_descriptor_;
  ConnectionListener& listener_;

  std::mutex mutex_;
  std::optional<MessageStream> stream_;
  std::atomic<State> state_ = State::kClosed;
  std::uint64_t generation_ = 0;
  std::uint32_t epoll_events_ = 0;
  Welcome welcome_;
  std::string fatal_error_;
  std::vector<std::shared_ptr<ClientStep>> steps_;  // Ascending by sequence.
};

}  // namespace hulmesh::internal

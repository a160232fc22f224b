#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "tools/simulator/call_data.h"
#include "tools/simulator/node_connection.h"

namespace hulmesh {

struct FetchRecord {
  StepId step = 0;
  MachineId rank = 0;
  // At the time of the request: the steps whose outcomes were known, and the oldest epoch in use.
  std::uint64_t announced_step_count = 0;
  Epoch first_epoch = 0;
  Time start_time{};
  FetchReply reply;
  ReceivedRows rows;
};

// Sends requests through random nodes. A request that gets no answer is repeated through another
// node, so each handler is called exactly once if the cluster recovers.
class SimulatedRequester {
 public:
  explicit SimulatedRequester(SimulatedCluster& cluster) : cluster_(cluster) {}

  // `handle_reply` may be empty.
  void Fetch(StepId step, MachineId rank, std::function<void(const FetchRecord&)> handle_reply);
  // The argument is std::nullopt if the outcome has expired.
  void QueryOutcome(const OutcomeQuery& query,
                    std::function<void(const std::optional<Outcome>&)> handle_reply);
  // For the requests that are answered with a RequestReply.
  void SendCommand(Bytes request, std::function<void(const RequestReply&)> handle_reply);
  void QueryStatus();

  [[nodiscard]] std::size_t GetRequestCount() const { return requests_.size(); }
  // Returns the number of requests before the oldest one that has no answer.
  [[nodiscard]] std::size_t GetAnsweredCount() const { return answered_count_; }

  std::function<void(FetchRecord&)> on_fetch_start;
  std::function<void(const FetchRecord&)> on_fetch_end;

 private:
  // Returns true for the last message of the answer.
  using AnswerHandler = std::function<bool(const ClientMessageView&)>;
  struct Request {
    Bytes message;
    AnswerHandler handle_answer;  // Empty once the request is complete.
    NodeConnection* connection = nullptr;
    Duration timeout{};
  };

  void AddRequest(Bytes message, AnswerHandler handle_answer);
  void StartAttempt(Request& request);
  void HandleMessage(Request& request, const ClientMessageView& message);

  SimulatedCluster& cluster_;
  std::deque<Request> requests_;
  std::deque<NodeConnection> connections_;
  std::size_t answered_count_ = 0;
};

}  // namespace hulmesh

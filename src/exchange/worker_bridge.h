#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <tuple>

#include "exchange/exchange_host.h"
#include "exchange/relay.h"

namespace hulmesh {

// Passes tokens to the experts that clients host, and their terms back to the relays. A token whose
// worker is absent, disconnects or fails is refused.
class WorkerBridge {
 public:
  // Has the contract of Relay::AddTerms, for the relay of `tag`.
  using TermHandler =
      std::function<void(const StepTag& tag, std::uint32_t handle, SlotMask slots, ByteView terms)>;

  WorkerBridge(const ClusterConfig& config, ExchangeHost& host, TermHandler handle_terms);

  // Returns 0 if no connection serves experts.
  [[nodiscard]] ConnectionId GetWorker() const { return worker_; }
  void SetWorker(ConnectionId client);
  void HandleClientClosed(ConnectionId client);

  // Sends the token to the worker, which may take a few seconds to connect.
  void RequestFromWorker(const ExpertWork& work, Time now);
  // Two-call mode. A token that `client` has already received is not sent again, so that it
  // survives a new epoch. Any other token is refused if `client` is 0.
  void RequestFromRank(const ExpertWork& work, ConnectionId client);
  // Throws CorruptData if the reply has the wrong size.
  void HandleReply(ConnectionId client, const ExpertReply& reply);

  // All relay handles have become invalid.
  void EndEpoch();
  void CloseStep(const CallId& key);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return worker_deadline_; }

 private:
  using TokenId = std::tuple<CallId, MachineId, std::uint32_t, SlotMask>;

  struct Request {
    [[nodiscard]] TokenId GetTokenId() const { return {tag.GetKey(), source, token_index, slots}; }

    StepTag tag;
    MachineId source = 0;
    std::uint32_t token_index = 0;
    SlotMask slots = 0;
    std::optional<std::uint32_t> handle;  // The relay entry that waits for the terms.
    ConnectionId client = 0;              // 0 while `message` waits for a worker.
    Bytes message;
    bool is_retained = false;    // Kept until the step closes, for later epochs.
    std::optional<Bytes> terms;  // The reply to a retained request.
  };

  // Creates a request, and sends it unless `client` is 0.
  void AddRequest(const ExpertWork& work, ConnectionId client, bool is_retained);
  void CompleteRequest(std::optional<Request>& request, ByteView terms);
  void RefuseRequests(ConnectionId client);
  void DiscardFinishedPrefix();

  const ClusterConfig& config_;
  ExchangeHost& host_;
  TermHandler handle_terms_;
  ConnectionId worker_ = 0;
  bool is_worker_overdue_ = false;
  Time worker_deadline_ = kNever;
  // Request ids are consecutive. A finished request is empty until all earlier ones have finished.
  std::deque<std::optional<Request>> requests_;
  std::uint64_t first_request_id_ = 1;
  std::map<TokenId, std::uint64_t> earlier_epoch_request_ids_;  // Only retained requests.
  ExpertRequest next_message_;                                  // Reused, like its encoding.
  Bytes encoded_message_;
};

}  // namespace hulmesh

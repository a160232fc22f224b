#pragma once

#include <list>
#include <memory>

#include "dataplane/exchange/expert_host.h"
#include "dataplane/exchange/source.h"
#include "dataplane/exchange/two_call_host.h"

namespace hulmesh {

// Everything that one machine holds for one undecided call. Destroying it closes the call.
class Step final : private RelayListener {
 public:
  // The references must outlive the step.
  Step(ExchangeContext& context, ExpertHost& expert_host, const CallId& call);
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step() override;

  // These have the contracts of the Exchange methods.
  void OpenSource(ConnectionId connection, ClientId client, Submit submit);
  void DropSource();
  void HandleBarrier();
  void HandleConnectionClosed(ConnectionId connection);
  void HandleRegistryChanged();
  void HandleOutcome(const Outcome& outcome);
  void EndEpoch();
  [[nodiscard]] CallWait DescribeWait() const;
  [[nodiscard]] StepTelemetry GetTelemetry() const;

  // Returns nullptr if this rank has not submitted the call.
  [[nodiscard]] Source* FindSource() const { return source_.get(); }
  // Requires a source and a serving node.
  void PollSource();
  [[nodiscard]] Relay& OpenRelay(const StepTag& tag);

 private:
  Delivery RunExperts(const ExpertWork& work) override;
  void HandleTokenComplete(const Relay& relay, std::uint32_t source_handle,
                           std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void HandleTokenDelivered(const Relay& relay, std::uint32_t source_handle,
                            const Delivery& delivery) override;

  [[nodiscard]] TwoCallHost& OpenTwoCallHost();
  [[nodiscard]] bool HasOpenWorkerRequests() const;
  void CloseRelays();

  ExchangeContext& context_;
  ExpertHost& expert_host_;
  const CallId call_;
  std::list<Relay> relays_;  // Of this epoch; several if the ranks have different tags.
  std::array<LinkLoad, kPortCount> earlier_link_loads_{};  // Of earlier epochs.
  std::unique_ptr<Source> source_;
  std::unique_ptr<TwoCallHost> two_call_host_;
  std::vector<std::uint32_t> expert_counts_;  // By expert; empty until a token needs one here.
};

}  // namespace hulmesh

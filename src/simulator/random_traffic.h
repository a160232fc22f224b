#pragma once

#include <deque>
#include <memory>

#include "simulator/promise_checker.h"
#include "simulator/random_setup.h"
#include "simulator/simulated_client.h"
#include "simulator/simulated_worker.h"
#include "workload/token_values.h"

namespace hulmesh {

// The clients of one randomized run: their calls, faults and other requests. Everything that they
// send and get goes to the checker.
class RandomTraffic {
 public:
  // The references must outlive this object.
  RandomTraffic(SimulatedCluster& cluster, const RandomSetup& setup, PromiseChecker& checker);

  // Lets each client make `call_count` more calls. `is_final` turns off their faults and their
  // other requests.
  void AddCalls(std::uint32_t call_count, bool is_final);
  void StopClientFaults();
  // Fetches a sample of all results, and all those of small runs.
  void AuditResults(bool allows_loss);

  // With `exempt_rank`, the client that owns it need not have finished.
  [[nodiscard]] bool AreCallsFinished(std::optional<MachineId> exempt_rank = {}) const;
  [[nodiscard]] const SimulatedRequester& GetRequester() const { return requester_; }
  [[nodiscard]] bool AreClientsConnected();
  // Returns the machines whose experts' client was disconnected at some time during the step.
  [[nodiscard]] MachineSet FindUnreliableHosts(const CallId& key);

 private:
  class Driver final : public ClientDelegate {
   public:
    Driver(RandomTraffic& traffic, std::uint64_t group, const std::vector<MachineId>& ranks);

    void ScheduleCall();

    const std::uint64_t group;
    const MachineSet ranks;
    SimulatedClient client;

   private:
    const RankInput& GetInput(const CallId& key, MachineId rank) override;
    void HandleNotice(const Outcome& outcome) override;
    [[nodiscard]] bool IsDecided(const CallId& key) const override;
    void HandleCallEnd(CallResult result) override;

    RandomTraffic& traffic_;
    bool is_call_scheduled_ = false;
  };

  [[nodiscard]] const GroupSetup& GetGroup(std::uint64_t group) const {
    return setup_.groups[group - 1];
  }
  [[nodiscard]] RankInput DrawInput(const CallId& key, MachineId rank);
  [[nodiscard]] Duration DrawTimeout();
  void SendRandomRequest(Driver& driver);
  void FetchAndCheck(ResultId id, bool allows_loss);

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  const RandomSetup& setup_;
  PromiseChecker& checker_;
  TokenValueGenerator value_generator_;
  SimulatedRequester requester_;
  std::deque<SimulatedWorker> workers_;
  std::vector<std::unique_ptr<Driver>> drivers_;
  std::uint32_t call_limit_ = 0;
  double fault_probability_;
  bool is_final_ = false;
};

}  // namespace hulmesh

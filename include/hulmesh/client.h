#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "hulmesh/types.h"

namespace hulmesh {

namespace internal {
class ClientCore;
class ClientStep;
}  // namespace internal

struct ClientOptions {
  // The machines, on this host, whose tokens the client submits and whose experts it serves. A
  // client without ranks can make every call except a step.
  std::vector<int> ranks;
  // The ranks of all clients that take each step together; they must all pass the same `world` and
  // `group_name`, and make the same sequence of calls. If empty, the client is a group by itself.
  std::vector<int> world;
  std::string group_name;  // Distinguishes groups with the same `world`.
  // Serves the experts of `ranks`. Requires `--expert-mode client`.
  ExpertFunction expert_function;
  PlacementCallback placement_callback;  // Optional. Requires `expert_function`.
  // The limit on concurrent calls of the two functions above, which run on background threads. 0
  // means one per rank, at most one per core.
  int expert_concurrency = 0;
  int io_thread_count = 0;  // 0 selects a count that suits the ranks and the cores.
  Timeout timeout{60};      // For connecting, and the default of every call.
  // Optional. A blocked call invokes it a few times a second, on the caller's thread. If it throws,
  // the call cancels its step and propagates the exception.
  std::function<void()> check_interrupt;
};

struct StepOptions {
  int layer = 0;
  std::optional<Timeout> timeout;  // From the call, including any wait for the window.
  bool allow_refused = false;      // Returns a result with refusals instead of throwing it.
  // Called as result rows arrive, with the counts of all of the client's ranks. It runs on I/O
  // threads, one call at a time, and must not throw, block or call the client.
  std::function<void(std::size_t received_row_count, std::size_t total_row_count)> on_progress;
};

// A submitted step. It keeps the connections of its Client open. The destructor waits for the step
// to complete. Thread-safe. A moved-from object can only be assigned to or destroyed.
class PendingStep {
 public:
  PendingStep(PendingStep&& other) noexcept;
  PendingStep& operator=(PendingStep&& other) noexcept;
  ~PendingStep();

  [[nodiscard]] StepTicket GetTicket() const;
  // Returns whether Wait would return or throw at once, after waiting for at most `timeout`.
  [[nodiscard]] bool WaitFor(Timeout timeout) const;
  // Waits for the step, at most until its timeout. Returns and throws as Client::Exchange does.
  // Can be called once.
  StepResult Wait();
  // Completes the step with OutcomeUnknown unless it has completed. Afterwards the client no longer
  // uses the caller's memory.
  void Cancel();

 private:
  friend class Client;
  friend class DispatchHandle;
  PendingStep(std::shared_ptr<internal::ClientCore> core,
              std::shared_ptr<internal::ClientStep> step);

  std::shared_ptr<internal::ClientCore> core_;
  std::shared_ptr<internal::ClientStep> step_;
};

// A two-call step between Dispatch and Combine. It keeps the connections open. Destroying it
// without a Combine refuses the received tokens.
class DispatchHandle {
 public:
  DispatchHandle(DispatchHandle&& other) noexcept;
  DispatchHandle& operator=(DispatchHandle&& other) noexcept;
  ~DispatchHandle();

  // One entry per rank of the client, ascending. It has no rows for a dead rank.
  [[nodiscard]] const std::vector<ReceivedTokens>& GetReceived() const { return *received_; }
  // The same entries, which then outlive the handle.
  [[nodiscard]] std::shared_ptr<const std::vector<ReceivedTokens>> ShareReceived() const {
    return received_;
  }

 private:
  friend class Client;
  explicit DispatchHandle(PendingStep step);

  PendingStep step_;
  std::shared_ptr<const std::vector<ReceivedTokens>> received_;
};

// A connection to the nodes of some ranks. It reconnects by itself when a node restarts. All calls
// are thread-safe; steps complete in the order of their calls. A `timeout` of std::nullopt selects
// ClientOptions::timeout, and a call that no node answers in time throws Unavailable.
class Client {
 public:
  // Connects to the cluster of `state_directory`. Succeeds although some of the ranks are dead.
  // Throws InvalidArgument, or Unavailable if all of them are.
  explicit Client(const std::filesystem::path& state_directory, const ClientOptions& options = {});
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  [[nodiscard]] const ClusterSettings& GetSettings() const;
  [[nodiscard]] const std::vector<int>& GetRanks() const;  // Ascending.

  // Sends each token to its experts and returns, per token, with both roundings to nearest even,
  //   bf16(exact sum over the slots of bf16(weight * expert output)).
  // A rank of the client without a batch submits no tokens. Throws StepFailed, OutcomeUnknown,
  // TokensRefused, ResultLost, or ResultExpired if the group is far ahead of this client. An
  // invalid argument throws InvalidArgument and fails the step for the other clients of the group.
  StepResult Exchange(std::span<const TokenBatch> batches, const StepOptions& options = {});
  // Starts an Exchange and returns at once. A step beyond the cluster's window waits its turn.
  [[nodiscard]] PendingStep Submit(std::span<const TokenBatch> batches,
                                   const StepOptions& options = {});
  // Fails the group's next step with `reason`, for a caller that cannot produce its batches.
  void RejectStep(const std::string& reason, const StepOptions& options = {});

  // The first half of a step in which the caller runs the experts between two calls. Returns when
  // all tokens have arrived. Requires `--expert-mode client`, and that the group includes the hosts
  // of the chosen experts. `options` and the memory of `batches` apply until Combine returns.
  [[nodiscard]] DispatchHandle Dispatch(std::span<const TokenBatch> batches,
                                        const StepOptions& options = {});
  // The second half. Needs `terms` for each rank that received rows. Returns and throws as Exchange
  // does. Throws InvalidArgument for a used or foreign `handle`; invalid `terms` leave it usable.
  StepResult Combine(DispatchHandle& handle, std::span<const ExpertTerms> terms,
                     std::optional<Timeout> timeout = {});

  // Blocks until `duration` has passed (by default, forever) or StopServing is called, and returns
  // whether StopServing was called. Experts are served in the background with or without this
  // call. Throws ExpertFailed if the expert function has thrown since the last report, which is
  // either this exception or the message of a TokensRefused.
  bool Serve(std::optional<Timeout> duration = {});
  // Makes all current and later calls of Serve return.
  void StopServing();

  // Returns the final outcome of a step, and records a step that no machine has in flight as
  // failed. Throws OutcomeUnknown at the timeout, or ResultExpired.
  StepOutcome GetOutcome(const StepTicket& ticket, std::optional<Timeout> timeout = {});
  // Reads the stored results of any rank through any live node, and verifies their digest. Throws
  // StepFailed, RankLost, ResultExpired, ResultLost, or InvalidArgument for an undecided step.
  RankOutput Fetch(std::uint64_t step, int rank, std::optional<Timeout> timeout = {});
  // Frees the stored results of all ranks of `step`.
  void Release(std::uint64_t step, std::optional<Timeout> timeout = {});

  // Returns the placement in use.
  PlacementMap GetPlacement(std::optional<Timeout> timeout = {});
  // Installs `placement` between two steps and returns once it is in use. Throws InvalidArgument if
  // it does not fit the cluster, and Error if the cluster rejects it.
  void ApplyPlacement(const PlacementMap& placement, std::optional<Timeout> timeout = {});

 private:
  std::shared_ptr<internal::ClientCore> core_;
};

}  // namespace hulmesh

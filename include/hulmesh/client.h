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
#include "hulmesh/version.h"

namespace hulmesh {

namespace internal {
class ClientCore;
class ClientStep;
}  // namespace internal

// On links and in the workers' queues, a kHigh job gets 15 times the share of a kNormal one. Jobs
// of one class take turns, and a light job goes first anyway, so kHigh is only for a job that needs
// more than an equal share. Measurements: journal/job-isolation.md.
enum class Priority : std::uint8_t { kNormal, kHigh };

// Returns the id of this process's launch, or an empty string. It is HULMESH_LAUNCH_ID, or else
// torchrun's --rdzv-id. A torchrun on one host needs neither. Each of its restarts has a new id,
// unless it has an --rdzv-id and fewer processes than a job's `rank_count`, or only one.
[[nodiscard]] std::string FindLaunchId(int rank_count = 0);

struct ClientOptions {
  // The machines, on this host, whose tokens the client submits and whose experts it serves. A
  // client without ranks can make every call except a step.
  std::vector<int> ranks;
  // The ranks of all clients that take each step together; they must all pass the same `world` and
  // `group_name`, and make the same sequence of calls. If empty, the client is a group by itself.
  std::vector<int> world;
  std::string group_name;  // Distinguishes groups with the same `world`.
  // Required if `world` has ranks of other clients: the same in all processes of one launch, and
  // different in each launch. By default FindLaunchId(). Clients with different ids share no job.
  std::string launch_id;
  // Serves the experts of `ranks`. Requires `--expert-mode client`.
  ExpertFunction expert_function;
  // Optional, for a worker. It is called before a new placement is used, and on connecting unless
  // the cluster has its initial placement.
  PlacementCallback placement_callback;
  // The limit on concurrent calls of the expert function, which runs on background threads. 0 means
  // one per rank, at most one per core. `placement_callback` runs beside these calls.
  int expert_concurrency = 0;
  int io_thread_count = 0;  // 0 selects a count that suits the ranks and the cores.
  Timeout timeout{60};      // For connecting, and the default of every call.
  // Optional. A blocked call invokes it a few times a second, on the caller's thread. If it throws,
  // the call cancels its step and propagates the exception.
  std::function<void()> check_interrupt;

  // In place of `expert_function`: gets the rows of all experts of a rank at once.
  GroupedExpertFunction grouped_expert_function;
  // Names the weights. Workers with different ids never serve one step, and a worker can be
  // replaced by one with the same id without a failed step. A client without an id matches no
  // other, so several workers need one, as does a Dispatch with peers.
  std::string model_id;
  // For a caller that computes the hosts of the experts itself. While it is connected, the cluster
  // rejects every change of the placement.
  bool has_fixed_placement = false;
  // For a worker that loads experts on request, and can hold `expert_slot_count` of them per
  // rank and layer. It starts with none. `load_experts` runs on a thread of its own while serving
  // goes on; if it throws, it must leave none of its experts loaded. `drop_experts` is called when
  // no expert call uses its experts any more. The calls for one rank never overlap. A
  // `placement_callback` then only approves a new placement, after its load, also if that is empty.
  int expert_slot_count = 0;
  WeightCallback load_experts;
  WeightCallback drop_experts;
  // An interrupted constructor still waits for a running `load_experts`. A caller that cannot
  // clears this, and calls Client::WaitForFirstLoads.
  bool waits_for_first_loads = true;
  // If false, no result is stored and no step is committed: a step ends when its rows have arrived,
  // and has kNoStep. Once its first step has begun, the job goes on without etcd and the root. A
  // timeout or a cancellation throws StepFailed. It excludes peers, Dispatch and GetOutcome.
  // That saves a sync and a commit for each wait, but a crash loses the results. Clear it if the
  // caller repeats a failed step and fetches none. Measurements: journal/non-durable-jobs.md.
  bool is_durable = true;
  Priority priority = Priority::kNormal;
};

// What a pending step has reached. A step that ends early reports the remaining events at once.
enum class StepEvent : std::uint8_t {
  kDispatched,  // Only for a dispatch: DispatchHandle::GetReceived does not block.
  kOutputs,     // PendingStep::GetOutputs does not block.
  kCompleted,   // PendingStep::Wait does not block.
};

// For a wrapper that runs iterations, as Python's `run_iteration` does. An entry or a commit has no
// tokens, has the iteration's index as its label, and pairs only with the same step of the other
// ranks. It fails with FailureKind::kMismatch if the job has committed that index or a higher one.
enum class StepRole : std::uint8_t { kOrdinary, kIterationEntry, kIterationCommit };

// What has happened since a client's latest acknowledged StepRole::kIterationEntry.
struct IterationProgress {
  std::vector<int> lost_ranks;   // Of that step and all acknowledged later ones.
  bool has_failed_step = false;  // One has failed, and no later one has committed.
};

struct StepOptions {
  int layer = 0;
  std::optional<Timeout> timeout;  // From the call, including any wait for the window.
  bool allow_refused = false;      // Returns a result with refusals instead of throwing it.
  // Called as result rows arrive, with the counts of all of the client's ranks. It runs on I/O
  // threads, one call at a time, and must not throw, block or call the client.
  std::function<void(std::size_t received_row_count, std::size_t total_row_count)> on_progress;
  std::optional<Dtype> dtype;  // Of the rows. By default the cluster's `--dispatch-dtype`.
  // The step fails with FailureKind::kMismatch unless all ranks pass the same label; none counts as
  // 0. A dispatch with peers needs one that names its batch. The status does not report a step with
  // the label 2^63 as stuck, however long it waits.
  std::optional<std::uint64_t> label;
  // Optional. Owns the memory of the batches, so that ~PendingStep need not wait. Any of the
  // client's threads may release it.
  std::shared_ptr<void> storage;
  // Called once per event, in order, with the restrictions of `on_progress`. It may run before the
  // submitting call returns. An event loop can write to an eventfd here.
  std::function<void(StepEvent event)> on_event;
  StepRole role = StepRole::kOrdinary;
  // A kIterationCommit with fewer ranks fails with FailureKind::kRejected, for all of them.
  std::uint16_t min_rank_count = 0;
};

// A submitted step. Thread-safe. A moved-from object can only be assigned to or destroyed.
class PendingStep {
 public:
  PendingStep(PendingStep&& other) noexcept;
  PendingStep& operator=(PendingStep&& other) noexcept;
  // Waits until the client no longer uses the memory of the batches. The step goes on, and
  // Client::Synchronize or Client::Close reports its failure.
  ~PendingStep();

  // Waits until the call has an index, which takes time only while the client joins its group,
  // reconnects, has synchronized after a failure and awaits the other ranks' calls, or has peers
  // and 2,048 earlier open calls. After `timeout`, returns a ticket that only this client knows.
  [[nodiscard]] StepTicket GetTicket(std::optional<Timeout> timeout = {}) const;
  // Return whether Wait, or GetOutputs, would return or throw at once, after at most `timeout`.
  [[nodiscard]] bool WaitFor(Timeout timeout) const;
  [[nodiscard]] bool WaitForOutputs(Timeout timeout) const;
  // For a wrapper that turns their timeout into OutcomeUnknown. With peers, further calls then fail
  // until GetOutputs, Wait or Client::GetOutcome has returned for this step.
  void RecordWaitTimeout();
  // The same for a wrapper that is interrupted in its own code, even after Wait has returned.
  void RecordInterrupt();
  // Returns nullopt until the outcome has reached this client. Does not count as its report.
  [[nodiscard]] std::optional<bool> IsCommitted() const;
  // Returns the rows as soon as all have arrived, usually before the acknowledgement. They are
  // exact and final, and Wait returns the same memory; but they are not yet durable, and the step
  // may still fail. Throws as Wait does. Can be called repeatedly.
  StepResult GetOutputs();
  // Waits for the acknowledgement, at most until the step's timeout. Returns and throws as
  // Client::Exchange does. Can be called once.
  StepResult Wait();
  // Stops the step, which then fails unless all of the client's tokens are finished, and completes
  // it with OutcomeUnknown. Afterwards the client no longer uses the caller's memory.
  void Cancel();

 private:
  friend class Client;
  friend class DispatchHandle;
  PendingStep(std::shared_ptr<internal::ClientCore> core,
              std::shared_ptr<internal::ClientStep> step);

  std::shared_ptr<internal::ClientCore> core_;
  std::shared_ptr<internal::ClientStep> step_;
};

// A two-call step between its dispatch and its combine. It has no timeout while it is open. Steps
// are acknowledged in order, so a call that waits for an acknowledgement first discards the earlier
// open handles of its thread. Not thread-safe.
class DispatchHandle {
 public:
  DispatchHandle(DispatchHandle&& other) noexcept;
  DispatchHandle& operator=(DispatchHandle&& other) noexcept;
  ~DispatchHandle();  // Calls Discard.

  // Returns whether GetReceived would return or throw at once, after at most `timeout`. An
  // exception from `check_interrupt` cancels the step, as in Client::Dispatch.
  [[nodiscard]] bool WaitFor(Timeout timeout) const;
  // One entry per rank of the client, ascending. It has no rows for a lost rank. After
  // Client::SubmitDispatch it waits, and throws as Client::Dispatch does.
  [[nodiscard]] const std::vector<ReceivedTokens>& GetReceived() const { return *ShareReceived(); }
  // The same entries, which then outlive the handle.
  [[nodiscard]] std::shared_ptr<const std::vector<ReceivedTokens>> ShareReceived() const;
  // Returns false once the handle has been combined or discarded.
  [[nodiscard]] bool IsOpen() const;
  // Unless the handle was combined, refuses the received tokens and gives up this client's results.
  // It does not block, and fails no step.
  void Discard();

 private:
  friend class Client;
  DispatchHandle(std::shared_ptr<internal::ClientCore> core,
                 std::shared_ptr<internal::ClientStep> step);

  std::shared_ptr<internal::ClientCore> core_;
  std::shared_ptr<internal::ClientStep> step_;
};

// A connection to the nodes of some ranks. It reconnects by itself when a node restarts. All calls
// are thread-safe; steps complete in the order of their calls. A `timeout` of std::nullopt selects
// ClientOptions::timeout, and a call that no node answers in time throws Unavailable. In a forked
// child, every call on an inherited object throws InvalidArgument, and destructors do nothing.
class Client {
 public:
  // Connects to the cluster of `state_directory`. Succeeds although some of the ranks are dead.
  // Throws InvalidArgument, ClientRejected, or Unavailable if all of them are.
  explicit Client(const std::filesystem::path& state_directory, const ClientOptions& options = {});
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  // Calls Close and ignores its exception; during stack unwinding, calls Abort instead.
  ~Client();

  // Waits until a worker has its experts, at most for `timeout`. A slower load goes on.
  void WaitForFirstLoads(std::optional<Timeout> timeout = {});

  [[nodiscard]] const ClusterSettings& GetSettings() const;
  [[nodiscard]] const std::vector<int>& GetRanks() const;  // Ascending.

  // Sends each token to its experts and returns, per token, with both roundings to nearest even,
  //   bf16(exact sum over the slots of bf16(weight * expert output)).
  // A rank of the client without a batch submits no tokens. Throws StepFailed, OutcomeUnknown,
  // TokensRefused, ResultLost, ResultExpired, or RankLost if the group went on without this client.
  // An invalid argument throws InvalidArgument and fails the step for the group's other clients.
  StepResult Exchange(std::span<const TokenBatch> batches, const StepOptions& options = {});
  // Starts an Exchange and returns at once. A step beyond the cluster's window waits its turn.
  [[nodiscard]] PendingStep Submit(std::span<const TokenBatch> batches,
                                   const StepOptions& options = {});
  // Fails the group's next step with `reason`, for a caller that cannot produce its batches.
  void RejectStep(const std::string& reason, const StepOptions& options = {});
  // PendingStep::RecordInterrupt for this client's latest step.
  void RecordInterrupt();
  // Waits until all earlier steps are decided, and returns the ranks of the group that any step
  // since the previous Synchronize has lost. Throws OutcomeUnknown at the timeout. Otherwise throws
  // the first exception of these steps that no call has reported, and a StepFailed before any
  // other. One StepFailed reports all steps that failed together. If the latest step has failed,
  // the next call pairs with the other ranks' next call after their Synchronize, however many each
  // had submitted.
  std::vector<int> Synchronize(std::optional<Timeout> timeout = {});
  [[nodiscard]] IterationProgress GetIterationProgress() const;

  // The first half of a step in which the caller runs the experts between two calls. Returns when
  // all tokens have arrived. Requires `--expert-mode client`, and that the group includes the hosts
  // of the chosen experts. With peers, it requires ClientOptions::model_id and StepOptions::label.
  // The timeout of `options` ends here; the rest, and the memory of `batches`, apply until the step
  // has its outputs.
  [[nodiscard]] DispatchHandle Dispatch(std::span<const TokenBatch> batches,
                                        const StepOptions& options = {});
  // Starts a Dispatch and returns at once.
  [[nodiscard]] DispatchHandle SubmitDispatch(std::span<const TokenBatch> batches,
                                              const StepOptions& options = {});
  // The second half. Needs `terms` for each rank that received rows. `timeout` is by default that
  // of the dispatch. Returns and throws as Exchange does. Throws InvalidArgument for a `handle`
  // that is foreign or not open; invalid `terms` leave it open.
  StepResult Combine(DispatchHandle& handle, std::span<const ExpertTerms> terms,
                     std::optional<Timeout> timeout = {});
  // Starts a Combine, and no longer uses `terms` when it returns. With PendingStep::GetOutputs,
  // open handles can be combined in any order that all ranks share.
  [[nodiscard]] PendingStep SubmitCombine(DispatchHandle& handle,
                                          std::span<const ExpertTerms> terms,
                                          std::optional<Timeout> timeout = {});

  // Blocks until `duration` has passed (by default, forever) or StopServing or Close is called, and
  // returns whether one was called. Experts are served in the background with or without this
  // call. Throws ClientRejected, or ExpertFailed if one of the worker's functions has thrown since
  // the last report, which is either this exception or the message of a TokensRefused. A load that
  // fails during a change of the placement only abandons that change, whose requester gets the
  // error.
  bool Serve(std::optional<Timeout> duration = {});
  // Makes all current and later calls of Serve return.
  void StopServing();
  // Changes ClientOptions::model_id, and the weights with it, while the worker stays attached.
  // Discards the thread's open handles, waits for the earlier steps, and calls `update_weights`
  // while no function of the worker runs. It must update all loaded experts and what later loads
  // read; if it throws, the worker refuses its tokens until another call succeeds. The client's job
  // continues with the new id, without a failed step if all of its ranks change at the same point
  // of their calls. At the timeout, throws Unavailable if nothing has changed, and OutcomeUnknown
  // if the cluster is yet to record the change.
  void SetModelId(const std::string& model_id, const std::function<void()>& update_weights = {},
                  std::optional<Timeout> timeout = {});

  // Discards the open handles, waits for the other steps, each until its timeout, and disconnects.
  // Then throws a failure of a step, or RankLost, if no call has reported it. When it returns or
  // throws, none of the caller's functions runs any more. Later calls throw InvalidArgument, except
  // Close and Abort; pending steps keep their results. Must not be called from an expert function.
  // After an exception from `check_interrupt`, it still waits for the running functions, until a
  // second one.
  void Close();
  // Like Close, but cancels the pending steps, and reports nothing.
  void Abort();

  // Returns the final outcome of a step, and records a step that no machine has in flight as
  // failed. For an undecided call of this client, discards the thread's earlier open handles.
  // Throws OutcomeUnknown at the timeout, ResultExpired, or InvalidArgument for kNoTicket, and for
  // a ticket that is incomplete, of another cluster, or known only to another client.
  // Throws ResultUnreachable if `hulmesh recover` may have missed the outcome.
  StepOutcome GetOutcome(const StepTicket& ticket, std::optional<Timeout> timeout = {});
  // Reads the stored results of any rank through any live node, and verifies their digest. Throws
  // StepFailed, RankLost, ResultExpired, ResultLost, ResultUnreachable, or InvalidArgument for an
  // undecided step.
  RankOutput Fetch(std::uint64_t step, int rank, std::optional<Timeout> timeout = {});
  // Frees the stored results of all ranks of `step`. A machine that is cut off serves its copies
  // until it returns.
  void Release(std::uint64_t step, std::optional<Timeout> timeout = {});

  // Returns the placement in use. Needs the quorum of etcd.
  PlacementMap GetPlacement(std::optional<Timeout> timeout = {});
  // Has the workers load `placement` while steps go on, and returns once it is in use. Throws
  // InvalidArgument if it does not fit the cluster, OutcomeUnknown if the cluster has not answered
  // within the timeout, and Error if it is certain not to be installed.
  void ApplyPlacement(const PlacementMap& placement, std::optional<Timeout> timeout = {});

 private:
  std::shared_ptr<internal::ClientCore> core_;
  int uncaught_exception_count_;
};

}  // namespace hulmesh

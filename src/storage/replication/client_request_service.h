#pragma once

#include <map>
#include <variant>

#include "storage/replication/archive_client.h"
#include "storage/replication/copy_transfer.h"
#include "storage/replication/non_member_locator.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Serves the requests of this machine's clients to fetch, release and list results. A request
// starts over in each epoch, except that a fetch first continues its download.
class ClientRequestService {
 public:
  using ClientRequest = std::variant<FetchRequest, ReleaseRequest, ListResultsRequest>;
  struct Dependencies {
    const ClusterConfig& config;
    const Registry& registry;
    OutcomeFinder& outcome_finder;
    StorageEnvironment& environment;
    StorePeers& peers;
    CopyTransfer& transfer;
    ArchiveClient& archive;
    NonMemberLocator& locator;
  };

  explicit ClientRequestService(const Dependencies& dependencies);

  void EndEpoch();
  // Requires that the registry has reached the epoch.
  void BeginEpoch();
  void AddRequest(ConnectionId connection, const ClientRequest& request);
  void HandleConnectionClosed(ConnectionId connection);
  // Both require an epoch.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  // New for each start of a request, so that a late callback finds none.
  using TaskId = std::uint64_t;
  // A machine that a fetch bypasses if it stays silent, since no epoch may ever end that wait.
  enum class Awaited : std::uint8_t { kNothing, kTracker, kNonMember };
  struct Task {
    TaskId id = 0;
    ConnectionId connection = 0;
    ClientRequest request;
    std::size_t awaited_reply_count = 0;
    std::uint64_t round = 0;  // The replies to the requests of earlier rounds are ignored.
    // For a fetch.
    Awaited awaited = Awaited::kNothing;
    Time bypass_time = kNever;          // Of `awaited`; the next Poll sets it.
    MachineId non_member = kNoMachine;  // Of the latest direct download.
    ResultId result;
    MachineSet tried_holders;
    std::vector<MachineId> untried_holders;
    std::vector<MachineId> slow_holders;  // Of the attempts with `timeout_count`.
    std::uint8_t timeout_count = 0;
    std::uint64_t download_id = 0;
    MachineId member_holder = kNoMachine;  // Of the open download, unless that is direct.
    bool is_outdated = false;              // An epoch has begun during the download.
    bool is_received = false;
    bool may_be_received = false;
    bool is_tracked = false;
    bool is_released = false;
    bool has_asked_all_members = false;
    bool has_asked_tracker_last = false;  // After all members, and after the latest download.
    std::uint64_t search_id = 0;
    MachineSet tried_non_members;
    std::optional<MachineSet> non_members_without_copy;  // Set once a search has found no holder.
    std::optional<JobId> job;  // Set once the outcome has been looked up; 0 if there is none.
    std::optional<Outcome> imported_outcome;  // As in LocateRequest.
    // For a list.
    std::map<StepId, StoredStep> steps;

    void BeginRound(Awaited awaited_machine) {
      ++round;
      awaited = awaited_machine;
      bypass_time = kNever;
    }
  };
  using Continuation = std::function<void(Task&)>;

  // Returns a callback that passes the task and its own arguments to `function`, unless the task
  // has ended.
  template <typename Function>
  [[nodiscard]] auto BindTask(const Task& task, Function function);
  // Sends `request` to `machines`, and continues once `handle_reply` has had all replies.
  template <typename Request, typename Handler>
  void AskMachines(Task& task, std::span<const MachineId> machines, const Request& request,
                   Handler handle_reply, const Continuation& continuation);
  template <typename Reply>
  void FinishTask(Task& task, Reply reply);
  // Continues once the registry has `step`, or is known to have all outcomes so far.
  void AwaitOutcome(Task& task, StepId step, const Continuation& continuation);

  void StartTask(Task& task, const FetchRequest& request);
  void LocateCopies(Task& task, std::span<const MachineId> machines);
  // Both download from the first other machine that has a copy, unless the round ends before.
  void BypassTracker(Task& task);
  void BypassNonMember(Task& task);
  void ContinueFetch(Task& task);
  void SearchNonMembers(Task& task);
  void DownloadCopy(Task& task, MachineId holder, const std::optional<CopyKey>& direct_key = {});
  void EndDownload(Task& task, MachineId holder, DownloadStatus status, const Seal* seal);
  // A window can wait long behind other traffic. Its client would take that silence for a fault,
  // and its further attempts would lengthen the queue. So each reply of a holder is a heartbeat for
  // it.
  void PingHolders(Time now);
  void LookUpOutcome(Task& task);
  void FailFetch(Task& task, FetchStatus status);
  void ReportMissingResult(Task& task, const MachineSet& non_members_without_copy);
  void StartTask(Task& task, const ReleaseRequest& request);
  void StartTask(Task& task, const ListResultsRequest& request);

  const ClusterConfig& config_;
  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  StorageEnvironment& environment_;
  StorePeers& peers_;
  CopyTransfer& transfer_;
  ArchiveClient& archive_;
  NonMemberLocator& locator_;
  bool is_active_ = false;
  TaskId task_id_ = 0;
  std::map<TaskId, Task> tasks_;
  Time ping_time_ = kNever;  // Set while a task has a `member_holder`.
  Bytes row_buffer_;
};

}  // namespace hulmesh

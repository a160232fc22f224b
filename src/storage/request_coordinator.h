#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/archive_client.h"
#include "storage/copy_transfer.h"
#include "storage/store_context.h"

namespace hulmesh {

// Runs the fetch and release requests of local clients as rounds of queries to other members. An
// epoch change restarts each request from its first round.
class RequestCoordinator {
 public:
  RequestCoordinator(StoreContext& context, CopyTransfer& transfer, ArchiveClient& archive)
      : context_(context), transfer_(transfer), archive_(archive) {}

  void HandleFetch(ConnectionId client, const FetchRequest& request);
  void HandleRelease(ConnectionId client, const ReleaseRequest& request);
  void HandleQueryReply(MachineId sender, const QueryReply& reply);
  // Abandons the rounds of the previous epoch.
  void Reset();
  // Starts the requests that have waited for an epoch or for an outcome.
  void ResumeRequests();

 private:
  enum class Phase : std::uint8_t {
    kNotStarted,
    // The step is undecided here. Its acknowledgement may have reached another machine first.
    kAskIfDecided,
    kAwaitOutcome,
    kRelease,
    kAskHolders,
    kAskMembers,
    // A machine drops a surplus copy once the holders have theirs, so that the two rounds before
    // can both miss a copy that is being moved.
    kAskHoldersAgain,
    // No copy is retained and the step has left the history, so the archive must name the reason.
    kReadSummary,
  };

  struct Request {
    ConnectionId client = 0;
    std::uint64_t client_request_id = 0;
    ResultId id;
    bool is_release = false;
    Phase phase = Phase::kNotStarted;
    std::size_t awaited_reply_count = 0;
    std::vector<MachineId> servers;  // Machines with a copy that have not been tried.
    bool is_downloading = false;
    bool is_expired = false;
  };
  // By the id of the request's current round, so that replies to earlier rounds find nothing.
  using Requests = std::map<std::uint64_t, Request>;

  void AddRequest(const Request& request);
  void StartRequest(std::uint64_t round_id);
  // Returns std::nullopt if the rank has tokens in the step.
  [[nodiscard]] std::optional<FetchStatus> FindStatusWithoutCopy(ResultId id,
                                                                 const StepSummary& summary) const;
  void StartFetch(std::uint64_t round_id);
  // `status` applies if the rank has tokens in the step.
  void FinishWithoutCopy(std::uint64_t round_id, FetchStatus status);
  void StartRound(std::uint64_t round_id, Phase phase, QueryKind kind,
                  const std::vector<MachineId>& machines);
  void AdvanceFetch(std::uint64_t round_id);
  void StartDownload(std::uint64_t round_id);
  void FinishRequest(std::uint64_t round_id, FetchStatus status, const RankResult& result = {});

  StoreContext& context_;
  CopyTransfer& transfer_;
  ArchiveClient& archive_;
  std::uint64_t next_round_id_ = 0;
  Requests requests_;
};

// Answers a Query of another coordinator. Except for kIsDecided, the step must be decided here.
void HandleQuery(StoreContext& context, MachineId sender, const Query& query);

}  // namespace hulmesh

#include "client/library/cluster_requests.h"

#include <algorithm>
#include <limits>
#include <random>
#include <thread>

#include "client/library/status_query.h"
#include "client/protocol/call_queue.h"
#include "client/protocol/result_assembler.h"

namespace hulmesh::internal {
namespace {

constexpr auto kRetryInterval = std::chrono::milliseconds(20);
constexpr std::chrono::milliseconds kMaxStatusRootTimeout{10'000};
// Workers may take long to load their experts. The root recognizes a repeated request.
constexpr Timeout kPlacementIdleTimeout{5};
// A fetch crosses links that may be slow and busy with steps. The timeout doubles with each node.
constexpr Timeout kFirstFetchIdleTimeout{2};
// A node may lag behind the one that announced an outcome, or be between two epochs.
constexpr Timeout kFetchRetryPeriod{0.5};

[[noreturn]] void ThrowFetchError(const FetchReply& reply, StepId step, MachineId rank) {
  switch (reply.status) {
    case FetchStatus::kUndecided:
      throw InvalidArgument(fmt::format("step {} has no outcome yet", step));
    case FetchStatus::kStepFailed:
      throw StepFailed(fmt::format("step {} failed and has no results", step), step);
    case FetchStatus::kRankMissing:
      throw RankLost(fmt::format("step {} does not include rank {}", step, rank));
    case FetchStatus::kExpired:
      throw ResultExpired(
          fmt::format("the results of rank {} in step {} have expired", rank, step));
    case FetchStatus::kLost:
      throw ResultLost(fmt::format("no machine has the results of rank {} in step {}", rank, step));
    case FetchStatus::kUnreachable:
      throw ResultUnreachable(
          fmt::format("no live machine has the results of rank {} in step {}; the absent machines "
                      "{} may have them",
                      rank, step, reply.absent_machines.ToString()));
    case FetchStatus::kOutcomeMissed:
      throw MakeMissedOutcomeError(fmt::format("step {}", step));
    default:
      throw CorruptData(fmt::format("unexpected fetch status={}", static_cast<int>(reply.status)));
  }
}

template <typename Request, typename Reply>
bool ReceiveReply(NodeSession& session, const Request& request, Timeout idle_timeout,
                  Reply& reply) {
  return session.SendRequest(EncodeClientMessage(request), idle_timeout, [&](const auto& message) {
    if (message.type == Reply::kType) reply = Decode<Reply>(message.body);
    return message.type == Reply::kType;
  });
}

void SleepBeforeRetry(const RequestLimits& limits) {
  std::this_thread::sleep_for(std::min(GetRemainingTime(limits.deadline), kRetryInterval));
}

}  // namespace

std::uint64_t GenerateId() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

ClusterRequests::ClusterRequests(StateDirectory state_directory)
    : state_directory_(std::move(state_directory)),
      machines_(ListLocalMachines(state_directory_)) {}

NodeSession ClusterRequests::OpenSession(const RequestLimits& limits) {
  std::vector<MachineId> machines = machines_;
  const auto first = std::lower_bound(machines.begin(), machines.end(), first_machine_.load());
  std::rotate(machines.begin(), first, machines.end());
  NodeSession session(state_directory_, machines, cluster_, limits);
  cluster_ = session.GetWelcome().cluster;
  first_machine_ = session.GetMachine();
  return session;
}

void ClusterRequests::RepeatAttempts(const char* description, const RequestLimits& limits,
                                     const std::function<bool(NodeSession&)>& attempt) {
  while (true) {
    NodeSession session = OpenSession(limits);
    if (attempt(session)) return;
    first_machine_ = session.GetMachine() + 1;
    SleepBeforeRetry(limits);
    Require<Unavailable>(!limits.IsExpired(), "timeout while waiting for {} from machine {}",
                         description, session.GetMachine());
  }
}

template <typename Reply, typename Request>
Reply ClusterRequests::SendRequest(const Request& request, const char* description,
                                   Timeout idle_timeout, const RequestLimits& limits) {
  Reply reply;
  RepeatAttempts(description, limits, [&](NodeSession& session) {
    const Timeout timeout = std::exchange(idle_timeout, 2 * idle_timeout);
    return ReceiveReply(session, request, timeout, reply);
  });
  return reply;
}

ClusterStatus ClusterRequests::GetStatus(const RequestLimits& limits) {
  // The rest of the time suffices to ask another machine if the first one stalls.
  const auto root_timeout =
      std::min(GetRemainingTime(limits.deadline) / 4 * 3, kMaxStatusRootTimeout);
  const StatusRequest request{.root_timeout_milliseconds =
                                  static_cast<std::uint16_t>(root_timeout.count())};
  const Timeout idle_timeout = std::max<Timeout>(kNodeTimeout, root_timeout + kNodeTimeout / 4);
  return SendRequest<StatusReply>(request, "the status", idle_timeout, limits).status;
}

PlacementReply ClusterRequests::GetPlacement(const RequestLimits& limits, bool is_before_drain) {
  return SendRequest<PlacementReply>(PlacementRequest{.is_before_drain = is_before_drain},
                                     "the placement", kNodeTimeout, limits);
}

PlacementRows ClusterRequests::GetConfirmedPlacement(const RequestLimits& limits) {
  // A node calls a step undecided only after its root has confirmed that through the log.
  const FetchRequest barrier{.step = std::numeric_limits<StepId>::max()};
  FetchReply barrier_reply;
  PlacementReply placement;
  Timeout idle_timeout = kNodeTimeout;
  RepeatAttempts("the placement", limits, [&](NodeSession& session) {
    const Timeout timeout = std::exchange(idle_timeout, 2 * idle_timeout);
    return ReceiveReply(session, barrier, timeout, barrier_reply) &&
           ReceiveReply(session, PlacementRequest{}, timeout, placement);
  });
  return std::move(placement.rows);
}

void ClusterRequests::SetDrained(const MachineSet& machines, bool is_drained,
                                 const RequestLimits& limits) {
  SendRequest<RequestReply>(DrainRequest{GenerateId(), machines, is_drained},
                            "the drained machines", kNodeTimeout, limits);
}

void ClusterRequests::SetStoppable(const MachineSet& machines, bool is_stoppable,
                                   const RequestLimits& limits) {
  SendRequest<RequestReply>(StoppableRequest{GenerateId(), machines, is_stoppable},
                            "the drained machines", kNodeTimeout, limits);
}

void ClusterRequests::ChangeSettings(const SettingOverrides& changes, const RequestLimits& limits) {
  RequestReply reply;
  try {
    reply = SendRequest<RequestReply>(SettingsRequest{GenerateId(), changes}, "the new settings",
                                      kNodeTimeout, limits);
  } catch (const Unavailable& error) {
    throw Unavailable(fmt::format("the settings may still change: {}", error.what()));
  }
  Require(reply.error.empty(), "no setting has changed: {}", reply.error);
}

bool ClusterRequests::ApplyPlacement(const PlacementRows& rows, const RequestLimits& limits,
                                     const std::optional<PlacementBasis>& basis, bool is_for_drain,
                                     bool is_repair) {
  std::size_t slot_count = 0;
  for (const std::vector<ExpertId>& row : rows) slot_count += row.size();
  Require(slot_count <= kMaxPlacementSlotCount,
          "placement has {} slots in all rows; the limit for a running cluster is {}", slot_count,
          kMaxPlacementSlotCount);
  ApplyPlacementRequest request{.request_id = GenerateId(),
                                .rows = rows,
                                .basis = basis,
                                .is_for_drain = is_for_drain,
                                .is_repair = is_repair};
  RequestReply reply;
  bool is_sent = false;
  try {
    RepeatAttempts("the new placement", limits, [&](NodeSession& session) {
      const Duration timeout = GetRootTimeout(GetRemainingTime(limits.deadline));
      request.timeout_milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
      is_sent = true;
      return ReceiveReply(session, request, kPlacementIdleTimeout, reply);
    });
  } catch (const Error& error) {
    if (!is_sent) throw;
    throw OutcomeUnknown(fmt::format("the placement may still be installed: {}", error.what()),
                         kNoTicket);
  }
  if (reply.error == kOutdatedBasisError) return false;
  Require<Error>(reply.error.empty(), "the placement was not installed: {}", reply.error);
  return true;
}

void ClusterRequests::Release(StepId step, const RequestLimits& limits, std::uint64_t step_count) {
  const auto reply = SendRequest<RequestReply>(
      ReleaseRequest{.step = step, .step_count = step_count}, "the release", kNodeTimeout, limits);
  Require<Error>(reply.error.empty(), "step {} was not released: {}", step, reply.error);
}

std::vector<StoredStep> ClusterRequests::ListResults(StepId first_step,
                                                     const RequestLimits& limits) {
  return SendRequest<ListResultsReply>(ListResultsRequest{.first_step = first_step},
                                       "the list of results", kNodeTimeout, limits)
      .steps;
}

DemandStatistics ClusterRequests::GetDemand(int layer, const RequestLimits& limits) {
  return SendRequest<DemandReply>(DemandRequest{.layer = static_cast<std::uint16_t>(layer)},
                                  "the statistics", kNodeTimeout, limits)
      .statistics;
}

std::optional<Outcome> ClusterRequests::QueryOutcome(const CallId& call, const StepTicket& ticket,
                                                     const RequestLimits& limits) {
  const Bytes query =
      EncodeClientMessage(OutcomeQuery{call, /*forces_outcome=*/true, ticket.client});
  std::optional<Outcome> outcome;
  Timeout idle_timeout = kNodeTimeout;  // An old outcome takes several reads from etcd.
  const auto handle_message = [&](const ClientMessageView& message) {
    if (message.type == ClientMessageType::kOutcomeExpired) {
      if (Decode<OutcomeExpired>(message.body).is_unreachable) throw MakeMissedOutcomeError(call);
      throw MakeExpiredError(call);
    }
    if (message.type == ClientMessageType::kCallAbandoned) return true;
    if (message.type != ClientMessageType::kOutcomeNotice) return false;
    const auto notice = Decode<OutcomeNotice>(message.body);
    if (notice.outcome.call == call) outcome = notice.outcome;
    return outcome.has_value();
  };
  while (true) {
    try {
      RepeatAttempts("the outcome", limits, [&](NodeSession& session) {
        const ClusterId cluster = session.GetWelcome().cluster;
        Require(ticket.cluster == cluster,
                "the ticket is of cluster {:016x}, but this is cluster {:016x}, which cannot know "
                "its outcome",
                ticket.cluster, cluster);
        const TimePoint idle_deadline = MakeDeadline(idle_timeout);
        if (session.SendRequest(query, idle_timeout, handle_message)) return true;
        if (Clock::now() >= idle_deadline) idle_timeout *= 2;
        return false;
      });
      return outcome;
    } catch (const ClientRejected&) {
      throw;
    } catch (const Unavailable&) {
      if (limits.IsExpired()) throw;
      SleepBeforeRetry(limits);
    }
  }
}

FetchedResults ClusterRequests::Fetch(StepId step, MachineId rank, bool is_committed,
                                      int hidden_size, MemoryPool& pool,
                                      const RequestLimits& limits) {
  const Bytes request = EncodeClientMessage(FetchRequest{.step = step, .rank = rank});
  const TimePoint retry_deadline = std::min(MakeDeadline(kFetchRetryPeriod), limits.deadline);
  Timeout idle_timeout = kFirstFetchIdleTimeout;
  FetchedResults results;
  first_machine_ = rank;  // Its own machine answers without using a link.
  RepeatAttempts("the stored results", limits, [&](NodeSession& session) {
    std::optional<ResultAssembler> rows;
    const auto get_rows = [&](std::size_t token_count) -> ResultAssembler& {
      if (rows) return *rows;
      Require<CorruptData>(token_count <= kMaxBatchTokenCount, "fetched token_count={} exceeds {}",
                           token_count, kMaxBatchTokenCount);
      const std::size_t element_count = token_count * hidden_size;
      const auto storage = pool.Allocate(2 * element_count);
      const std::span elements(static_cast<std::uint16_t*>(storage.get()), element_count);
      return rows.emplace(rank, hidden_size, elements, storage);
    };
    FetchReply& reply = results.reply;
    const bool has_reply = session.SendRequest(request, idle_timeout, [&](const auto& message) {
      if (message.type == ClientMessageType::kFetchRow) {
        const auto row = Decode<FetchRow>(message.body);
        get_rows(row.token_count).AddRow(row.result);
      }
      if (message.type != ClientMessageType::kFetchReply) return false;
      reply = Decode<FetchReply>(message.body);
      return true;
    });
    if (!has_reply) {
      idle_timeout *= 2;
      return false;
    }
    if (reply.status != FetchStatus::kOk) {
      const bool is_undecided = reply.status == FetchStatus::kUndecided;
      if (is_undecided && is_committed) return false;
      const bool may_be_transient = is_undecided || reply.status == FetchStatus::kLost ||
                                    reply.status == FetchStatus::kUnreachable;
      if (may_be_transient && Clock::now() + 2 * kRetryInterval < retry_deadline) return false;
      ThrowFetchError(reply, step, rank);
    }
    ResultAssembler& fetched = get_rows(reply.token_count);
    fetched.FillMissingRows();
    results.output = fetched.GetOutput();
    return results.output.token_count == reply.token_count && fetched.GetDigest() == reply.digest;
  });
  return results;
}

}  // namespace hulmesh::internal

namespace hulmesh {

ClusterConfig QueryClusterConfig(const StateDirectory& state_directory) {
  const ClusterConfig initial_config = LoadClusterConfig(state_directory);
  ClusterConfig config = initial_config;
  try {
    // A status would make the root collect statistics for minutes, which disturbs a benchmark.
    const PlacementReply reply =
        internal::ClusterRequests(state_directory)
            .GetPlacement({internal::MakeDeadline(internal::kMaxStatusRootTimeout)});
    ApplyOverrides(initial_config, reply.setting_overrides, config);
    config.deferred_machines = reply.absent_machines;
  } catch (const Unavailable&) {
    // A caller that needs the cluster reports that with its own request.
  }
  return config;
}

ClusterStatus QueryClusterStatus(const std::filesystem::path& state_directory, Timeout timeout) {
  return internal::ClusterRequests(state_directory).GetStatus({internal::MakeDeadline(timeout)});
}

}  // namespace hulmesh

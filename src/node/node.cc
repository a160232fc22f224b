#include "node/node.h"

#include "node/client_gateway.h"

namespace hulmesh {
namespace {

constexpr Duration kMaxPollInterval = std::chrono::milliseconds(250);

MachineTelemetry MakeTelemetry(MachineId machine, const StepStream& stream) {
  MachineTelemetry telemetry{machine};
  for (int port = 0; port < kPortCount; ++port) {
    const StepLinkLoad& load = stream.loads[port];
    telemetry.links[port] = {
        load.dispatch_bytes, load.combine_bytes,
        static_cast<std::uint32_t>(std::min<std::size_t>(load.peak_queue_bytes, UINT32_MAX))};
  }
  return telemetry;
}

}  // namespace

// Connects the transport, the control plane, the exchange and the result store.
class Node::Implementation final : public TransportListener,
                                   public ControlHost,
                                   public ExchangeHost,
                                   public StorageHost {
 public:
  Implementation(const ClusterConfig& config, const NodeOptions& options,
                 NodeEnvironment& environment, Disk& disk, Time now)
      : environment_(environment),
        now_(now),
        poll_time_(now),
        state_(config, options.machine, options.incarnation),
        monitor_(config.link_bytes_per_second),
        transport_(config, options.machine, *this),
        store_(OpenResultStore(config, options.machine, options.incarnation, disk, *this)),
        control_(state_, transport_, monitor_, *this, now_),
        exchange_(config, options.machine, transport_, *this, now_),
        gateway_(state_, environment, control_, exchange_, *store_) {
    state_.checkpoint = store_->LoadCheckpoint();
  }

 private:
  friend class Node;

  // TransportListener.
  void HandleNeighborMessage(Port port, ByteView message) override {
    control_.HandleMessage(port, kNoMachine, message);
  }
  void HandleUnicast(Channel channel, MachineId sender, ByteView message) override {
    if (channel == Channel::kControl) {
      control_.HandleMessage(std::nullopt, sender, message);
    } else {
      store_->HandleMessage(sender, message);
    }
  }
  void HandleStepRecords(StepStream& stream, Port port, ByteView records) override {
    exchange_.HandleStepRecords(stream, port, records);
  }
  [[nodiscard]] bool IsStepDecided(const CallId& key) const override {
    return FindOutcome(key) != nullptr;
  }

  // ControlHost.
  void HandleEpochEnd() override {
    exchange_.EndEpoch();
    gateway_.HandleEpochEnd();
  }
  void HandleEpochBegin() override {
    if (!state_.is_member) {
      store_->LeaveEpoch();
      return;
    }
    exchange_.SetPlacement(state_.placement);
    exchange_.SetView(state_.view);
    store_->BeginEpoch(state_.record.epoch, state_.view.members, state_.record.base_step_count);
  }
  void HandleViewChanged() override { exchange_.SetView(state_.view); }
  void HandleHistoryGap() override {
    for (const CallId& key : exchange_.GetSubmittedSteps()) {
      if (!state_.history.MayHaveExpired(key)) continue;
      SendToClient(exchange_.CloseStep(key), EncodeClientMessage(OutcomeExpired{key}));
      transport_.CloseStep(key);
      store_->AbandonResults(key);
    }
  }
  void HandleOutcome(const Outcome& outcome, ByteView encoded_outcome,
                     bool needs_telemetry) override {
    store_->HandleOutcome(outcome);
    if (const ConnectionId client = exchange_.CloseStep(outcome.key); client != 0) {
      SendToClient(client, EncodeOutcomeNotice(encoded_outcome));
    }
    const std::list<StepStream> streams = transport_.CloseStep(outcome.key);
    if (!needs_telemetry) return;
    control_.SendMemberReport(
        {outcome.key, ReportKind::kTelemetry},
        streams.empty() ? Bytes{} : Encode(MakeTelemetry(state_.machine, streams.front())), {});
  }
  void HandleGuidance(const GuidanceMessage& guidance) override {
    exchange_.HandleGuidance(guidance);
  }
  void HandleBarrier(const CallId& key) override { exchange_.HandleBarrier(key); }
  void HandlePlacementPreparation(const PlacementPreparation& preparation) override {
    gateway_.HandlePlacementPreparation(preparation);
  }
  void SaveCheckpoint(const Checkpoint& checkpoint) override { store_->SaveCheckpoint(checkpoint); }
  void SendToClient(ConnectionId client, ByteView messages) override {
    if (client != 0) environment_.SendToClient(client, messages);
  }
  void SendStoreRequest(const StoreRequest& request) override {
    environment_.SendStoreRequest(request);
  }
  void Log(LogLevel level, std::string_view message) override { environment_.Log(level, message); }

  // ExchangeHost.
  [[nodiscard]] bool IsEpochOutdated() const override { return state_.IsEpochOutdated(); }
  void SendReport(const Report& report) override { control_.SendReport(report); }
  void SendFailure(const Report& report) override { control_.SendProgress(report); }
  void BeginResults(const CallId& key, std::uint32_t token_count) override {
    store_->BeginResults(key, token_count);
  }
  void AppendResult(const CallId& key, const TokenResult& result,
                    const BackupPaths& paths) override {
    store_->AppendResult(key, result, paths);
  }
  [[nodiscard]] std::optional<RankResult> GetConfirmedResult(const CallId& key) const override {
    return store_->GetConfirmedResult(key);
  }

  // StorageHost.
  void SendStorageMessage(MachineId destination, StoragePriority priority,
                          std::span<const Port> path, ByteView message) override {
    Channel channel =
        priority == StoragePriority::kBulk ? Channel::kBulk : Channel::kStorageControl;
    if (priority == StoragePriority::kBackup)
      channel = path.empty() ? Channel::kOrderedBackup : Channel::kBackup;
    transport_.SendUnicast(channel, destination, message, path);
  }
  [[nodiscard]] const Outcome* FindOutcome(StepId step) const override {
    return state_.history.Find(step);
  }
  [[nodiscard]] const Outcome* FindOutcome(const CallId& key) const override {
    return state_.history.Find(key);
  }
  [[nodiscard]] std::uint64_t GetDecidedStepCount() const override {
    return state_.history.GetDecidedStepCount();
  }
  [[nodiscard]] bool MayHaveLeftHistory(const CallId& key) const override {
    return state_.history.MayHaveExpired(key);
  }
  [[nodiscard]] bool IsDecisionInDoubt() const override { return control_.IsDecisionInDoubt(); }

  void CloseLink(Port port) {
    monitor_.HandleLinkDown(port);
    transport_.HandleLinkDown(port);
  }
  void ResetLink(Port port, LogLevel level, std::string_view reason) {
    Log(level, fmt::format("link {} is reset: {}", FormatDirection(port), reason));
    CloseLink(port);
    environment_.ResetLink(port);
  }

  void Poll() {
    for (Port port = 0; port < kPortCount; ++port) {
      if (monitor_.DetectSilence(port, now_))
        ResetLink(port, LogLevel::kDebug, "the neighbor is silent");
      if (monitor_.TakeHeartbeat(port, now_) && transport_.GetQueuedBytes(port) == 0) {
        transport_.SendPadding(port,
                               monitor_.GetCapacity(port) < 1 ? LinkMonitor::kSampleBytes : 0);
      }
    }
    gateway_.Poll();
    do {
      transport_.DeliverLocalMessages();
      exchange_.Poll(state_.IsServing());
      store_->Poll(now_);
      control_.Poll(store_->GetUnderReplicatedCount());
    } while (transport_.HasLocalMessages());
    poll_time_ =
        std::max(now_, std::min({now_ + kMaxPollInterval, monitor_.GetNextDeadline(),
                                 control_.GetNextDeadline(), exchange_.GetNextDeadline()}));
  }

  NodeEnvironment& environment_;
  Time now_;
  Time poll_time_;
  ClusterState state_;
  LinkMonitor monitor_;
  Transport transport_;
  std::unique_ptr<ResultStore> store_;
  ControlPlane control_;
  Exchange exchange_;
  ClientGateway gateway_;
};

Node::Node(const ClusterConfig& config, const NodeOptions& options, NodeEnvironment& environment,
           Disk& disk, Time now)
    : implementation_(std::make_unique<Implementation>(config, options, environment, disk, now)) {}

Node::~Node() = default;

void Node::HandleLinkUp(Port port, std::uint32_t session, Time now) {
  Implementation& node = *implementation_;
  node.now_ = now;
  node.CloseLink(port);
  node.monitor_.HandleLinkUp(port, session, now);
  node.transport_.HandleLinkUp(port);
  node.control_.HandleLinkUp(port);
}

void Node::HandleLinkDown(Port port, Time now) {
  implementation_->now_ = now;
  implementation_->CloseLink(port);
}

std::size_t Node::HandleLinkBytes(Port port, ByteView bytes, Time now) {
  Implementation& node = *implementation_;
  node.now_ = now;
  if (node.monitor_.GetSession(port) == 0) return bytes.size();
  node.monitor_.RecordReceive(port, now);
  try {
    return node.transport_.HandleLinkBytes(port, bytes);
  } catch (const CorruptData& error) {
    node.ResetLink(port, LogLevel::kWarning, error.what());
    return bytes.size();
  }
}

std::size_t Node::GetQueuedBytes(Port port) const {
  return implementation_->transport_.GetQueuedBytes(port);
}

Frame Node::FillFrame(Port port, std::size_t budget_bytes, Time now) {
  const Frame frame = implementation_->transport_.FillFrame(port, budget_bytes);
  if (frame.size > 0) implementation_->monitor_.RecordSend(port, now);
  return frame;
}

void Node::SetCacheBypass(Port port, bool bypasses_cache) {
  implementation_->transport_.SetCacheBypass(port, bypasses_cache);
}

void Node::HandleInterfaceCounters(Port port, const InterfaceCounters& counters) {
  Implementation& node = *implementation_;
  const float capacity = node.monitor_.GetCapacity(port);
  node.monitor_.RecordCounters(port, counters);
  if (node.monitor_.GetCapacity(port) != capacity) node.poll_time_ = node.now_;
}

std::size_t Node::HandleClientBytes(ConnectionId client, ByteView bytes, Time now) {
  implementation_->now_ = now;
  return implementation_->gateway_.HandleBytes(client, bytes);
}

void Node::HandleClientClosed(ConnectionId client, Time now) {
  implementation_->now_ = now;
  implementation_->gateway_.HandleClosed(client);
}

void Node::HandleStoreResponse(const StoreResponse& response, Time now) {
  implementation_->now_ = now;
  if (response.request_id >= kFirstArchiveRequestId) {
    implementation_->store_->HandleArchiveResponse(response);
  } else {
    implementation_->control_.HandleStoreResponse(response);
  }
}

void Node::HandleHeartbeat(std::uint32_t session, Time now) {
  implementation_->monitor_.RecordHeartbeat(session, now);
}

void Node::HandleSchedulingDelay(Duration delay) {
  implementation_->monitor_.RecordSchedulingDelay(delay, implementation_->now_);
}

void Node::Poll(Time now) {
  implementation_->now_ = now;
  implementation_->Poll();
}

Time Node::GetNextDeadline() const { return implementation_->poll_time_; }

StepProgress Node::GetStepProgress() const { return implementation_->exchange_.GetProgress(); }

std::uint64_t Node::GetDecidedStepCount() const { return implementation_->GetDecidedStepCount(); }

NodeStatus Node::GetStatus() const {
  const ClusterState& state = implementation_->state_;
  bool has_all_links = state.is_member;
  for (int port = 0; has_all_links && port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(state.machine, port);
    has_all_links = state.record.IsLive(link) == state.config.topology.HasLink(link);
  }
  return {.epoch = state.record.epoch,
          .root = state.record.root,
          .member_count = state.view.members.GetCount(),
          .is_serving = state.IsServing(),
          .has_all_links = has_all_links,
          .decided_step_count = state.history.GetDecidedStepCount(),
          .open_token_count = implementation_->exchange_.GetOpenTokenCount(),
          .under_replicated_count = implementation_->store_->GetUnderReplicatedCount()};
}

const LinkMonitor& Node::GetLinkMonitor() const { return implementation_->monitor_; }

LinkByteCounts Node::GetLinkByteCounts(Port port) const {
  return implementation_->transport_.GetByteCounts(port);
}

}  // namespace hulmesh

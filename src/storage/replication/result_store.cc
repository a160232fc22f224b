#include "storage/replication/result_store.h"

#include <algorithm>
#include <utility>

#include "storage/replication/backup_source.h"
#include "storage/replication/client_request_service.h"
#include "storage/replication/direct_read_service.h"
#include "storage/replication/format1_importer.h"
#include "storage/replication/non_member_surveyor.h"
#include "storage/replication/outcome_pinner.h"
#include "storage/replication/relayed_outcome_finder.h"
#include "storage/replication/repair_target.h"
#include "storage/replication/root_storage_service.h"
#include "storage/replication/row_removal.h"
#include "storage/replication/space_reclaimer.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxInventoryCopyCount = 512;

// Connects the roles of a result store, and holds back messages until they can be answered.
class ReplicatedResultStore final : public ResultStore {
 public:
  ReplicatedResultStore(const ClusterConfig& config, MachineId machine, std::uint64_t incarnation,
                        Disk& disk, const Registry& registry, OutcomeFinder& outcome_finder,
                        StorageEnvironment& environment)
      : config_(config),
        registry_(registry),
        disk_(disk),
        environment_(environment),
        store_(disk, config.GetResultRowBytes(), incarnation),
        peers_(machine, registry, environment),
        outcome_finder_(outcome_finder, peers_),
        catalog_(registry, outcome_finder_, store_),
        source_({config, registry, outcome_finder_, environment, peers_, policy_, store_, holder_,
                 tracker_, slow_disks_},
                incarnation),
        transfer_(environment, peers_, store_, catalog_, incarnation),
        direct_reads_(environment, store_, incarnation),
        requests_({config, registry, outcome_finder_, environment, peers_, transfer_, archive_,
                   locator_}) {
    if (const std::optional<SegmentHeader>& header = log_.GetRecoveredHeader()) {
      Require<IoError>(header->machine == machine,
                       "the data directory {} belongs to machine {}, not to machine {}. It is left "
                       "unchanged; move it away to start this machine",
                       disk.GetName(), header->machine, machine);
    }
  }

  void BeginEpoch(ClusterId cluster, Epoch epoch, MachineId root,
                  const MachineSet& members) override {
    if (const std::optional<SegmentHeader>& header = log_.GetRecoveredHeader()) {
      Require<IoError>(header->cluster == cluster,
                       "the data directory {} belongs to cluster {:016x}, not to cluster {:016x}. "
                       "It is left unchanged; move it away to start this machine",
                       disk_.GetName(), header->cluster, cluster);
    }
    LeaveEpoch();
    cluster_ = cluster;
    peers_.SetEpoch(cluster, epoch, root, members);
    UpdateHolderPolicy();
    ActivateEpoch();
  }

  void LeaveEpoch() override {
    if (peers_.GetEpoch() == 0) return;
    peers_.SetEpoch(cluster_, 0, kNoMachine, {});
    is_active_ = false;
    deferred_messages_.clear();
    deferred_bytes_ = 0;
    deferred_lists_.clear();
    awaited_inventory_count_.reset();
    last_report_.reset();
    outcome_finder_.EndEpoch();
    source_.EndEpoch();
    holder_.EndEpoch();
    locator_.EndEpoch();
    surveyor_.EndEpoch();
    tracker_.EndEpoch();
    transfer_.EndEpoch();
    repair_target_.EndEpoch();
    reclaimer_.EndEpoch();
    pinner_.EndEpoch();
    root_service_.EndEpoch();
    requests_.EndEpoch();
  }

  void HandleOutcome(const Outcome& outcome) override {
    if (!log_.IsOpen()) return;
    holder_.HandleOutcome(outcome);
    source_.HandleOutcome(outcome);
    // Steps without results of this rank keep the ranges of its received steps contiguous.
    if (!outcome.IsCommitted() || !outcome.ranks.Contains(peers_.GetMachine())) {
      MarkReceived(outcome.step);
    }
  }

  void HandleRegistryChanged() override {
    root_service_.HandleRegistryChanged();
    if (log_.IsOpen()) FollowRegistry();
    ActivateEpoch();
  }

  void AvoidHolders(const MachineSet& machines, std::vector<LinkId> links) override {
    holder_.SetHasSilentLinks(!links.empty());
    source_.AvoidHolders(machines, std::move(links));
  }
  void RequestSync(const CallId& call) override { holder_.RequestSync(call); }

  void HandleMessage(MachineId sender, ByteView message) override {
    if (!peers_.IsMember(sender)) return;
    if (CanHandle(message) && (deferred_messages_.empty() || IsBackupMessage(message))) {
      return DispatchMessage(sender, message);
    }
    // Each source may send a window meanwhile, so rows are dropped as in a full link queue.
    std::optional<Bytes> bytes;
    if (!environment_.HasBacklogMemory(deferred_bytes_)) bytes = RemoveStoredRows(message);
    if (!bytes) bytes.emplace(message.begin(), message.end());
    deferred_bytes_ += bytes->size();
    if (!bytes->empty()) deferred_messages_.push_back({sender, std::move(*bytes)});
  }

  void HandleBackupBlock(Epoch epoch, MachineId sender, const BackupBlock& block) override {
    if (epoch != peers_.GetEpoch()) return;
    if (is_active_ && peers_.IsMember(sender)) return holder_.HandleBlock(sender, block);
    for (const StoredRow& row : block.rows->GetRows())
      HandleMessage(sender, Encode(BackupRow::kType, BackupRow{block.id, block.row_count, row}));
  }

  void HandleBackupDrop(Epoch epoch, MachineId sender, const BackupDrop& drop) override {
    if (epoch == peers_.GetEpoch()) HandleMessage(sender, Encode(BackupDrop::kType, drop));
  }

  void HandleArchiveResponse(const EtcdResponse& response) override {
    archive_.HandleResponse(response);
    ActivateEpoch();
  }

  void HandleDirectRequest(std::uint64_t request_id, ByteView message) override {
    direct_reads_.HandleRequest(request_id, message);
  }
  void HandleDirectResponse(std::uint64_t request_id, ByteView message) override {
    peers_.HandleDirectResponse(request_id, message);
  }

  void Poll(Time now) override {
    slow_disks_.Poll(now);
    CompleteSyncs(now);
    if (log_.IsOpen()) importer_.Poll();
    ActivateEpoch();
    if (is_active_) {
      outcome_finder_.Poll(now);
      SendInventories();
      for (const ResultId id : catalog_.PollUnresolvedCopies(now)) {
        if (catalog_.FindCopy(id)) repair_target_.ReportAfterSync(id);
      }
      surveyor_.Poll(now);
      HandleWaitingMessages();
      locator_.Poll();
      tracker_.Poll(now);
      requests_.Poll(now);
      AnswerLists();
      ReportCounts(now);
    }
    store_.Poll(now);
    if (is_active_) transfer_.Poll(now);
    source_.Poll();  // It can renew a backlog, so the other writers go first.
    reclaimer_.Poll();
    DiscardCorruptCopies();
    if (log_.IsAboutToSync()) {
      log_.StartRequestedSync(now);
      CompleteSyncs(now);
      HandleWaitingMessages();
    }
    archive_.Poll(now);
  }

  [[nodiscard]] Time GetNextDeadline() const override {
    if (peers_.HasLocalMessages() || (log_.IsOpen() && importer_.HasWork()) ||
        (!deferred_messages_.empty() && CanHandle(deferred_messages_.front().bytes)) ||
        NeedsInventories() || source_.CanResumeLocalCopies()) {
      return {};
    }
    const Time deadline = std::min(store_.GetNextDeadline(), archive_.GetNextDeadline());
    if (!is_active_) return deadline;
    return std::min({deadline, catalog_.GetNextDeadline(), pinner_.GetNextDeadline(),
                     outcome_finder_.GetNextDeadline(), holder_.GetNextDeadline(),
                     tracker_.GetNextDeadline(), slow_disks_.GetNextDeadline(),
                     health_.GetNextDeadline(), transfer_.GetNextDeadline(),
                     repair_target_.GetNextDeadline(), locator_.GetNextDeadline(),
                     surveyor_.GetNextDeadline(), requests_.GetNextDeadline(),
                     MakeCountReport() != last_report_ ? next_report_time_ : kNever});
  }

  void ProposeEntries(std::vector<LogEntry>& entries) override {
    root_service_.ProposeEntries(entries);
  }

  [[nodiscard]] OutcomeFinder& GetOutcomeFinder() override { return outcome_finder_; }

  void BeginResults(const ResultDescription& description) override {
    source_.BeginResults(description);
  }
  [[nodiscard]] std::vector<MachineId> GetBackupHolders(const CallId& call) const override {
    return source_.GetBackupHolders(call);
  }
  void AppendResult(const CallId& call, const TokenResult& result,
                    const BackupPaths& paths) override {
    thread_local Bytes buffer;
    source_.AppendRow(call, EncodeStoredRow(result, config_.compresses_rows, buffer), paths);
  }
  void AppendResultBlock(const CallId& call, ResultBlock block) override {
    source_.AppendBlock(call, std::move(block));
  }
  [[nodiscard]] BackupState GetBackupState(const CallId& call) const override {
    return source_.GetBackupState(call);
  }
  [[nodiscard]] std::vector<CallId> TakeChangedCalls() override {
    return source_.TakeChangedCalls();
  }
  void AbandonResults(const CallId& call) override { source_.AbandonResults(call); }
  void MarkReceived(StepId step) override {
    Receipt receipt{peers_.GetMachine()};
    receipt.steps.Insert(step);
    ApplyReceipt(receipt);
  }

  void HandleFetch(ConnectionId connection, const FetchRequest& request) override {
    requests_.AddRequest(connection, request);
  }
  void HandleRelease(ConnectionId connection, const ReleaseRequest& request) override {
    requests_.AddRequest(connection, request);
  }
  void HandleList(ConnectionId connection, const ListResultsRequest& request) override {
    requests_.AddRequest(connection, request);
  }
  void HandleConnectionClosed(ConnectionId connection) override {
    requests_.HandleConnectionClosed(connection);
  }

  [[nodiscard]] std::optional<ResultCounts> GetClusterCounts() const override {
    return root_service_.GetClusterCounts();
  }
  [[nodiscard]] std::optional<MachineSet> FindSoleHolders() const override {
    return root_service_.FindSoleHolders();
  }
  [[nodiscard]] MachineSet GetSlowDisks() const override { return root_service_.GetSlowDisks(); }
  [[nodiscard]] const DiskHealth& GetDiskHealth() const override { return health_; }
  [[nodiscard]] bool IsEtcdShortOfSpace() const override {
    return root_service_.IsEtcdShortOfSpace();
  }
  [[nodiscard]] LogPosition GetDurablePosition() const override {
    return std::max(catalog_.GetDurablePosition(), pinner_.GetCoveredPosition());
  }
  [[nodiscard]] Checkpoint LoadCheckpoint() const override {
    return store_.GetCheckpoint().value_or(importer_.GetCheckpoint());
  }
  void SaveCheckpoint(const Checkpoint& checkpoint) override { store_.SetCheckpoint(checkpoint); }

 private:
  struct DeferredMessage {
    MachineId sender = 0;
    Bytes bytes;
  };

  // Goes as far as it can toward an epoch in which this store takes part.
  void ActivateEpoch() {
    if (is_active_ || peers_.GetEpoch() == 0 || registry_.epoch != peers_.GetEpoch()) return;
    importer_.StartVerification(registry_.format1_step_count);
    if (!importer_.IsVerified()) return;
    if (!log_.IsOpen()) OpenLog();
    if (!importer_.IsComplete()) return;
    is_active_ = true;
    UpdateHolderPolicy();
    FollowRegistry();
    holder_.BeginEpoch();
    tracker_.BeginEpoch();
    source_.BeginEpoch();
    requests_.BeginEpoch();
    transfer_.BeginEpoch();
    importer_.LogReleases();
  }

  void UpdateHolderPolicy() {
    policy_.SetMembers(peers_.GetMemberSet(), registry_.epochs.GetLatestRecord().drained,
                       registry_.joined_machines);
  }

  void OpenLog() {
    log_.Open(cluster_, peers_.GetMachine());
    if (store_.GetCorruptCopyCount() > 0) {
      environment_.LogWarning(fmt::format("{} copies in {} are corrupt, and are dropped",
                                          store_.GetCorruptCopyCount(), disk_.GetName()));
    }
    for (const SealRecord& record : store_.ListSealedCopies()) {
      if (record.step) {
        catalog_.AddCopy({*record.step, record.seal.rank}, record.seal.call.job, record.copy);
      } else {
        holder_.AddRecoveredCopy(record);
      }
    }
    FollowRegistry();
  }

  void FollowRegistry() {
    holder_.HandleRegistryChanged();
    source_.HandleRegistryChanged();
    catalog_.HandleRetentionChanged();
    tracker_.HandleRetentionChanged();
    followed_position_ = registry_.position;
    is_etcd_short_of_space_ = disk_.IsEtcdShortOfSpace();
  }

  void CompleteSyncs(Time now) {
    log_.CompleteSyncs(now);
    store_.ContinueWrites(now);
    holder_.Poll(now);
    if (is_active_) health_.Poll(now);
    repair_target_.Poll(now);
    if (!log_.IsOpen() || followed_position_ != registry_.position) return;
    catalog_.UpdateDurablePosition();
    if (is_active_) pinner_.Poll(now);
  }

  void DiscardCorruptCopies() {
    const std::set<CopyNumber> numbers = store_.TakeCorruptCopies();
    if (numbers.empty()) return;
    std::vector<ResultId> ids;
    for (const auto& [id, entry] : catalog_.GetCopies()) {
      if (numbers.contains(entry.value)) ids.push_back(id);
    }
    for (const ResultId id : ids) transfer_.DiscardCorruptCopy(id);
  }

  void ApplyReceipt(const Receipt& receipt) {
    if (!store_.AddReceipt(receipt)) return;
    catalog_.HandleReceipt(receipt);
    tracker_.HandleReceipt(receipt);
  }

  [[nodiscard]] bool NeedsInventories() const {
    return is_active_ && !awaited_inventory_count_ && !catalog_.HasUnidentifiedCopies();
  }

  void SendInventories() {
    if (!NeedsInventories()) return;
    std::map<MachineId, std::vector<Inventory>> inventories;
    for (const auto& [rank, steps] : store_.GetReceipts()) inventories[rank] = {{{rank, steps}}};
    for (const auto& [id, entry] : catalog_.GetCopies()) {
      const std::optional<CopyDescription> description = catalog_.DescribeSyncedCopy(id);
      if (!description) {
        repair_target_.ReportAfterSync(id);
        continue;
      }
      std::vector<Inventory>& parts = inventories[id.rank];
      if (parts.empty() || parts.back().copies.size() == kMaxInventoryCopyCount) {
        parts.push_back({{id.rank}});
      }
      parts.back().copies.push_back(*description);
    }
    for (const auto& [id, entry] : catalog_.GetCorruptResults()) {
      std::vector<Inventory>& parts = inventories[id.rank];
      if (parts.empty() || !parts.back().lacks_copies ||
          parts.back().copies.size() == kMaxInventoryCopyCount) {
        parts.push_back({.receipt = {id.rank}, .lacks_copies = true});
      }
      parts.back().copies.push_back({id, entry.job});
    }
    const auto count_reply = [this](EmptyReply) {
      if (--awaited_inventory_count_.value() == 0) {
        peers_.SendNotice(peers_.GetRoot(), InventoryComplete{catalog_.FindUnloggedExpiry(),
                                                              disk_.GetFileSystemId()});
      }
    };
    awaited_inventory_count_ = 1;
    for (const auto& [rank, parts] : inventories) {
      for (const Inventory& part : parts) {
        ++*awaited_inventory_count_;
        peers_.SendRequest(peers_.GetTracker(rank), part, count_reply);
      }
    }
    surveyor_.StartSurvey(std::bind_front(count_reply, EmptyReply{}));
  }

  [[nodiscard]] std::optional<CountReport> MakeCountReport() const {
    const std::optional<ResultCounts> counts = tracker_.GetCounts();
    if (!counts) return std::nullopt;
    CountReport report{*counts, slow_disks_.ListDisks(), is_etcd_short_of_space_,
                       tracker_.HasResultWithoutMemberCopy(), catalog_.HasUnresolvedCopies()};
    if (health_.IsSlow() || health_.IsStalled()) report.slow_disks.push_back(peers_.GetMachine());
    return report;
  }

  void ReportCounts(Time now) {
    if (now < next_report_time_) return;
    const std::optional<CountReport> report = MakeCountReport();
    if (!report || report == last_report_) return;
    peers_.SendNotice(peers_.GetRoot(), *report);
    last_report_ = report;
    next_report_time_ = now + kNoticeInterval;
  }

  [[nodiscard]] static bool IsBackupMessage(ByteView message) {
    return Reader(message).Take<StorageMessageType>() < StorageMessageType::kReply;
  }

  [[nodiscard]] bool CanHandle(ByteView message) const {
    if (IsBackupMessage(message)) return is_active_;
    const LogPosition position = Reader(message.subspan(1)).Take<MessageHeader>().position;
    return is_active_ && followed_position_ >= position && !catalog_.HasUnidentifiedCopies();
  }

  void HandleWaitingMessages() {
    for (const Bytes& message : peers_.TakeLocalMessages()) {
      HandleMessage(peers_.GetMachine(), message);
    }
    if (!is_active_ || deferred_messages_.empty()) return;
    deferred_bytes_ = 0;
    for (const auto& [sender, bytes] : std::exchange(deferred_messages_, {})) {
      try {
        HandleMessage(sender, bytes);
      } catch (const CorruptData& error) {
        environment_.LogWarning(
            fmt::format("a message of machine {} is invalid: {}", sender, error.what()));
      }
    }
  }

  void DispatchMessage(MachineId sender, ByteView message) {
    Reader reader(message);
    if (IsBackupMessage(message)) {
      while (!reader.GetRemainingBytes().empty()) DispatchBackupMessage(sender, reader);
      return;
    }
    const auto type = reader.Take<StorageMessageType>();
    const ReplyAddress address{sender, reader.Take<MessageHeader>().request_id};
    const ByteView fields = reader.GetRemainingBytes();
    switch (type) {
      case StorageMessageType::kReply:
        return peers_.HandleReply(address.request_id, fields);
      case StorageMessageType::kReceiptNotice:
        return ApplyReceipt(CheckRank(Decode<ReceiptNotice>(fields).receipt));
      case StorageMessageType::kInventory:
        return HandleInventory(address, Decode<Inventory>(fields));
      case StorageMessageType::kInventoryComplete:
        return root_service_.HandleInventoryComplete(sender, Decode<InventoryComplete>(fields));
      case StorageMessageType::kRepairStart:
        policy_.SetFileSystemIndexes(Decode<RepairStart>(fields).file_system_indexes);
        return tracker_.StartRepair();
      case StorageMessageType::kCountReport:
        return root_service_.HandleCountReport(sender, Decode<CountReport>(fields));
      case StorageMessageType::kCopyMissing:
        return tracker_.RemoveCopy(Decode<CopyMissing>(fields).id, sender);
      case StorageMessageType::kRepairRequest:
        return repair_target_.HandleRequest(address, Decode<RepairRequest>(fields));
      case StorageMessageType::kReadRequest:
        return transfer_.HandleReadRequest(address, Decode<ReadRequest>(fields));
      case StorageMessageType::kRowChunk:
        return transfer_.HandleRowChunk(Decode<RowChunk>(fields));
      case StorageMessageType::kLocateRequest:
        return peers_.SendReply(address, LocateResult(Decode<LocateRequest>(fields)));
      case StorageMessageType::kListRequest:
        deferred_lists_.emplace_back(address, Decode<ListRequest>(fields).first_step);
        return AnswerLists();
      case StorageMessageType::kLogReleaseRequest:
        return root_service_.HandleReleaseRequest(address, Decode<LogReleaseRequest>(fields));
      case StorageMessageType::kReclaimRequest:
        return reclaimer_.HandleRequest(address, Decode<ReclaimRequest>(fields));
      case StorageMessageType::kReclaimCommand:
        return reclaimer_.HandleCommand(address, Decode<ReclaimCommand>(fields));
      case StorageMessageType::kPinNotice:
        return root_service_.HandlePinNotice(sender, Decode<PinNotice>(fields));
      case StorageMessageType::kPing:
        return peers_.SendReply(address, EmptyReply{});
      default:
        ThrowUnknownType(type);
    }
  }

  void DispatchBackupMessage(MachineId sender, Reader& reader) {
    switch (const auto type = reader.Take<StorageMessageType>()) {
      case StorageMessageType::kBackupRow:
        return holder_.HandleRow(sender, reader.Take<BackupRow>());
      case StorageMessageType::kBackupSeal: {
        const auto seal = reader.Take<BackupSeal>();
        ApplyReceipt({sender, seal.received_steps});
        return holder_.HandleSeal(sender, seal);
      }
      case StorageMessageType::kBackupReservation:
        return holder_.HandleReservation(sender, reader.Take<BackupReservation>());
      case StorageMessageType::kBackupInquiry:
        return holder_.HandleInquiry(sender, reader.Take<BackupInquiry>());
      case StorageMessageType::kBackupProbe:
        return holder_.HandleProbe(sender, reader.Take<BackupProbe>());
      case StorageMessageType::kBackupCancellation:
        return holder_.HandleCancellation(sender, reader.Take<BackupCancellation>());
      case StorageMessageType::kLookupRequest:
        return outcome_finder_.HandleRequest(sender, reader.Take<LookupRequest>());
      case StorageMessageType::kLookupReply:
        return outcome_finder_.HandleReply(reader.Take<LookupReply>());
      case StorageMessageType::kBackupDrop:
        return holder_.HandleDrop(sender, reader.Take<BackupDrop>());
      case StorageMessageType::kBackupResendRequest:
        return source_.HandleResendRequest(sender, reader.Take<BackupResendRequest>());
      case StorageMessageType::kBackupCredit:
        return source_.HandleCredit(sender, reader.Take<BackupCredit>());
      case StorageMessageType::kBackupReply:
        return source_.HandleReply(sender, reader.Take<BackupReply>());
      default:
        ThrowUnknownType(type);
    }
  }

  [[noreturn]] static void ThrowUnknownType(StorageMessageType type) {
    throw CorruptData(fmt::format("storage message type={} is unknown", static_cast<int>(type)));
  }

  template <typename Value>
  Value CheckRank(Value value) const {
    Require<CorruptData>(value.rank < config_.GetMachineCount(), "rank={} is outside [0, {})",
                         value.rank, config_.GetMachineCount());
    return value;
  }

  void HandleInventory(const ReplyAddress& address, const Inventory& inventory) {
    for (const CopyDescription& description : inventory.copies) CheckRank(description.id);
    ApplyReceipt(CheckRank(inventory.receipt));
    tracker_.HandleInventory(address.machine, inventory);
    peers_.SendReply(address, EmptyReply{});
  }

  [[nodiscard]] LocateRequest::Reply LocateResult(const LocateRequest& request) {
    const auto& [id, outcome] = request;
    if (outcome) catalog_.ResolveCopies(outcome->call, &*outcome);
    LocateRequest::Reply reply{tracker_.GetHolders(id),
                               store_.GetReceivedSteps(id.rank).Contains(id.step),
                               store_.MayHaveForgottenReceipt(id.rank, id.step),
                               tracker_.IsTracked(id), importer_.IsReleased(id.step)};
    if (const std::optional<ExpiredSteps> expiry = catalog_.FindUnloggedExpiry()) {
      reply.is_released |= expiry->released_steps.Contains(id.step) ||
                           (id.step < expiry->first_recent_step &&
                            (reply.is_received || id.step < expiry->first_unexpired_step));
    }
    if (catalog_.FindCopy(id)) reply.holders.push_back(peers_.GetMachine());
    return reply;
  }

  void AnswerLists() {
    if (deferred_lists_.empty() || !tracker_.GetCounts()) return;
    for (const auto& [address, first_step] : std::exchange(deferred_lists_, {})) {
      peers_.SendReply(address, ListRequest::Reply{tracker_.ListSteps(first_step)});
    }
  }

  const ClusterConfig& config_;
  const Registry& registry_;
  Disk& disk_;
  StorageEnvironment& environment_;
  CopyStore store_;
  ResultLog& log_ = store_.GetLog();
  StorePeers peers_;
  RelayedOutcomeFinder outcome_finder_;
  HolderPolicy policy_{config_};
  CopyCatalog catalog_;
  ArchiveClient archive_{environment_};
  Format1Importer importer_{peers_, disk_, store_, catalog_, archive_};
  DiskHealth health_{store_, config_.GetResultRowBytes()};
  SlowDiskList slow_disks_;
  BackupHolder holder_{registry_, peers_, store_, catalog_, health_};
  NonMemberLocator locator_{config_, registry_, outcome_finder_, peers_};
  NonMemberSurveyor surveyor_{config_, registry_, outcome_finder_, peers_};
  ResultTracker tracker_{
      config_, registry_,   peers_,   policy_,
      store_,  slow_disks_, locator_, std::bind_front(&ReplicatedResultStore::ApplyReceipt, this)};
  BackupSource source_;
  CopyTransfer transfer_;
  DirectReadService direct_reads_;
  RepairTarget repair_target_{peers_, store_, catalog_, transfer_, health_};
  OutcomePinner pinner_{registry_, peers_, catalog_};
  SpaceReclaimer reclaimer_{peers_, log_, tracker_};
  RootStorageService root_service_{config_, registry_, peers_};
  ClientRequestService requests_;

  ClusterId cluster_ = 0;
  bool is_active_ = false;  // The registry has reached the epoch, and the log has all old files.
  LogPosition followed_position_ = 0;
  bool is_etcd_short_of_space_ = false;
  std::vector<DeferredMessage> deferred_messages_;
  std::size_t deferred_bytes_ = 0;
  std::vector<std::pair<ReplyAddress, StepId>> deferred_lists_;
  std::optional<std::size_t> awaited_inventory_count_;  // Empty until they are sent.
  std::optional<CountReport> last_report_;
  Time next_report_time_{};
};

}  // namespace

std::unique_ptr<ResultStore> OpenResultStore(const ClusterConfig& config, MachineId machine,
                                             std::uint64_t incarnation, Disk& disk,
                                             const Registry& registry,
                                             OutcomeFinder& outcome_finder,
                                             StorageEnvironment& environment) {
  return std::make_unique<ReplicatedResultStore>(config, machine, incarnation, disk, registry,
                                                 outcome_finder, environment);
}

}  // namespace hulmesh
